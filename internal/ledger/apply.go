package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/cluster"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
	"github.com/cuvane/cuvane/internal/policy"
	"github.com/cuvane/cuvane/internal/wire"
)

// The tags of the verdicts that the head's hash covers.
const (
	verdictMalformed = iota + 1
	verdictProblem   // the HTTP status, in one byte
	verdictEvent     // the head of the business's event chain
	verdictPhase     // a payment's phase and digest
	verdictProposal  // a change's ID and its number of votes
	verdictKeyBatch  // the kind of a key message that was accepted
	verdictKeyRoot   // the Merkle root of a key batch
)

// The bounds on the fields of commands that a coordinator chooses.
const (
	maxSealRSize        = 128
	maxSignatureSize    = 128
	maxAbortMessageSize = 256
)

// applyCommands executes the commands of entry, up to the first malformed one.
func (l *Ledger) applyCommands(entry []byte) {
	commands, err := wire.DecodeCommands(l.commands, entry)
	for window := range slices.Chunk(commands, PrefetchWindow) {
		l.prefetchCommands(window)
		for _, command := range window {
			l.applyCommand(command)
		}
	}
	if err != nil {
		l.verdicts = append(l.verdicts, verdictMalformed)
	}
	l.commands = truncate(commands)
}

func (l *Ledger) applyCommand(command wire.Command) {
	switch command := command.(type) {
	case *wire.CompactPayment:
		l.applyCompactPayment(command)
	case *wire.Seal:
		l.applySeal(command)
	case *wire.Record:
		l.applyRecord(command)
	case *wire.SignedCall:
		l.applySignedCall(command)
	case *wire.Abort:
		l.applyAbort(command)
	case *wire.KeyMessage:
		l.applyKeyMessage(*command)
	case *wire.FreezeAll:
		l.applyFreezeAll(*command)
	case *wire.Checkpoint:
		if l.err == nil {
			l.observer.HandleCheckpoint()
		}
	}
}

// An answer becomes an Outcome only on the one node whose caller waits for it.
type answer struct {
	problem *api.Problem
	payment *Payment
	// business is set for an admin request. If pending is nil, its change is in effect.
	business *business
	pending  *api.Change
}

func (l *Ledger) makeOutcome(request *wire.Request, a answer) Outcome {
	switch {
	case a.problem != nil:
		return Outcome{Problem: a.problem}
	case a.pending != nil:
		return Outcome{Pending: a.pending}
	case a.payment == nil:
		return l.describeChangeInEffect(a.business, request)
	case request.Kind == wire.PutPayment && (a.payment.Phase == PhaseSigning || a.payment.Phase == PhaseSealed):
		return Outcome{Open: a.payment}
	}
	return a.payment.describeOutcome()
}

func (l *Ledger) reportAnswer(request *wire.Request, a answer) {
	if a.problem != nil {
		l.verdicts = append(l.verdicts, verdictProblem, byte(a.problem.Status-400))
	}
	if l.err != nil || !l.observer.AwaitsRequest(&request.Signature) {
		return
	}
	if outcome := l.makeOutcome(request, a); l.err == nil {
		l.observer.HandleOutcome(&request.Signature, outcome)
	}
}

// Screen is the leader's look at a request before it proposes it, and changes no state. done means
// that outcome is the answer as of the head and that the request needs no log entry. Unless the
// outcome is a final payment, the caller must know that the head is current before it answers.
//
// Version conflicts are left to Apply, because earlier edits may be in flight.
func (l *Ledger) Screen(request *wire.Request) (outcome Outcome, done bool, err error) {
	l.TrimCaches()
	var a answer
	switch request.Kind {
	case wire.PutPayment:
		a, done = l.screenPayment(request)
	case wire.DecidePayment, wire.CancelPayment:
		a = l.resolveDecision(request)
		done = a.problem != nil || a.payment.Phase == PhaseFinal
	default:
		a, done = l.screenChange(request)
	}
	if done && l.err == nil {
		outcome = l.makeOutcome(request, a)
	}
	if l.err != nil {
		return Outcome{}, false, l.err
	}
	return outcome, done, nil
}

// AppendRequest appends the shortest command that carries request.
func (l *Ledger) AppendRequest(commands []byte, request *wire.Request) []byte {
	if request.IsCanonical() {
		if w := l.loadWallet(l.loadBusiness(request.Business), request.Wallet); w != nil && w.isReady() {
			l.compactBuffer = w.chain.Compact(l.compactBuffer[:0], request.Transaction, w.makeTransfer(&request.Intent), request.RequestID)
			return wire.AppendCompactPayment(commands, request, l.compactBuffer)
		}
	}
	return wire.AppendRequest(commands, request)
}

func (l *Ledger) checkTimestamp(request *wire.Request) *api.Problem {
	skew := api.MaxClockSkew.Milliseconds()
	if request.Timestamp < l.head.Time-skew || request.Timestamp > l.head.Time+skew {
		return api.NewProblem(api.ProblemUnauthenticated, "%s %d is more than %s from the cluster's time %d",
			api.HeaderTimestamp, request.Timestamp, api.MaxClockSkew, l.head.Time)
	}
	return nil
}

// getRequestTime returns the earliest time that it can be, given request's timestamp. In Apply that
// is log time. In Screen it may be later, because log time stands still in an idle shard.
func (l *Ledger) getRequestTime(request *wire.Request) int64 {
	return max(l.head.Time, request.Timestamp-api.MaxClockSkew.Milliseconds())
}

