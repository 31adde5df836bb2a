package ledger

import (
	"bytes"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// A Preparer does the work of one Ledger that need not be serial: it reads the disk, decodes, hashes and verifies. It is
// safe for concurrent use.
//
// Each result is stored with its inputs, and the Ledger uses it only if those are the ones that it would have used
// itself. Otherwise the Ledger repeats the work. So no verdict depends on when, or whether, a preparation ran.
type Preparer struct {
	state        disk.State
	loader       *state.Loader
	openPayments *paymentTable
	clusterID    cluster.ID
	shard        cluster.Shard
	// verifySignatures is state.VerifyRecordedSignatures, except in tests whose wallets have no usable keys.
	verifySignatures func([]*state.RecordedSignature)
}

// GetPreparer returns the Preparer of l.
func (l *Ledger) GetPreparer() *Preparer { return l.preparer }

// A PreparedRequest is a request with what a Preparer has found out about it. One that has only its Request is valid
// too. Only one goroutine at a time may use it.
type PreparedRequest struct {
	Request *logformat.Request
	// ResumesPayment is set by Ledger.PrecheckPrepared if the request would complete an approved payment. No signer predicts that.
	ResumesPayment bool
	// MayBePinned is set by Ledger.PrecheckPrepared if an OpenRound would pin the request's payment, provided that the policies
	// allow it and that the round's keys are of the epoch in force.
	MayBePinned bool

	preparer *Preparer
	business *state.Business
	wallet   *state.Wallet
	// walletPolicy is only prefetched.
	walletPolicy *policy.Wallet
	// lookups starts with the request key. The others are those of findDuplicate.
	lookups     [3]state.KeyLookup
	lookupCount int
	// proposed is the part of PreparedEntry.proposedLookups that follows those in lookups.
	proposed []state.KeyLookup
	// compact is the transaction of a canonical request, in the form of chain.Chain.Compact.
	compact []byte
	check   transactionCheck
	// split is the result of SplitPrepared.
	split *logformat.SplitCommand
	// pinned is set by Ledger.checkHistory.
	pinned *pinnedLookups
	// seeksFailure is the peerproto.VerdictKey.IsFailure of PrepareVerdict.
	seeksFailure bool
}

// A transactionCheck holds the results of checking a transaction that makes the intent of a request.
type transactionCheck struct {
	isComplete bool
	// The inputs. The digests also depend on point and policyVersion.
	address       api.Address
	transaction   []byte
	limits        chain.Limits
	point         evaluationPoint
	policyVersion api.PolicyVersion

	accepted     chain.Accepted
	payeeAccount chain.Account
	// reasonCode is empty if the transaction was accepted.
	reasonCode api.ReasonCode
	digests    state.Digests
}

// An evaluationPoint predicts where in the log a request is evaluated.
type evaluationPoint struct {
	index   uint64
	time    int64
	version logformat.EntryVersion
}

func getChainLimits(wallet *policy.Wallet, now int64, version logformat.EntryVersion) chain.Limits {
	limits := wallet.GetChainLimits(now)
	limits.AllowsUnexecutable = !version.Has(rule.ExecutableTransactions)
	limits.HasUSDCGasFloor = version.Has(rule.USDCGasFloor)
	return limits
}

// PrepareRequests prepares Ledger.PrecheckPrepared and Ledger.AppendPrepared.
func (p *Preparer) PrepareRequests(prepared ...*PreparedRequest) {
	p.StartRequests(prepared...)
	p.ReadKeys(prepared...)
}

// ReadKeys completes the lookups that a preparation has started. The disk serves all that were started before at once.
func (p *Preparer) ReadKeys(prepared ...*PreparedRequest) {
	for _, r := range prepared {
		for i := range r.lookupCount {
			if r.lookups[i].Generation == nil {
				p.loader.LookUpKey(&r.lookups[i])
			}
		}
	}
}

// StartRequests is PrepareRequests without ReadKeys.
func (p *Preparer) StartRequests(prepared ...*PreparedRequest) {
	defer ignoreDefect()
	for window := range slices.Chunk(prepared, PrefetchWindow) {
		requests := make([]*logformat.Request, 0, PrefetchWindow)
		for _, r := range window {
			requests = append(requests, r.Request)
		}
		p.loader.PrefetchWallets(requests)
		for _, r := range window {
			p.prepareRequest(r)
		}
	}
}

func (p *Preparer) prepareRequest(r *PreparedRequest) {
	if p.findWallet(r); r.wallet == nil || r.Request.RequestID == "" {
		SplitPrepared(r)
		return
	}
	request := r.Request
	p.startLookup(r, state.MakeWalletIndexKey(state.PrefixRequestID, r.wallet.WalletKey, request.RequestID))
	if request.Kind != logformat.PutPayment {
		return
	}
	p.preloadDataLoss(r.business, r.business.GetPolicy())
	view := r.wallet.GetView(&request.Intent)
	if view.IsReady() {
		p.lookUpDuplicates(r, &view, nil, logformat.CurrentEntryVersion)
	}
	if view.IsReady() && request.IsCanonical() {
		r.walletPolicy = view.Policy
		const compactSize = 48 // It fits the transactions that the SDKs build.
		r.compact = view.Chain.Compact(make([]byte, 0, compactSize), request.Transaction, view.Transfer, request.RequestID)
	}
}

func (p *Preparer) findWallet(r *PreparedRequest) {
	*r = PreparedRequest{Request: r.Request, preparer: p, business: p.loader.FindBusiness(r.Request.Business)}
	if r.Request.Wallet != "" {
		r.wallet = p.loader.FindWallet(r.business, r.Request.Wallet)
	}
}

// preloadDataLoss prepares Ledger.mayHaveLostPayments.
func (p *Preparer) preloadDataLoss(b *state.Business, businessPolicy *policy.Business) {
	if businessPolicy.Frozen {
		p.loader.PreloadBusinessValue(state.PrefixDataLoss, b)
	}
}

func (r *PreparedRequest) addLookup(key state.IndexKey) *state.KeyLookup {
	r.lookups[r.lookupCount] = state.KeyLookup{Key: key}
	r.lookupCount++
	return &r.lookups[r.lookupCount-1]
}

// findLookup returns nil if r is nil or has no lookup of key.
func (r *PreparedRequest) findLookup(key state.IndexKey) *state.KeyLookup {
	for i := 0; r != nil && i < r.lookupCount; i++ {
		if r.lookups[i].Key == key {
			return &r.lookups[i]
		}
	}
	return nil
}

// prepareEvaluation prepares Ledger.evaluate for a PutPayment that has the lookup of its request key.
func (p *Preparer) prepareEvaluation(r *PreparedRequest, view *state.WalletView, point evaluationPoint) {
	request, w, businessPolicy, c := r.Request, r.wallet, r.business.GetPolicy(), &r.check
	r.walletPolicy = view.Policy
	p.preloadDataLoss(r.business, businessPolicy)
	*c = transactionCheck{
		address: view.Transfer.Wallet, transaction: request.Transaction, limits: getChainLimits(view.Policy, point.time, point.version),
		point: point, policyVersion: api.PolicyVersion{Business: businessPolicy.Version, Wallet: view.Policy.Version},
		payeeAccount: view.Transfer.Destination,
	}
	if c.accepted, c.reasonCode = checkChain(view.Chain, c.transaction, view.Transfer, c.limits); c.reasonCode != "" {
		c.isComplete = true
		//guard:effect I8 TestDuplicateOfAnEvictedPaymentIsFoundAfterAnEditInItsEntry
		p.lookUpDuplicates(r, view, nil, point.version) // An earlier command may raise the limits.
		return
	}
	statement := logformat.SigningStatement{
		ClusterID: p.clusterID, Shard: p.shard, Business: request.Business, Wallet: request.Wallet, RequestID: request.RequestID,
		Intent: request.Intent, Transaction: c.transaction, PolicyVersion: c.policyVersion, Index: point.index, Time: point.time,
	}
	c.digests, c.isComplete = state.ComputeDigests(&statement, request, point.version.Has(rule.RequestDigests)), true

	p.lookUpDuplicates(r, view, &c.accepted, point.version)
	p.preloadLostKeys(r.business, w.WalletKey, &c.accepted)
	if view.Policy.MayNeedPayeeTotal() {
		p.loader.PreloadPayeeTotal(w, request.Intent.Payee)
	}
	if request.PayeeWallet != "" && view.Policy.AllowsTransferTo(request.PayeeWallet) {
		p.loader.FindWallet(r.business, request.PayeeWallet)
	}
	if view.Policy.HasAgentLimits(request.Key) {
		p.loader.PreloadAgentSpending(w, request.Key)
	}
	p.loader.PreloadRetainedBatches(view.KeyBatch) // The round needs them next.
}

// lookUpDuplicates takes the arguments of visitDuplicateKeys, and adds the lookups that r lacks.
func (p *Preparer) lookUpDuplicates(r *PreparedRequest, view *state.WalletView, accepted *chain.Accepted, version logformat.EntryVersion) {
	visitDuplicateKeys(r.Request, r.wallet, view, accepted, version, func(key state.IndexKey) {
		if r.findLookup(key) == nil {
			p.startLookup(r, key)
		}
	})
}

// startLookup adds the lookup of key to r, from r.proposed if that has it. Otherwise ReadKeys must follow.
func (p *Preparer) startLookup(r *PreparedRequest, key state.IndexKey) {
	lookup := r.addLookup(key)
	if index := slices.IndexFunc(r.proposed, func(other state.KeyLookup) bool { return other.Key == key }); index >= 0 {
		*lookup, r.proposed = r.proposed[index], r.proposed[index+1:]
	} else {
		p.state.Prefetch(lookup.Key[:])
	}
}

func (p *Preparer) loadFinalRecords(r *PreparedRequest) {
	p.ReadKeys(r)
	for i := range r.lookupCount {
		_ = p.loader.LoadFinalRecord(r.business, &r.lookups[i]) // The Ledger repeats a failed read.
	}
}

// use makes the results of r available to l until l.prepared is reset.
func (l *Ledger) use(r *PreparedRequest) {
	//guard:reject I9 TestPreparationOfAnotherLedgerIsIgnored
	if r.preparer != l.preparer {
		*r = PreparedRequest{Request: r.Request, preparer: l.preparer}
	}
	l.prepared = r
}

// loadWallet returns the business and the wallet of request. Either is nil if it does not exist.
func (l *Ledger) loadWallet(request *logformat.Request) (*state.Business, *state.Wallet) {
	r := l.prepared
	isPrepared := r != nil && r.Request == request
	if isPrepared && r.wallet != nil && r.business.TryUse() && r.wallet.TryUse() {
		return r.business, r.wallet
	}
	b := l.store.LoadBusiness(request.Business)
	w := l.store.LoadWallet(b, request.Wallet)
	if isPrepared {
		r.business, r.wallet = b, w
	}
	return b, w
}

// findCheck returns nil unless r has the result of checking c under limits. r may be nil.
func (r *PreparedRequest) findCheck(c *candidate, limits chain.Limits) *transactionCheck {
	if r == nil || !r.check.isComplete {
		return nil
	}
	//guard:reject I5 TestEditAfterAPreparationChangesTheLimits only=limits
	if r.check.limits != limits || r.check.address != c.wallet.Address || *c.intent != r.Request.Intent || !bytes.Equal(c.transaction, r.check.transaction) {
		return nil
	}
	return &r.check
}

// findPayeeAccount returns the token account of payee, or zero if r has not derived it. r may be nil.
func (r *PreparedRequest) findPayeeAccount(payee api.Address) chain.Account {
	if r == nil || !r.check.isComplete || r.Request.Intent.Payee != payee {
		return chain.Account{}
	}
	return r.check.payeeAccount
}

// hasDigests reports whether r.check.digests are those of evaluating p for request under version, as p.Record describes. r may be nil.
func (r *PreparedRequest) hasDigests(p *Payment, request *logformat.Request, version logformat.EntryVersion) bool {
	if r == nil || r.Request != request || !r.check.isComplete || r.check.reasonCode != "" {
		return false
	}
	c := &r.check
	//guard:require I5 TestStalePreparationGivesTheSameHeads only=olicyVersion
	return c.policyVersion == p.Record.PolicyVersion && c.point == evaluationPoint{p.Record.EvaluationIndex, p.Record.EvaluatedAt, version} &&
		bytes.Equal(c.transaction, p.Transaction)
}

// NewDiskRead returns nil if Precheck or LookUpVerdict needs no read of the disk for r. Otherwise it returns a function
// that makes those reads. Any goroutine may call that, and has the use of r meanwhile. clusterTime is as in Precheck.
func (l *Ledger) NewDiskRead(r *PreparedRequest, clusterTime int64) func() {
	defer l.startCheck(r, clusterTime)()
	p, request := l.preparer, r.Request
	if request.RequestID == "" {
		return nil
	}
	b, w := l.loadWallet(request)
	if w == nil {
		return nil
	}
	if r.lookupCount == 0 {
		r.addLookup(state.MakeWalletIndexKey(state.PrefixRequestID, w.WalletKey, request.RequestID))
	}
	lookup, point := &r.lookups[0], evaluationPoint{time: l.getRequestTime(request), version: l.meta.Version}
	switch l.store.UpdateLookup(lookup); {
	case l.store.NeedsFinalRecord(b, lookup):
		return func() { p.loadFinalRecords(r) }
	case lookup.Sequence == 0 && request.Kind == logformat.PutPayment && checkPayable(w, &request.Intent) == nil && !l.hasAllQuotas(b, w, point.time):
		return func() {
			view := w.GetView(&request.Intent)
			r.lookupCount = 1
			p.prepareEvaluation(r, &view, point)
			p.loadFinalRecords(r)
		}
	}
	return nil
}
