// Package peerproto defines the messages between nodes. Unlike the formats of package logformat, a release may replace them.
package peerproto

import (
	"encoding/binary"
	"fmt"
	"math"
	"sync"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// Version is the version of the encodings of all messages, those of packages replica and server
// included. Nodes connect only if theirs are equal, so every change of an encoding must raise it. So must a new
// logformat.CurrentEntryVersion, because a node exits on an entry of a later version.
const Version = 12

// Message is a message from one node to another. The link's handshake carries Version.
type Message interface {
	getKind() messageKind
	appendTo(data []byte) []byte
	readFrom(decoder *codec.Decoder)
}

type messageKind uint8

const (
	kindNodeStatus messageKind = iota + 1
	kindNonceRequest
	kindCommitments
	kindReplica
	kindSignRequest
	kindSignReply
	kindOpenRequest
	kindMaskShares
	kindKeyMessage
	kindHeads
	kindMoveRequest
	kindCheckpointRequest
	kindCheckpointOffer
	kindChunkRequest
	kindChunk
	kindECDSA
	kindCancelRequest
	kindReceiptRequest
	kindReceiptReply
	kindForwardedDealing
	kindDealingComplaint
	kindObjection
	kindEpochProposal
	kindEpochAttestations
	kindSegmentRequest
	kindSegmentReply
	kindCheckpointCertificate
	kindLogRequest
	kindLogReply
	kindObjectionNotice
	kindVoteQuery
	kindVoteReport
	kindCertificateRequest
	kindCertificateSignature
	kindNodeHeartbeat
	kindRecordPreview
)

func newMessage(kind messageKind) Message {
	switch kind {
	case kindNodeStatus:
		return new(NodeStatus)
	case kindNodeHeartbeat:
		return new(NodeHeartbeat)
	case kindNonceRequest:
		return new(NonceRequest)
	case kindCommitments:
		return new(Commitments)
	case kindReplica:
		return new(ReplicaMessage)
	case kindSignRequest:
		return new(SignRequest)
	case kindSignReply:
		return new(SignReply)
	case kindObjection:
		return new(Objection)
	case kindObjectionNotice:
		return new(ObjectionNotice)
	case kindVoteQuery:
		return new(VoteQuery)
	case kindVoteReport:
		return new(VoteReport)
	case kindCancelRequest:
		return new(CancelRequest)
	case kindReceiptRequest:
		return new(ReceiptRequest)
	case kindReceiptReply:
		return new(ReceiptReply)
	case kindOpenRequest:
		return new(OpenRequest)
	case kindMaskShares:
		return new(MaskShares)
	case kindRecordPreview:
		return new(RecordPreview)
	case kindKeyMessage:
		return new(KeyProposal)
	case kindForwardedDealing:
		return new(ForwardedDealing)
	case kindDealingComplaint:
		return new(DealingComplaint)
	case kindHeads:
		return new(Heads)
	case kindMoveRequest:
		return new(MoveRequest)
	case kindCheckpointRequest:
		return new(CheckpointRequest)
	case kindCheckpointOffer:
		return new(CheckpointOffer)
	case kindCheckpointCertificate:
		return new(CheckpointCertificate)
	case kindCertificateRequest:
		return new(CertificateRequest)
	case kindCertificateSignature:
		return new(CertificateSignature)
	case kindLogRequest:
		return new(LogRequest)
	case kindLogReply:
		return new(LogReply)
	case kindChunkRequest:
		return new(ChunkRequest)
	case kindECDSA:
		return new(ECDSAMessage)
	case kindEpochProposal:
		return new(EpochProposal)
	case kindEpochAttestations:
		return new(EpochAttestations)
	case kindChunk:
		return new(Chunk)
	case kindSegmentRequest:
		return new(SegmentRequest)
	case kindSegmentReply:
		return new(SegmentReply)
	}
	return nil
}

// AppendMessage appends the encoding of message. shard is zero for a message to the node itself.
func AppendMessage(data []byte, shard cluster.Shard, message Message) []byte {
	data = append(data, byte(message.getKind()))
	return message.appendTo(binary.AppendUvarint(data, uint64(shard)))
}

// decoders spares each message an allocation, because a codec.Decoder escapes through Message.readFrom.
var decoders = sync.Pool{New: func() any { return new(codec.Decoder) }}

// DecodeMessage inverts AppendMessage. Only an ECDSAMessage aliases data.
func DecodeMessage(data []byte) (cluster.Shard, Message, error) {
	decoder := decoders.Get().(*codec.Decoder)
	defer decoders.Put(decoder)
	*decoder = codec.NewCopyingDecoder(data)
	kind := messageKind(decoder.ReadUint8())
	message := newMessage(kind)
	if message == nil {
		return 0, nil, fmt.Errorf("%w: unknown peer message kind %d", codec.ErrMalformed, kind)
	}
	shard := readUint16[cluster.Shard](decoder)
	message.readFrom(decoder)
	return shard, message, decoder.Finish()
}

func readUint16[T ~uint16](decoder *codec.Decoder) T {
	value := decoder.ReadUvarint()
	if value > math.MaxUint16 {
		decoder.Fail("value exceeds 16 bits")
	}
	return T(value)
}

// IsBulk reports whether message belongs on the second connection, where it cannot delay heartbeats.
func IsBulk(message Message) bool {
	switch message := message.(type) {
	case *ReplicaMessage:
		return message.IsBulk
	case *ECDSAMessage:
		return message.IsBulk
	case *KeyProposal, *ForwardedDealing, *Chunk, *LogReply, *SegmentReply:
		return true
	}
	return false
}

// ReplicaMessage carries one message of package replica.
type ReplicaMessage struct {
	Data []byte
	// IsBulk selects the connection. It is not encoded.
	IsBulk bool
}

func (*ReplicaMessage) getKind() messageKind              { return kindReplica }
func (m *ReplicaMessage) appendTo(data []byte) []byte     { return codec.AppendBytes(data, m.Data) }
func (m *ReplicaMessage) readFrom(decoder *codec.Decoder) { m.Data = decoder.ReadBytes() }

// KeyProposal asks a shard's leader to append the sender's logformat.KeyMessage, or any operator's complaint.
type KeyProposal struct{ logformat.KeyMessage }

func (*KeyProposal) getKind() messageKind { return kindKeyMessage }

func (m *KeyProposal) appendTo(data []byte) []byte {
	data = binary.AppendUvarint(append(data, byte(m.Kind), byte(m.Operator)), uint64(m.Batch))
	return append(codec.AppendBytes(data, m.Data), m.Signature[:]...)
}

func (m *KeyProposal) readFrom(decoder *codec.Decoder) {
	m.Kind = logformat.KeyMessageKind(decoder.ReadUint8())
	m.Operator = cluster.Operator(decoder.ReadUint8())
	m.Batch = logformat.KeyBatchID(decoder.ReadUvarint())
	m.Data = decoder.ReadBytes()
	decoder.ReadFixed(m.Signature[:])
	if m.Kind < logformat.KeyDealing || m.Kind > logformat.KeyMissingShare {
		decoder.Fail("unknown key message kind")
	}
}
