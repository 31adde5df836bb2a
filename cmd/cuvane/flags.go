package main

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// rejectEmptyFlags keeps an unset shell variable from selecting a flag's default, such as the profile
// of another cluster or a key file without encryption.
func rejectEmptyFlags(command *cobra.Command, _ []string) (err error) {
	if command.CommandPath() == "cuvane profile set" {
		return nil // An empty value clears the setting.
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		isFreeText := flag.Name == "description" || flag.Name == "prefix"
		if flag.Value.Type() == "string" && flag.Value.String() == "" && !isFreeText {
			err = fmt.Errorf("--%s is empty: pass a value, or omit the flag", flag.Name)
		}
	})
	return err
}
