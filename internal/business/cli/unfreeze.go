package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/cli/display"
	"github.com/cuvane/cuvane/internal/business/cli/review"
)

// unfreezeOptions holds the flags of a command that can lift a freeze.
type unfreezeOptions struct {
	isConfirmed bool
	freezeID    api.Hash
}

func (o *unfreezeOptions) addFlags(command *cobra.Command) {
	addYesFlag(command, &o.isConfirmed)
	addTextFlag(command, &o.freezeID, "freeze-id", "lift only the freeze with this `ID`; --yes needs it")
}

// printFreezes names everyone whose freeze is in force, so that an admin does not lift another's as their own.
// A history that cannot be read blocks no unfreeze.
func (s *session) printFreezes(walletID string) {
	freezes, err := review.FetchFreezes(s.ctx, s.client, s.business, walletID)
	if err != nil {
		s.printMessage("Warning: who has frozen this policy is unknown: %v", err)
	}
	for _, freeze := range freezes {
		if len(freeze.SentBy) == 0 {
			s.printContext(formatFields(field{"Frozen by", "the operators at " + display.FormatTime(freeze.Time)}))
		}
		for _, key := range freeze.SentBy {
			s.printContext(formatFields(field{"Frozen by", key.String() + " at " + display.FormatTime(freeze.Time)}))
		}
	}
}

// liftFreeze prints the freezes of walletID and currentID, asks question and calls send with it. It rejects --yes without --freeze-id,
// because then nobody has seen currentID, which may be that of a freeze after the command's start.
func (s *session) liftFreeze(walletID string, currentID api.Hash, options *unfreezeOptions, question string, send func(freezeID *api.Hash) error) error {
	s.printFreezes(walletID)
	s.printContext(formatFields(field{"Freeze ID", currentID.String()}))
	hasFlag := options.freezeID != api.Hash{}
	if hasFlag && options.freezeID != currentID {
		return &exitError{exitConflict, errors.New("--freeze-id is not that of the latest freeze, so nothing was sent: ask the other admins before you lift the freeze")}
	}
	if options.isConfirmed && !hasFlag {
		return &exitError{exitConflict, errors.New("--yes needs --freeze-id, so nothing was sent: pass the freeze_id of the freeze that you mean to lift, from `cuvane freeze --json` or the line above")}
	}
	if err := s.confirm(options.isConfirmed, question); err != nil {
		return err
	}
	err := send(&currentID)
	if errors.Is(err, client.ErrOutcomeUnknown) {
		return &exitError{exitOutcomeUnknown, fmt.Errorf("%w; repeat this command with --freeze-id %s, so that it lifts no later freeze", err, currentID)}
	}
	return err
}
