package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// SealedPayment is a payment for which a signature may exist.
type SealedPayment struct {
	Business     string     `json:"business"`
	Wallet       string     `json:"wallet"`
	RequestID    string     `json:"request_id"`
	Intent       api.Intent `json:"intent"`
	Agent        api.Key    `json:"agent"`
	SealedAt     time.Time  `json:"sealed_at"`
	SealID       api.Hash   `json:"seal_id"`
	PayloadHash  api.Hash   `json:"payload_hash"`
	Fee          uint64     `json:"fee,omitzero"`
	IsWithdrawal bool       `json:"withdrawal,omitzero"`
	// latestSealTime is an upper bound on the log time of the entry that has sealed it.
	latestSealTime int64
}

// MakeDroppedSeal returns p as a logformat.Recovery lists it.
func (p *SealedPayment) MakeDroppedSeal() logformat.DroppedSeal {
	seal := logformat.DroppedSeal{
		ID: p.SealID, Business: p.Business, Wallet: p.Wallet, RequestID: p.RequestID, Payee: p.Intent.Payee, Agent: p.Agent, PayloadHash: p.PayloadHash,
	}
	if !p.IsWithdrawal {
		seal.Amount, seal.Fee = p.Intent.Amount, p.Fee
	}
	return seal
}

func describeSealedPayment(p *Payment, sealID api.Hash, latestSealTime int64) SealedPayment {
	r := &p.Record
	return SealedPayment{
		p.Business.ID, r.Wallet, r.RequestID, r.Intent, r.Agent, record.ConvertTime(cmp.Or(r.DecidedAt, r.EvaluatedAt)), sealID, hashPayload(p), readFee(p, r.EvaluatedAt), !r.UsesBudget(),
		latestSealTime,
	}
}

// readFee reads the fee, which a final record lacks, from p's transaction as of logTime. It returns zero for an invalid one.
func readFee(p *Payment, logTime int64) uint64 {
	if accepted, reason := p.Wallet.Chain.Check(p.Transaction, p.Wallet.MakeTransfer(&p.Record.Intent), chain.GetWidestLimits(logTime)); reason == nil {
		return accepted.Fee
	}
	return 0
}

// ListSealedPayments flushes, and returns every payment that was sealed after the entry at index, oldest
// first. A seal records its time and not its index, so the list can start with a few earlier payments.
// It stops once it has more than maxCount that were evaluated after index. With disk.ErrNotLoaded, the list lacks what
// follows a business's first unreadable event, and the ledger stays usable.
//
// votes are those of the ledger's replica. The list also has each payment that was pinned after index and has one of them. No
// round opens without the votes of two honest replicas, and an earlier pin is in every log that has the entry at index.
func (l *Ledger) ListSealedPayments(index uint64, maxCount int, votes ...logformat.Vote) (_ []SealedPayment, unreadErr error) {
	if err := l.Flush(); err != nil {
		return nil, err
	}
	var payments []SealedPayment
	// StartTime is the latest known log time that is not after that of index.
	var startTime int64
	laterCount, votedIDs := 0, l.findVotedSealIDs(votes)
	// addRecord takes a log time at which r had its present form.
	addRecord := func(r *record.Payment, mayBeSigned bool, logTime int64, restorePayment func() *Payment) {
		if r.EvaluationIndex <= index {
			startTime = max(startTime, r.EvaluatedAt)
		} else if mayBeSigned {
			laterCount++
		}
		if mayBeSigned {
			p := restorePayment()
			payments = append(payments, describeSealedPayment(p, cmp.Or(votedIDs[p], getSealID(p)), cmp.Or(r.GetLatestSealTime(logTime), logTime)))
		}
	}
	for _, open := range l.ListOpenPayments() {
		_, hasVote := votedIDs[open]
		//guard:require I3 TestListOfSealedPaymentsHasTheDirectRoundsSinceAnIndex
		isVotedPin := hasVote && open.Record.EvaluationIndex > index
		//guard:reject I3 TestListOfSealedPaymentsHasTheDirectRoundsSinceAnIndex only=isVotedPin
		mayBeSigned := isVotedPin || open.Record.Signers != 0
		addRecord(&open.Record, mayBeSigned, l.meta.Head.Time, func() *Payment { return open })
	}
	for number := uint32(1); number <= l.meta.BusinessCount && l.store.Err == nil; number++ {
		l.TrimCaches()
		b := l.store.LoadBusinessByNumber(number)
		l.store.Scan(l.store.MakeBusinessKey(state.PrefixEvent, number), nil, true, func(key, value []byte) bool {
			var event record.Event
			if b == nil || !l.store.DecodeValue(key, value, event.Read) || event.Time < startTime || laterCount > maxCount {
				return false
			}
			if event.Payment == nil {
				return true
			}
			if w := l.store.LoadWallet(b, event.Payment.Wallet); w != nil {
				addRecord(event.Payment, event.Payment.Signers != 0, event.Time, func() *Payment { return l.store.RestorePayment(b, w, event.Payment) })
			}
			return true
		})
		unreadErr = cmp.Or(unreadErr, l.store.Err)
		l.store.ClearPendingRead()
	}
	payments = slices.DeleteFunc(payments, func(p SealedPayment) bool { return p.latestSealTime < startTime })
	slices.SortStableFunc(payments, func(a, b SealedPayment) int { return a.SealedAt.Compare(b.SealedAt) })
	return payments, cmp.Or(l.store.Err, unreadErr)
}

// FindLastSignedIndex returns the highest evaluation index among each business's latest signed payment, or
// zero. A log that lacks that entry lacks a payment whose signature exists. The ledger stays usable after disk.ErrNotLoaded.
func (l *Ledger) FindLastSignedIndex() (index uint64, err error) {
	defer l.store.ClearPendingRead()
	for number := uint32(1); number <= l.meta.BusinessCount && l.store.Err == nil; number++ {
		l.TrimCaches()
		b := l.store.LoadBusinessByNumber(number)
		if b == nil {
			break
		}
		for position := b.EventCount; position > 0 && l.store.Err == nil; position-- {
			if event, _ := l.store.LoadEvent(b, position); event != nil && event.Payment != nil && event.Payment.Status == api.StatusSigned {
				index = max(index, event.Payment.EvaluationIndex)
				break
			}
		}
	}
	return index, l.store.Err
}

// FindLastEvaluationTime returns the latest log time at which an event's payment was evaluated in an entry up to
// index, or zero. It is a lower bound on the log time at index that needs no log. GetError reports a failed read.
func (l *Ledger) FindLastEvaluationTime(index uint64) (logTime int64) {
	defer l.store.ClearPendingRead() // An unreadable history segment only lowers the result.
	for number := uint32(1); number <= l.meta.BusinessCount && index > 0; number++ {
		l.TrimCaches()
		b := l.store.LoadBusinessByNumber(number)
		if b == nil {
			break
		}
		for position := b.EventCount; position > 0; position-- {
			event, _ := l.store.LoadEvent(b, position)
			if event == nil || event.Time <= logTime {
				break
			}
			if event.Payment != nil && event.Payment.EvaluationIndex <= index {
				logTime = max(logTime, event.Payment.EvaluatedAt)
			}
		}
	}
	return logTime
}
