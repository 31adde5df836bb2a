package cli

import (
	"encoding/csv"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/policyfile"
	"github.com/cuvane/cuvane/internal/core/policy/denylist"
)

func newDenyPayeesCommand() *cobra.Command {
	var isConfirmed bool
	set := defineDenial("set", "Replace the list", "The list is replaced", func(s *session, payees []api.Address) error {
		if isConfirmed {
			return s.client.ReplaceDeniedPayees(s.ctx, payees)
		}
		return s.replaceAfterConfirmation(payees)
	})
	addYesFlag(set, &isConfirmed)
	return newParentCommand("deny-payees", "Edit or show the addresses that no business's agents may pay",
		defineDenial("add", "Deny addresses", "The addresses are denied", func(s *session, payees []api.Address) error {
			return s.client.UpdateDeniedPayees(s.ctx, payees, nil)
		}),
		defineDenial("remove", "Allow denied addresses again", "The addresses are no longer denied", func(s *session, payees []api.Address) error {
			return s.client.UpdateDeniedPayees(s.ctx, nil, payees)
		}),
		set, definePlatform(&cobra.Command{Use: "list", Short: "Print each address that any shard denies", Args: cobra.NoArgs}, (*session).listDeniedPayees))
}

// maxReportedOmissions bounds the lines of each reason on standard error. The JSON result has all omissions.
const maxReportedOmissions = 10

const denialFileHelp = `Every Solana and Base address in a file counts, unless --where or --column excludes it. A table needs
--column if several columns hold addresses. The command prints the counts and the first omissions with their
lines, and --json lists all.

It skips:
  - a word with another chain's valid checksum
  - an invalid address that is labeled as another chain's or as a transaction
  - a short ID without an address's label
  - a long word whose alphabet or length rules out an address, such as a hash

These are errors:
  - a split, cut, joined, abbreviated, lowercased or commented-out address
  - a piece of under 22 characters whose cases and digits alternate, if it has a label such as "address"
    or "wallet", or fills a cell that --column selects
  - an excluded address in a row that does not fit the header
  - text in two encodings
  - for remove, an address inside other text`

type denialResult struct {
	Count     int                   `json:"count"`
	Omissions []policyfile.Omission `json:"omissions,omitempty"`
}

// defineDenial returns a command that passes the addresses of its arguments and of its files to send.
func defineDenial(name, summary, outcome string, send func(*session, []api.Address) error) *cobra.Command {
	selection := policyfile.DenialSelection{IsRemoval: name == "remove"}
	command := &cobra.Command{Use: name + " [ADDRESS...]", Short: summary, Example: "  cuvane platform deny-payees " + name + " --file sanctions.csv"}
	command.Long = summary + ".\n\n" + denialFileHelp
	paths := command.Flags().StringArrayP("file", "f", nil, "a text, CSV, JSON or XML `file` of addresses; repeatable")
	command.Flags().StringArrayVar(&selection.Columns, "column", nil, "only the file's addresses under this `header`; repeatable")
	conditions := command.Flags().StringArray("where", nil, "only the file's rows with this `header=value`; repeatable")
	return definePlatform(command, func(s *session, arguments []string) (err error) {
		if selection.Where, err = parseDenialConditions(*conditions); err != nil {
			return err
		}
		list, err := readDenialFiles(*paths, selection)
		if err != nil {
			return err
		}
		payees, err := collectDeniedPayees(list.Payees, arguments)
		if err != nil {
			return err
		}
		counts := fmt.Sprintf("addresses: %d", len(payees))
		if len(*paths) > 0 {
			excludedCount := s.printOmissions(list.Omissions)
			counts += fmt.Sprintf(", excluded by the selection: %d, other identifiers: %d", excludedCount, len(list.Omissions)-excludedCount)
		}
		return s.printOutcome(send(s, payees), denialResult{len(payees), list.Omissions}, "%s on all shards (%s).", outcome, counts)
	})
}

// parseDenialConditions parses the values of --where. One with several "=" is a CSV record of conditions.
func parseDenialConditions(values []string) (map[string]string, error) {
	where := make(map[string]string)
	for _, text := range values {
		conditions := []string{text}
		if strings.Count(text, "=") > 1 {
			var err error
			if conditions, err = csv.NewReader(strings.NewReader(text)).Read(); err != nil {
				return nil, fmt.Errorf("--where is %q: %w", text, err)
			}
		}
		for _, condition := range conditions {
			header, value, hasValue := strings.Cut(condition, "=")
			if _, isRepeated := where[header]; !hasValue || isRepeated {
				return nil, fmt.Errorf("--where is %q, expected HEADER=VALUE, once for each header", text)
			}
			where[header] = value
		}
	}
	return where, nil
}

