package curve

import (
	"crypto/sha512"
	"encoding/binary"
	"slices"
)

// paddedMessage is a message followed by its SHA-512 padding.
type paddedMessage struct {
	blocks []byte
	length int // without the padding
}

// Hasher computes the SHA-512 digests of a batch of messages. It reuses its buffers, and erases
// them after each batch because messages may be secret. The zero value is ready to use. A Hasher
// is not safe for concurrent use.
type Hasher struct {
	messages []paddedMessage
	digests  [][64]byte
}

// Append adds one message, the concatenation of parts, to the batch.
func (h *Hasher) Append(parts ...[]byte) {
	const lengthFieldSize = 16
	h.messages = Resize(h.messages, len(h.messages)+1)
	message := &h.messages[len(h.messages)-1]
	message.length = 0
	for _, part := range parts {
		message.length += len(part)
	}
	paddedLength := (message.length + lengthFieldSize + sha512.BlockSize) &^ (sha512.BlockSize - 1)
	message.blocks = Resize(message.blocks, paddedLength) // all zero: new, or erased by Sum
	offset := 0
	for _, part := range parts {
		offset += copy(message.blocks[offset:], part)
	}
	message.blocks[offset] = 0x80
	binary.BigEndian.PutUint64(message.blocks[paddedLength-8:], uint64(message.length)*8)
}

// Sum sets digests[i] to the digest of the batch's message i, and starts a new batch.
func (h *Hasher) Sum(digests [][64]byte) {
	requireLength("digests", len(digests), len(h.messages))
	activeBackend.hash(digests, h.messages)
	for _, message := range h.messages {
		clear(message.blocks)
	}
	h.messages = h.messages[:0]
}

// SumScalars is like Sum, but reduces each digest, as a little-endian integer, to a scalar.
func (h *Hasher) SumScalars(scalars []Scalar) {
	h.digests = Resize(h.digests, len(scalars))
	h.Sum(h.digests)
	for i := range scalars {
		_, _ = scalars[i].SetUniformBytes(h.digests[i][:]) // fails only if the length is not 64
	}
	clear(h.digests)
}

// Resize returns buffer with the given length, and allocates only if its capacity is too small.
// It serves the reusable buffers that hold a batch.
func Resize[T any](buffer []T, length int) []T {
	return slices.Grow(buffer[:0], length)[:length]
}
