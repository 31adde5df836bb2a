package peerproto

import (
	"encoding/binary"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// MoveRequest asks another node of the sender's operator to take over its replica of a shard.
type MoveRequest struct{}

func (*MoveRequest) getKind() messageKind        { return kindMoveRequest }
func (*MoveRequest) appendTo(data []byte) []byte { return data }
func (*MoveRequest) readFrom(*codec.Decoder)     {}

// CheckpointRequest asks a replica to offer its checkpoints with an index above After, and a leader
// that has none to start one.
type CheckpointRequest struct {
	After uint64
	// OmitsLog asks that a new checkpoint include no log entries.
	OmitsLog bool
}

func (*CheckpointRequest) getKind() messageKind { return kindCheckpointRequest }

func (m *CheckpointRequest) appendTo(data []byte) []byte {
	return codec.AppendBool(binary.AppendUvarint(data, m.After), m.OmitsLog)
}

func (m *CheckpointRequest) readFrom(decoder *codec.Decoder) {
	m.After, m.OmitsLog = decoder.ReadUvarint(), decoder.ReadBool()
}

// CheckpointOffer is an operator's signed description of a shard's state after one log entry.
type CheckpointOffer struct {
	Index, Term uint64
	// BaseIndex and BaseTerm name the entry that precedes those in the stream.
	BaseIndex, BaseTerm uint64
	// Membership is in the format of package replica.
	Membership []byte
	// The ChunkCount chunks have Size bytes of data: the entries up to Index, the state with the ledger's hash chain head, and
	// its index. Digest is that of the first chunk, which names the digest of the next.
	Size, ChunkCount uint64
	Digest           [32]byte
	// IsSigned is false while the sender is still hashing the state.
	IsSigned  bool
	Signature [64]byte
}

func (m *CheckpointOffer) appendContent(data []byte) []byte {
	for _, value := range [...]uint64{m.BaseIndex, m.BaseTerm, m.Index, m.Term, m.Size, m.ChunkCount} {
		data = binary.AppendUvarint(data, value)
	}
	return append(codec.AppendBytes(data, m.Membership), m.Digest[:]...)
}

// AppendStatement appends the bytes that m.Signature signs.
func (m *CheckpointOffer) AppendStatement(statement []byte, clusterID cluster.ID, shard cluster.Shard) []byte {
	statement = append(append(statement, "cuvane-checkpoint-v3\n"...), clusterID[:]...)
	return m.appendContent(binary.BigEndian.AppendUint16(statement, uint16(shard)))
}

func (*CheckpointOffer) getKind() messageKind { return kindCheckpointOffer }

func (m *CheckpointOffer) appendTo(data []byte) []byte {
	return append(codec.AppendBool(m.appendContent(data), m.IsSigned), m.Signature[:]...)
}

func (m *CheckpointOffer) readFrom(decoder *codec.Decoder) {
	m.BaseIndex, m.BaseTerm = decoder.ReadUvarint(), decoder.ReadUvarint()
	m.Index, m.Term, m.Size = decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint()
	m.ChunkCount, m.Membership = decoder.ReadUvarint(), decoder.ReadBytes()
	decoder.ReadFixed(m.Digest[:])
	m.IsSigned = decoder.ReadBool()
	decoder.ReadFixed(m.Signature[:])
}

// CheckpointCertificate offers a checkpoint that the sender has installed and retained. Offer.Signature is unused.
type CheckpointCertificate struct {
	Offer      CheckpointOffer
	Signers    cluster.OperatorSet
	Signatures [cluster.OperatorCount][64]byte
}

func (*CheckpointCertificate) getKind() messageKind { return kindCheckpointCertificate }

func (m *CheckpointCertificate) appendTo(data []byte) []byte {
	data = append(m.Offer.appendTo(data), byte(m.Signers))
	for operator := range m.Signers.All() {
		data = append(data, m.Signatures[operator-1][:]...)
	}
	return data
}

func (m *CheckpointCertificate) readFrom(decoder *codec.Decoder) {
	m.Offer.readFrom(decoder)
	if m.Signers = cluster.OperatorSet(decoder.ReadUint8()); m.Signers&^cluster.AllOperators != 0 {
		decoder.Fail("a signer is no operator")
		return
	}
	for operator := range m.Signers.All() {
		decoder.ReadFixed(m.Signatures[operator-1][:])
	}
}

// ChunkRequest asks for one chunk of a checkpoint, counted from zero. The reply repeats Index and Number.
type ChunkRequest struct {
	Index, Number uint64
	// IsRenewal asks only to keep the checkpoint. It gets a reply only if that is missing.
	IsRenewal bool
}

func (*ChunkRequest) getKind() messageKind { return kindChunkRequest }

func (m *ChunkRequest) appendTo(data []byte) []byte {
	return codec.AppendBool(codec.AppendUvarints(data, m.Index, m.Number), m.IsRenewal)
}

func (m *ChunkRequest) readFrom(decoder *codec.Decoder) {
	m.Index, m.Number = decoder.ReadUvarint(), decoder.ReadUvarint()
	m.IsRenewal = decoder.ReadBool()
}

// Chunk is a part of a checkpoint's stream.
type Chunk struct {
	Index, Number uint64
	Data          []byte
	// IsIndexPart says that Data is a result of disk.Snapshot.ReadIndexPart. Otherwise it continues the stream of records.
	IsIndexPart bool
	// NextDigest is zero in the last chunk.
	NextDigest [32]byte
	// IsMissing says that the sender does not have the checkpoint at Index.
	IsMissing bool
	// IsRepeated says that the sender has sent this chunk to the receiver's operator before. It is not encoded.
	IsRepeated bool
}

// IsRedundant reports whether an earlier copy of m may be among the queuedBytes that wait on its link. The sender
// then drops m, because the copies would fill a slow link. If there is no such copy, the receiver asks again.
func (m *Chunk) IsRedundant(queuedBytes int) bool { return m.IsRepeated && queuedBytes >= len(m.Data) }

func (*Chunk) getKind() messageKind { return kindChunk }

func (m *Chunk) appendTo(data []byte) []byte {
	data = binary.AppendUvarint(binary.AppendUvarint(data, m.Index), m.Number)
	data = append(codec.AppendBool(data, m.IsIndexPart), m.NextDigest[:]...)
	return codec.AppendBool(codec.AppendBytes(data, m.Data), m.IsMissing)
}

func (m *Chunk) readFrom(decoder *codec.Decoder) {
	m.Index, m.Number, m.IsIndexPart = decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadBool()
	decoder.ReadFixed(m.NextDigest[:])
	m.Data, m.IsMissing = decoder.ReadBytes(), decoder.ReadBool()
}

// CertificateRequest asks a replica for its signature of the certified state at Index. If Index is zero, it asks a leader for a
// new certification.
type CertificateRequest struct{ Index uint64 }

func (*CertificateRequest) getKind() messageKind { return kindCertificateRequest }

func (m *CertificateRequest) appendTo(data []byte) []byte { return binary.AppendUvarint(data, m.Index) }

func (m *CertificateRequest) readFrom(decoder *codec.Decoder) { m.Index = decoder.ReadUvarint() }

// CertificateSignature is the sender's signature of the checkpoint.Certificate of its own state at Index.
type CertificateSignature struct {
	Index     uint64
	Signature [64]byte
}

func (*CertificateSignature) getKind() messageKind { return kindCertificateSignature }

func (m *CertificateSignature) appendTo(data []byte) []byte {
	return append(binary.AppendUvarint(data, m.Index), m.Signature[:]...)
}

func (m *CertificateSignature) readFrom(decoder *codec.Decoder) {
	m.Index = decoder.ReadUvarint()
	decoder.ReadFixed(m.Signature[:])
}
