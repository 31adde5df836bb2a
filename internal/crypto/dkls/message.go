package dkls

import (
	"encoding/binary"
	"fmt"
	"unsafe"

	"github.com/cuvane/cuvane/internal/crypto/group"
)

// A message is a version byte, a kind byte, a 32-byte ID of a channel, a session or an order, and a body whose length
// the kind determines. A message of a session has one body for each member, in ascending order of position.
// A reveal ends with the sums of Γᵘ and of Γᵛ.
const (
	formatVersion = 5
	headerSize    = 2 + digestSize
	// batchIndexSize is the length of the counter that starts the body of a batch message.
	batchIndexSize        = 8
	multiplyBodySize      = batchIndexSize + batchSize*voleMessageSize
	digitMultiplyBodySize = batchIndexSize + batchSize*digitMessageSize
)

type messageKind uint8

const (
	kindBaseOffer  messageKind = iota + 1 // Bob to Alice, once
	kindBaseReply                         // Alice to Bob, once
	kindTrees                             // Bob to Alice, once
	kindExtension                         // Bob to Alice, for each batch
	kindMultiply                          // Alice to Bob, for each batch
	kindCommit                            // round 1 of a session
	kindReveal                            // round 2 of a session
	kindOrder                             // coordinator to signer: run round 1 ahead of time
	kindToken                             // signer to coordinator: the nonces of an order are stored
	kindWithdrawal                        // signer to coordinator: the nonces of a token are erased

	// The digit VOLE. The first three replace kindBaseOffer, kindBaseReply and kindMultiply.
	kindDigitOffer
	kindDigitReply
	kindDigitMultiply
	kindGadget          // Bob to Alice, for each batch
	kindAcknowledgement // Alice to Bob, for each batch
)

var bodySizes = map[messageKind]int{
	kindBaseOffer:  pointSize,
	kindBaseReply:  baseReplySize,
	kindTrees:      setupMessageSize,
	kindExtension:  batchIndexSize + extensionMessageSize,
	kindMultiply:   multiplyBodySize,
	kindCommit:     binary.Size(commitBody{}),
	kindReveal:     binary.Size(revealBody{}),
	kindOrder:      binary.Size(orderBody{}),
	kindToken:      len(token{}),
	kindWithdrawal: len(token{}),

	kindDigitOffer:      pointSize,
	kindDigitReply:      baseReplySize,
	kindDigitMultiply:   digitMultiplyBodySize,
	kindGadget:          batchIndexSize + len(gadgetSeed{}),
	kindAcknowledgement: batchIndexSize,
}

// getTrailerSize returns the number of bytes after the bodies, which is less than a body has.
func (k messageKind) getTrailerSize() int {
	if k == kindReveal {
		return inputCount * group.CommitmentSize
	}
	return 0
}

// commitBody is the message of round 1 (step 6), from signer i to signer j.
type commitBody struct {
	Position    uint8
	RequestHash digest
	// NonceCommitment commits to R_i.
	NonceCommitment digest
	// CorrelationID names the VOLE instance in which i is Bob.
	CorrelationID digest
	// ZeroSeed gives a scalar that i adds to its key share and j subtracts from its own.
	ZeroSeed [32]byte
}

// revealBody is the message of round 2 (step 7), from signer i to signer j.
type revealBody struct {
	Position uint8
	// RequestHash differs from that of round 1 if that round ran ahead of time.
	RequestHash digest
	// CommitsHash identifies the two messages of round 1 that this message follows.
	CommitsHash digest
	Salt        [32]byte
	// Points holds R_i and pk_i.
	Points [inputCount]group.Commitment
	// InputOffsets holds r_i and sk_i, each minus the random input of the precomputed VOLE.
	InputOffsets [inputCount]group.Scalar
	Psi          group.Scalar
}

// memberBody is one member's part of a session's message. Its first byte is the member's position.
type memberBody interface{ commitBody | revealBody }

// packet is an encoded message with a valid header and length.
type packet []byte

