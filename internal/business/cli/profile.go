package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/cli/profile"
)

func newProfileCommand() *cobra.Command {
	completeName := completeStored((*profile.Store).ListProfiles)
	use := defineLocal(&cobra.Command{
		Use: "use NAME", Short: "Select the default profile", Args: requireArguments(1), ValidArgsFunction: completeName,
	}, func(s *session, arguments []string) error { return s.store.SetDefault(arguments[0]) })
	remove := defineLocal(&cobra.Command{
		Use: "remove NAME", Short: "Delete a profile and keep its keys", Args: requireArguments(1), ValidArgsFunction: completeName,
	}, func(s *session, arguments []string) error { return s.store.Remove(arguments[0]) })
	list := defineLocal(&cobra.Command{Use: "list", Short: "List the profiles", Args: cobra.NoArgs},
		func(s *session, _ []string) error { return s.printProfiles(s.store.ListProfiles()) })
	set := newProfileSetCommand()
	set.ValidArgsFunction = completeName
	return newParentCommand("profile", "Store a cluster with a default key and business", set, use, list, remove)
}

func newProfileSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set NAME",
		Short: "Create a profile, or change some of its settings",
		Long: `Create a profile, or change the settings that the flags name. The first profile becomes the default.

An environment variable overrides the profile, with two exceptions: $CUVANE_KEY does not replace the
platform key, and pay, fetch and mcp use $CUVANE_SOLANA_RPC_URL only in place of a server in the profile.

For a key in an HSM or a KMS, pass its public key as --key. --key-command then names a program that signs
its standard input and prints the 64 bytes. It runs for each call, without a shell.`,
		Example: `  cuvane profile set dev --dev dev/dev.json --key admin --business acme
  cuvane profile set production --url https://node1.example --url https://node2.example --cluster-id HEX
  cuvane profile set production --key HEX --key-command ./sign.sh
  # sign.sh: exec pkcs11-tool --module MODULE --pin env:PIN --id 01 --sign --mechanism EDDSA`,
		Args: requireArguments(1),
	}
	flags := command.Flags()
	flags.String("dev", "", "take the cluster, the platform key and the verifier from this dev.json `file`")
	flags.StringSlice("url", nil, "a node's `URL`; repeat it for more nodes")
	flags.String("cluster-id", "", "the cluster's ID in `hex`, as its operators publish it")
	flags.String("manifest-hash", "", "accept only the manifest with this hash in `hex` and its successors; commands keep it current")
	flags.String("ca-file", "", "the PEM `file` that verifies the nodes, instead of the system's roots")
	flags.StringP("key", "k", "", "the name or file of the default `key`, or its public key in hex with --key-command")
	flags.StringArray("key-command", nil, "the `program` that signs its input for a key in hex, and prints 64 bytes; repeat the flag for each argument")
	flags.StringArray("passphrase-command", nil, "the `program` that prints an encrypted key's passphrase; repeat the flag for each argument")
	flags.String("platform-key", "", "the name or file of the `key` that creates businesses")
	flags.StringP("business", "b", "", "the default business's `ID`")
	flags.String("solana-rpc-url", "", "the Solana RPC `URL` that supplies blockhashes and balances")
	flags.String("base-rpc-url", "", "the Base RPC `URL` that supplies balances")
	flags.String("relay-url", "", "the `URL` of the relay that sends payments and pays their fees")
	excludeFlags(command, "dev", "url", "cluster-id", "ca-file", "platform-key")
	registerCompletion(command, "key", completeStored((*profile.Store).ListKeys))
	return defineLocal(command, func(s *session, arguments []string) error {
		name := arguments[0]
		if err := api.CheckID("profile", name); err != nil {
			return err
		}
		settings, err := s.store.Load(name)
		if errors.Is(err, profile.ErrNotFound) {
			settings, err = new(profile.Profile), nil
		}
		if err != nil {
			return err
		}
		if err := s.applyProfileFlags(command, settings); err != nil {
			return err
		}
		if err := s.store.Save(name, settings); err != nil {
			return err
		}
		if s.store.GetDefault() == "" {
			if err := s.store.SetDefault(name); err != nil {
				return err
			}
		}
		return s.printProfiles(arguments)
	})
}

