package ledger

import (
	"math"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
	"github.com/cuvane/cuvane/internal/lib/hashtable"
)

// This file predicts the reservations of an entry that is appended and not applied, for the early shares of package signer.
//
// Until that entry is applied, the reserved and signed sums can grow by at most the unapplied requests, and shrink by at most
// the current reservations. So a request is reserved if evaluate allows it on top of all those requests, and is not if evaluate
// stops it without any reservation. All other requests are in doubt, as are those that follow an unapplied change of their policies.

// A Prediction is the reservation that an unapplied entry is expected to make for one request.
type Prediction struct {
	// Evaluation has only its Index and Request if IsInDoubt is set.
	Evaluation Evaluation
	IsInDoubt  bool
	// IsRepeated says that the request ID has a payment already. The request is then in doubt, and gets no pin.
	IsRepeated bool
	// ValidUntil is that of the Payment.
	ValidUntil int64
	// agentExpiry is the result of policy.Wallet.GetAgentExpiry.
	agentExpiry int64
}

// HasExpiredAgent is the function of that name for the predicted payment.
func (p *Prediction) HasExpiredAgent(now int64) bool { return p.agentExpiry <= now }

// A demand bounds what unapplied commands do to one wallet or business.
type demand struct {
	amount, convertedFee api.Amount
	fee                  uint64
	count                int
	// isUnbounded says that a command may change the policy, or that a sum is unknown.
	isUnbounded bool
}

func (d *demand) add(other demand) {
	d.isUnbounded = d.isUnbounded || other.isUnbounded ||
		other.amount > math.MaxUint64-d.amount || other.convertedFee > math.MaxUint64-d.convertedFee || other.fee > math.MaxUint64-d.fee
	d.amount, d.convertedFee, d.fee, d.count = d.amount+other.amount, d.convertedFee+other.convertedFee, d.fee+other.fee, d.count+other.count
}

// demandTable holds the demands of one entry. A collision of keys only counts too much.
type demandTable struct {
	byKey map[hashtable.Hash]demand
	// isComplete says that byKey has all commands, and affectsAll that one of them may change any verdict or key.
	isComplete, affectsAll bool
	// hasDecisions says that byKey has a result of makePaymentKey.
	hasDecisions bool
}

// demandKeys locate the demands that a request belongs to.
type demandKeys struct{ business, wallet hashtable.Hash }

func makeDemandKeys(request *logformat.Request) demandKeys {
	business := hashtable.HashKey(request.Business)
	return demandKeys{business, 3*business + hashtable.HashKey(request.Wallet)}
}

func (k demandKeys) makePaymentKey(request *logformat.Request) hashtable.Hash {
	return 3*k.wallet + hashtable.HashKey(request.RequestID)
}

func (t *demandTable) add(key hashtable.Hash, added demand) {
	if t.byKey == nil {
		t.byKey = make(map[hashtable.Hash]demand)
	}
	added.add(t.byKey[key])
	t.byKey[key] = added
}

// addCall takes a signed call other than a PutPayment. request is nil if that is malformed.
func (t *demandTable) addCall(request *logformat.Request) {
	switch {
	case request == nil || request.Business == "":
		t.affectsAll = true
	case request.Kind == logformat.DecidePayment || request.Kind == logformat.CancelPayment:
		// It can approve a payment that the applied state lacks. For other payments, it can only end a reservation.
		t.hasDecisions = true
		t.add(makeDemandKeys(request).makePaymentKey(request), demand{isUnbounded: true})
	case request.Wallet == "":
		t.add(makeDemandKeys(request).business, demand{isUnbounded: true})
	default:
		t.add(makeDemandKeys(request).wallet, demand{isUnbounded: true})
	}
}

// sumDemands fills e.demands. It calls visit, unless that is nil, for each payment request before it adds that request.
func (e *PreparedEntry) sumDemands(visit func(*PreparedRequest, demandKeys)) {
	t := &e.demands
	clear(t.byKey)
	t.isComplete, t.affectsAll = false, e.data != nil && !e.isDecoded
	addPayment := func(r *PreparedRequest) {
		keys, fee := makeDemandKeys(r.Request), r.check.accepted.Fee
		if visit != nil {
			visit(r, keys)
		}
		added := demand{amount: r.Request.Intent.Amount, convertedFee: policy.ConvertFee(fee, r.Request.Intent.Payee.Chain), fee: fee, count: 1}
		t.add(keys.business, added)
		added.isUnbounded = !r.check.isComplete
		t.add(keys.wallet, added)
	}
	for _, command := range e.commands {
		switch command := command.(type) {
		case *preparedPayment:
			addPayment(&command.PreparedRequest)
		case *preparedCall:
			if request := command.Request; request != nil && request.Kind == logformat.PutPayment {
				addPayment(&command.PreparedRequest)
			} else {
				//guard:effect I1 sim.TestSignerWaitsForAnUnappliedRestriction
				t.addCall(request)
			}
		case *logformat.Seal, *preparedRecord, *logformat.Abort, *logformat.Rejection, *logformat.ChangeChunk, *logformat.Checkpoint,
			*logformat.KeyMessage, *logformat.DealSeeds, *logformat.Reshare,
			*logformat.OpenRound, *logformat.CloseRound, *logformat.VoidRound, *logformat.SealRound:
		default:
			//guard:effect K4 TestPredictionWaitsForACommandThatAffectsAllBusinesses
			t.affectsAll = true
		}
	}
	t.isComplete = true
}