// newPacket returns a message whose body starts with prefix and is otherwise zero.
func newPacket(kind messageKind, id digest, prefix []byte) packet {
	p := allocateMessage(headerSize + bodySizes[kind] + kind.getTrailerSize())
	p[0], p[1] = formatVersion, byte(kind)
	copy(p[2:], id[:])
	copy(p[headerSize:], prefix)
	return p
}

func newBatchPacket(kind messageKind, id batchID) packet {
	return newPacket(kind, id.channel, encodeIndex(id.index))
}

// newSessionPacket returns a header with room for one body for each member of s.
func newSessionPacket(kind messageKind, s *Session) packet {
	p := make(packet, 0, headerSize+len(s.members)*bodySizes[kind]+kind.getTrailerSize())
	return append(append(p, formatVersion, byte(kind)), s.id[:]...)
}

func parsePacket(data []byte) (packet, error) {
	if len(data) < headerSize {
		return nil, fmt.Errorf("message length is %d bytes, expected at least %d", len(data), headerSize)
	}
	if data[0] != formatVersion {
		return nil, fmt.Errorf("message version is %d, expected %d", data[0], formatVersion)
	}
	p := packet(data)
	bodySize, isKnown := bodySizes[p.getKind()]
	if !isKnown {
		return nil, fmt.Errorf("message kind %d is unknown", p.getKind())
	}
	if p.getKind() == kindCommit || p.getKind() == kindReveal {
		bodySize *= min(max(1, len(p.getBody())/bodySize), MaxMembers)
	}
	if bodySize += p.getKind().getTrailerSize(); len(p.getBody()) != bodySize {
		return nil, fmt.Errorf("body of message kind %d has %d bytes, expected %d", p.getKind(), len(p.getBody()), bodySize)
	}
	return p, nil
}

func (p packet) getKind() messageKind { return messageKind(p[1]) }

func (p packet) getID() digest { return digest(p[2:]) }

func (p packet) getBody() []byte { return p[headerSize:] }

// countMembers requires a commit or a reveal.
func (p packet) countMembers() int { return len(p.getBody()) / bodySizes[p.getKind()] }

// getGamma requires a reveal.
func (p packet) getGamma(input int) *group.Commitment {
	return (*group.Commitment)(p[len(p)-(inputCount-input)*group.CommitmentSize:])
}

// splitBatch returns the ID of the batch and the rest of the body.
func (p packet) splitBatch() (batchID, []byte) {
	return batchID{channel: p.getID(), index: binary.BigEndian.Uint64(p.getBody())}, p.getBody()[batchIndexSize:]
}

// getGadgetSeed requires a gadget.
func (p packet) getGadgetSeed() *gadgetSeed { return (*gadgetSeed)(p.getBody()[batchIndexSize:]) }

// encodeBody returns the memory of body. Its fields are byte arrays, so that memory is their
// concatenation, which TestBodiesAreEncodedFieldByField checks.
func encodeBody[Body memberBody](body *Body) []byte {
	return encodeBodies(unsafe.Slice(body, 1))
}

func encodeBodies[Body memberBody](bodies []Body) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&bodies[0])), len(bodies)*int(unsafe.Sizeof(bodies[0])))
}

// decodeBodies returns the bodies of p, whose length parsePacket has checked. They alias p.
func decodeBodies[Body memberBody](p packet) []Body {
	data := p.getBody()
	first := (*Body)(unsafe.Pointer(&data[0]))
	return unsafe.Slice(first, len(data)/int(unsafe.Sizeof(*first)))
}

// takeBody removes the bodies up to position from the start of *bodies, and returns the one at position, or nil.
func takeBody[Body memberBody](bodies *[]Body, position uint8) (found *Body) {
	for len(*bodies) > 0 && found == nil {
		if next := encodeBody(&(*bodies)[0])[0]; next > position {
			break
		} else if next == position {
			found = &(*bodies)[0]
		}
		*bodies = (*bodies)[1:]
	}
	return found
}
