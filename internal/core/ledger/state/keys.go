package state

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/lib/hashtable"
)

// The first byte of a key. Each comment gives the rest of the key, then the value. Numbers in keys
// are big-endian, and "business" is the business's number. Data that changes with each payment has
// prefixes of its own, so that compacting it does not rewrite policies or history.
const (
	PrefixMetadata     = 'm' // nothing: metadata
	PrefixTimestampLag = 'l' // nothing: log time minus the last applied timestamp, unless that is zero
	PrefixHashBlock    = 'h' // log index divided by hashesPerBlock: the hash after each of those entries

	// Package history keeps these, and hides them from a ledger.
	PrefixSegment = 'H' // kind and number of an evicted segment: its root and sizes
	PrefixExtent  = 'I' // last key of a series in an evicted segment: number of keys before it there, segment number

	PrefixEntriesSinceTimestamp = 'z' // nothing: the number of entries applied since the last timestamped one, unless that is zero

	PrefixStagedChange = 'j' // nothing: the list of staged changes; hash of one, index: its chunk (staging.go)

	PrefixBusinessCounters = 'b' // business ID: number, event count, chain head and budget
	PrefixBusinessID       = 'n' // business: business ID
	PrefixBusinessPolicy   = 'B' // business: policy
	prefixAdminState       = 'A' // business: AdminState
	PrefixDataLoss         = 'L' // business that has been frozen ever since a recovery: nothing
	PrefixPendingRefusals  = 'M' // business: PendingRefusals
	PrefixLastUnverified   = 'N' // business from before entry version 3: its event count at the switch
	prefixProposal         = 'Q' // business, change ID: Change
	PrefixDiscardedChange  = 'C' // business, change ID: api.DiscardedChange
	PrefixExecutedRequest  = 'X' // hash of an executed request other than a payment: nothing
	PrefixAcknowledgement  = 'V' // the receipt leaf of an admin request that took effect: nothing
	PrefixRejection        = 'J' // hash of a rejected request, or of an interval of them: rejection
	PrefixFreezeRenewal    = 'Z' // hash of business and of a wallet ID or nothing: FreezeRenewal
	PrefixRepeatedFreeze   = '_' // business, wallet ID or nothing, a zero byte, admin: log time
	PrefixChangeBytes      = 'Y' // hash of business and of a key, a signature or nothing: policy.DayTotal

	prefixDeniedPayees = 'f' // nothing: the revision of the denied payees; index: that page of them, unless it is empty
	prefixSuspension   = 'F' // business: api.Suspension
	PrefixUsage        = 'u' // business, day before its latest: record.DayUsage

	prefixGroup = 'O' // business, name: Group

	PrefixWallet          = 'W' // business, wallet ID: WalletRecord
	PrefixWalletPolicy    = 'P' // business, wallet ID: policy
	PrefixWalletCounters  = 'c' // business, wallet ID: spending and event links
	prefixPayeeTotal      = 'd' // hash of wallet and payee: policy.DayTotal
	prefixAgentSpending   = 'g' // business, wallet ID, agent: policy.AgentSpending
	prefixRotation        = 'v' // hash of wallet and serial: policy.Rotation
	PrefixWithdrawalGrant = 'G' // hash of wallet and request ID: WithdrawalGrant

	PrefixEvent         = disk.SequencePrefix    // business, sequence: Event
	PrefixRequestID     = disk.FirstHashedPrefix // hash of wallet and request ID: sequence of the final payment
	PrefixPayload       = disk.LastHashedPrefix  // hash of wallet and signed payload: sequence of the sealed payment (duplicate.go)
	PrefixDelayedRecord = 'T'                    // business, minute of a seal: the latest time of a record (paymenttime.go)
	PrefixSuperseded    = 'S'                    // business, sequence of a refusal: sequence of the event that supersedes it; of a charged, discarded seal: empty (replay_divergence.go)
	PrefixOpenPayment   = 'o'                    // business, payment ID: open payment

	PrefixLostBusiness    = 'y' // serial, ID of a business that does not exist: its logformat.DroppedSeals of one entry
	PrefixReconciliation  = 'a' // business, ID of an applied reconciliation: nothing; hash of wallet and request ID: hash of its latest lines
	PrefixUnreconciled    = 'E' // business, serial: a line for the next reconciliation (unreconciled.go)
	prefixListedRequest   = 'i' // hash of wallet and request ID: record.ListedRequest
	PrefixDoubtfulRequest = 'q' // business, serial: wallet ID, request ID, payee and agent of such a line before entry version 6
	PrefixLostTransaction = 'w' // hash of wallet and of a payload's hash or a reference: request ID (lostbytes.go)
	prefixLostRequest     = 'x' // hash of wallet and request ID: LostRequest
	prefixLostCharges     = 'p' // business, wallet ID: record.LostChargeSums
	prefixPayeeListing    = 't' // hash of business and PayeeListing: log index of the edit that added it

	PrefixKeyBatch    = 'K' // batch ID: KeyBatch without its dealings
	prefixDealing     = 'D' // batch ID, dealer: dealing
	PrefixUnconfirmed = 'U' // operator, batch ID: nothing
	prefixKeyEpoch    = 'k' // nothing: EpochProgress; key epoch: its certificate
	PrefixRepair      = 'R' // batch ID with an unfinished repair: nothing
)

