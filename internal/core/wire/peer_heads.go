package wire

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// SignedHead is an operator's signed statement of its replica's hash chain at one applied index.
// Index zero stands for no head, and has no signature.
type SignedHead struct {
	Operator cluster.Operator
	// Epoch is the index of the shard's latest offline recovery, or zero.
	Epoch, Index uint64
	// EpochTime is the Time of that recovery's Epoch.
	EpochTime uint64
	Hash      [32]byte
	Signature [64]byte
}

// Epoch identifies an offline recovery. The index alone does not, because two recoveries can continue from
// one backup, and a later one from an older backup.
type Epoch struct {
	// Time is the Unix time of the plan in milliseconds. It is zero for a recovery by an earlier release.
	Time, Index uint64
}

// Compare orders epochs from the earliest recovery to the latest.
func (e Epoch) Compare(other Epoch) int {
	return cmp.Or(cmp.Compare(e.Time, other.Time), cmp.Compare(e.Index, other.Index))
}

// GetEpoch returns the recovery after which h was signed.
func (h *SignedHead) GetEpoch() Epoch { return Epoch{h.EpochTime, h.Epoch} }

// flagEpochTime is set in the operator's byte of an encoded head if an EpochTime follows.
const flagEpochTime = 0x80

// AppendStatement appends the bytes that h.Signature signs.
func (h *SignedHead) AppendStatement(statement []byte, clusterID cluster.ID, shard cluster.Shard) []byte {
	if h.EpochTime == 0 {
		statement = append(statement, "cuvane-head-v2\n"...)
	} else {
		statement = binary.BigEndian.AppendUint64(append(statement, "cuvane-head-v3\n"...), h.EpochTime)
	}
	statement = append(statement, clusterID[:]...)
	statement = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(statement, uint16(shard)), h.Epoch)
	return append(binary.BigEndian.AppendUint64(statement, h.Index), h.Hash[:]...)
}

// Append appends the encoding of h.
func (h *SignedHead) Append(data []byte) []byte {
	if h.EpochTime == 0 {
		data = append(data, byte(h.Operator))
	} else {
		data = binary.AppendUvarint(append(data, byte(h.Operator)|flagEpochTime), h.EpochTime)
	}
	data = binary.AppendUvarint(binary.AppendUvarint(data, h.Epoch), h.Index)
	return append(append(data, h.Hash[:]...), h.Signature[:]...)
}

// ReadSignedHead reads what SignedHead.Append wrote.
func (d *Decoder) ReadSignedHead() SignedHead {
	operatorByte := d.ReadUint8()
	head := SignedHead{Operator: cluster.Operator(operatorByte &^ flagEpochTime)}
	if operatorByte&flagEpochTime != 0 {
		if head.EpochTime = d.ReadUvarint(); head.EpochTime == 0 {
			d.Fail("head has epoch time 0")
		}
	}
	head.Epoch, head.Index = d.ReadUvarint(), d.ReadUvarint()
	d.ReadFixed(head.Hash[:])
	d.ReadFixed(head.Signature[:])
	if !head.Operator.IsValid() {
		d.Fail("head has an invalid operator")
	}
	return head
}

// Certificate holds three operators' heads on one log, or nothing. It is immutable.
type Certificate []SignedHead

// GetLowestHead returns the head up to which c certifies the log, or the zero head if c is empty.
func (c Certificate) GetLowestHead() SignedHead {
	if len(c) == 0 {
		return SignedHead{}
	}
	return slices.MinFunc(c, func(a, b SignedHead) int { return cmp.Compare(a.Index, b.Index) })
}

// Append appends the encoding of c.
func (c Certificate) Append(data []byte) []byte {
	data = AppendBool(data, len(c) > 0)
	for i := range c {
		data = c[i].Append(data)
	}
	return data
}

// ReadCertificate reads what Certificate.Append wrote.
func (d *Decoder) ReadCertificate() Certificate {
	if !d.ReadBool() {
		return nil
	}
	certificate := make(Certificate, cluster.Threshold)
	for i := range certificate {
		certificate[i] = d.ReadSignedHead()
	}
	return certificate
}

// Heads carries a replica's latest head and certificate; see package fork. Between two nodes of one
// operator it is a handover: the sender has stopped releasing for good.
type Heads struct {
	Head        SignedHead
	Certificate Certificate
	// Query, unless zero, asks for the recipient's current Heads, with that number as their Answer.
	Query, Answer uint64
	// NeedsHeads asks for the recipient's heads until one reaches Head.Index.
	NeedsHeads bool
	// IsBlocked is set in the handover of a blocked replica.
	IsBlocked bool
}

func (*Heads) getKind() messageKind { return kindHeads }

func (m *Heads) appendTo(data []byte) []byte {
	data = m.Certificate.Append(m.Head.Append(data))
	data = binary.AppendUvarint(binary.AppendUvarint(data, m.Query), m.Answer)
	return AppendBool(AppendBool(data, m.NeedsHeads), m.IsBlocked)
}

func (m *Heads) readFrom(decoder *Decoder) {
	m.Head, m.Certificate = decoder.ReadSignedHead(), decoder.ReadCertificate()
	m.Query, m.Answer = decoder.ReadUvarint(), decoder.ReadUvarint()
	m.NeedsHeads, m.IsBlocked = decoder.ReadBool(), decoder.ReadBool()
}
