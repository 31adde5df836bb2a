package sim

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// stateForger edits the stored state of a scenario's only business.
type stateForger struct {
	state.Store
	business *state.Business
	wallet   *state.Wallet
	now      int64
}

// undoEvictions moves the records of the first shard's segments back into its state.
func (s *storage) undoEvictions() {
	batch := s.disks[0].State().NewBatch()
	mustSucceed(s.openHistory(0).Scan(nil, nil, false, func(key, value []byte) bool {
		batch.Set(key, value)
		return true
	}))
	batch.DeleteRange([]byte{state.PrefixSegment}, []byte{state.PrefixExtent + 1})
	mustSucceed(batch.Commit())
}

// forgeState keeps the hash chain of the events consistent, as a dishonest operator can.
func (s *scenario) forgeState(stored disk.State, edit func(*stateForger)) {
	f := &stateForger{Store: state.NewStore(stored, state.Environment{Chains: s.newChains()}, state.NewCacheBudget(1<<20))}
	f.business, f.now = f.LoadBusiness(s.wallet.business.name), f.LoadMetadata().Head.Time
	f.wallet = f.LoadWallet(f.business, s.wallet.name)
	edit(f)
	f.business.EventHead = record.StartEventChain(s.credentials.clusterID, f.business.ID)
	for index := range f.business.EventCount {
		event, _ := f.LoadEvent(f.business, index+1)
		f.business.EventHead = record.ExtendEventChain(f.business.EventHead, event.Encode())
	}
	f.Set(f.MakeBusinessIDKey(f.business.ID), f.business.AppendCounters(nil))
	f.Set(f.MakeWalletKey(state.PrefixWalletCounters, f.wallet.WalletKey), f.wallet.AppendCounters(nil))
	mustSucceed(errors.Join(f.Err, f.CommitWrites(stored.NewBatch())))
}

func (f *stateForger) deleteKeys(prefix byte) {
	f.Scan([]byte{prefix}, nil, false, func(key, _ []byte) bool {
		f.Delete(key)
		return true
	})
}

func (f *stateForger) visitSignedPayments(visit func(sequence uint64, event *record.Event)) {
	for index := range f.business.EventCount {
		if event, _ := f.LoadEvent(f.business, index+1); event.Payment != nil && event.Payment.Status == api.StatusSigned && event.Payment.Wallet == f.wallet.ID {
			visit(index+1, event)
		}
	}
}

func editSignedPayments(edit func(*record.Payment)) func(*stateForger) {
	return func(f *stateForger) {
		f.visitSignedPayments(func(sequence uint64, event *record.Event) {
			edit(event.Payment)
			f.Set(f.MakeSerialKey(state.PrefixEvent, f.business.Number, sequence), event.Encode())
		})
	}
}

func editOpenPayment(edit func(*record.OpenPayment)) func(*stateForger) {
	return func(f *stateForger) {
		f.Scan([]byte{state.PrefixOpenPayment}, nil, false, func(key, value []byte) bool {
			var open record.OpenPayment
			f.DecodeValue(key, bytes.Clone(value), open.Read)
			edit(&open)
			f.Set(key, open.Append(nil, must(open.Request.Parse())))
			return true
		})
	}
}

func (f *stateForger) duplicateOpenPayment() {
	f.Scan([]byte{state.PrefixOpenPayment}, nil, false, func(key, value []byte) bool {
		f.Set(f.MakeSerialKey(state.PrefixOpenPayment, f.business.Number, state.ReadSerial(key)+1), value)
		return true
	})
}

// chargeInstead replaces the wallet's spending by that of its signed payments after edit.
func chargeInstead(edit func(*record.Payment)) func(*stateForger) {
	return func(f *stateForger) {
		f.wallet.Spending = policy.Spending{}
		f.visitSignedPayments(func(_ uint64, event *record.Event) {
			edit(event.Payment)
			f.wallet.Spending.Charge(f.wallet.Policy, &event.Payment.Intent, event.Payment.DecidedAt)
		})
	}
}

