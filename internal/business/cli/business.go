package cli

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/display"
	"github.com/cuvane/cuvane/internal/business/cli/policyfile"
)

type businessOptions struct {
	file                       string
	admins, approvers, readers []string
	policy                     api.BusinessPolicy
	isNew                      bool
	withdrawalDelay            time.Duration
	withdrawalPayees           []string
}

func newBusinessCommand() *cobra.Command {
	var options businessOptions
	create := &cobra.Command{
		Use:   "create ID",
		Short: "Create a business, with a platform key",
		Long: `Create a business with its first policy. The profile's platform key signs, unless --key names
another. That key can afterwards only list the business and stop its payments.`,
		Example: "  cuvane business create acme --admin admin --approver admin\n  cuvane business create acme --file business.yaml",
		Args:    requireArguments(1),
	}
	flags := create.Flags()
	flags.StringVarP(&options.file, "file", "f", "", "the policy's YAML or JSON `file`")
	flags.StringSliceVar(&options.admins, "admin", nil, "an admin's `key`: hex, a name or a file; repeatable")
	flags.StringSliceVar(&options.approvers, "approver", nil, "an approver's `key`; repeatable")
	flags.StringSliceVar(&options.readers, "reader", nil, "a `key` that reads everything and changes nothing; repeatable")
	flags.IntVar(&options.policy.AdminQuorum, "admin-quorum", 1, "the `number` of admins that must send each change")
	addOptionalAmountFlag(create, &options.policy.DailyCap, "daily-cap", "the cap on all wallets together, in `dollars`")
	addOptionalAmountFlag(create, &options.policy.MonthlyCap, "monthly-cap", "that cap for each calendar month, in `dollars`")
	flags.DurationVar(&options.withdrawalDelay, "withdrawal-delay", 0, "how long a withdrawal waits after its quorum, as a `duration` such as 24h")
	flags.StringSliceVar(&options.withdrawalPayees, "withdrawal-payee", nil, "an `address` to which a withdrawal does not wait; repeatable")
	flags.BoolVar(&options.isNew, "new", false, "state that the business has never existed, so that it need not reconcile in a recovered shard")
	create.MarkFlagsOneRequired("file", "admin")
	excludeFlags(create, "file", "admin", "approver", "reader", "admin-quorum", "daily-cap", "monthly-cap", "withdrawal-delay", "withdrawal-payee")
	definePlatform(create, func(s *session, arguments []string) error { return s.createBusiness(arguments[0], &options) })
	return newParentCommand("business", "Create, list, freeze or suspend businesses, confirm an admin key, or reconcile after a recovery",
		create, newBusinessListCommand(), newBusinessFreezeCommand(), newSuspendCommand(), newResumeCommand(), newConfirmKeyCommand(), newReconcileCommand())
}

func (s *session) createBusiness(id string, options *businessOptions) error {
	policy, err := options.buildPolicy(s)
	if err != nil {
		return err
	}
	policy.Version = 1
	create := s.client.PutBusiness
	if options.isNew {
		create = s.client.CreateNewBusiness
	}
	created, err := create(s.ctx, id, *policy)
	return s.printOutcome(err, created, "Business %s exists.", id)
}

func (o *businessOptions) buildPolicy(s *session) (_ *api.BusinessPolicy, err error) {
	if o.file != "" {
		return policyfile.Read[api.BusinessPolicy](o.file, s.printMessage)
	}
	if o.policy.AdminQuorum < 1 {
		return nil, fmt.Errorf("--admin-quorum is %d, expected at least 1", o.policy.AdminQuorum)
	}
	if delay := o.withdrawalDelay; delay < 0 || delay > api.MaxWithdrawalDelay || delay%time.Second != 0 {
		return nil, fmt.Errorf("--withdrawal-delay is %s, expected whole seconds up to %s", delay, api.MaxWithdrawalDelay)
	}
	o.policy.WithdrawalDelaySeconds = uint32(o.withdrawalDelay / time.Second)
	for _, text := range o.withdrawalPayees {
		payee, err := api.ParseAddress(text)
		if err != nil {
			return nil, fmt.Errorf("--withdrawal-payee: %w", err)
		}
		o.policy.WithdrawalPayees = append(o.policy.WithdrawalPayees, payee)
	}
	if o.policy.Admins, err = s.resolvePublicKeys("admin", o.admins); err != nil {
		return nil, err
	}
	if o.policy.Readers, err = s.resolvePublicKeys("reader", o.readers); err != nil {
		return nil, err
	}
	o.policy.Approvers, err = s.resolvePublicKeys("approver", o.approvers)
	return &o.policy, err
}

func newConfirmKeyCommand() *cobra.Command {
	return defineRemote(&cobra.Command{
		Use: "confirm-key", Short: "Show that you hold your admin key, so that a policy may depend on it", Args: cobra.NoArgs,
	}, func(s *session, _ []string) error { return s.confirmKey() })
}

// confirmKey sends an admin request that can never take effect: version 1 of a business that exists. Sending
// the current policy would do too, but one node supplies that, and could pass off an edit as current.
func (s *session) confirmKey() error {
	if _, err := s.client.GetBusiness(s.ctx, s.business); err != nil {
		return err
	}
	key := s.client.PublicKey()
	_, err := s.client.PutBusiness(s.ctx, s.business, api.BusinessPolicy{Version: 1, Admins: []api.Key{key}})
	if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Code == api.ProblemVersionConflict {
		err = nil
	}
	return s.printOutcome(err, map[string]api.Key{"key": key}, "Admin key %s is confirmed.", key)
}

func formatDollars(amount api.Amount) string { return "$" + display.FormatAmount(amount) }

func formatVersion(version uint64) string { return strconv.FormatUint(version, 10) }