func (s *session) applyProfileFlags(command *cobra.Command, settings *profile.Profile) (err error) {
	flags, previousID := command.Flags(), settings.ClusterID
	isOtherCluster := flags.Changed("cluster-id") && !strings.EqualFold(getFlag(command, "cluster-id"), settings.ClusterID.String())
	if isOtherCluster && settings.VerifierURL != "" {
		// The development verifier would supply blockhashes that no chain accepts, and report payments as executed.
		settings.VerifierURL, settings.CAFile, settings.PlatformKey = "", "", ""
	}
	flags.Visit(func(flag *pflag.Flag) {
		var flagError error
		switch value := flag.Value.String(); flag.Name {
		case "dev":
			if value, flagError = filepath.Abs(value); flagError == nil {
				flagError = settings.ImportDevCluster(value)
			}
		case "url":
			settings.URLs, flagError = flags.GetStringSlice(flag.Name)
		case "cluster-id":
			flagError = settings.ClusterID.UnmarshalText([]byte(value))
		case "manifest-hash":
			if settings.ManifestHash = (api.Hash{}); value != "" {
				flagError = settings.ManifestHash.UnmarshalText([]byte(value))
			}
		case "ca-file":
			settings.CAFile, flagError = resolveCAFile(value)
		case "key":
			settings.Key, flagError = s.resolveKeyReference(value)
		case "key-command":
			settings.KeyCommand, flagError = resolveCommandFlag(flag)
		case "passphrase-command":
			settings.PassphraseCommand, flagError = resolveCommandFlag(flag)
		case "platform-key":
			settings.PlatformKey, flagError = s.resolveKeyReference(value)
		case "business":
			settings.Business = value
		case "solana-rpc-url":
			settings.SolanaRPCURL = value
		case "base-rpc-url":
			settings.BaseRPCURL = value
		case "relay-url":
			settings.RelayURL = value
		}
		if flagError != nil && err == nil {
			err = fmt.Errorf("--%s: %w", flag.Name, flagError)
		}
	})
	if settings.ClusterID != previousID {
		settings.RecoveryTimes = nil
	}
	if settings.ClusterID != previousID && !flags.Changed("manifest-hash") {
		settings.ManifestHash = api.Hash{}
	}
	return err
}

// resolveCommandFlag returns a program and its arguments. An empty program clears the setting. A relative path becomes absolute,
// or else a later command would run the file of that name in its own working directory.
func resolveCommandFlag(flag *pflag.Flag) (command []string, err error) {
	command = flag.Value.(pflag.SliceValue).GetSlice() //nolint:errcheck // It is a StringArray.
	if command[0] == "" {
		return nil, nil
	}
	if filepath.Base(command[0]) != command[0] {
		command[0], err = filepath.Abs(command[0])
	}
	return command, err
}

// resolveCAFile checks the file and makes its path absolute. An empty path clears the setting.
func resolveCAFile(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	if _, err := client.LoadRootCAs(path); err != nil {
		return "", err
	}
	return filepath.Abs(path)
}

// resolveKeyReference is like resolveCAFile for the name or path of a key.
func (s *session) resolveKeyReference(reference string) (string, error) {
	if reference == "" {
		return "", nil
	}
	if err := s.store.CheckKey(reference); err != nil || !profile.IsKeyPath(reference) {
		return reference, err
	}
	return filepath.Abs(reference)
}

type namedProfile struct {
	Name      string `json:"name"`
	IsDefault bool   `json:"default"`
	*profile.Profile
}

func (s *session) printProfiles(names []string) error {
	profiles := loadEach(names, func(name string) (namedProfile, error) {
		settings, err := s.store.Load(name)
		return namedProfile{name, name == s.store.GetDefault(), settings}, err
	})
	return printList(s.printer, profiles, 0, []string{"PROFILE", "DEFAULT", "BUSINESS", "KEY", "CLUSTER"}, func(p *namedProfile) []string {
		return []string{p.Name, formatFlag(p.IsDefault), p.Business, p.Key, p.ClusterID.String()}
	})
}

func formatFlag(isSet bool) string {
	if isSet {
		return "yes"
	}
	return ""
}
