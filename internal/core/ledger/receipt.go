package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// LookUpVerdict returns the Merkle leaf of a refusal, of a failure, of a seal or of an admin request that has taken effect.
// Only a recovery changes one, so all replicas that have the verdict return the same leaf, whatever their heads.
func (l *Ledger) LookUpVerdict(key *peerproto.VerdictKey) (leaf api.Hash, found bool, err error) {
	if key.Business == "" {
		return key.Acknowledgement, l.hasAcknowledgement(key.Acknowledgement), l.store.Err
	}
	l.TrimCaches()
	defer l.store.ClearPendingRead()
	return l.findVerdict(&logformat.Request{Business: key.Business, Wallet: key.Wallet, RequestID: key.RequestID}, key.IsFailure)
}

// ListRefusals returns the keys and the leaves of the new payments that the latest entry has refused, in its order.
func (l *Ledger) ListRefusals() (keys []peerproto.VerdictKey, leaves []api.Hash) {
	for _, p := range l.refusals {
		keys = append(keys, peerproto.VerdictKey{Business: p.Business.ID, Wallet: p.Record.Wallet, RequestID: p.Record.RequestID})
		leaves = append(leaves, hashRefusalLeaf(p.Business, &p.Record))
	}
	return keys, leaves
}

// findRequestKey reports false unless key's business is in the cache, where each payment in memory keeps it.
func (l *Ledger) findRequestKey(key *peerproto.VerdictKey) (requestKey state.IndexKey, isCached bool) {
	b, isCached := l.store.Businesses.Get(key.Business)
	if !isCached {
		return requestKey, false
	}
	return state.MakeWalletIndexKey(state.PrefixRequestID, state.WalletKey{BusinessNumber: b.Number, ID: key.Wallet}, key.RequestID), true
}

// HasVerdictInMemory reports whether key names an admin request, or a payment that LookUpVerdict finds without a read of the disk.
func (l *Ledger) HasVerdictInMemory(key *peerproto.VerdictKey) bool {
	requestKey, isCached := l.findRequestKey(key)
	if !isCached {
		return key.Business == ""
	}
	return l.store.Loader.GetGeneration().FindFinalSequence(requestKey) != 0 || l.index.getByKey(requestKey) != nil
}

// FindPin returns the pin of the payment that key names, or nil.
func (l *Ledger) FindPin(key *peerproto.VerdictKey) *Pin {
	if requestKey, isCached := l.findRequestKey(key); isCached {
		if p := l.index.getByKey(requestKey); p != nil {
			return p.Pin
		}
	}
	return nil
}

// PrepareVerdict reads what Ledger.LookUpPreparedVerdict needs for the payment that key names.
func (p *Preparer) PrepareVerdict(key *peerproto.VerdictKey) *PreparedRequest {
	r := &PreparedRequest{Request: &logformat.Request{Business: key.Business, Wallet: key.Wallet, RequestID: key.RequestID}}
	p.preparePaymentRead(r)
	r.seeksFailure = key.IsFailure
	return r
}

// LookUpPreparedVerdict is LookUpVerdict for a result of Preparer.PrepareVerdict.
func (l *Ledger) LookUpPreparedVerdict(prepared *PreparedRequest) (leaf api.Hash, found bool, err error) {
	seeksFailure := prepared.seeksFailure // startCheck may reset prepared.
	defer l.startCheck(prepared, 0)()
	return l.findVerdict(prepared.Request, seeksFailure)
}

func (l *Ledger) findVerdict(request *logformat.Request, seeksFailure bool) (leaf api.Hash, found bool, err error) {
	b, w := l.loadWallet(request)
	if w == nil {
		return leaf, false, l.store.Err
	}
	key := l.makeRequestKey(w, request)
	if seeksFailure {
		return l.findFailure(b, l.findPayment(b, w, key))
	}
	p := l.index.getByKey(key)
	if p == nil {
		stored, sequence := l.findFinalRecord(b, key)
		switch {
		case stored == nil:
			return leaf, false, l.store.Err
		//guard:require I1 TestSupersededRefusalHasNoVerdict only=Status
		case stored.Signers == 0 && stored.Status == api.StatusRefused:
			//guard:require I3 TestRefusalBeforeARecoveryIsNoProof
			found = !b.IsBeforeRecovery(sequence)
			return hashRefusalLeaf(b, stored), found, l.store.Err
		}
		p = l.store.RestorePayment(b, w, stored)
	}
	//guard:reject I1 TestOnlyRefusedOrSealedPaymentHasVerdict only=Signers
	if l.store.Err != nil || p.Record.Signers == 0 {
		return leaf, false, l.store.Err
	}
	return api.HashSealLeaf(b.ID, p.Describe()), true, nil
}

// findFailure accepts a nil payment.
func (l *Ledger) findFailure(b *state.Business, p *Payment) (leaf api.Hash, found bool, err error) {
	if p == nil || l.store.Err != nil {
		return leaf, false, l.store.Err
	}
	outcome := l.describeOutcome(p)
	return api.HashFailureLeaf(b.ID, outcome.Payment), outcome.IsFailure(), l.store.Err
}

// IsFailure reports whether the outcome is a final payment for which a signature may exist that the log does not return.
func (o *Outcome) IsFailure() bool {
	payment := o.Payment
	if payment == nil {
		return false
	}
	if o.Verifier != nil {
		payment, _ = o.Verifier.Verify(payment)
	}
	//guard:require I1 TestOnlyAFailureHasAFailureVerdict
	return payment.Status == api.StatusFailed || payment.Status == api.StatusRefused && payment.IsBeforeRecovery
}

// hashRefusalLeaf needs neither the transaction nor the message of a refusal, which take longer than the rest.
func hashRefusalLeaf(b *state.Business, r *record.Payment) api.Hash {
	return api.HashRefusalLeaf(b.ID, &api.Payment{
		Wallet: r.Wallet, RequestID: r.RequestID, Intent: r.Intent, PolicyVersion: r.PolicyVersion, Reason: r.Refusal.DescribeWithoutMessage(),
	})
}

// IsAcknowledgement reports whether the outcome says that an admin request has taken effect.
func (o *Outcome) IsAcknowledgement() bool {
	return o.Problem == nil && o.Pending == nil && o.Payment == nil && o.Open == nil
}

// recordAcknowledgement stores that an admin request has taken effect, so that LookUpVerdict finds it. Every
// kind of admin request must call it, or else its callers get no receipt.
func (l *Ledger) recordAcknowledgement(request *logformat.Request, a answer) {
	//guard:require I1 TestOnlyEffectiveAdminRequestHasVerdict TestGoldenLogGivesGoldenState
	if l.hasRule(rule.Acknowledgements) && a.problem == nil && a.pending == nil && a.payment == nil {
		leaf := api.HashAcknowledgementLeaf(request.Key, request.Signature)
		l.store.Set(l.store.MakeAcknowledgementKey(leaf), nil)
	}
}

// lacksAcknowledgement reports whether an admin request needs a log entry although it changes nothing. Its
// caller expects a receipt, and the other replicas can sign one only for a request that they have applied.
func (l *Ledger) lacksAcknowledgement(request *logformat.Request, predicted *Outcome) bool {
	return predicted.IsAcknowledgement() && !l.hasAcknowledgement(api.HashAcknowledgementLeaf(request.Key, request.Signature))
}

func (l *Ledger) hasAcknowledgement(leaf api.Hash) bool {
	_, found := l.store.Get(l.store.MakeAcknowledgementKey(leaf))
	return found
}
