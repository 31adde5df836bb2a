// Package subprocess runs commands, and quotes their output in its errors.
package subprocess

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
)

// Run waits for the command's exit.
func Run(name string, arguments ...string) error {
	return RunContext(context.Background(), name, arguments...)
}

// RunContext is like Run, and kills the command if ctx ends first.
func RunContext(ctx context.Context, name string, arguments ...string) error {
	_, err := readOutput(exec.CommandContext(ctx, name, arguments...))
	return err
}

// ReadOutput returns the command's standard output and error, without surrounding white space.
func ReadOutput(name string, arguments ...string) (string, error) {
	return readOutput(exec.Command(name, arguments...))
}

func readOutput(command *exec.Cmd) (string, error) {
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%v: %w: %s", command, err, output)
	}
	return strings.TrimSpace(string(output)), nil
}
