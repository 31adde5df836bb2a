package curve

import (
	"crypto/sha512"
	"encoding/binary"
	"slices"
)

// paddedMessage locates a message, followed by its SHA-512 padding, in a buffer.
type paddedMessage struct {
	start, end, paddingEnd int
}

// Hasher computes the SHA-512 digests of a batch of messages. It reuses its buffers, and erases
// them after each batch because messages may be secret. The zero value is ready to use. A Hasher
// is not safe for concurrent use.
type Hasher struct {
	buffer   []byte // zero beyond its length
	messages []paddedMessage
	digests  [][64]byte
}

// Append adds one message, the concatenation of parts, to the batch.
func (h *Hasher) Append(parts ...[]byte) {
	const lengthFieldSize = 16
	start, end := len(h.buffer), len(h.buffer)
	for _, part := range parts {
		end += len(part)
	}
	paddingEnd := (end + lengthFieldSize + sha512.BlockSize) &^ (sha512.BlockSize - 1)
	if previous := h.buffer; paddingEnd > cap(previous) {
		h.buffer = append(make([]byte, 0, 2*paddingEnd), previous...)
		clear(previous)
	}
	for _, part := range parts {
		h.buffer = append(h.buffer, part...)
	}
	h.buffer = h.buffer[:paddingEnd]
	h.buffer[end] = 0x80
	binary.BigEndian.PutUint64(h.buffer[paddingEnd-8:], uint64(end-start)*8)
	h.messages = append(h.messages, paddedMessage{start, end, paddingEnd})
}

// Sum sets digests[i] to the digest of the batch's message i, and starts a new batch.
func (h *Hasher) Sum(digests [][64]byte) {
	requireLength("digests", len(digests), len(h.messages))
	selectBackend().hash(digests, h.buffer, h.messages)
	clear(h.buffer)
	h.buffer, h.messages = h.buffer[:0], h.messages[:0]
}

// SumScalars is like Sum, but reduces each digest, as a little-endian integer, to a scalar.
func (h *Hasher) SumScalars(scalars []Scalar) {
	h.digests = Resize(h.digests, len(scalars))
	h.Sum(h.digests)
	for i := range scalars {
		reduceDigest(&scalars[i], &h.digests[i])
	}
	clear(h.digests)
}

// Resize returns buffer with the given length, and allocates only if its capacity is too small.
// It serves the reusable buffers that hold a batch.
func Resize[T any](buffer []T, length int) []T {
	return slices.Grow(buffer[:0], length)[:length]
}
