package keyfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"
)

const passphraseCommandTimeout = time.Minute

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
		data, err = runPassphraseCommand(command)
	case path != "":
		data, err = readSecretFile(path)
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
	return passphrase, nil
}

// runPassphraseCommand omits the arguments from its error, because they may hold a token.
func runPassphraseCommand(arguments []string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), passphraseCommandTimeout)
	defer cancel()
	var output boundedOutput
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr, command.WaitDelay = &output, os.Stderr, passphraseCommandTimeout
	if err := command.Run(); err != nil {
		return nil, fmt.Errorf("passphrase command %q: %w", arguments[0], cmp.Or(output.err, ctx.Err(), err))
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
