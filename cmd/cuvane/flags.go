package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// checkFlagValues rejects the values that parsing would drop silently. An empty one, from an unset shell variable,
// would select the flag's default, such as the profile of another cluster or a key file without encryption.
// Of two values for a flag that is not a list, only the last would count.
func checkFlagValues(command *cobra.Command, _ []string) error {
	if command.DisableFlagParsing {
		return nil
	}
	// A parsed flag has only its final value, so the arguments are parsed again, without setting any flag.
	flags := pflag.NewFlagSet(command.Name(), pflag.ContinueOnError)
	flags.AddFlagSet(command.Flags())
	values := make(map[string]string)
	return flags.ParseAll(os.Args[1:], func(flag *pflag.Flag, value string) error {
		// For `profile set`, an empty value clears the setting.
		allowsEmpty := flag.Name == "description" || flag.Name == "prefix" || command.CommandPath() == "cuvane profile set"
		_, isList := flag.Value.(pflag.SliceValue)
		if value == "" && (isList || !allowsEmpty) {
			return fmt.Errorf("--%s is empty: pass a value, or omit the flag", flag.Name)
		}
		if previous, isRepeated := values[flag.Name]; isRepeated && previous != value && !isList {
			return fmt.Errorf("--%s is both %q and %q, expected one value", flag.Name, previous, value)
		}
		values[flag.Name] = value
		return nil
	})
}
