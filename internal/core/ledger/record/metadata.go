package record

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// supersessionProgress holds the count of businesses with PendingRefusals, and the number of the last visited business.
type supersessionProgress struct{ BusinessCount, LastBusiness uint32 }

// A DataLoss holds the LossTime of the recovery whose freezes have SequenceOffset.
type DataLoss struct{ StartTime, SequenceOffset uint64 }

// Head identifies the state after a log entry. Hash is the end of a hash chain over all entries so far and
// the verdicts that this replica reached on them.
type Head struct {
	Index uint64
	Hash  [32]byte
	Time  int64
}

// Metadata is the state that belongs to the shard as a whole.
type Metadata struct {
	// version is the highest entry version applied. It selects the rules and the stored layout. It never
	// falls, so a leader cannot evade a rule by appending an entry of an earlier version.
	Version       logformat.EntryVersion
	Head          Head
	BusinessCount uint32
	LastPayment   logformat.PaymentID
	LastKeyBatch  logformat.KeyBatchID
	FreezeNonces  [cluster.OperatorCount]uint64
	// WalletCount counts the wallets that were created under logformat.EntryVersion2 or later.
	WalletCount uint64
	// SequenceOffset is the SequenceOffset of the next event.
	SequenceOffset uint64
	// losses is only appended to, so a Lister can share it.
	Losses       []DataLoss
	Supersession supersessionProgress
	Fields       codec.Fields
}

// GetRecoveryHash returns the field TagRecoveryHash, or zero.
func (m *Metadata) GetRecoveryHash() (hash api.Hash) {
	copy(hash[:], m.Fields.Get(TagRecoveryHash))
	return hash
}

// Append appends the stored form of m.
func (m *Metadata) Append(data []byte) []byte {
	hasAllNumbers := len(m.Losses) > 0 || m.Version.Has(rule.TaggedFields)
	data = append(append(data, byte(m.Version)), m.Head.Hash[:]...)
	data = codec.AppendUvarints(data, m.Head.Index, uint64(m.Head.Time),
		uint64(m.BusinessCount), uint64(m.LastPayment), uint64(m.LastKeyBatch))
	if data = codec.AppendUvarints(data, m.FreezeNonces[:]...); m.SequenceOffset > 0 || hasAllNumbers {
		data = codec.AppendUvarints(data, m.WalletCount, m.SequenceOffset)
	} else if m.WalletCount > 0 {
		data = codec.AppendUvarints(data, m.WalletCount)
	}
	if hasAllNumbers {
		data = codec.AppendUvarints(data, uint64(m.Supersession.BusinessCount), uint64(m.Supersession.LastBusiness))
	}
	if m.Version.Has(rule.TaggedFields) {
		data = codec.AppendBytes(data, m.Fields)
	}
	for _, loss := range m.Losses {
		data = codec.AppendUvarints(data, loss.StartTime, loss.SequenceOffset)
	}
	return data
}

func (m *Metadata) Read(d *codec.Decoder) {
	m.Version = logformat.EntryVersion(d.ReadVersion(uint8(logformat.CurrentEntryVersion)))
	d.ReadFixed(m.Head.Hash[:])
	m.Head.Index, m.Head.Time, m.BusinessCount = d.ReadUvarint(), int64(d.ReadUvarint()), uint32(d.ReadUvarint())
	m.LastPayment, m.LastKeyBatch = logformat.PaymentID(d.ReadUvarint()), logformat.KeyBatchID(d.ReadUvarint())
	for i := range m.FreezeNonces {
		m.FreezeNonces[i] = d.ReadUvarint()
	}
	if d.Len() > 0 {
		m.WalletCount = d.ReadUvarint()
	}
	if d.Len() > 0 {
		m.SequenceOffset = d.ReadUvarint()
	}
	if d.Len() > 0 {
		m.Supersession = supersessionProgress{uint32(d.ReadUvarint()), uint32(d.ReadUvarint())}
	}
	if m.Version.Has(rule.TaggedFields) {
		m.Fields = d.ReadSizedFields(TagLimit)
	}
	for d.Len() > 0 && d.Err() == nil {
		m.Losses = append(m.Losses, DataLoss{d.ReadUvarint(), d.ReadUvarint()})
	}
}
