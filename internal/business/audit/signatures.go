package audit

import (
	"math"
	"slices"
	"sync"

	"github.com/cuvane/cuvane/api"
)

const (
	// signatureBatchSize makes a task long enough to repay waking a thread.
	signatureBatchSize  = 256
	maxUnreportedEvents = 32 * signatureBatchSize
)

type checkedEvent struct {
	*api.Event
	head api.AuditHead
	// address is that of the wallet of a payment.
	address             api.Address
	hasInvalidSignature bool
	supersedesRefusal   bool
}

// reportEvents verifies the signatures of v.unreported on all cores, and then counts and visits those events.
// A payment with an invalid signature has failed, as in the API, because one leader can record such a signature.
func (v *verifier) reportEvents() error {
	events := v.unreported
	v.unreported = nil
	var workers sync.WaitGroup
	for batch := range slices.Chunk(events, signatureBatchSize) {
		workers.Go(func() {
			for i, event := range batch {
				if payment := event.Payment; payment != nil && payment.Status == api.StatusSigned {
					verified, isValid := v.records.VerifyPayment(payment, event.address)
					event.Payment, batch[i].hasInvalidSignature = verified, !isValid
				}
			}
		})
	}
	workers.Wait()
	for _, event := range events {
		if v.summary.countPayment(event); v.visit == nil {
			continue
		}
		if err := v.visit(event.Event, event.head); err != nil {
			return err
		}
	}
	return nil
}

func (s *Summary) countPayment(event checkedEvent) {
	switch payment := event.Payment; {
	case payment == nil:
	case payment.Status == api.StatusSigned:
		if s.SignedCount++; payment.Withdrawal != nil {
			s.WithdrawalCount++
		}
		s.SignedAmount += min(payment.Intent.Amount, math.MaxUint64-s.SignedAmount)
		if payment.PayeeWallet != "" {
			s.InternalAmount += min(payment.Intent.Amount, math.MaxUint64-s.InternalAmount)
		}
	case payment.Status == api.StatusRefused:
		s.RefusedCount++
	case payment.Status == api.StatusFailed:
		if s.FailedCount++; event.hasInvalidSignature {
			s.InvalidSignatureCount++
		}
		if event.supersedesRefusal && s.RefusedCount > 0 {
			s.RefusedCount--
		}
	}
}
