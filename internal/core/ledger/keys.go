package ledger

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/lib/hashtable"
)

// eventVersion is the first byte of every event. metadata.version covers the rest of the layout below.
const (
	eventVersion = 1
	// eventVersionWithOffset replaces it in an event that has a SequenceOffset, which follows it.
	eventVersionWithOffset = 2
)

// The first byte of a key. Each comment gives the rest of the key, then the value. Numbers in keys
// are big-endian, and "business" is the business's number. Data that changes with each payment has
// prefixes of its own, so that compacting it does not rewrite policies or history.
const (
	prefixMetadata  = 'm' // nothing: metadata
	prefixStampLag  = 'l' // nothing: log time minus the last applied stamp, unless that is zero
	prefixHashBlock = 'h' // log index divided by hashesPerBlock: the hash after each of those entries

	prefixUnstampedCount = 'z' // nothing: the number of entries applied since the last stamped one, unless that is zero

	prefixBusinessCounters = 'b' // business ID: number, event count, chain head and budget
	prefixBusinessID       = 'n' // business: business ID
	prefixBusinessPolicy   = 'B' // business: policy
	prefixAdminState       = 'A' // business: adminState
	prefixDataLoss         = 'L' // business that has been frozen ever since a recovery: nothing
	prefixPendingRefusals  = 'M' // business: pendingRefusals
	prefixLastUnverified   = 'N' // business from before entry version 3: its event count at the switch
	prefixProposal         = 'Q' // business, change ID: ChangeRecord
	prefixAdminRequest     = 'X' // hash of a signed admin request that was executed: nothing
	prefixAcknowledgement  = 'V' // the receipt leaf of an admin request that took effect: nothing
	prefixRejection        = 'J' // hash of a rejected request, or of an interval of them: rejection
	prefixFreezeRenewal    = 'Z' // hash of business and of a wallet ID or nothing: freezeRenewal
	prefixChangeBytes      = 'Y' // hash of business and of a key, a signature or nothing: policy.DayTotal

	prefixWallet          = 'W' // business, wallet ID: walletRecord
	prefixWalletPolicy    = 'P' // business, wallet ID: policy
	prefixWalletCounters  = 'c' // business, wallet ID: spending and event links
	prefixPayeeTotal      = 'd' // hash of wallet and payee: policy.DayTotal
	prefixWithdrawalGrant = 'G' // hash of wallet and request ID: withdrawalGrant

	prefixEvent         = disk.SequencePrefix    // business, sequence: Event
	prefixRequestID     = disk.FirstHashedPrefix // hash of wallet and request ID: sequence of the final payment
	prefixPayload       = disk.LastHashedPrefix  // hash of wallet and signed payload: sequence of the sealed payment (duplicate.go)
	prefixDelayedRecord = 'T'                    // business, minute of a seal: the latest time of a record (paymenttime.go)
	prefixSuperseded    = 'S'                    // business, sequence of a refusal: sequence of the event that supersedes it; of a charged, discarded seal: empty (divergence.go)
	prefixOpenPayment   = 'o'                    // business, payment ID: open payment

	prefixKeyBatch    = 'K' // batch ID: KeyBatch without its dealings
	prefixDealing     = 'D' // batch ID, dealer: dealing
	prefixUnconfirmed = 'U' // operator, batch ID: nothing
	prefixRepair      = 'R' // batch ID with an unfinished repair: nothing
)

// An indexKey is a prefix and 128 bits of a SHA-256 hash. Colliding with another wallet's key takes
// a second preimage, and a collision within a wallet can only refuse a payment of that wallet.
type indexKey [disk.HashedKeySize]byte

func makeIndexKey(prefix byte, data []byte) (key indexKey) {
	digest := sha256.Sum256(data)
	key[0] = prefix
	copy(key[1:], digest[:])
	return key
}

func (k indexKey) hash() hashtable.Hash {
	return hashtable.HashWords(binary.LittleEndian.Uint64(k[:]), binary.LittleEndian.Uint64(k[8:]))
}

// walletKey identifies a wallet within a shard.
type walletKey struct {
	business uint32
	id       string
}

func makeWalletIndexKey[T ~string | ~[]byte](prefix byte, w walletKey, value T) indexKey {
	var buffer [512]byte
	data := codec.AppendBytes(binary.BigEndian.AppendUint32(buffer[:0], w.business), w.id)
	return makeIndexKey(prefix, append(data, value...))
}

// The methods below return the store's key buffer, which is valid until the next of them is called.

func (s *store) makeKey(prefix byte) []byte { return append(s.keyBuffer[:0], prefix) }

func (s *store) copyIndexKey(key indexKey) []byte { return append(s.keyBuffer[:0], key[:]...) }

func (s *store) makeBusinessIDKey(id string) []byte {
	return append(s.makeKey(prefixBusinessCounters), id...)
}

func (s *store) makeBusinessKey(prefix byte, business uint32) []byte {
	return binary.BigEndian.AppendUint32(s.makeKey(prefix), business)
}

func (s *store) makeWalletKey(prefix byte, w walletKey) []byte {
	return append(s.makeBusinessKey(prefix, w.business), w.id...)
}

func (s *store) makeSerialKey(prefix byte, business uint32, serial uint64) []byte {
	return binary.BigEndian.AppendUint64(s.makeBusinessKey(prefix, business), serial)
}

func (s *store) makeProposalKey(business uint32, id api.Hash) []byte {
	return append(s.makeBusinessKey(prefixProposal, business), id[:]...)
}

// makeAcknowledgementKey keeps the whole leaf, because a replica signs any leaf whose key it finds.
func (s *store) makeAcknowledgementKey(leaf api.Hash) []byte {
	return append(s.makeKey(prefixAcknowledgement), leaf[:]...)
}

func (s *store) makeBatchKey(prefix byte, id logformat.KeyBatchID) []byte {
	return binary.BigEndian.AppendUint64(s.makeKey(prefix), uint64(id))
}

func (s *store) makeDealingKey(id logformat.KeyBatchID, dealer cluster.Operator) []byte {
	return append(s.makeBatchKey(prefixDealing, id), byte(dealer))
}

func (s *store) makeUnconfirmedKey(operator cluster.Operator, id logformat.KeyBatchID) []byte {
	return binary.BigEndian.AppendUint64(append(s.makeKey(prefixUnconfirmed), byte(operator)), uint64(id))
}

// readSerial returns the number that ends a key.
func readSerial(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// readBusinessNumber returns the number that follows the prefix of a key.
func readBusinessNumber(key []byte) uint32 { return binary.BigEndian.Uint32(key[1:]) }