// PredictReservations takes all entries from the next one to apply up to the one to predict, with their preparations complete.
// It returns, in the order of that entry, a Prediction for each payment request, except for those that will reserve
// nothing to sign. It changes no state, and reports false if it cannot tell. The result holds until an entry is replaced,
// so later calls return the same slice.
func (l *Ledger) PredictReservations(entries []*PreparedEntry) (predictions []Prediction, isPredictable bool) {
	defer ignoreDefect()
	// A leader could seal the shares of an earlier version for another request.
	//guard:reject I1 TestNoPredictionBeforeDigestsCoverRequests
	if !l.hasRule(rule.RequestDigests) {
		return nil, false
	}
	entry := entries[len(entries)-1]
	//guard:reject I7 TestEntryIsPredictedOnce
	if entry.isPredicted {
		return entry.predictions, true
	}
	point := evaluationPoint{entry.point.index, l.meta.Head.Time, l.meta.Version}
	for _, e := range entries {
		timestamp, _ := logformat.ReadEntryTimestamp(e.data)
		if point.time = max(point.time, timestamp); e != entry && !e.demands.isComplete {
			e.sumDemands(nil)
		}
		if logformat.ReadEntryVersion(e.data) > point.version {
			return nil, false
		}
	}
	predictions = make([]Prediction, 0, len(entry.payments))
	entry.sumDemands(func(r *PreparedRequest, keys demandKeys) {
		if position := len(predictions); position%PrefetchWindow == 0 {
			for i := position; i < min(position+PrefetchWindow, len(entry.payments)); i++ {
				l.PrefetchRequest(&entry.payments[i].PreparedRequest)
			}
		}
		var business, wallet demand
		for _, e := range entries {
			//guard:effect I4 sim.TestSignerCountsUnappliedRequests
			business.add(e.demands.byKey[keys.business])
			//guard:effect I4 sim.TestSignerCountsUnappliedRequests
			wallet.add(e.demands.byKey[keys.wallet])
			if business.isUnbounded = business.isUnbounded || e.demands.affectsAll; e.demands.hasDecisions {
				//guard:effect I1 TestRequestAfterAnUnappliedApprovalIsInDoubt
				wallet.add(e.demands.byKey[keys.makePaymentKey(r.Request)])
			}
		}
		predictions = append(predictions, Prediction{Evaluation: Evaluation{Index: point.index, Request: r.Request}, IsInDoubt: true})
		if last := len(predictions) - 1; !l.predictReservation(&predictions[last], r, point, business, wallet) {
			predictions = predictions[:last]
		}
	})
	entry.predictions, entry.isPredicted = predictions, entry.isDecoded
	return predictions, entry.isDecoded
}

// ResetPredictions must be called when e is appended again, because other entries may then precede it.
func (e *PreparedEntry) ResetPredictions() { e.predictions, e.isPredicted = nil, false }

