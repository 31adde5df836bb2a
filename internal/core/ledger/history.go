package ledger

import (
	"errors"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// An old payment is in a history segment, and its read fails with disk.ErrNotLoaded until that has been loaded. A read or
// a precheck changes nothing, so it returns that error and is repeated. An entry cannot be applied in part. So every final
// payment that it can read is pinned first: held in the key's state.KeyLookup, where no cache and no eviction affects it.
//
// The keys follow from a command's bytes and its wallet, never from its predicted verdict, which an earlier command of the
// entry can change. Such a command can also create a wallet or a key, but no segment can have the events of its own entry.

// maxPinLoads bounds the loads that one entry or request starts at once.
const maxPinLoads = 16

// pinnedLookups holds the keys that a command can read besides those of its PreparedRequest.lookups.
type pinnedLookups struct {
	isListed bool
	lookups  []*businessLookup
	byKey    map[state.IndexKey]*state.KeyLookup
}

type businessLookup struct {
	businessID string
	state.KeyLookup
}

func (p *pinnedLookups) addKey(b *state.Business, key state.IndexKey) {
	if p.byKey == nil {
		p.byKey = make(map[state.IndexKey]*state.KeyLookup)
	}
	if p.byKey[key] == nil {
		added := &businessLookup{b.ID, state.KeyLookup{Key: key}}
		p.lookups, p.byKey[key] = append(p.lookups, added), &added.KeyLookup
	}
}

// addRequestID ignores a nil b.
func (p *pinnedLookups) addRequestID(b *state.Business, walletID, requestID string) {
	if b != nil {
		p.addKey(b, state.MakeWalletIndexKey(state.PrefixRequestID, state.WalletKey{BusinessNumber: b.Number, ID: walletID}, requestID))
	}
}

// listPinnedKeys adds to pinned what an admin's request can read.
func (l *Ledger) listPinnedKeys(pinned *pinnedLookups, request *logformat.Request) {
	switch request.Kind {
	case logformat.ReconcileBusiness:
		b := l.store.LoadBusiness(request.Business)
		for _, listed := range request.Reconciliation.Payments {
			pinned.addRequestID(b, listed.Wallet, listed.RequestID)
		}
		for serial := uint64(0); b != nil && !l.hasRule(rule.ReplacingLists) && serial < b.Fields.GetUint(record.TagDoubtfulCount); serial++ {
			walletID, requestID, _, _ := l.loadDoubtfulRequest(b, serial)
			pinned.addRequestID(b, walletID, requestID)
		}
	case logformat.SignWithdrawal:
		b := l.store.LoadBusiness(request.Business)
		if w := l.store.LoadWallet(b, request.Wallet); w != nil && w.IsReady() {
			view := w.GetView(new(api.Intent))
			//guard:effect I8 sim.TestLeaderCannotRestartReplicasWithAnOldPaymentsBytes
			visitDuplicateKeys(request, w, &view, nil, l.meta.Version, func(key state.IndexKey) { pinned.addKey(b, key) })
		}
	}
}

// A pinning is one attempt to pin some lookups.
type pinning struct {
	ledger *Ledger
	// pending is the error of the latest of the loadCount loads that are in progress.
	pending   error
	loadCount int
}

func (p *pinning) pinLookup(businessID string, lookup *state.KeyLookup) {
	store := &p.ledger.store
	if store.UpdateLookup(lookup); lookup.Sequence == 0 || p.loadCount == maxPinLoads {
		return
	}
	if b := store.LoadBusiness(businessID); b != nil && store.NeedsFinalRecord(b, lookup) {
		p.ledger.state.Prefetch(store.MakeSerialKey(state.PrefixEvent, b.Number, lookup.Sequence))
		if err := store.Loader.LoadFinalRecord(b, lookup); errors.Is(err, disk.ErrNotLoaded) { // The ledger's own read reports any other.
			p.pending, p.loadCount = err, p.loadCount+1
		}
	}
}

func (p *pinning) pinRequest(r *PreparedRequest) {
	for i := range r.lookupCount {
		p.pinLookup(r.Request.Business, &r.lookups[i])
	}
}

// finish pins the listed lookups, and returns a disk.PendingRead unless all lookups of p are pinned.
func (p *pinning) finish(pinned *pinnedLookups) error {
	pinned.isListed = true
	for _, lookup := range pinned.lookups {
		p.pinLookup(lookup.businessID, &lookup.KeyLookup)
	}
	return p.pending
}

// IsOutdated reports whether the next entry must be prepared again before PinHistory. That is so if the entries that were
// applied since NewEntry have changed the version, or can have events older than minAge, which a segment may hold.
func (l *Ledger) IsOutdated(entry *PreparedEntry, minAge time.Duration) bool {
	return l.meta.Version > entry.point.version || l.meta.Head.Time-entry.headTime > minAge.Milliseconds()
}

// PinHistory takes the next entry, after its preparation. It returns a disk.PendingRead if ApplyPrepared has to wait for a
// history segment. Without this call, such an entry stops a ledger whose state does not wait.
func (l *Ledger) PinHistory(entry *PreparedEntry) error {
	defer ignoreDefect()
	p, pinned := pinning{ledger: l}, &entry.pinned
	for _, command := range entry.commands {
		switch command := command.(type) {
		case *preparedPayment:
			p.pinRequest(&command.PreparedRequest)
		case *preparedCall:
			if p.pinRequest(&command.PreparedRequest); command.Request != nil && !pinned.isListed {
				l.listPinnedKeys(pinned, command.Request)
			}
		case *logformat.Recovery:
			for i := 0; i < len(command.DroppedSeals) && !pinned.isListed; i++ {
				seal := &command.DroppedSeals[i]
				pinned.addRequestID(l.store.LoadBusiness(seal.Business), seal.Wallet, seal.RequestID)
			}
		}
	}
	return p.finish(pinned)
}

// PrefetchHistory starts the loads that PinHistory will probably need for the payments of a later prepared entry, and
// returns their number. It pins nothing.
func (l *Ledger) PrefetchHistory(entry *PreparedEntry) (loadCount int) {
	defer ignoreDefect()
	p := pinning{ledger: l}
	for _, command := range entry.commands {
		if payment, isPayment := command.(*preparedPayment); isPayment {
			for i := range payment.lookupCount {
				p.pinLookup(payment.Request.Business, new(payment.lookups[i]))
			}
		}
	}
	return p.loadCount
}

// checkHistory returns a disk.PendingRead unless this replica could apply r now. A leader proposes no other request,
// because all replicas, and so all payments, might have to wait for it.
func (l *Ledger) checkHistory(r *PreparedRequest) error {
	p := pinning{ledger: l}
	if p.pinRequest(r); r.Request.Kind == logformat.PutPayment {
		return p.pending
	}
	if r.pinned == nil {
		r.pinned = new(pinnedLookups)
		l.listPinnedKeys(r.pinned, r.Request)
	}
	return p.finish(r.pinned)
}
