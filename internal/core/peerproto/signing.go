package peerproto

import (
	"encoding/binary"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/crypto/dkls"
	"github.com/cuvane/cuvane/internal/crypto/frost"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

// MaxBlockSize bounds the payments that one message names. A slow signer delays a whole block, a hedge repeats it, and
// one worker computes it. A larger one would save no arithmetic, whose batches end at this size.
const MaxBlockSize = dkls.MaxMembers

// readBlock reads the length of a block, and returns that many zero members.
func readBlock[Member any](decoder *codec.Decoder) []Member {
	count := decoder.ReadCount(1)
	if count == 0 || count > MaxBlockSize {
		decoder.Fail("member count is not in the range 1 to MaxBlockSize")
		return nil
	}
	return make([]Member, count)
}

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

// RoundMember is one payment of a round.
type RoundMember struct {
	// Payment is zero in a request that is sent ahead of the payment's log entry. Tag then identifies the
	// payment among those of that entry.
	Payment logformat.PaymentID
	Tag     RequestTag
	// KeyBatch is as in logformat.SigningKeys.
	KeyBatch logformat.KeyBatchID
}

// SignRequest asks for masked signature shares for payments of one chain that one entry has evaluated. It
// carries nothing about the payments themselves: the signer takes all of that from its own replica.
type SignRequest struct {
	// Index is the log index of the evaluations.
	Index uint64
	// Round is chosen by the coordinator and returned in the reply.
	Round uint64
	// IsDirect says that the entry at Index opens a direct round with these fields.
	IsDirect bool
	Signers  cluster.OperatorSet
	Seeds    logformat.MaskSeeds
	Members  []RoundMember
	// NonceIDs names the recipient's precomputed nonce for each member. It is empty for ECDSA.
	NonceIDs []uint64
	// Parameters belong to the signature scheme. For FROST they are each member's three commitments, and for
	// ECDSA the numbers of the three nodes.
	Parameters []byte
	// Verified holds, for each member, the request whose signature the coordinator has verified, or nil. It is not
	// encoded, so it reaches only the signer in the coordinator's own process.
	Verified []*logformat.Request
}

// GetScheme returns the scheme that the request has parameters for.
func (m *SignRequest) GetScheme() scheme.ID {
	if len(m.NonceIDs) == 0 {
		return scheme.ECDSA
	}
	return scheme.FROST
}

// GetKeys returns the keys of the member at position.
func (m *SignRequest) GetKeys(position int) logformat.SigningKeys {
	return logformat.SigningKeys{Seeds: m.Seeds, KeyBatch: m.Members[position].KeyBatch}
}

func (*SignRequest) getKind() messageKind { return kindSignRequest }

func (m *SignRequest) appendTo(data []byte) []byte {
	data = codec.AppendUvarints(m.Seeds.Append(codec.AppendBool(data, m.IsDirect)), m.Index, m.Round, uint64(len(m.Members)))
	for i := range m.Members {
		member := &m.Members[i]
		if data = codec.AppendUvarints(data, uint64(member.Payment), uint64(member.KeyBatch)); member.Payment == 0 {
			data = append(data, member.Tag[:]...)
		}
	}
	data = codec.AppendBool(data, len(m.NonceIDs) > 0)
	var previous uint64
	for _, id := range m.NonceIDs {
		data, previous = binary.AppendUvarint(data, id-previous), id
	}
	return codec.AppendBytes(append(data, byte(m.Signers)), m.Parameters)
}

func (m *SignRequest) readFrom(decoder *codec.Decoder) {
	m.IsDirect = decoder.ReadBool()
	m.Seeds, m.Index, m.Round = logformat.ReadMaskSeeds(decoder), decoder.ReadUvarint(), decoder.ReadUvarint()
	m.Members = readBlock[RoundMember](decoder)
	for i := range m.Members {
		member := &m.Members[i]
		member.Payment, member.KeyBatch = logformat.PaymentID(decoder.ReadUvarint()), logformat.KeyBatchID(decoder.ReadUvarint())
		if member.Payment == 0 {
			decoder.ReadFixed(member.Tag[:])
		}
	}
	if decoder.ReadBool() {
		m.NonceIDs = make([]uint64, len(m.Members))
	}
	var previous uint64
	for i := range m.NonceIDs {
		previous += decoder.ReadUvarint()
		m.NonceIDs[i] = previous
	}
	m.Signers = cluster.OperatorSet(decoder.ReadUint8())
	m.Parameters = decoder.ReadBytes()
	if !m.Signers.IsQuorum() {
		decoder.Fail("signers is not a set of three operators")
	}
}

// Verdict is a signer's answer for one member of a round.
type Verdict uint8

const (
	// VerdictAbstain leaves the payment to another round.
	VerdictAbstain Verdict = iota
	// VerdictApprove comes with a masked share.
	VerdictApprove
	// VerdictObject is an explicit disagreement, which ends the payment.
	VerdictObject
	// VerdictFail is an abstention after an approval: the ECDSA session has failed, for which any signer may be the cause.
	VerdictFail
)

// MaxObjectionSize bounds MemberReply.Objection.
const MaxObjectionSize = 256

// SignReply answers a SignRequest.
type SignReply struct {
	// Round is that of the request. It is zero, which no coordinator chooses, in a reply to any node but the request's sender.
	Round uint64
	// RoundID is that of a direct round, whose replies go to all voters. Its Index is zero in an ordinary round.
	RoundID logformat.RoundID
	// IsEarly says that the signer has predicted the evaluations, and has not applied their entry.
	IsEarly bool
	// Members is parallel to SignRequest.Members.
	Members []MemberReply
}

// MemberReply is a signer's answer for one payment. The zero value is an abstention.
type MemberReply struct {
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
	if data = binary.AppendUvarint(data, m.RoundID.Index); m.RoundID.Index != 0 {
		data = append(data, m.RoundID.Hash[:]...)
	}
	data = codec.AppendUvarints(codec.AppendBool(data, m.IsEarly), m.Round, uint64(len(m.Members)))
	for i := range m.Members {
		data = m.Members[i].appendTo(data)
	}
	return data
}

func (m *MemberReply) appendTo(data []byte) []byte {
	data = append(data, byte(m.Verdict))
	switch m.Verdict {
	case VerdictApprove:
		return append(codec.AppendBytes(append(data, m.Digest[:]...), m.R), m.Masked[:]...)
	case VerdictObject:
		return append(codec.AppendBytes(append(data, m.Digest[:]...), m.Objection), m.Signature[:]...)
	case VerdictFail:
		return append(data, m.Digest[:]...)
	default:
		return data
	}
}

func (m *SignReply) readFrom(decoder *codec.Decoder) {
	if m.RoundID.Index = decoder.ReadUvarint(); m.RoundID.Index != 0 {
		decoder.ReadFixed(m.RoundID.Hash[:])
	}
	m.IsEarly, m.Round, m.Members = decoder.ReadBool(), decoder.ReadUvarint(), readBlock[MemberReply](decoder)
	nonceData := make([]byte, 0, decoder.Len()/2)
	for i := range m.Members {
		member := &m.Members[i]
		if member.readFrom(decoder); member.R != nil {
			nonceData = append(nonceData, member.R...)
			member.R = slices.Clip(nonceData[len(nonceData)-len(member.R):])
		}
	}
}

// readFrom lets R alias the input.
func (m *MemberReply) readFrom(decoder *codec.Decoder) {
	m.Verdict = Verdict(decoder.ReadUint8())
	switch m.Verdict {
	case VerdictAbstain:
	case VerdictApprove:
		decoder.ReadFixed(m.Digest[:])
		m.R = decoder.ReadAliasedBytes()
		decoder.ReadFixed(m.Masked[:])
	case VerdictObject:
		decoder.ReadFixed(m.Digest[:])
		m.Objection, m.Signature = decoder.ReadString(), new([64]byte)
		decoder.ReadFixed(m.Signature[:])
		if len(m.Objection) > MaxObjectionSize {
			decoder.Fail("objection exceeds MaxObjectionSize")
		}
	case VerdictFail:
		decoder.ReadFixed(m.Digest[:])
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

// ObjectionNotice tells a coordinator that the sender expects to object in a round, once it has applied the round's entry.
// It is no objection.
type ObjectionNotice struct{ Round uint64 }

func (*ObjectionNotice) getKind() messageKind { return kindObjectionNotice }

func (m *ObjectionNotice) appendTo(data []byte) []byte { return binary.AppendUvarint(data, m.Round) }

func (m *ObjectionNotice) readFrom(decoder *codec.Decoder) { m.Round = decoder.ReadUvarint() }

// CancelRequest withdraws the sender's SignRequest with the same fields. It is sent only for ECDSA, whose
// signers keep a session for each round.
type CancelRequest struct{ Index, Round uint64 }

func (*CancelRequest) getKind() messageKind { return kindCancelRequest }

func (m *CancelRequest) appendTo(data []byte) []byte {
	return codec.AppendUvarints(data, m.Index, m.Round)
}

func (m *CancelRequest) readFrom(decoder *codec.Decoder) {
	m.Index, m.Round = decoder.ReadUvarint(), decoder.ReadUvarint()
}

// OpenRequest asks a replica for its plain mask shares of sealed payments.
type OpenRequest struct {
	Payments []logformat.PaymentID
	// NeedsSignatures asks for each MaskShare.Signature, which only a logformat.Failure uses.
	NeedsSignatures bool
}

func (*OpenRequest) getKind() messageKind { return kindOpenRequest }

func (m *OpenRequest) appendTo(data []byte) []byte {
	data = binary.AppendUvarint(codec.AppendBool(data, m.NeedsSignatures), uint64(len(m.Payments)))
	var previous logformat.PaymentID
	for _, id := range m.Payments {
		data = logformat.AppendPaymentID(data, &previous, id)
	}
	return data
}

func (m *OpenRequest) readFrom(decoder *codec.Decoder) {
	m.NeedsSignatures, m.Payments = decoder.ReadBool(), readBlock[logformat.PaymentID](decoder)
	var previous logformat.PaymentID
	for i := range m.Payments {
		m.Payments[i] = logformat.ReadPaymentID(decoder, &previous)
	}
}

// MaskShare is an operator's share of the mask of a payment's seal.
type MaskShare struct {
	Payment logformat.PaymentID
	Share   group.Scalar
	// Signature is the result of logformat.SignMaskShare, or nil.
	Signature *[64]byte
	// Sum is the sender's vote in the payment's direct round, or nil. Only a share with a Signature has it.
	Sum *logformat.Sum
}

// MaskShares carries the sender's mask shares of a block of seals.
type MaskShares struct {
	// IsFast says that each share is bound to the head after its seal's entry, so that it takes four to open the seal.
	IsFast bool
	// IsVote says that the shares are fast shares of votes instead: each is bound to the head after its direct round's entry, and to the sum.
	IsVote  bool
	Members []MaskShare
}

func (*MaskShares) getKind() messageKind { return kindMaskShares }

func (m *MaskShares) appendTo(data []byte) []byte {
	data = binary.AppendUvarint(codec.AppendBool(codec.AppendBool(data, m.IsFast), m.IsVote), uint64(len(m.Members)))
	var previous logformat.PaymentID
	for i := range m.Members {
		member := &m.Members[i]
		data = append(logformat.AppendPaymentID(data, &previous, member.Payment), member.Share[:]...)
		if data = codec.AppendBool(data, member.Signature != nil); member.Signature != nil {
			if data = codec.AppendBool(append(data, member.Signature[:]...), member.Sum != nil); member.Sum != nil {
				data = member.Sum.Append(data)
			}
		}
	}
	return data
}

func (m *MaskShares) readFrom(decoder *codec.Decoder) {
	m.IsFast, m.IsVote, m.Members = decoder.ReadBool(), decoder.ReadBool(), readBlock[MaskShare](decoder)
	var previous logformat.PaymentID
	for i := range m.Members {
		member := &m.Members[i]
		member.Payment = logformat.ReadPaymentID(decoder, &previous)
		if decoder.ReadFixed(member.Share[:]); decoder.ReadBool() {
			member.Signature = new([64]byte)
			if decoder.ReadFixed(member.Signature[:]); decoder.ReadBool() {
				member.Sum = new(logformat.ReadSum(decoder))
			}
		}
	}
}
