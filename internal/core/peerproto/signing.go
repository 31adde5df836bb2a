package peerproto

import (
	"encoding/binary"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/crypto/frost"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

// NonceRequest asks a signer to generate FROST nonces for the connection that carries the request.
type NonceRequest struct {
	Count uint16
	// Total is the sum of Count over this and all earlier requests on the connection.
	Total uint64
}

func (*NonceRequest) getKind() messageKind { return kindNonceRequest }

func (m *NonceRequest) appendTo(data []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(data, uint64(m.Count)), m.Total)
}

func (m *NonceRequest) readFrom(decoder *codec.Decoder) {
	m.Count = readUint16[uint16](decoder)
	m.Total = decoder.ReadUvarint()
}

// Commitments answers a NonceRequest. The nonces' IDs are consecutive from FirstID.
type Commitments struct {
	FirstID uint64
	// Total is that of the request. It tells the coordinator that no earlier request is still pending.
	Total       uint64
	Commitments []frost.Commitment
}

func (*Commitments) getKind() messageKind { return kindCommitments }

func (m *Commitments) appendTo(data []byte) []byte {
	for _, value := range [...]uint64{m.FirstID, m.Total, uint64(len(m.Commitments))} {
		data = binary.AppendUvarint(data, value)
	}
	for i := range m.Commitments {
		data = append(data, m.Commitments[i][:]...)
	}
	return data
}

func (m *Commitments) readFrom(decoder *codec.Decoder) {
	m.FirstID = decoder.ReadUvarint()
	m.Total = decoder.ReadUvarint()
	m.Commitments = make([]frost.Commitment, decoder.ReadCount(len(frost.Commitment{})))
	for i := range m.Commitments {
		decoder.ReadFixed(m.Commitments[i][:])
	}
}

// RequestTag is the start of a request's signature. It only selects one of the signer's own reservations,
// so a collision cannot sign anything else. An agent can cause one only between its own payments.
type RequestTag [8]byte

// GetRequestTag returns the tag of r.
func GetRequestTag(r *logformat.Request) RequestTag { return RequestTag(r.Signature[:]) }

// SignRequest asks for a masked signature share. It names an evaluation and carries nothing about
// the payment itself: the signer takes all of that from its own replica.
type SignRequest struct {
	// Payment is zero in a request that is sent ahead of the payment's log entry, and in its reply.
	// Tag then identifies the payment among those of that entry.
	Payment logformat.PaymentID
	Tag     RequestTag
	// Index is the log index of the evaluation.
	Index uint64
	// Round is chosen by the coordinator and returned in the reply.
	Round   uint64
	Signers cluster.OperatorSet
	// NonceID names the recipient's precomputed nonce.
	NonceID uint64
	// Parameters belong to the signature scheme. For FROST they are the three commitments, and for
	// ECDSA the numbers of the three nodes.
	Parameters []byte
	// Verified is the request whose signature the coordinator has verified, or nil. It is not encoded, so
	// it reaches only the signer in the coordinator's own process.
	Verified *logformat.Request
}

func (*SignRequest) getKind() messageKind { return kindSignRequest }

func (m *SignRequest) appendTo(data []byte) []byte {
	for _, value := range [...]uint64{uint64(m.Payment), m.Index, m.Round, m.NonceID} {
		data = binary.AppendUvarint(data, value)
	}
	if m.Payment == 0 {
		data = append(data, m.Tag[:]...)
	}
	return codec.AppendBytes(append(data, byte(m.Signers)), m.Parameters)
}

func (m *SignRequest) readFrom(decoder *codec.Decoder) {
	m.Payment = logformat.PaymentID(decoder.ReadUvarint())
	m.Index = decoder.ReadUvarint()
	m.Round = decoder.ReadUvarint()
	m.NonceID = decoder.ReadUvarint()
	if m.Payment == 0 {
		decoder.ReadFixed(m.Tag[:])
	}
	m.Signers = cluster.OperatorSet(decoder.ReadUint8())
	m.Parameters = decoder.ReadBytes()
	if !m.Signers.IsQuorum() {
		decoder.Fail("signers is not a set of three operators")
	}
}

// Verdict is a signer's answer to a SignRequest.
type Verdict uint8

const (
	// VerdictAbstain ends the round, but not the payment.
	VerdictAbstain Verdict = iota
	// VerdictApprove comes with a masked share.
	VerdictApprove
	// VerdictObject is an explicit disagreement, which ends the payment.
	VerdictObject
)

// MaxObjectionSize bounds SignReply.Objection.
const MaxObjectionSize = 256

// SignReply answers a SignRequest.
type SignReply struct {
	Payment logformat.PaymentID
	Round   uint64
	Verdict Verdict
	// Digest is the approval digest that the signer computed. It is not set for VerdictAbstain.
	Digest [32]byte
	// R and Masked are set for VerdictApprove. R is the signer's public nonce data.
	R      []byte
	Masked group.Scalar
	// Objection and Signature, which is the result of logformat.SignObjection, are set for VerdictObject.
	Objection string
	Signature *[64]byte
}