func readDenialFiles(paths []string, selection policyfile.DenialSelection) (*policyfile.DenialList, error) {
	if len(paths) == 0 {
		if len(selection.Columns)+len(selection.Where) > 0 {
			return nil, errors.New("--column and --where need --file")
		}
		return &policyfile.DenialList{}, nil
	}
	list, err := policyfile.ReadDeniedPayees(paths, selection)
	if errors.Is(err, policyfile.ErrAmbiguousColumn) {
		err = fmt.Errorf("%w: name each intended one with --column", err)
	}
	return list, err
}

// printOmissions returns the number of addresses that the selection excludes.
func (s *session) printOmissions(omissions []policyfile.Omission) (excludedCount int) {
	descriptions := map[policyfile.OmissionReason]string{
		policyfile.OmissionSelection: "excluded by the selection", policyfile.OmissionChecksum: "skipped for another chain's checksum",
		policyfile.OmissionLabel: "skipped for the label of another chain or a transaction", policyfile.OmissionFormat: "skipped for the wrong alphabet or length",
	}
	counts := make(map[policyfile.OmissionReason]int)
	for _, omission := range omissions {
		if counts[omission.Reason]++; counts[omission.Reason] <= maxReportedOmissions {
			s.printMessage("%s: line %d: %.100s is %s", omission.File, omission.Line, omission.Text, descriptions[omission.Reason])
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(counts)) {
		if counts[reason] > maxReportedOmissions {
			s.printMessage("%d more are %s; --json lists all.", counts[reason]-maxReportedOmissions, descriptions[reason])
		}
	}
	return counts[policyfile.OmissionSelection]
}

// collectDeniedPayees returns the distinct addresses of payees and arguments.
func collectDeniedPayees(payees []api.Address, arguments []string) ([]api.Address, error) {
	for _, argument := range arguments {
		payee, err := api.ParseAddress(strings.TrimSpace(argument))
		if err != nil {
			return nil, fmt.Errorf("%w; a file needs --file", err)
		}
		payees = append(payees, payee)
	}
	if payees = denylist.New(payees).ListAddresses(); len(payees) == 0 || len(payees) > api.MaxDeniedPayees {
		return nil, fmt.Errorf("the arguments and --file have %d addresses, expected 1 to %d", len(payees), api.MaxDeniedPayees)
	}
	return payees, nil
}

// replaceAfterConfirmation asks before a file, which may be truncated, lifts any denial.
func (s *session) replaceAfterConfirmation(payees []api.Address) error {
	current, readErr := s.client.GetDeniedPayees(s.ctx)
	if current == nil {
		return fmt.Errorf("read the current list, which --yes omits: %w", readErr)
	}
	removed := denylist.New(current.Payees).Subtract(denylist.New(payees))
	if len(removed) > 0 {
		if err := s.confirm(false, fmt.Sprintf("Allow %d of the %d denied addresses again, such as %s?", len(removed), len(current.Payees), removed[0])); err != nil {
			return err
		}
	}
	if readErr == nil {
		return s.client.ReplaceDeniedPayees(s.ctx, payees)
	}
	// An unread shard may deny further addresses, whose removal nobody has confirmed.
	if err := s.client.UpdateDeniedPayees(s.ctx, payees, removed); err != nil {
		return err
	}
	return &exitError{exitOutcomeUnknown, fmt.Errorf("all shards deny the addresses, but some may deny others too, so repeat this command: read the list: %w", readErr)}
}

func (s *session) listDeniedPayees([]string) error {
	list, readErr := s.client.GetDeniedPayees(s.ctx)
	if list == nil {
		return readErr
	}
	if len(list.IncompleteShards) > 0 {
		s.printMessage("Warning: shards %v do not deny all of these addresses. Repeat the last change, or pass the intended list to `set`.", list.IncompleteShards)
	}
	var text strings.Builder
	for _, payee := range list.Payees {
		fmt.Fprintln(&text, payee)
	}
	if err := s.printResult(list, text.String()); err != nil || readErr == nil {
		return err
	}
	return fmt.Errorf("the list is only that of the shards that answered: %w", readErr)
}