// The only survivor's state has signed payments, and one that waits for an approval.
func TestRecoveryImportsNoForgedPayment(t *testing.T) {
	runScript(t, func(s *scenario) {
		source, importing := s.nodes[4], s.nodes[0]
		s.reserveUntilApproval()
		pending := s.payments[len(s.payments)-1]
		s.wallet = s.addWallet(dailyCap)
		signed := s.newValidPayment()
		signed.requestID += "-with-another-memo"
		s.pay(signed, api.StatusSigned)
		s.runFor(time.Second)
		s.rebuildNode(source)
		s.killAll()
		wipeNodes(s.nodes[:4]...)
		original, approvals := source.storage.disks, s.approvePlans(s.inspectNodes(nil))
		importState := func(edit func(*stateForger)) error {
			source.storage.disks = original.clone()
			source.storage.undoEvictions()
			s.forgeState(source.storage.disks[0].State(), edit)
			_, err := importing.newParticipant().ApplyToStore(stoppedStore{importing.storage}, stoppedStore{source.storage}, approvals)
			return err
		}
		addRequestKey := func(walletID, requestID string) func(*stateForger) {
			return func(f *stateForger) {
				key := state.MakeWalletIndexKey(state.PrefixRequestID, state.WalletKey{BusinessNumber: f.business.Number, ID: walletID}, requestID)
				f.Set(key[:], codec.AppendUvarints(nil, f.business.EventCount))
			}
		}
		businessTotalError := fmt.Sprintf("its total for business_daily_cap %q is 0.000104", s.wallet.business.name)
		for expectedError, edit := range map[string]func(*stateForger){
			"its total of the day is 0.000000":   func(f *stateForger) { f.wallet.Spending = policy.Spending{} },
			"its total of the day is 0.000103":   chargeInstead(func(p *record.Payment) { p.Intent.Amount++ }),
			businessTotalError:                   func(f *stateForger) { f.business.Signed.Add(2, f.now) },
			"its total of payee":                 chargeInstead(func(p *record.Payment) { p.Intent.Payee.Bytes[0]++ }),
			"its count of the last minute":       chargeInstead(func(p *record.Payment) { p.DecidedAt -= time.Minute.Milliseconds() }),
			"its total of fees":                  func(f *stateForger) { f.wallet.Fees = policy.DayTotal[uint64]{} },
			"leads to event 0":                   func(f *stateForger) { f.deleteKeys(state.PrefixRequestID) },
			"is not in the index":                func(f *stateForger) { f.deleteKeys(state.PrefixPayload) },
			"the index of request IDs has":       addRequestKey(s.wallet.name, "unused"),
			"has an invalid signature":           editSignedPayments(func(p *record.Payment) { p.Signature = make([]byte, 64) }),
			"its policy refuses it":              editSignedPayments(func(p *record.Payment) { p.Intent.Payee.Bytes[0]++ }),
			"another payment has its request ID": addRequestKey(pending.wallet.name, pending.requestID),
			"has its request ID":                 (*stateForger).duplicateOpenPayment,
			"differs from its request":           editOpenPayment(func(p *record.OpenPayment) { p.CompactTransaction[8]++ }),
			"its fee is":                         editOpenPayment(func(p *record.OpenPayment) { p.Fee++ }),
			"does not fit status":                editOpenPayment(func(p *record.OpenPayment) { p.Phase = record.PhaseApproved }),
			"0 approvers approved it":            editOpenPayment(func(p *record.OpenPayment) { p.Phase, p.Status = record.PhaseSigning, api.StatusSigning }),
		} {
			if err := importState(edit); err == nil || !strings.Contains(err.Error(), expectedError) {
				t.Errorf("ApplyToStore = %v, expected an error with %q", err, expectedError)
				importing.storage.wipe()
			}
			s.require(len(importing.storage.ListShards()) == 0, "the forged state was imported")
		}
		mustSucceed(importState(func(*stateForger) {}))
		s.require(len(importing.storage.ListShards()) == 1, "the honest state was not imported")
	})
}