// predictReservation reports whether r may be reserved for signing at point, after the given demands. If it surely is,
// it completes prediction.
func (l *Ledger) predictReservation(prediction *Prediction, r *PreparedRequest, point evaluationPoint, business, wallet demand) (mayReserve bool) {
	defer l.startCheck(r, point.time)()
	request, check := r.Request, &r.check
	//guard:reject I1 sim.TestSignerWaitsForAnUnappliedRestriction
	if business.isUnbounded || wallet.isUnbounded {
		return true
	}
	s, known, isAnswered := l.resolvePaymentRequest(request, false)
	prediction.IsRepeated = s.approved != nil || known.payment != nil || known.problem != nil && known.problem.Code == api.ProblemRequestIDConflict
	// The demands do not tell whether an unapplied command changes the target.
	//guard:reject I1 TestInternalTransferIsNeitherPredictedNorPinned
	if request.PayeeWallet != "" {
		return true
	}
	// An existing payment can expire meanwhile, and can have objections.
	//guard:reject I1 TestRequestForAnExistingPaymentIsInDoubt
	if isAnswered || s.approved != nil {
		return true
	}
	b, w, c := s.business, s.wallet, s.makeCandidate(request)
	isCurrent := check.isComplete && check.point == point && check.policyVersion == state.GetPolicyVersion(b, w)
	//guard:reject I5 TestStalePreparationIsInDoubt only=isCurrent
	if !isCurrent || checkTimestamp(request, point.time) != nil || l.checkNotRejected(request) != nil {
		return true
	}
	v, isBounded := l.evaluateAfterDemands(c, point.time, business, wallet)
	//guard:reject I1 sim.TestNoEarlyShareForARefusedOrPendingPayment only=v.
	if !isBounded || v.refusal != nil || v.approvalsRequired > 0 {
		v = l.evaluateWithoutReservations(c, point.time)
		// A duplicate's original can be aborted.
		isStopped := v.refusal != nil && v.refusal.Code != api.ReasonDuplicateTransaction || v.approvalsRequired > 0
		return !isStopped || l.store.Err != nil
	}
	if !l.isLate(request, point.time) && l.hasSigningQuota() && l.store.Err == nil {
		prediction.Evaluation.Set(w, request, &request.Intent, v.payload, point.index, point.time, check.digests)
		prediction.IsInDoubt, prediction.agentExpiry = false, w.Policy.GetAgentExpiry(request.Key)
		prediction.ValidUntil = selectEarlier(v.ValidUntil, l.getValidUntil(request))
	}
	return true
}

// evaluateAfterDemands evaluates c as if all requests of the demands were reserved, and those of its wallet under every cap
// that applies to c. isBounded is false if a sum would overflow.
func (l *Ledger) evaluateAfterDemands(c candidate, now int64, business, wallet demand) (v verdict, isBounded bool) {
	b, w := c.business, c.wallet
	if business.amount > math.MaxUint64-b.Reserved || business.convertedFee > math.MaxUint64-b.ReservedFees || wallet.fee > math.MaxUint64-w.Reservations.Fees {
		return v, false
	}
	counters := l.store.LoadCounters(b, w.Policy.Group)
	defer saveCounters(counters).restore()
	if group := counters[policy.OwnerGroup]; group != nil {
		// Any wallet may be in the group. A seal evaluates a stale reservation again, which can move it there without a request.
		//guard:effect I4 TestPredictionCountsWhatMayReachAGroup
		group.AssumeReserved(b.Reserved-b.AwaitingAmount+business.amount, b.ReservedFees+business.convertedFee)
	}
	b.AssumeReserved(business.amount, business.convertedFee)
	if wallet.amount > 0 {
		assumed := reservation{policy.Counters{}, w, &api.Intent{Payee: c.intent.Payee, Amount: wallet.amount}, &c.agent, policy.ScopeMonthFees | policy.ScopeSharedFees, wallet.fee, wallet.convertedFee, 0}
		if policy.SetsScopedCaps(&w.Policy.WalletPolicy) {
			assumed.scope |= policy.ScopeUnlistedCap | policy.ScopeAgentCaps | policy.ScopeFees
		}
		assumed.add()
		w.Reservations.SigningCount += wallet.count
		defer func() {
			assumed.remove()
			w.Reservations.SigningCount -= wallet.count
		}()
	}
	return l.evaluate(c, now), true
}

// evaluateWithoutReservations evaluates c as if all reservations of its business had ended unsigned.
func (l *Ledger) evaluateWithoutReservations(c candidate, now int64) verdict {
	b, w, reservations := c.business, c.wallet, c.wallet.Reservations
	counters := l.store.LoadCounters(b, w.Policy.Group)
	defer saveCounters(counters).restore()
	defer func() { w.Reservations = reservations }()
	//guard:effect I7 sim.TestSignerWaitsIfAnUnappliedEntryMayReleaseTheCap
	w.Reservations = policy.Reservations{}
	for _, counter := range counters {
		if counter != nil {
			//guard:effect I7 TestPredictionCountsWhatMayReachAGroup
			counter.Reserved, counter.ReservedFees = 0, 0
		}
	}
	return l.evaluate(c, now)
}

// savedCounters holds the reserved sums of some counters.
type savedCounters [len(policy.Counters{})]struct {
	counter                *policy.Counter
	reserved, reservedFees api.Amount
}

func saveCounters(counters policy.Counters) (saved savedCounters) {
	for i, counter := range counters {
		if counter != nil {
			saved[i].counter, saved[i].reserved, saved[i].reservedFees = counter, counter.Reserved, counter.ReservedFees
		}
	}
	return saved
}

func (s savedCounters) restore() {
	for _, saved := range s {
		if saved.counter != nil {
			saved.counter.Reserved, saved.counter.ReservedFees = saved.reserved, saved.reservedFees
		}
	}
}