func (l *Ledger) applySignedCall(call *wire.SignedCall) {
	switch call.Kind {
	case wire.PutPayment, wire.DecidePayment, wire.CancelPayment:
		// These may be kept for days, and must not keep the whole entry in memory.
		call.Body = bytes.Clone(call.Body)
	}
	request, err := call.Parse()
	if err != nil {
		l.verdicts = append(l.verdicts, verdictMalformed)
		return
	}
	l.reportAnswer(request, l.applyRequest(request))
}

func (l *Ledger) applyRequest(request *wire.Request) answer {
	if problem := l.checkTimestamp(request); problem != nil {
		return answer{problem: problem}
	}
	if request.Kind == wire.PutPayment {
		return l.applyPayment(request, nil)
	}
	signingText := request.AppendSigningText(nil, l.clusterID)
	if !zip215.Verify(request.Key, signingText, request.Signature) {
		return answer{problem: api.NewProblem(api.ProblemUnauthenticated,
			"%s is not a valid signature by key %s", api.HeaderSignature, request.Key)}
	}
	if request.Kind == wire.DecidePayment || request.Kind == wire.CancelPayment {
		return l.applyDecision(request)
	}
	return l.applyChange(request, makeIndexKey(prefixAdminRequest, append(signingText, request.Key[:]...)))
}

func (l *Ledger) applyCompactPayment(command *wire.CompactPayment) {
	request, compactTransaction := &command.Request, command.Transaction
	command.Transaction = nil // The request may be kept for days, and must not keep the whole entry in memory.
	if w := l.loadWallet(l.loadBusiness(request.Business), request.Wallet); w != nil && w.isReady() {
		transaction, err := w.chain.Expand(compactTransaction, w.makeTransfer(&request.Intent), request.RequestID)
		if request.Transaction = transaction; err != nil || !request.IsParsable() {
			l.verdicts = append(l.verdicts, verdictMalformed)
			return
		}
	}
	if problem := l.checkTimestamp(request); problem != nil {
		l.reportAnswer(request, answer{problem: problem})
		return
	}
	l.reportAnswer(request, l.applyPayment(request, compactTransaction))
}

// findSigningPayment returns the payment that a seal or an abort may decide, or nil.
func (l *Ledger) findSigningPayment(id wire.PaymentID, digest [32]byte) *Payment {
	p := l.index.getByID(id)
	if l.expireIfOverdue(p); p == nil || p.Phase != PhaseSigning || p.Evaluation.Digest != digest {
		return nil
	}
	return p
}

func (l *Ledger) applySeal(seal *wire.Seal) {
	p := l.findSigningPayment(seal.Payment, seal.Digest)
	if p == nil {
		return
	}
	if !l.IsCurrent(p) {
		l.detachPayment(p)
		l.reevaluatePayment(p, p.Evaluation.Request)
		return
	}
	if !seal.Signers.IsQuorum() || len(seal.R) == 0 || len(seal.R) > maxSealRSize {
		return
	}
	l.releasePayment(p)
	seal.R = bytes.Clone(seal.R)
	p.Seal, p.record.Signers, p.record.ExpiresAt, p.record.DecidedAt = seal, seal.Signers, 0, l.head.Time
	l.chargePayment(p)
	l.enterPhase(p, PhaseSealed)
}

func (l *Ledger) chargePayment(p *Payment) {
	b, w, intent, now := p.business, p.wallet, &p.record.Intent, l.head.Time
	if w.spending.NeedsPayeeTotal(w.policy, &intent.Payee, now) {
		total, key := l.loadPayeeTotal(w, intent.Payee)
		total.Add(intent.Amount, now)
		l.set(l.copyIndexKey(key), total.Append(nil))
	}
	w.spending.Charge(w.policy, intent, now)
	b.signed.Add(intent.Amount, now)
	l.markWalletDirty(w)
	l.markBusinessDirty(b)
}

func (l *Ledger) applyAbort(abort *wire.Abort) {
	p := l.findSigningPayment(abort.Payment, abort.Digest)
	if p == nil {
		return
	}
	message := strings.ToValidUTF8(abort.Message[:min(len(abort.Message), maxAbortMessageSize)], "?")
	l.detachPayment(p)
	l.refusePayment(p, &policy.Refusal{
		Code: api.ReasonSignerDisagreement, Detail: fmt.Sprintf("operator %d: %s", abort.Objector, message),
	})
}

func (l *Ledger) applyRecord(record *wire.Record) {
	p := l.index.getByID(record.Payment)
	if p == nil || p.Phase != PhaseSealed || len(record.Signature) > maxSignatureSize {
		return
	}
	l.detachPayment(p)
	r := &p.record
	switch {
	case record.Signature == nil:
		faulty := listOperators(record.Faulty & cluster.AllOperators)
		r.Status, r.Refusal = api.StatusFailed, &policy.Refusal{Code: api.ReasonBadShare, Detail: fmt.Sprint(faulty)}
	case record.OmitsR:
		r.Status, r.Signature = api.StatusSigned, bytes.Join([][]byte{p.Seal.R, record.Signature}, nil)
	default:
		r.Status, r.Signature = api.StatusSigned, bytes.Clone(record.Signature)
	}
	l.finishPayment(p)
}
