// Package record has the stored encodings of a ledger: events, payments, changes and metadata. It reads no disk.
package record

import (
	"crypto/sha256"
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// Event is one item of a business's append-only history. Exactly one of Payment, Change and Pending is set.
// A final payment is stored nowhere else.
type Event struct {
	// Time is the log time, which never decreases from one event to the next.
	Time    int64
	Payment *Payment
	Change  *Change
	// Pending is a change without its content, after a vote that did not complete its quorum, or that started its delay.
	Pending *api.Change
	// SequenceOffset is added to the event's position in the history to give the API's sequence number.
	SequenceOffset uint64
	// KeyEpoch selects the manifest with the platform and operator keys that the event names.
	KeyEpoch api.KeyEpoch
	Links    EventLinks
}

// EventLinks holds the sequences of earlier events of the same class, or zero. They form linked
// lists, newest first, which serve the filtered lists without an index.
type EventLinks struct {
	// InWallet leads to the wallet's previous final payment, or to its previous change.
	InWallet uint64
	// InBusiness leads to the business's previous refused or failed payment, or to its previous change.
	InBusiness uint64
	// InSubset leads to the wallet's previous refused or failed payment, or to the business's previous
	// change of the same kind.
	InSubset uint64
}

const (
	eventKindPayment = 1
	eventKindChange  = 2
	eventKindPending = 3
)

// Append appends the stored form of e.
func (e *Event) Append(data []byte) []byte {
	switch {
	case e.KeyEpoch != 0:
		data = codec.AppendUvarints(append(data, eventVersionWithEpoch), uint64(e.KeyEpoch), e.SequenceOffset)
	case e.SequenceOffset != 0:
		data = codec.AppendUvarints(append(data, eventVersionWithOffset), e.SequenceOffset)
	default:
		data = append(data, eventVersion)
	}
	data = codec.AppendUvarints(data, uint64(e.Time), e.Links.InWallet, e.Links.InBusiness, e.Links.InSubset)
	if e.Payment != nil {
		return e.Payment.Append(append(data, eventKindPayment), e.Time)
	}
	if c := e.Pending; c != nil {
		data = codec.AppendBytes(codec.AppendBytes(append(append(data, eventKindPending), c.ID[:]...), c.Kind), c.Wallet)
		if data = codec.AppendUvarints(codec.AppendKeys(data, c.SentBy), uint64(c.Required), uint64(c.Time.UnixMilli())); c.NotBefore.IsZero() {
			return data
		}
		return codec.AppendUvarints(data, uint64(c.NotBefore.UnixMilli()))
	}
	return e.Change.Append(append(data, eventKindChange))
}

// readStart reads the fields up to Time.
func (e *Event) readStart(d *codec.Decoder) {
	switch d.ReadVersion(eventVersionWithEpoch) {
	case eventVersionWithEpoch:
		e.KeyEpoch, e.SequenceOffset = d.ReadKeyEpoch(), d.ReadUvarint()
	case eventVersionWithOffset:
		if e.SequenceOffset = d.ReadUvarint(); e.SequenceOffset == 0 {
			d.Fail("event has sequence offset 0")
		}
	}
	e.Time = int64(d.ReadUvarint())
}

// DecodeEventTime returns the Time of a stored event, and ignores the rest.
func DecodeEventTime(data []byte) (int64, error) {
	var event Event
	d := codec.NewDecoder(data)
	event.readStart(&d)
	return event.Time, d.Err()
}

func (e *Event) Read(d *codec.Decoder) {
	e.readStart(d)
	e.Links = EventLinks{d.ReadUvarint(), d.ReadUvarint(), d.ReadUvarint()}
	switch d.ReadUint8() {
	case eventKindPayment:
		e.Payment = new(Payment)
		e.Payment.read(d, e.Time)
	case eventKindChange:
		e.Change = new(Change)
		e.Change.Read(d)
	case eventKindPending:
		c := new(api.Change)
		d.ReadFixed(c.ID[:])
		c.Kind, c.Wallet, c.SentBy = api.ChangeKind(d.ReadString()), d.ReadString(), d.ReadKeys()
		c.Required, c.Time, e.Pending = int(d.ReadUvarint()), ConvertTime(int64(d.ReadUvarint())), c
		if d.Len() > 0 {
			c.NotBefore = ConvertTime(int64(d.ReadUvarint()))
		}
	default:
		d.Fail("unknown event kind")
	}
}

// Encode returns the stored form of an event. It inverts DecodeEvent.
func (e *Event) Encode() []byte { return e.Append(nil) }

// DecodeEvent decodes a stored event, without need for a ledger. The result aliases data.
func DecodeEvent(data []byte) (*Event, error) {
	d, event := codec.NewDecoder(data), new(Event)
	event.Read(&d)
	if err := d.Finish(); err != nil {
		return nil, fmt.Errorf("ledger: decode event: %w", err)
	}
	return event, nil
}

// StartEventChain returns the head of a business's hash chain before its first event.
func StartEventChain(clusterID cluster.ID, business string) api.Hash {
	return sha256.Sum256([]byte("cuvane-events-v1\n" + string(clusterID[:]) + business))
}

// ExtendEventChain returns the head after a stored event: SHA-256 of the previous head and the event.
func ExtendEventChain(head api.Hash, event []byte) api.Hash {
	hasher := sha256.New()
	hasher.Write(head[:])
	hasher.Write(event)
	return api.Hash(hasher.Sum(head[:0]))
}

// eventVersion is the first byte of every event. metadata.version covers the rest of the layout below.
const (
	eventVersion = 1
	// eventVersionWithOffset replaces it in an event that has a SequenceOffset, which follows it.
	eventVersionWithOffset = 2
	// eventVersionWithEpoch replaces both after the first key epoch. KeyEpoch and SequenceOffset follow it.
	eventVersionWithEpoch = 3
)

// These are in milliseconds.
const (
	MaxUnindexedDelay  = 30_000
	DelayIndexInterval = 60_000
)

// IsDelayedPayment reports whether e records a final payment more than MaxUnindexedDelay after its verdict.
func (e *Event) IsDelayedPayment() bool {
	return e.Payment != nil && e.Payment.Status.IsFinal() && e.Time-e.Payment.DecidedAt > MaxUnindexedDelay
}
