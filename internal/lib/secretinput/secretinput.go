// Package secretinput reads secrets from private files and from programs.
package secretinput

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"time"
)

const (
	maxFileSize    = 64 << 10
	commandTimeout = time.Minute
	// outputCloseTimeout starts when the command ends. A process that it started, such as an agent, can keep its output open.
	outputCloseTimeout = 2 * time.Second
)

// ReadPassphrase returns the content of the file at path, or the output of command, without its line ending.
// command is a program and its arguments. If both are empty, so is the passphrase.
func ReadPassphrase(path string, command []string) (string, error) {
	var data []byte
	var err error
	source := "passphrase file " + path
	switch {
	case path != "" && len(command) > 0:
		return "", errors.New("both a passphrase file and a passphrase command are set, expected one")
	case len(command) > 0:
		source = fmt.Sprintf("the output of passphrase command %q", command[0])
		data, err = RunCommand("passphrase command", command, nil)
	case path != "":
		data, err = ReadFile(path)
	default:
		return "", nil
	}
	if err != nil {
		return "", err
	}
	passphrase := strings.TrimRight(string(data), "\r\n")
	if passphrase == "" {
		return "", fmt.Errorf("%s is empty", source)
	}
	// A notice that became part of a new key file's passphrase would lock that file once the command stops printing it.
	if lineCount := strings.Count(passphrase, "\n") + 1; len(command) > 0 && lineCount > 1 {
		return "", fmt.Errorf("%s has %d lines, expected only the passphrase: print messages to standard error", source, lineCount)
	}
	return passphrase, nil
}

// ReadFile reads a small file that not every user can access.
func ReadFile(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() || info.Size() > maxFileSize {
		return nil, fmt.Errorf("%s is not a regular file of at most %d bytes", path, maxFileSize)
	}
	if info.Mode().Perm()&0o007 != 0 {
		return nil, fmt.Errorf("%s has mode %04o, which gives every user access: run chmod 600 on it", path, info.Mode().Perm())
	}
	return os.ReadFile(path)
}

// RunCommand passes input to a program and returns its output. An error starts with description, and omits the arguments, which may hold a token.
func RunCommand(description string, arguments []string, input []byte) ([]byte, error) {
	// The program catches these signals too, and would otherwise act on them only after the timeout.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, cancel := context.WithTimeoutCause(ctx, commandTimeout, fmt.Errorf("it did not exit within %v", commandTimeout))
	defer cancel()
	var output boundedOutput
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr, command.WaitDelay = &output, os.Stderr, outputCloseTimeout
	if input != nil {
		command.Stdin = bytes.NewReader(input)
	}
	if err := command.Run(); output.err != nil || err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		return nil, fmt.Errorf("%s %q: %w", description, arguments[0], cmp.Or(output.err, context.Cause(ctx), err))
	}
	return output.data, nil
}

// A boundedOutput collects at most maxFileSize bytes.
type boundedOutput struct {
	data []byte
	err  error
}

func (o *boundedOutput) Write(data []byte) (int, error) {
	if len(o.data)+len(data) > maxFileSize {
		o.err = fmt.Errorf("its output exceeds %d bytes", maxFileSize)
		return 0, o.err
	}
	o.data = append(o.data, data...)
	return len(data), nil
}
