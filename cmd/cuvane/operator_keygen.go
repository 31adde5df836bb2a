package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/lib/secretinput"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/keyfile"
)

func init() { operatorCommand.AddCommand(newOperatorKeygenCommand()) }

type operatorKeygenOptions struct {
	operator                                  uint8
	name, keyFile, publicFile, passphraseFile string
	previousFile                              string
	passphraseCommand                         []string
}

func newOperatorKeygenCommand() *cobra.Command {
	var options operatorKeygenOptions
	command := &cobra.Command{
		Use:     "keygen",
		Short:   "Create an operator's key file and its public part",
		Example: `  cuvane operator keygen --operator 2 --name "Example Ltd" --key-file operator.key`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return generateOperatorKeys(command.OutOrStdout(), options)
		},
	}
	flags := command.Flags()
	flags.Uint8Var(&options.operator, "operator", 0, "the operator's `number`, from 1 to 5")
	flags.StringVar(&options.name, "name", "", "the operator's `name` in the manifest")
	flags.StringVar(&options.keyFile, "key-file", "operator.key", "the secret key `file` to create")
	flags.StringVar(&options.previousFile, "previous", "", "for a new key epoch: the operator's current key `file`, with the same passphrase")
	flags.StringVar(&options.publicFile, "public-file", "", "the `file` for the public part (default \"operator-N.json\")")
	flags.StringVar(&options.passphraseFile, "passphrase-file", "", "encrypt the key file with the passphrase in this `file`")
	flags.StringArrayVar(&options.passphraseCommand, "passphrase-command", nil, "encrypt it with what this `program` prints; repeat the flag for each argument")
	requireFlags(command, "operator", "name")
	return command
}

func generateOperatorKeys(output io.Writer, options operatorKeygenOptions) error {
	passphrase, err := secretinput.ReadPassphrase(options.passphraseFile, options.passphraseCommand)
	if err != nil {
		return err
	}
	keys, err := keyfile.Generate(rand.Reader, cluster.Operator(options.operator))
	if err != nil {
		return err
	}
	part := keys.DerivePublicPart(options.name)
	var previousKey api.Key
	if options.previousFile != "" {
		previous, err := keyfile.Load(options.previousFile, passphrase)
		if err != nil {
			return fmt.Errorf("--previous: %w", err)
		}
		if previous.Operator != keys.Operator {
			return fmt.Errorf("--previous %s is a key file of operator %d: expected operator %d", options.previousFile, previous.Operator, keys.Operator)
		}
		previousKey = previous.DerivePublicKeys(options.name).IdentityKey
		part.Rotation = new(cluster.SignRotation(keys.Operator, part.Keys, previous.Identity, keys.Identity))
	}
	encoded, err := part.Encode()
	if err != nil {
		return err
	}
	if err := keyfile.Create(options.keyFile, passphrase, keys); err != nil {
		return err
	}
	publicFile := cmp.Or(options.publicFile, fmt.Sprintf("operator-%d.json", keys.Operator))
	if err := cmp.Or(removePublicPart(publicFile, previousKey), writeNewPublicFile(publicFile, encoded)); err != nil {
		// Nobody knows the new keys yet, and keeping them would block a second attempt.
		return errors.Join(err, os.Remove(options.keyFile))
	}
	fmt.Fprintf(output, "Wrote %s. Keep it secret.\nWrote %s. Send it to the other operators.\nIdentity key: %x\nEncryption key: %x\n",
		options.keyFile, publicFile, part.Keys.IdentityKey, part.Keys.EncryptionKey)
	return nil
}

// removePublicPart removes the file at path if it is the public part of identityKey, which a manifest holds too.
func removePublicPart(path string, identityKey api.Key) error {
	data, _ := config.ReadTextFile(path) // Any other file stays, and writeNewPublicFile reports it.
	if part, _ := keyfile.ParsePublicPart(data); part.Keys.IdentityKey == identityKey && identityKey != (api.Key{}) {
		return os.Remove(path)
	}
	return nil
}

// writeNewPublicFile never replaces a file, because a mistyped path could name a key file.
func writeNewPublicFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s already exists: remove it or choose another path", path)
	}
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}
