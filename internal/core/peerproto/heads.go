package peerproto

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// SignedHead is an operator's signed statement of its replica's hash chain at one applied index.
// Index zero stands for no head, and has no signature.
type SignedHead struct {
	Operator cluster.Operator
	// KeyEpoch selects the manifest that verifies Signature.
	KeyEpoch api.KeyEpoch
	// RecoveryIndex is the index of the shard's latest offline recovery, or zero.
	RecoveryIndex, Index uint64
	// RecoveryTime is the Time of that recovery's RecoveryID.
	RecoveryTime uint64
	Hash         [32]byte
	Signature    [64]byte
}

// RecoveryID identifies an offline recovery. The index alone does not, because two recoveries can continue from
// one backup, and a later one from an older backup.
type RecoveryID struct {
	// Time is the Unix time of the plan in milliseconds. It is zero for a recovery by an earlier release.
	Time, Index uint64
}

// Compare orders IDs from the earliest recovery to the latest.
func (e RecoveryID) Compare(other RecoveryID) int {
	return cmp.Or(cmp.Compare(e.Time, other.Time), cmp.Compare(e.Index, other.Index))
}

// GetRecoveryID returns the recovery after which h was signed.
func (h *SignedHead) GetRecoveryID() RecoveryID { return RecoveryID{h.RecoveryTime, h.RecoveryIndex} }

// These are set in the operator's byte of an encoded head if a RecoveryTime or a KeyEpoch follows.
const (
	flagRecoveryTime = 0x80
	flagKeyEpoch     = 0x40
)

// AppendStatement appends the bytes that h.Signature signs.
func (h *SignedHead) AppendStatement(statement []byte, clusterID cluster.ID, shard cluster.Shard) []byte {
	if h.RecoveryTime == 0 {
		statement = append(statement, "cuvane-head-v2\n"...)
	} else {
		statement = binary.BigEndian.AppendUint64(append(statement, "cuvane-head-v3\n"...), h.RecoveryTime)
	}
	statement = append(statement, clusterID[:]...)
	statement = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(statement, uint16(shard)), h.RecoveryIndex)
	return append(binary.BigEndian.AppendUint64(statement, h.Index), h.Hash[:]...)
}

// Append appends the encoding of h.
func (h *SignedHead) Append(data []byte) []byte {
	start := len(data)
	data = append(data, byte(h.Operator))
	if h.RecoveryTime != 0 {
		data[start] |= flagRecoveryTime
		data = binary.AppendUvarint(data, h.RecoveryTime)
	}
	if h.KeyEpoch != 0 {
		data[start] |= flagKeyEpoch
		data = binary.AppendUvarint(data, uint64(h.KeyEpoch))
	}
	data = binary.AppendUvarint(binary.AppendUvarint(data, h.RecoveryIndex), h.Index)
	return append(append(data, h.Hash[:]...), h.Signature[:]...)
}

// ReadSignedHead reads what SignedHead.Append wrote.
func ReadSignedHead(d *codec.Decoder) SignedHead {
	operatorByte := d.ReadUint8()
	head := SignedHead{Operator: cluster.Operator(operatorByte &^ (flagRecoveryTime | flagKeyEpoch))}
	if operatorByte&flagRecoveryTime != 0 {
		if head.RecoveryTime = d.ReadUvarint(); head.RecoveryTime == 0 {
			d.Fail("head has recovery time 0")
		}
	}
	if operatorByte&flagKeyEpoch != 0 {
		head.KeyEpoch = d.ReadKeyEpoch()
	}
	head.RecoveryIndex, head.Index = d.ReadUvarint(), d.ReadUvarint()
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
	data = codec.AppendBool(data, len(c) > 0)
	for i := range c {
		data = c[i].Append(data)
	}
	return data
}

// ReadCertificate reads what Certificate.Append wrote.
func ReadCertificate(d *codec.Decoder) Certificate {
	if !d.ReadBool() {
		return nil
	}
	certificate := make(Certificate, cluster.Threshold)
	for i := range certificate {
		certificate[i] = ReadSignedHead(d)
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
	// Votes is the result of vote.Voter.ExportVotes in a handover.
	Votes []byte
}

func (*Heads) getKind() messageKind { return kindHeads }

func (m *Heads) appendTo(data []byte) []byte {
	data = m.Certificate.Append(m.Head.Append(data))
	data = binary.AppendUvarint(binary.AppendUvarint(data, m.Query), m.Answer)
	return codec.AppendBytes(codec.AppendBool(codec.AppendBool(data, m.NeedsHeads), m.IsBlocked), m.Votes)
}

func (m *Heads) readFrom(decoder *codec.Decoder) {
	m.Head, m.Certificate = ReadSignedHead(decoder), ReadCertificate(decoder)
	m.Query, m.Answer = decoder.ReadUvarint(), decoder.ReadUvarint()
	m.NeedsHeads, m.IsBlocked, m.Votes = decoder.ReadBool(), decoder.ReadBool(), decoder.ReadBytes()
}
