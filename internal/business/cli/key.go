package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/profile"
)

type keyDescription struct {
	Name      string  `json:"name"`
	PublicKey api.Key `json:"public_key"`
	File      string  `json:"file"`
}

func newKeyCommand() *cobra.Command {
	var isEncrypted bool
	generate := defineLocal(&cobra.Command{
		Use:   "generate NAME...",
		Short: "Generate keys",
		Long: `Generate Ed25519 keys, as PKCS#8 PEM files that only you can read. No key is ever replaced.

A NAME with a slash or the suffix .pem is a path. Any other is stored beside the profiles.`,
		Example: "  cuvane key generate admin agent\n  cuvane key generate ./agent.pem",
		Args:    cobra.MinimumNArgs(1),
	}, func(s *session, names []string) error { return s.writeKeys(names, isEncrypted, s.store.GenerateKey) })
	generate.Flags().BoolVar(&isEncrypted, "encrypt", false, "encrypt them with a passphrase, from the terminal or $"+profile.PassphraseFileVariable)
	encrypt := defineLocal(&cobra.Command{
		Use: "encrypt NAME...", Short: "Encrypt keys with a passphrase", Args: cobra.MinimumNArgs(1), ValidArgsFunction: completeStored((*profile.Store).ListKeys),
	}, func(s *session, names []string) error { return s.writeKeys(names, true, s.store.EncryptKey) })
	list := defineLocal(&cobra.Command{Use: "list", Short: "List the stored keys", Args: cobra.NoArgs},
		func(s *session, _ []string) error { return s.printKeys(s.store.ListKeys(), s.store.ResolvePublicKey) })
	show := defineLocal(&cobra.Command{
		Use: "show NAME", Short: "Print a public key, as policies contain it", Args: requireArguments(1),
		ValidArgsFunction: completeStored((*profile.Store).ListKeys),
	}, func(s *session, arguments []string) error {
		description, err := s.describeKey(arguments[0], s.store.ResolvePublicKey)
		if err != nil {
			return err
		}
		return s.printResult(description, description.PublicKey.String()+"\n")
	})
	return newParentCommand("key", "Manage the keys of admins, approvers and agents", generate, encrypt, list, show)
}

func (s *session) writeKeys(names []string, isEncrypted bool, write func(name, passphrase string) (api.Key, error)) (err error) {
	var passphrase string
	if isEncrypted {
		if passphrase, err = profile.ReadPassphrase(nil, "New passphrase", "Repeat it"); err != nil {
			return err
		}
	}
	return s.printKeys(names, func(name string) (api.Key, error) { return write(name, passphrase) })
}

func (s *session) describeKey(name string, getKey func(string) (api.Key, error)) (description keyDescription, err error) {
	description.Name = name
	if description.File, err = s.store.LocateKey(name); err == nil {
		description.PublicKey, err = getKey(name)
	}
	return description, err
}

func (s *session) printKeys(names []string, getKey func(string) (api.Key, error)) error {
	keys := loadEach(names, func(name string) (keyDescription, error) { return s.describeKey(name, getKey) })
	return printList(s.printer, keys, 0, []string{"NAME", "PUBLIC KEY", "FILE"}, func(key *keyDescription) []string {
		return []string{key.Name, key.PublicKey.String(), key.File}
	})
}

func (s *session) resolvePublicKeys(flagName string, references []string) ([]api.Key, error) {
	keys := make([]api.Key, len(references))
	for i, reference := range references {
		var err error
		if keys[i], err = s.store.ResolvePublicKey(reference); err != nil {
			return nil, fmt.Errorf("--%s %q: %w", flagName, reference, err)
		}
	}
	return keys, nil
}