func (*SignReply) getKind() messageKind { return kindSignReply }

func (m *SignReply) appendTo(data []byte) []byte {
	data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(m.Payment)), m.Round)
	data = append(data, byte(m.Verdict))
	switch m.Verdict {
	case VerdictApprove:
		return append(codec.AppendBytes(append(data, m.Digest[:]...), m.R), m.Masked[:]...)
	case VerdictObject:
		return append(codec.AppendBytes(append(data, m.Digest[:]...), m.Objection), m.Signature[:]...)
	default:
		return data
	}
}

func (m *SignReply) readFrom(decoder *codec.Decoder) {
	m.Payment = logformat.PaymentID(decoder.ReadUvarint())
	m.Round = decoder.ReadUvarint()
	m.Verdict = Verdict(decoder.ReadUint8())
	switch m.Verdict {
	case VerdictAbstain:
	case VerdictApprove:
		decoder.ReadFixed(m.Digest[:])
		m.R = decoder.ReadBytes()
		decoder.ReadFixed(m.Masked[:])
	case VerdictObject:
		decoder.ReadFixed(m.Digest[:])
		m.Objection, m.Signature = decoder.ReadString(), new([64]byte)
		decoder.ReadFixed(m.Signature[:])
		if len(m.Objection) > MaxObjectionSize {
			decoder.Fail("objection exceeds MaxObjectionSize")
		}
	default:
		decoder.Fail("unknown verdict")
	}
}

// Objection carries an operator's objection outside any round, on the payment's objection digest. Any replica
// may forward it.
type Objection struct {
	// Index is the log index of the evaluation.
	Index uint64
	logformat.Abort
}

func (*Objection) getKind() messageKind { return kindObjection }

func (m *Objection) appendTo(data []byte) []byte {
	return m.AppendFields(append(binary.AppendUvarint(data, m.Index), m.Signature[:]...))
}

func (m *Objection) readFrom(decoder *codec.Decoder) {
	m.Index = decoder.ReadUvarint()
	if m.Abort = *logformat.ReadAbort(decoder, true); len(m.Message) > MaxObjectionSize {
		decoder.Fail("objection exceeds MaxObjectionSize")
	}
}

// CancelRequest withdraws the sender's SignRequest with the same fields. It is sent only for ECDSA, whose
// signers keep a session for each round.
type CancelRequest struct {
	Payment      logformat.PaymentID
	Index, Round uint64
}

func (*CancelRequest) getKind() messageKind { return kindCancelRequest }

func (m *CancelRequest) appendTo(data []byte) []byte {
	for _, value := range [...]uint64{uint64(m.Payment), m.Index, m.Round} {
		data = binary.AppendUvarint(data, value)
	}
	return data
}

func (m *CancelRequest) readFrom(decoder *codec.Decoder) {
	m.Payment = logformat.PaymentID(decoder.ReadUvarint())
	m.Index = decoder.ReadUvarint()
	m.Round = decoder.ReadUvarint()
}

// OpenRequest asks a replica for its plain mask share of a sealed payment.
type OpenRequest struct {
	Payment logformat.PaymentID
	// NeedsSignature asks for MaskShare.Signature, which only a logformat.Failure uses.
	NeedsSignature bool
}

func (*OpenRequest) getKind() messageKind { return kindOpenRequest }

func (m *OpenRequest) appendTo(data []byte) []byte {
	return codec.AppendBool(binary.AppendUvarint(data, uint64(m.Payment)), m.NeedsSignature)
}

func (m *OpenRequest) readFrom(decoder *codec.Decoder) {
	m.Payment, m.NeedsSignature = logformat.PaymentID(decoder.ReadUvarint()), decoder.ReadBool()
}

// MaskShare is an operator's share of the mask of a payment's seal.
type MaskShare struct {
	Payment logformat.PaymentID
	Share   group.Scalar
	// IsFast says that Share is bound to the head after the seal's entry, so that it takes four to open the seal.
	IsFast bool
	// Signature is the result of logformat.SignMaskShare, or nil.
	Signature *[64]byte
}

func (*MaskShare) getKind() messageKind { return kindMaskShare }

func (m *MaskShare) appendTo(data []byte) []byte {
	data = codec.AppendBool(append(binary.AppendUvarint(data, uint64(m.Payment)), m.Share[:]...), m.IsFast)
	if data = codec.AppendBool(data, m.Signature != nil); m.Signature != nil {
		data = append(data, m.Signature[:]...)
	}
	return data
}

func (m *MaskShare) readFrom(decoder *codec.Decoder) {
	m.Payment = logformat.PaymentID(decoder.ReadUvarint())
	decoder.ReadFixed(m.Share[:])
	if m.IsFast = decoder.ReadBool(); decoder.ReadBool() {
		m.Signature = new([64]byte)
		decoder.ReadFixed(m.Signature[:])
	}
}
