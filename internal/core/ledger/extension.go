package ledger

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// serialKeySize is the length of the keys that MakeSerialKey returns.
const serialKeySize = 1 + 4 + 8

// An ExtensionCheck tells whether another replica's state extends a ledger's, so that replacing the ledger with it forgets
// no policy change and no seal. That holds if the other state has the hash of the ledger's head. Before entry version 2 no
// hash is stored. The other state must then have each of the ledger's events, and a seal of each of its open, sealed payments.
//
// It relies on the other state being one that a Ledger wrote, which a checkpoint's signatures show.
//
// It is independent of its Ledger's goroutine. The result is valid only if the Ledger has applied
// nothing since NewExtensionCheck.
type ExtensionCheck struct {
	// head is the ledger's comparable head, or zero. hasHead says that the other state has shown it.
	head    record.Head
	hasHead bool

	// The other fields serve a ledger without that head.
	store state.Store
	// businessCount is the ledger's. All events of matchedCount businesses have matched.
	businessCount, matchedCount uint32
	// missingCounts holds the number of events that have yet to match, for each business of which one has.
	missingCounts map[uint32]uint64
	// missingSeals holds the results of hashSeal that the other state has not shown yet.
	missingSeals map[[sha256.Size]byte]bool
	// nextEvictedKey is where AddEvictedRecords continues.
	nextEvictedKey []byte
}

// NewExtensionCheck flushes, and starts a comparison with the state at the head.
func (l *Ledger) NewExtensionCheck() (*ExtensionCheck, error) {
	if err := l.Flush(); err != nil {
		return nil, err
	}
	c := &ExtensionCheck{
		store: state.NewStore(l.state, l.store.Environment, state.NewCacheBudget(0)), businessCount: l.meta.BusinessCount, missingSeals: make(map[[sha256.Size]byte]bool),
		missingCounts: make(map[uint32]uint64), nextEvictedKey: []byte{state.PrefixEvent},
	}
	c.head.Index, c.head.Hash = l.GetComparableHead()
	for p := range l.index.byID.All() {
		if p.Phase.HasSeal() {
			c.missingSeals[hashSeal(p.Business.Number, p.Record)] = true
		}
	}
	return c, nil
}

// hashSeal hashes the fields of a sealed payment that recording its signature does not change.
func hashSeal(business uint32, record record.Payment) [sha256.Size]byte {
	record.Status, record.Signature, record.Refusal = api.StatusSigning, nil, nil
	data := codec.AppendUvarints(binary.BigEndian.AppendUint32(nil, business), uint64(record.DecidedAt))
	return sha256.Sum256(record.Append(data, record.DecidedAt))
}

// AddRecord takes a key of the other state, at most once, and its value. They may be malformed. An error is one of the
// ledger's own disk.
func (c *ExtensionCheck) AddRecord(key, value []byte) error {
	switch {
	case len(key) == 0:
	case c.head.Index != 0:
		c.hasHead = c.hasHead || key[0] == state.PrefixHashBlock && bytes.Equal(key, makeHashBlockKey(c.head.Index)) &&
			bytes.Equal(findStoredHash(value, c.head.Index), c.head.Hash[:storedHashSize])
	case len(key) != serialKeySize:
	case key[0] == state.PrefixEvent:
		c.addEvent(key, value)
	case key[0] == state.PrefixOpenPayment:
		var open record.OpenPayment
		decoder := codec.NewDecoder(value)
		if open.Read(&decoder); decoder.Finish() == nil {
			delete(c.missingSeals, hashSeal(state.ReadBusinessNumber(key), open.Payment))
		}
	}
	return c.store.Err
}

func (c *ExtensionCheck) addEvent(key, value []byte) {
	number := state.ReadBusinessNumber(key)
	if own, found := c.store.GetFlushed(key); found && bytes.Equal(own, value) {
		c.countMatch(number)
	} else if event, err := record.DecodeEvent(value); err == nil && event.Payment != nil {
		delete(c.missingSeals, hashSeal(number, *event.Payment))
	}
}

func (c *ExtensionCheck) countMatch(number uint32) {
	if _, hasStarted := c.missingCounts[number]; !hasStarted {
		if b := c.store.LoadBusinessByNumber(number); b != nil {
			c.missingCounts[number] = b.EventCount
		}
		c.store.Businesses.Trim()
	}
	if c.missingCounts[number]--; c.missingCounts[number] == 0 {
		c.matchedCount++
	}
}

// GetEvictedPrefix returns the first byte of the keys that AddEvictedRecords reads.
func (c *ExtensionCheck) GetEvictedPrefix() byte {
	if c.head.Index != 0 {
		return state.PrefixHashBlock
	}
	return state.PrefixEvent
}

// AddEvictedRecords reads what the check needs from the other state's history segments. After disk.ErrNotLoaded, another
// call continues.
func (c *ExtensionCheck) AddEvictedRecords(segments disk.Reader) error {
	lower, upper := c.nextEvictedKey, []byte{state.PrefixEvent + 1}
	if c.head.Index != 0 {
		lower, upper = makeHashBlockKey(c.head.Index), makeHashBlockKey(c.head.Index+hashesPerBlock)
	}
	err := segments.Scan(lower, upper, false, func(key, value []byte) bool {
		c.nextEvictedKey = append(bytes.Clone(key), 0)
		return c.AddRecord(key, value) == nil && !c.IsExtension()
	})
	return cmp.Or(c.store.Err, err)
}

// IsExtension reports whether the records so far extend the ledger's state.
func (c *ExtensionCheck) IsExtension() bool {
	if c.head.Index != 0 {
		//guard:require I8 TestForkIsNoExtension TestForkWithTheSameEventsIsNoExtension
		return c.hasHead
	}
	//guard:require I8 TestForkIsNoExtension
	return c.matchedCount == c.businessCount && len(c.missingSeals) == 0
}
