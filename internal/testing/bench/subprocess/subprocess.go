// Package subprocess runs short commands, and quotes their output in its errors.
package subprocess

import (
	"fmt"
	"os/exec"
	"strings"
)

// Run waits for the command's exit.
func Run(name string, arguments ...string) error {
	_, err := ReadOutput(name, arguments...)
	return err
}

// ReadOutput returns the command's standard output and error, without surrounding white space.
func ReadOutput(name string, arguments ...string) (string, error) {
	command := exec.Command(name, arguments...)
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%v: %w: %s", command, err, output)
	}
	return strings.TrimSpace(string(output)), nil
}
