package ledger

import (
	"cmp"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/passkey"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// An answer is the internal result of a request, which every replica computes. Only the node whose caller
// waits for the request converts it to an Outcome, because that allocates.
type answer struct {
	problem *api.Problem
	// isPermanent says that no later state can make the request take effect in spite of problem.
	isPermanent bool
	payment     *Payment
	// business is set for an admin request. If pending is nil, its change is in effect.
	business *state.Business
	pending  *api.Change
}

func (a *answer) needsRejection() bool { return isDefinite(a.problem) && !a.isPermanent }

func (l *Ledger) makeOutcome(request *logformat.Request, a answer) Outcome {
	switch {
	case a.problem != nil:
		return Outcome{Problem: a.problem}
	case a.pending != nil:
		return Outcome{Pending: a.pending}
	case a.payment == nil:
		return l.describeChangeInEffect(a.business, request)
	case (request.Kind == logformat.PutPayment || request.Kind == logformat.SignWithdrawal) && (a.payment.Phase == record.PhaseSigning || a.payment.Phase == record.PhaseSealed):
		return Outcome{Open: a.payment}
	}
	return l.describeOutcome(a.payment)
}

func (l *Ledger) reportAnswer(request *logformat.Request, a answer) {
	if (a.needsRejection() || IsFromFuture(request, l.meta.Head.Time)) && l.hasRule(rule.RememberedRejections) {
		a.problem = cmp.Or(l.rememberRejection(request, a.problem.Code), a.problem)
	}
	if a.problem != nil {
		l.verdicts = append(l.verdicts, verdictProblem, byte(a.problem.Status-400))
	}
	if l.store.Err != nil || !l.observer.AwaitsRequest(&request.Signature) {
		return
	}
	if outcome := l.makeOutcome(request, a); l.store.Err == nil {
		l.observer.HandleOutcome(&request.Signature, outcome)
	}
}

// Precheck lets the leader answer a request without a log entry where that is possible, as for a retry or
// a caller without a role. It changes no state. If done is false, the leader must propose the request. If
// done is true, outcome is the answer in the state at the head. A final payment can be returned at once.
// For any other outcome, the leader must first confirm that no later entry has been committed.
//
// After a disk.PendingRead the call can be repeated.
//
// Version conflicts are left to Apply, because earlier edits may be in flight.
//
// clusterTime is what the leader would timestamp, or zero if it has no such time. Log time cannot replace it,
// because log time stands still in an idle shard.
func (l *Ledger) Precheck(request *logformat.Request, clusterTime int64) (outcome Outcome, done bool, err error) {
	return l.PrecheckPrepared(&PreparedRequest{Request: request}, clusterTime)
}

// PrecheckPrepared is Precheck without the work that prepared holds.
func (l *Ledger) PrecheckPrepared(prepared *PreparedRequest, clusterTime int64) (outcome Outcome, done bool, err error) {
	defer l.startCheck(prepared, clusterTime)()
	request := prepared.Request
	if outcome, done, err = l.predictOutcome(request); done && l.lacksAcknowledgement(request, &outcome) {
		problem := l.checkChangeQuota(request, state.ChangeCheck{Business: l.store.LoadBusiness(request.Business), IsInEffect: true})
		return Outcome{Problem: problem}, problem != nil, l.store.Err
	} else if err != nil {
		return outcome, done, err
	}
	if !done {
		problem := l.explainEarlierRejection(request)
		outcome, done = Outcome{Problem: problem, IsProvisional: problem != nil}, problem != nil
	}
	if outcome.IsProvisional {
		outcome = l.predictRejection(request, outcome.Problem)
	}
	if !done {
		//guard:effect I7 sim.TestStoresThatAreDownDelayOnlyCallsAboutOldPayments
		err = l.checkHistory(prepared)
	}
	return outcome, done, cmp.Or(l.store.Err, err)
}

// RejectFutureRequest returns the answer to a request for which IsFromFuture holds at clusterTime. Log time
// cannot tell that, because it stands still in an idle shard.
func (l *Ledger) RejectFutureRequest(request *logformat.Request, clusterTime int64) Outcome {
	defer l.startCheck(&PreparedRequest{Request: request}, clusterTime)()
	return l.predictRejection(request, checkTimestamp(request, clusterTime))
}

func (l *Ledger) predictRejection(request *logformat.Request, problem *api.Problem) Outcome {
	_, isNeeded, overload := l.planRejection(request, problem.Code)
	return Outcome{Problem: cmp.Or(overload, problem), IsProvisional: isNeeded}
}

// predictOutcome returns the outcome that Apply would give. done is false if only Apply can decide, or if
// the request would change the state.
func (l *Ledger) predictOutcome(request *logformat.Request) (outcome Outcome, done bool, err error) {
	l.TrimCaches()
	a := answer{problem: l.checkPasskey(request)}
	if a.problem != nil && l.store.Err == nil {
		return Outcome{Problem: a.problem, IsProvisional: true}, true, nil
	}
	switch request.Kind {
	case logformat.PutPayment:
		a, done = l.precheckPayment(request)
	case logformat.DecidePayment, logformat.CancelPayment:
		a = l.resolveDecision(request)
		w := l.store.LoadWallet(l.store.LoadBusiness(request.Business), request.Wallet)
		done = (a.problem != nil || a.payment.Phase == record.PhaseFinal) && !l.mayHaveExpired(w, request)
	case logformat.SignWithdrawal:
		_, a = l.resolveWithdrawal(request)
		done = a != answer{}
	default:
		a, done = l.precheckChange(request)
	}
	if done && l.store.Err == nil {
		outcome = l.makeOutcome(request, a)
		outcome.IsProvisional = a.needsRejection()
	}
	if l.store.Err != nil {
		return Outcome{}, false, l.store.Err
	}
	return outcome, done, nil
}

// AppendRequest appends the shortest command that carries request.
func (l *Ledger) AppendRequest(commands []byte, request *logformat.Request) []byte {
	if request.IsCanonical() {
		if w := l.store.LoadWallet(l.store.LoadBusiness(request.Business), request.Wallet); w != nil && w.IsReady() {
			l.compactBuffer = w.Chain.Compact(l.compactBuffer[:0], request.Transaction, w.MakeTransfer(&request.Intent), request.RequestID)
			return logformat.AppendCompactPayment(commands, request, l.compactBuffer)
		}
	}
	return logformat.AppendRequest(commands, request)
}

// AppendPrepared is AppendRequest without the work that prepared holds. The next entries reuse its lookup.
// encoder is that of the entry with commands.
func (l *Ledger) AppendPrepared(commands []byte, encoder *logformat.PaymentEncoder, prepared *PreparedRequest) []byte {
	if prepared.preparer != l.preparer || prepared.compact == nil {
		return l.AppendRequest(commands, prepared.Request)
	}
	l.dropSharedLookups()
	l.proposedLookups = append(l.proposedLookups, prepared.lookups[:prepared.lookupCount]...)
	return encoder.Append(commands, prepared.Request, prepared.compact)
}

func (l *Ledger) dropSharedLookups() {
	if l.hasSharedLookups {
		l.proposedLookups, l.hasSharedLookups = nil, false
	}
}

// IsFromFuture reports whether the timestamp of request is not valid yet, but will be.
func IsFromFuture(request *logformat.Request, now int64) bool {
	return request.Timestamp > now+api.MaxClockSkew.Milliseconds()
}

func checkTimestamp(request *logformat.Request, now int64) *api.Problem {
	//guard:reject I1 TestApplyAuthenticatesRequests TestRequestWithAFutureTimestampIsRejected
	if request.Timestamp < now-api.MaxClockSkew.Milliseconds() || IsFromFuture(request, now) {
		return NewTimestampProblem(request.Timestamp, now)
	}
	return nil
}

// NewTimestampProblem rejects a timestamp that is more than api.MaxClockSkew from now. For an expired one it
// includes now, so that the caller can tell whether an earlier copy of its request was valid.
func NewTimestampProblem(timestamp, now int64) *api.Problem {
	problem := api.NewProblem(api.ProblemUnauthenticated,
		"header %s %d is more than %s from the cluster's time %d", api.HeaderTimestamp, timestamp, api.MaxClockSkew, now)
	if timestamp < now {
		problem.ClusterTime = now
	}
	return problem
}

// startCheck lets the checks of a request see prepared and clusterTime until reset is called, which must precede Apply.
func (l *Ledger) startCheck(prepared *PreparedRequest, clusterTime int64) (reset func()) {
	l.use(prepared)
	l.clusterTime = clusterTime
	return func() {
		l.prepared, l.clusterTime = nil, 0
		l.store.ClearPendingRead()
	}
}

// getRequestTime returns a lower bound of the current time. In Apply that is log time. In Precheck, log time
// may be old, because it stands still in an idle shard, and the cluster's time or the timestamp of request
// gives a better bound.
func (l *Ledger) getRequestTime(request *logformat.Request) int64 {
	return max(l.meta.Head.Time, l.clusterTime, request.Timestamp-api.MaxClockSkew.Milliseconds())
}

// mayHaveExpired reports whether the caller's key expires so close to the request's timestamp that
// Precheck cannot tell whether it still is an agent of w. Only a log entry, which carries the cluster's
// time, can then decide. w may be nil.
func (l *Ledger) mayHaveExpired(w *state.Wallet, request *logformat.Request) bool {
	return w != nil && w.Policy.IsAgent(request.Key, l.getRequestTime(request)) &&
		!w.Policy.IsAgent(request.Key, request.Timestamp+api.MaxClockSkew.Milliseconds())
}

func (l *Ledger) applySignedCall(call *preparedCall) {
	if call.version != l.meta.Version {
		l.preparer.parseCall(call, l.meta.Version)
	}
	request := call.Request
	if request == nil || !request.Kind.IsKnownAt(l.meta.Version) || l.usesLaterSyntax(request) {
		l.verdicts = append(l.verdicts, verdictMalformed)
		return
	}
	l.use(&call.PreparedRequest)
	a := l.applyRequest(call)
	l.recordRepeatedEdit(request, a)
	l.recordAcknowledgement(request, a)
	l.reportAnswer(request, a)
}

// usesLaterSyntax reports whether request has a JSON key or value that the parser of the version in force rejected.
func (l *Ledger) usesLaterSyntax(request *logformat.Request) bool {
	return !l.hasRule(rule.FeeCaps) && hasWalletPolicy(request, policy.SetsFeeCap) ||
		!l.hasRule(rule.ScopedCaps) && hasWalletPolicy(request, policy.SetsScopedCaps) ||
		!l.hasRule(rule.Readers) && request.BusinessPolicy != nil && request.HasBodyKey("readers") ||
		!l.hasRule(rule.Passkeys) && (namesPeopleOrPayees(request) || hasWalletPolicy(request, policy.NamesApprovers)) ||
		!l.hasRule(rule.FreezeIDs) && hasFreezeID(request) ||
		!l.hasRule(rule.NamedBases) && hasBaseVersion(request) ||
		!l.hasRule(rule.LostPolicyEdits) && statesPayeeClass(request.Reconciliation) ||
		!l.hasRule(rule.Offsets) && usesOffsets(request) ||
		!l.hasRule(rule.SharedCaps) && namesSharedCaps(request) ||
		!l.hasRule(rule.WithdrawalDelays) && request.BusinessPolicy != nil && (request.HasBodyKey("withdrawal_delay_seconds") || request.HasBodyKey("withdrawal_payees")) ||
		!l.hasRule(rule.InternalTransfers) && (request.PayeeWallet != "" || hasWalletPolicy(request, func(p *api.WalletPolicy) bool { return p.InternalTransfers != nil })) ||
		!l.hasRule(rule.Retractions) && request.Decision == api.DecisionRetract
}

func hasWalletPolicy(request *logformat.Request, matches func(*api.WalletPolicy) bool) bool {
	return request.WalletPolicy != nil && matches(request.WalletPolicy) ||
		slices.ContainsFunc(request.Wallets, func(w api.NewWallet) bool { return matches(&w.Policy) })
}

func (l *Ledger) applyRequest(call *preparedCall) answer {
	request := call.Request
	if problem := checkTimestamp(request, l.meta.Head.Time); problem != nil {
		return answer{problem: problem}
	}
	if request.Kind == logformat.PutPayment {
		return l.applyPayment(request, nil)
	}
	//guard:reject I1 TestApplyAuthenticatesRequests TestUnattendedPasskeysFreezeOutlastsAnOutage
	if !call.isAuthentic || !l.hasRule(rule.FreezeRenewalProofs) && passkey.IsRenewal([]byte(request.Assertion)) {
		return answer{problem: api.NewProblem(api.ProblemUnauthenticated,
			"%s is not a valid signature by key %s", api.HeaderSignature, request.Key)}
	}
	//guard:reject I1 TestPasskeysCannotMoveMoneyOrReplaceKeyFiles
	if problem := l.checkPasskey(request); problem != nil {
		return answer{problem: problem}
	}
	if request.Kind == logformat.DecidePayment || request.Kind == logformat.CancelPayment {
		return l.applyDecision(request)
	}
	if request.Kind == logformat.SignWithdrawal {
		a := l.applyWithdrawalTransaction(request)
		if a.problem == nil {
			l.recordExecution(request)
		}
		return a
	}
	if request.Kind.IsRestriction() {
		return l.applyRestriction(request)
	}
	return l.applyChange(request, l.selectExecutionKey(request, call.executionKey))
}

func (l *Ledger) applyCompactPayment(command *preparedPayment) {
	request := command.Request
	l.use(&command.PreparedRequest)
	if _, w := l.loadWallet(request); w != nil && w.Address != command.address { // A wallet gets its address only once.
		command.expand(w.Chain, w.MakeTransfer(&request.Intent))
	}
	if command.isMalformed {
		l.verdicts = append(l.verdicts, verdictMalformed)
		return
	}
	if problem := checkTimestamp(request, l.meta.Head.Time); problem != nil {
		l.reportAnswer(request, answer{problem: problem})
		return
	}
	l.reportAnswer(request, l.applyPayment(request, command.compactTransaction))
}