// An IndexKey is a prefix and 128 bits of a SHA-256 hash. Colliding with another wallet's key takes
// a second preimage, and a collision within a wallet can only refuse a payment of that wallet.
type IndexKey [disk.HashedKeySize]byte

// MakeIndexKey returns prefix and the hash of data.
func MakeIndexKey(prefix byte, data []byte) (key IndexKey) {
	digest := sha256.Sum256(data)
	key[0] = prefix
	copy(key[1:], digest[:])
	return key
}

// Hash returns k's hash for a table in memory.
func (k IndexKey) Hash() hashtable.Hash {
	return hashtable.HashWords(binary.LittleEndian.Uint64(k[:]), binary.LittleEndian.Uint64(k[8:]))
}

// WalletKey identifies a wallet within a shard.
type WalletKey struct {
	BusinessNumber uint32
	ID             string
}

// MakeWalletIndexKey returns prefix and the hash of w and value.
func MakeWalletIndexKey[T ~string | ~[]byte](prefix byte, w WalletKey, value T) IndexKey {
	var buffer [512]byte
	data := codec.AppendBytes(binary.BigEndian.AppendUint32(buffer[:0], w.BusinessNumber), w.ID)
	return MakeIndexKey(prefix, append(data, value...))
}

// The methods below return the store's key buffer, which is valid until the next of them is called.

// MakeKey returns the key that is only prefix.
func (s *Store) MakeKey(prefix byte) []byte { return append(s.KeyBuffer[:0], prefix) }

// CopyIndexKey returns key as a slice, without an allocation.
func (s *Store) CopyIndexKey(key IndexKey) []byte { return append(s.KeyBuffer[:0], key[:]...) }

// MakeBusinessIDKey returns the key of a business's counters.
func (s *Store) MakeBusinessIDKey(id string) []byte {
	return append(s.MakeKey(PrefixBusinessCounters), id...)
}

// MakeBusinessKey returns prefix and a business's number.
func (s *Store) MakeBusinessKey(prefix byte, business uint32) []byte {
	return binary.BigEndian.AppendUint32(s.MakeKey(prefix), business)
}

// MakeWalletKey returns prefix, a business's number and a wallet's ID.
func (s *Store) MakeWalletKey(prefix byte, w WalletKey) []byte {
	return append(s.MakeBusinessKey(prefix, w.BusinessNumber), w.ID...)
}

// MakeSerialKey returns prefix, a business's number and serial.
func (s *Store) MakeSerialKey(prefix byte, business uint32, serial uint64) []byte {
	return binary.BigEndian.AppendUint64(s.MakeBusinessKey(prefix, business), serial)
}

// MakeProposalKey returns the key of a pending change.
func (s *Store) MakeProposalKey(business uint32, id api.Hash) []byte {
	return append(s.MakeBusinessKey(prefixProposal, business), id[:]...)
}

// MakeAcknowledgementKey keeps the whole leaf, because a replica signs any leaf whose key it finds.
func (s *Store) MakeAcknowledgementKey(leaf api.Hash) []byte {
	return append(s.MakeKey(PrefixAcknowledgement), leaf[:]...)
}

// MakeBatchKey returns prefix and a key batch's ID.
func (s *Store) MakeBatchKey(prefix byte, id logformat.KeyBatchID) []byte {
	return binary.BigEndian.AppendUint64(s.MakeKey(prefix), uint64(id))
}

// MakeDealingKey returns the key of dealer's dealing in a key batch.
func (s *Store) MakeDealingKey(id logformat.KeyBatchID, dealer cluster.Operator) []byte {
	return append(s.MakeBatchKey(prefixDealing, id), byte(dealer))
}

// MakeUnconfirmedKey returns the key that exists until operator confirms a key batch.
func (s *Store) MakeUnconfirmedKey(operator cluster.Operator, id logformat.KeyBatchID) []byte {
	return binary.BigEndian.AppendUint64(append(s.MakeKey(PrefixUnconfirmed), byte(operator)), uint64(id))
}

// ReadSerial returns the number that ends a key.
func ReadSerial(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// ReadBusinessNumber returns the number that follows the prefix of a key.
func ReadBusinessNumber(key []byte) uint32 { return binary.BigEndian.Uint32(key[1:]) }

// MakeDelayKey returns the key of the minute in which a payment was decided.
func (s *Store) MakeDelayKey(b *Business, decoded *record.Payment) []byte {
	return s.MakeSerialKey(PrefixDelayedRecord, b.Number, uint64(decoded.DecidedAt/record.DelayIndexInterval))
}
