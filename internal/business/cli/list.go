package cli

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/display"
)

var statusNames = []string{
	string(api.StatusPendingApproval), string(api.StatusApproved), string(api.StatusSigning),
	string(api.StatusSigned), string(api.StatusRefused), string(api.StatusFailed),
}

// filterFlags holds --agent as a reference, which only a session can resolve.
type filterFlags struct {
	api.PaymentFilter
	agentReference string
}

func checkTimeRange(since, until time.Time) error {
	if !until.IsZero() && !until.After(since) {
		return fmt.Errorf("--until %s is exclusive, and must follow --since %s", display.FormatTime(until), display.FormatTime(since))
	}
	return nil
}

// resolveFilter checks the interval, and resolves the agent's key.
func (f *filterFlags) resolveFilter(s *session) error {
	if err := checkTimeRange(f.Since, f.Until); err != nil || f.agentReference == "" {
		return err
	}
	keys, err := s.resolvePublicKeys("agent", []string{f.agentReference})
	if err == nil {
		f.Agent = keys[0]
	}
	return err
}

func addFilterFlags(command *cobra.Command, filter *filterFlags) {
	command.Args, command.ValidArgsFunction = acceptOptionalWallet, completeWallet
	command.Flags().Func("status", "only this `status`: "+strings.Join(statusNames, ", "), func(text string) error {
		if !slices.Contains(statusNames, text) {
			return fmt.Errorf("expected one of %s", strings.Join(statusNames, ", "))
		}
		filter.Status = api.Status(text)
		return nil
	})
	command.Flags().StringVar(&filter.RequestID, "request-id", "", "only payments with this request `ID`")
	addTextFlag(command, &filter.Payee, "to", "only payments to this `address`")
	command.Flags().StringVar(&filter.agentReference, "agent", "", "only payments by this `key`: hex, a name or a file")
	addTimeFlag(command, &filter.Since, "since", "only from this `time` on: a UTC date, an RFC 3339 time or an age such as 24h")
	addTimeFlag(command, &filter.Until, "until", "only before this `time`")
	registerCompletion(command, "status", completeWords(statusNames...))
}

// listPayments yields each matching payment once. The cluster lists open payments first, and lists
// one again if it becomes final between two pages.
func (s *session) listPayments(filter api.PaymentFilter, arguments []string) iter.Seq2[api.Payment, error] {
	filter.Wallet = getOptionalArgument(arguments)
	return func(yield func(api.Payment, error) bool) {
		wasOpen := make(map[[2]string]bool)
		for payment, err := range s.client.ListPayments(s.business, filter).All(s.ctx) {
			key := [2]string{payment.Wallet, payment.RequestID}
			if err == nil && wasOpen[key] {
				continue
			}
			if !payment.Status.IsFinal() {
				wasOpen[key] = true
			}
			if !yield(payment, err) {
				return
			}
		}
	}
}

func newListCommand() *cobra.Command {
	var filter filterFlags
	var limit uint
	command := &cobra.Command{
		Use: "list [WALLET]", Short: "List payments: the open ones, then the final ones, each newest first",
		Example: "  cuvane list --status pending_approval\n  cuvane list purchasing --status refused --since 24h",
	}
	addFilterFlags(command, &filter)
	addLimitFlag(command, &limit)
	return defineRemote(command, func(s *session, arguments []string) error {
		if err := filter.resolveFilter(s); err != nil {
			return err
		}
		header := []string{"CREATED", "WALLET", "REQUEST ID", "AMOUNT", "STATUS", "PAYEE", "DESCRIPTION"}
		return printList(s.printer, s.listPayments(filter.PaymentFilter, arguments), limit, header, func(payment *api.Payment) []string {
			return []string{
				display.FormatTime(payment.CreatedAt), payment.Wallet, payment.RequestID, formatPaymentAmount(payment, ""),
				formatStatus(payment), payment.Intent.Payee.String(), payment.Intent.Description,
			}
		})
	})
}

func formatStatus(payment *api.Payment) string {
	if payment.Status == api.StatusRefused && payment.IsBeforeRecovery {
		return "refused before a recovery: may be paid"
	}
	if payment.Reason != nil {
		return string(payment.Status) + ": " + string(payment.Reason.Code)
	}
	return string(payment.Status)
}
