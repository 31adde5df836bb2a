package inspect

import (
	"errors"
	"fmt"

	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// A storedPin is a pin with the index and the time of its round.
type storedPin struct {
	record.Pin
	index   uint64
	logTime int64
}

// checkPin requires that an OpenRound can have pinned open, if it has a pin. The visitor has checked its policy.
func (c *businessCheck) checkPin(open *record.OpenPayment) error {
	pin := &open.Pin
	if pin.State == record.PinNone {
		return nil
	}
	//guard:reject I1 ledger.TestRecoveryRefusesAForgedPin only=At
	//guard:reject I1 ledger.TestRecoveryRefusesAForgedPin only=Approvals
	if open.Withdrawal != nil || open.GetPayeeWallet() != "" || open.ApprovalsRequired > 0 || open.EvaluatedAt != open.CreatedAt {
		return errors.New("it has a pin, but is a withdrawal or an internal transfer, needs approval, or was evaluated again")
	}
	//guard:reject I4 ledger.TestRecoveryRefusesAForgedPin
	if pin.State == record.PinSealed && (pin.Signers != open.Signers || pin.ChargeTime < open.DecidedAt || pin.ChargeTime > c.meta.Head.Time) {
		return errors.New("its seal does not have the signers of its pin, or a possible time of its charge")
	}
	c.pins = append(c.pins, storedPin{*pin, open.EvaluationIndex, open.EvaluatedAt})
	return nil
}

// checkRounds requires that a ledger can load the pins of all businesses.
func (c *stateCheck) checkRounds() error {
	rounds := make(state.RoundMap)
	for i := range c.pins {
		pin := &c.pins[i]
		if err := rounds.RestorePin(&state.Payment{Evaluation: &state.Evaluation{Index: pin.index, Time: pin.logTime}}, &pin.Pin); err != nil {
			return fmt.Errorf("an open payment: %w", err)
		}
	}
	return nil
}
