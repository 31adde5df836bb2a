package ledger

import (
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/lib/hashtable"
	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

// PrefetchWindow is the number of commands whose state fits a core's cache with room to spare.
const PrefetchWindow = 32

// A prefetcher loads the state of a ledger's next commands into the CPU cache. It only reads that state.
type prefetcher struct {
	store *state.Store
	index *paymentIndex
	state disk.State

	targets          []prefetchTarget
	knownRequestKeys []knownRequestKey
	// KeyBuffer holds the argument of state.Prefetch, which would otherwise escape to the heap.
	keyBuffer state.IndexKey
}

// A prefetchTarget tracks the prefetching for one command, which has either a request or the id of an open
// payment. The steps fill in the other fields. They compare hashes and not keys, so a field may stay nil
// or point to an unrelated object.
type prefetchTarget struct {
	request  *logformat.Request
	id       logformat.PaymentID
	hash     hashtable.Hash // of the table slot that was prefetched last
	payment  *Payment
	business *state.Business
	wallet   *state.Wallet
}

// prefetchSteps each follow one pointer further. A command touches about a hundred cache lines, nearly
// all cold. Taking each step for all targets before the next makes their misses overlap
// (journal/cache-misses.md). The steps change no state, not even that of a cache.
var prefetchSteps = [...]func(*prefetcher, *prefetchTarget){
	(*prefetcher).prefetchFirstSlot, (*prefetcher).prefetchFirstObject, (*prefetcher).prefetchWalletSlot,
	(*prefetcher).prefetchWallet, (*prefetcher).prefetchWalletFields, (*prefetcher).prefetchPolicyFields,
}

// PrefetchRequests makes Precheck and AppendRequest faster for up to PrefetchWindow requests.
func (l *Ledger) PrefetchRequests(requests []*logformat.Request) {
	l.prefetcher.prefetchRequests(requests)
}

func (p *prefetcher) prefetchRequests(requests []*logformat.Request) {
	for _, request := range requests {
		p.targets = append(p.targets, prefetchTarget{request: request})
	}
	p.runPrefetchSteps()
}

func (p *prefetcher) prefetchCommands(commands []logformat.Command) {
	for _, command := range commands {
		switch command := command.(type) {
		case *logformat.CompactPayment:
			p.targets = append(p.targets, prefetchTarget{request: &command.Request})
		case *logformat.Seal:
			p.targets = append(p.targets, prefetchTarget{id: command.Payment})
		case *logformat.Record:
			p.targets = append(p.targets, prefetchTarget{id: command.Payment})
		}
	}
	p.runPrefetchSteps()
}

// A knownRequestKey saves a second hash of a request whose key the prefetch has computed.
type knownRequestKey struct {
	request  *logformat.Request
	business uint32
	key      state.IndexKey
}

// makeRequestKey returns the key of the request ID of request, whose wallet is w.
func (p *prefetcher) makeRequestKey(w *state.Wallet, request *logformat.Request) state.IndexKey {
	for i := range p.knownRequestKeys {
		if known := &p.knownRequestKeys[i]; known.request == request && known.business == w.BusinessNumber {
			return known.key
		}
	}
	return state.MakeWalletIndexKey(state.PrefixRequestID, w.WalletKey, request.RequestID)
}

func (p *prefetcher) runPrefetchSteps() {
	p.knownRequestKeys = truncate(p.knownRequestKeys)
	for _, step := range prefetchSteps {
		for i := range p.targets {
			step(p, &p.targets[i])
		}
	}
	p.targets = truncate(p.targets)
}

func (p *prefetcher) prefetchFirstSlot(t *prefetchTarget) {
	if t.request != nil {
		t.hash = hashtable.HashKey(t.request.Business)
		p.store.Businesses.PrefetchSlot(t.hash)
	} else {
		t.hash = hashPaymentID(t.id)
		p.index.byID.Prefetch(t.hash)
	}
}

func (p *prefetcher) prefetchFirstObject(t *prefetchTarget) {
	if t.request != nil {
		t.business = p.store.Businesses.Peek(t.hash)
		prefetch.Value(t.business)
	} else {
		t.payment = p.index.byID.Peek(t.hash)
		prefetch.Value(t.payment)
	}
}

func (p *prefetcher) prefetchWalletSlot(t *prefetchTarget) {
	if payment := t.payment; payment != nil {
		t.wallet = payment.Wallet
		prefetch.Value(payment.Business)
		if payment.Seal != nil { // The next command is its record.
			p.index.prefetchKey(payment.RequestKey)
			if !payment.HasOwnMemo {
				p.index.prefetchKey(payment.PayloadKey)
			}
			prefetch.String(payment.Record.RequestID)
		}
	} else if b := t.business; b != nil {
		key := state.WalletKey{BusinessNumber: b.Number, ID: t.request.Wallet}
		t.hash = hashtable.HashKey(key)
		p.store.Wallets.PrefetchSlot(t.hash)
		prefetch.String(b.ID)
		prefetch.Value(b.Policy)
		requestKey := state.MakeWalletIndexKey(state.PrefixRequestID, key, t.request.RequestID)
		p.knownRequestKeys = append(p.knownRequestKeys, knownRequestKey{t.request, b.Number, requestKey})
		p.prefetchKey(requestKey)
	}
}

func (p *prefetcher) prefetchWallet(t *prefetchTarget) {
	if t.business != nil {
		t.wallet = p.store.Wallets.Peek(t.hash)
	}
	prefetch.Value(t.wallet)
}

func (p *prefetcher) prefetchWalletFields(t *prefetchTarget) {
	w := t.wallet
	if w == nil {
		return
	}
	prefetch.String(w.ID)
	prefetch.Value(w.Policy)
	w.Reservations.Prefetch()
	if t.request != nil {
		prefetch.Slice(w.Accounts.Payees)
		t.hash = hashtable.HashKey(w.Key.Batch)
		p.store.KeyBatches.PrefetchSlot(t.hash)
	} else {
		w.Spending.Prefetch()
	}
}

func (p *prefetcher) prefetchPolicyFields(t *prefetchTarget) {
	if t.request != nil && t.wallet != nil {
		t.wallet.Policy.Prefetch()
		if batch := p.store.KeyBatches.Peek(t.hash).KeyBatch; batch != nil { // A signer looks it up next.
			prefetch.Value(&batch.ID)
			prefetch.Value(&batch.DealingAttempt)
			prefetch.Value(&batch.Root)
		}
	}
}

// prefetchKey starts to load all that Ledger.findPayment reads for an unused key.
func (p *prefetcher) prefetchKey(key state.IndexKey) {
	p.index.prefetchKey(key)
	p.keyBuffer = key
	p.state.Prefetch(p.keyBuffer[:])
}
