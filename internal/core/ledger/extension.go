package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// serialKeySize is the length of the keys that MakeSerialKey returns.
const serialKeySize = 1 + 4 + 8

// An ExtensionCheck tells whether another replica's state extends a ledger's, so that replacing the
// ledger with it forgets no policy change and no seal. That holds if each business's events start with
// the ledger's, and each of the ledger's open, sealed payments is sealed there too. From entry version 2
// on, the other state must also hold the hash of the ledger's head.
//
// It needs no stored data of its own, because events are never deleted and a seal is never undone.
// It relies on the other state being one that a Ledger wrote, which a checkpoint's signatures show.
//
// It is independent of its Ledger's goroutine. The result is valid only if the Ledger has applied
// nothing since NewExtensionCheck.
type ExtensionCheck struct {
	store state.Store
	// BusinessCount is the ledger's. The events of the first matchedCount businesses have matched.
	businessCount, matchedCount uint32
	// expected is the ledger's head of the next business, and actual is that of the other state so far.
	expected, actual api.AuditHead
	// missingSeals holds the results of hashSeal that the other state has not shown yet.
	missingSeals map[[sha256.Size]byte]bool
	// missingHead is the ledger's comparable head. Its index is zero once the other state has shown it.
	missingHead record.Head
}

// NewExtensionCheck flushes, and starts a comparison with the state at the head.
func (l *Ledger) NewExtensionCheck() (*ExtensionCheck, error) {
	if err := l.Flush(); err != nil {
		return nil, err
	}
	c := &ExtensionCheck{
		store: state.NewStore(l.state, l.store.Environment, state.NewCacheBudget(0)), businessCount: l.meta.BusinessCount, missingSeals: make(map[[sha256.Size]byte]bool),
	}
	c.missingHead.Index, c.missingHead.Hash = l.GetComparableHead()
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

// AddRecord takes the other state's next key, in ascending order, and its value. They may be
// malformed. An error is one of the ledger's own disk.
func (c *ExtensionCheck) AddRecord(key, value []byte) error {
	if head := &c.missingHead; head.Index != 0 && len(key) > 0 && key[0] == state.PrefixHashBlock && bytes.Equal(key, makeHashBlockKey(head.Index)) &&
		bytes.Equal(findStoredHash(value, head.Index), head.Hash[:storedHashSize]) {
		head.Index = 0
	}
	if len(key) != serialKeySize {
		return nil
	}
	switch number := state.ReadBusinessNumber(key); {
	case key[0] == state.PrefixEvent && number == c.matchedCount+1 && number <= c.businessCount:
		c.addCommonEvent(number, state.ReadSerial(key), value)
	case len(c.missingSeals) == 0:
	case key[0] == state.PrefixEvent:
		if event, err := record.DecodeEvent(value); err == nil && event.Payment != nil {
			delete(c.missingSeals, hashSeal(number, *event.Payment))
		}
	case key[0] == state.PrefixOpenPayment:
		var open record.OpenPayment
		decoder := codec.NewDecoder(value)
		if open.Read(&decoder); decoder.Finish() == nil {
			delete(c.missingSeals, hashSeal(number, open.Payment))
		}
	}
	return c.store.Err
}

// addCommonEvent takes an event that the ledger must have too. After a difference no later head
// matches, so matchedCount stays below BusinessCount.
func (c *ExtensionCheck) addCommonEvent(number uint32, sequence uint64, event []byte) {
	if sequence == 1 {
		b := c.store.LoadBusinessByNumber(number)
		if c.store.Businesses.Trim(); b == nil {
			return
		}
		c.expected, c.actual = b.GetAuditHead(), api.AuditHead{Hash: record.StartEventChain(c.store.ClusterID, b.ID)}
	}
	c.actual = api.AuditHead{Count: c.actual.Count + 1, Hash: record.ExtendEventChain(c.actual.Hash, event)}
	if c.actual == c.expected {
		c.matchedCount++
	}
}

// IsExtension reports whether the records so far extend the ledger's state.
func (c *ExtensionCheck) IsExtension() bool {
	//guard:require I8 TestForkIsNoExtension TestForkWithTheSameEventsIsNoExtension
	return c.matchedCount == c.businessCount && len(c.missingSeals) == 0 && c.missingHead.Index == 0
}
