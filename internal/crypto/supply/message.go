package supply

import (
	"encoding/binary"
	"fmt"

	"github.com/cuvane/cuvane/internal/crypto/modq"
	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/lib/bufferpool"
)

// A message is a version byte, a kind byte and a body. The version's high bit distinguishes it from a
// message of package dkls.
const (
	formatVersion = 0x82
	headerSize    = 2
	// fieldSize is the length of a label, a seed or a hash.
	fieldSize = 32
	// sequenceSize is the length of the number that Bob gives a batch.
	sequenceSize = 8
)

// label is a random name for one run of the protocol. Bob's label pairs the two orders at a contributor.
// Alice draws one of her own for the acknowledgements: Bob could repeat his, and so have an old
// acknowledgement count for a new order (S3).
type label [fieldSize]byte

type messageKind uint8

const (
	kindInventory       messageKind = iota + 1 // on connecting: the sender's ranges as Alice and as Bob, and the IDs of its batches from OT
	kindRequest                                // Bob to Alice: Bob's label, the sequence number, three node IDs
	kindBobOrder                               // Bob to contributor k: Bob's label, Alice's node, B_k, B_k+1
	kindAliceOrder                             // Alice to contributor k: Bob's label, Bob's node, A_k, A_k+1, Z_k, Alice's label
	kindContribution                           // contributor k to Bob: Bob's label, Alice's node, e_k
	kindAcknowledgement                        // contributor to Alice: Alice's label, Bob's node
	kindProof                                  // Alice to Bob: Bob's label, T, μ, η
	kindAbort                                  // Bob to Alice: the first sequence number of the runs that he has abandoned
	kindEviction                               // Alice to Bob: the first sequence number that she has kept
	kindDemand                                 // the peak of the pair's payments in one demandWindow, and the sender's allowances of batches from OT and from runs
)

const (
	nodeIDSize       = 2
	contributionSize = fieldSize + nodeIDSize + columnCount*modq.VectorSize
)

// bodySizes has an entry for each kind of a fixed size.
var bodySizes = map[messageKind]int{
	kindRequest:         fieldSize + sequenceSize + contributorCount*nodeIDSize,
	kindBobOrder:        3*fieldSize + nodeIDSize,
	kindAliceOrder:      5*fieldSize + nodeIDSize,
	kindContribution:    contributionSize,
	kindAcknowledgement: fieldSize + nodeIDSize,
	kindProof:           3*fieldSize + modq.VectorSize,
	kindAbort:           sequenceSize,
	kindEviction:        sequenceSize,
	kindDemand:          8 + 4 + 4,
}

type contributionMessage = [headerSize + contributionSize]byte

var contributionMessages bufferpool.Pool[contributionMessage]

// IsMessage reports whether data is meant for a Supplier.
func IsMessage(data []byte) bool { return len(data) > 0 && data[0] == formatVersion }

// ReleaseMessage makes a sent message available for reuse. The caller must not use it again.
func ReleaseMessage(data []byte) {
	if len(data) == len(contributionMessage{}) {
		contributionMessages.Release((*contributionMessage)(data))
	} else {
		clear(data)
	}
}

// newMessage returns a message of a fixed size whose body starts with fields, and the rest of its body.
func newMessage(kind messageKind, fields ...[]byte) (message, rest []byte) {
	if kind == kindContribution {
		message = contributionMessages.Acquire()[:]
	} else {
		message = make([]byte, headerSize+bodySizes[kind])
	}
	message[0], message[1], rest = formatVersion, byte(kind), message[headerSize:]
	for _, field := range fields {
		rest = rest[copy(rest, field):]
	}
	return message, rest
}

// body is the unread part of a message whose length has been checked.
type body []byte

func parseMessage(data []byte) (messageKind, body, error) {
	if !IsMessage(data) || len(data) < headerSize {
		return 0, nil, fmt.Errorf("message of %d bytes has no header of version %#x", len(data), formatVersion)
	}
	kind, size := messageKind(data[1]), len(data)-headerSize
	expectedSize, isFixed := bodySizes[kind]
	if kind == kindInventory {
		expectedSize = inventoryRangesSize + min(max(size-inventoryRangesSize, 0)/len(batchID{}), maxInventoryOTLength)*len(batchID{})
	} else if !isFixed {
		return 0, nil, fmt.Errorf("message kind %d is unknown", kind)
	}
	if size != expectedSize {
		return 0, nil, fmt.Errorf("body of message kind %d has %d bytes, expected %d", kind, size, expectedSize)
	}
	return kind, data[headerSize:], nil
}

func (b *body) readBytes(size int) (data []byte) {
	data, *b = (*b)[:size], (*b)[size:]
	return data
}

func (b *body) readField() [fieldSize]byte { return [fieldSize]byte(b.readBytes(fieldSize)) }

func (b *body) readSequence() uint64 {
	return min(binary.BigEndian.Uint64(b.readBytes(sequenceSize)), maxSequence)
}

func encodeSequence(sequence uint64) []byte { return binary.BigEndian.AppendUint64(nil, sequence) }

func (b *body) readNode() party.NodeID {
	return party.NodeID(binary.BigEndian.Uint16(b.readBytes(nodeIDSize)))
}

func encodeNode(node party.NodeID) []byte { return binary.BigEndian.AppendUint16(nil, uint16(node)) }
