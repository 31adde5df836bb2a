package ledger

import (
	"bytes"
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
	Payment *PaymentRecord
	Change  *ChangeRecord
	// Pending is a change without its content, after a vote that did not complete its quorum.
	Pending *api.Change
	// SequenceOffset is added to the event's position in the history to give the API's sequence number.
	SequenceOffset uint64
	links          eventLinks
}

// eventLinks holds the sequences of earlier events of the same class, or zero. They form linked
// lists, newest first, which serve the filtered lists without an index.
type eventLinks struct {
	// inWallet leads to the wallet's previous final payment, or to its previous change.
	inWallet uint64
	// inBusiness leads to the business's previous refused or failed payment, or to its previous change.
	inBusiness uint64
	// inSubset leads to the wallet's previous refused or failed payment, or to the business's previous
	// change of the same kind.
	inSubset uint64
}

const (
	eventKindPayment = 1
	eventKindChange  = 2
	eventKindPending = 3
)

func (e *Event) append(data []byte) []byte {
	if e.SequenceOffset == 0 {
		data = append(data, eventVersion)
	} else {
		data = codec.AppendUvarints(append(data, eventVersionWithOffset), e.SequenceOffset)
	}
	data = codec.AppendUvarints(data, uint64(e.Time), e.links.inWallet, e.links.inBusiness, e.links.inSubset)
	if e.Payment != nil {
		return e.Payment.append(append(data, eventKindPayment), e.Time)
	}
	if c := e.Pending; c != nil {
		data = codec.AppendBytes(codec.AppendBytes(append(append(data, eventKindPending), c.ID[:]...), c.Kind), c.Wallet)
		return codec.AppendUvarints(codec.AppendKeys(data, c.SentBy), uint64(c.Required), uint64(c.Time.UnixMilli()))
	}
	return e.Change.append(append(data, eventKindChange))
}

func (e *Event) read(d *codec.Decoder) {
	if d.ReadVersion(eventVersionWithOffset) == eventVersionWithOffset {
		if e.SequenceOffset = d.ReadUvarint(); e.SequenceOffset == 0 {
			d.Fail("event has sequence offset 0")
		}
	}
	e.Time = int64(d.ReadUvarint())
	e.links = eventLinks{d.ReadUvarint(), d.ReadUvarint(), d.ReadUvarint()}
	switch d.ReadUint8() {
	case eventKindPayment:
		e.Payment = new(PaymentRecord)
		e.Payment.read(d, e.Time)
	case eventKindChange:
		e.Change = new(ChangeRecord)
		e.Change.read(d)
	case eventKindPending:
		c := new(api.Change)
		d.ReadFixed(c.ID[:])
		c.Kind, c.Wallet, c.SentBy = api.ChangeKind(d.ReadString()), d.ReadString(), d.ReadKeys()
		c.Required, c.Time, e.Pending = int(d.ReadUvarint()), convertTime(int64(d.ReadUvarint())), c
	default:
		d.Fail("unknown event kind")
	}
}

// Encode returns the stored form of an event. It inverts DecodeEvent.
func (e *Event) Encode() []byte { return e.append(nil) }

// DecodeEvent decodes a stored event, without need for a ledger. The result aliases data.
func DecodeEvent(data []byte) (*Event, error) {
	d, event := codec.NewDecoder(data), new(Event)
	event.read(&d)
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

// appendEvent stores event at the current log time, with the sequence b.eventCount+1.
func (l *Ledger) appendEvent(b *business, event Event) {
	event.Time, event.SequenceOffset = l.head.Time, l.sequenceOffset
	l.indexIfDelayed(b, &event)
	l.buffer = event.append(l.buffer[:0])
	b.eventCount++
	b.eventHead = ExtendEventChain(b.eventHead, l.buffer)
	l.writeCost += 1 + len(l.buffer)>>10
	if len(l.buffer) > maxIdleBufferSize { // Apply would drop this buffer, so it needs no copy.
		b.unflushedEvents, l.buffer = append(b.unflushedEvents, l.buffer), nil
	} else {
		b.unflushedEvents = append(b.unflushedEvents, l.copyToArena(l.buffer))
	}
	l.markBusinessDirty(b)
	l.verdicts = append(append(l.verdicts, verdictEvent), b.eventHead[:]...)
	if l.err == nil {
		l.observer.HandleEvent(b.id)
	}
}

// maxArenaEventSize is the size above which an event has its own memory, which is never reused.
const maxArenaEventSize = 16 << 10

// copyToArena returns a copy of event that is valid until the next Flush, which reuses the memory.
func (s *store) copyToArena(event []byte) []byte {
	const minChunkSize, maxChunkSize = 128 << 10, 512 << 10
	if len(event) > maxArenaEventSize {
		return bytes.Clone(event)
	}
	if len(event) > cap(s.eventArena)-len(s.eventArena) {
		s.eventArena = make([]byte, 0, min(cap(s.eventArena)+minChunkSize, maxChunkSize))
	}
	s.eventArena = append(s.eventArena, event...)
	return s.eventArena[len(s.eventArena)-len(event):]
}

func (b *business) getFlushedEventCount() uint64 {
	return b.eventCount - uint64(len(b.unflushedEvents))
}

// loadEvent returns an event that must exist and its stored size. It returns nil only after an error.
func (s *store) loadEvent(b *business, sequence uint64) (event *Event, size int) {
	event = new(Event)
	read := func(d *codec.Decoder) {
		size = d.Len()
		event.read(d)
	}
	key := s.makeSerialKey(prefixEvent, b.number, sequence)
	if flushedCount := b.getFlushedEventCount(); sequence > flushedCount && sequence <= b.eventCount {
		s.decodeValue(key, bytes.Clone(b.unflushedEvents[sequence-flushedCount-1]), read)
	} else {
		s.decodeRequired(key, read)
	}
	if s.err != nil {
		return nil, 0
	}
	return event, size
}
