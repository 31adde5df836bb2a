package cli

import (
	"encoding"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/policyfile"
)

const defaultListLimit = 50

func addLimitFlag(command *cobra.Command, limit *uint) {
	command.Flags().UintVarP(limit, "limit", "n", defaultListLimit, "the greatest `number` of items; 0 lists all")
}

func addYesFlag(command *cobra.Command, isConfirmed *bool) {
	command.Flags().BoolVarP(isConfirmed, "yes", "y", false, "do not ask for confirmation")
}

// addTextFlag differs from pflag's TextVar in that the help text shows no default.
func addTextFlag(command *cobra.Command, value encoding.TextUnmarshaler, name, usage string) {
	command.Flags().Func(name, usage, func(text string) error { return value.UnmarshalText([]byte(text)) })
}

// addOptionalAmountFlag leaves *amount nil unless the flag is set.
func addOptionalAmountFlag(command *cobra.Command, amount **api.Amount, name, usage string) {
	command.Flags().Func(name, usage, func(text string) error {
		*amount = new(api.Amount)
		return (*amount).UnmarshalText([]byte(text))
	})
}

func addTimeFlag(command *cobra.Command, instant *time.Time, name, usage string) {
	command.Flags().Func(name, usage, func(text string) (err error) {
		if age, err := time.ParseDuration(text); err == nil {
			*instant = time.Now().Add(-age.Abs())
			return nil
		}
		if *instant, err = policyfile.ParseTime(text); err == nil && name == "until" && instant.Unix() <= 0 {
			return errors.New("expected a time after 1970-01-01") // The zero time would select no bound.
		}
		return err
	})
}

func addIntentFlags(command *cobra.Command, intent *api.Intent, payeeWallet *string) {
	intent.Asset = api.AssetUSDC
	addTextFlag(command, &intent.Payee, "to", "the payee's `address`")
	addTextFlag(command, &intent.Amount, "amount", "the amount of USDC in `dollars`, such as 12.50")
	command.Flags().Func("to-wallet", "make an internal transfer to the `wallet` with this ID; --to is optional if the key is a reader, or an agent of that wallet", func(id string) error {
		*payeeWallet = id
		return api.CheckID("wallet", id)
	})
	requireFlags(command, "amount")
	command.MarkFlagsOneRequired("to", "to-wallet")
}

// excludeFlags makes the flag name incompatible with each of others.
func excludeFlags(command *cobra.Command, name string, others ...string) {
	for _, other := range others {
		command.MarkFlagsMutuallyExclusive(name, other)
	}
}
