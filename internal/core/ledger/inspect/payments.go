package inspect

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// openStatuses holds the status of each phase of an open payment.
var openStatuses = map[record.Phase]api.Status{
	record.PhasePendingApproval: api.StatusPendingApproval, record.PhaseApproved: api.StatusApproved,
	record.PhaseSigning: api.StatusSigning, record.PhaseSealed: api.StatusSigning, record.PhaseHeld: api.StatusSigning,
}

// decodeTransaction returns the terms of p's transaction, or zero values if no policy of any entry version accepts it.
func decodeTransaction(p *state.Payment) chain.Accepted {
	r := &p.Record
	transfer, limits := p.Wallet.MakeTransfer(&r.Intent), chain.GetWidestLimits(r.EvaluatedAt)
	if limits.AllowsUnexecutable = true; r.Withdrawal != nil {
		transfer = chain.NewWithdrawalTransfer(p.Wallet.Address, r.Withdrawal)
	}
	if accepted, reason := p.Wallet.Chain.Check(p.Transaction, transfer, limits); reason == nil {
		return accepted
	}
	return chain.Accepted{}
}

// checkFinalPayment requires that a retry of the payment's request ID, or of its sealed bytes, finds it.
func (c *businessCheck) checkFinalPayment(sequence uint64, event *record.Event) error {
	s, b, r := &c.store, c.business, event.Payment
	// A lost payment needs no wallet, and the visitor has checked that any other has one.
	w := &state.Wallet{WalletKey: state.WalletKey{BusinessNumber: b.Number, ID: r.Wallet}}
	if !r.IsLost() {
		if w = s.LoadWallet(b, r.Wallet); w == nil {
			return state.ErrMissingKey
		}
	}
	p := s.RestorePayment(b, w, r)
	c.countFinalPayment(p, sequence, event.Time)
	if err := c.checkRequestKey(w.WalletKey, sequence, event); err != nil || r.Status == api.StatusRefused || r.IsLost() {
		return err
	}
	payload, _ := w.Chain.DerivePayload(p.Transaction) // The bytes of an unknown outcome can be invalid, and then have no key.
	if s.LoadFinalSequence(state.MakeWalletIndexKey(state.PrefixPayload, w.WalletKey, payload)) == sequence && !w.HasNoPayloadKeys {
		c.keyCounts[state.PrefixPayload]++
		return nil
	}
	//guard:reject I3 sim.TestRecoveryImportsNoForgedPayment
	if r.Signers != 0 && string(decodeTransaction(p).Memo) != r.RequestID {
		return fmt.Errorf("the transaction of payment %.160q is not in the index of signed ones", r.RequestID)
	}
	return nil
}

func (c *businessCheck) checkRequestKey(wallet state.WalletKey, sequence uint64, event *record.Event) error {
	s, b, r := &c.store, c.business, event.Payment
	indexed := s.LoadFinalSequence(state.MakeWalletIndexKey(state.PrefixRequestID, wallet, r.RequestID))
	if r.SupersedesRefusal() && indexed != 0 {
		refusal, _ := s.LoadEvent(b, indexed)
		indexed = s.FindSupersedingEvent(b, indexed, refusal)
	} else {
		c.keyCounts[state.PrefixRequestID]++
	}
	//guard:reject I3 sim.TestRecoveryImportsNoForgedPayment
	if indexed != sequence {
		return fmt.Errorf("its request ID %.160q leads to event %d", r.RequestID, indexed)
	}
	if successor := s.FindSupersedingEvent(b, sequence, event); successor != 0 {
		if next, _ := s.LoadEvent(b, successor); next == nil || next.Payment == nil || next.Payment.Wallet != r.Wallet || next.Payment.RequestID != r.RequestID {
			return fmt.Errorf("event %d supersedes it, but has another request ID", successor)
		}
	}
	return nil
}

func (c *businessCheck) visitOpenPayments() error {
	s, b, openKeys := &c.store, c.business, make(map[state.IndexKey]bool)
	return c.scanKeys(s.MakeBusinessKey(state.PrefixOpenPayment, b.Number), func(key, value []byte) error {
		var open record.OpenPayment
		if !s.DecodeValue(key, bytes.Clone(value), open.Read) {
			return s.Err
		}
		if len(key) != len(s.MakeSerialKey(state.PrefixOpenPayment, b.Number, 0)) || state.ReadSerial(key)-1 >= uint64(c.meta.LastPayment) {
			return fmt.Errorf("open payment %.160q has key %x, expected an ID from 1 to %d", open.RequestID, key, c.meta.LastPayment)
		}
		c.keyCounts[state.PrefixOpenPayment]++
		err := c.visitor.VisitOpenPayment(&open, c.meta.Head.Time)
		if err == nil {
			err = c.checkOpenPayment(&open, openKeys)
		}
		if err != nil {
			return fmt.Errorf("open payment %.160q: %w", open.RequestID, err)
		}
		return nil
	})
}

// checkOpenPayment compares open with its request. It leaves the request's signature to the signers, because a dishonest
// leader can put an invalid one into an honest replica's state. openKeys collects the request keys.
func (c *businessCheck) checkOpenPayment(open *record.OpenPayment, openKeys map[state.IndexKey]bool) error {
	s, b := &c.store, c.business
	request, err := open.Request.Parse()
	w := s.LoadWallet(b, open.Wallet)
	if err != nil || w == nil || open.IsLost() {
		return errors.Join(errors.New("it lacks a wallet or a valid request"), err)
	}
	p, requestKey := s.RestorePayment(b, w, &open.Payment), state.MakeWalletIndexKey(state.PrefixRequestID, w.WalletKey, open.RequestID)
	accepted := decodeTransaction(p)
	isRequested := request.Kind == logformat.PutPayment && open.Withdrawal == nil && request.Intent == open.Intent ||
		request.Kind == logformat.SignWithdrawal && open.Withdrawal != nil
	switch {
	case open.Status != openStatuses[open.Phase] || open.Phase.HasSeal() != (open.Signers != 0):
		return fmt.Errorf("phase %d does not fit status %s and signers %v", open.Phase, open.Status, open.Signers.ListNumbers())
	//guard:reject I1 sim.TestRecoveryImportsNoForgedPayment only=Transaction
	case !isRequested || request.Business != b.ID || request.Wallet != w.ID || request.RequestID != open.RequestID ||
		request.Key != open.Submitter || !bytes.Equal(request.Transaction, p.Transaction):
		return errors.New("it differs from its request")
	//guard:reject I3 sim.TestRecoveryImportsNoForgedPayment
	case openKeys[requestKey] || s.LoadFinalSequence(requestKey) != 0:
		return errors.New("another payment has its request ID")
	case open.TransactionTerms != record.TransactionTerms{} && open.Fee != accepted.Fee:
		return fmt.Errorf("its fee is %d, expected %d", open.Fee, accepted.Fee)
	case open.HasOwnMemo && string(accepted.Memo) != open.RequestID || !open.HasOwnMemo && w.HasNoPayloadKeys:
		return errors.New("its transaction would not be in the index of signed ones")
	}
	if err := c.checkPin(open); err != nil {
		return err
	}
	if openKeys[requestKey] = true; open.Phase.HasSeal() && open.UsesBudget() {
		c.addCharge(w.ID, &open.Intent, open.Fee, open.DecidedAt)
		c.countScopedSeal(p)
	}
	return nil
}
