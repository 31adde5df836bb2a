package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
)

// A frame is a kind (1 byte), a payload size (4 bytes, big-endian) and the payload.
type frameKind uint8

const (
	// frameHello is the first frame in each direction. Its payload is a hello in JSON.
	frameHello frameKind = iota + 1
	// frameMessages holds messages, each preceded by its size as a uvarint.
	frameMessages
	// frameKeepalive has no payload.
	frameKeepalive
	// frameAnnouncement holds one announcement in JSON.
	frameAnnouncement
	// frameCertificate holds an encoded cluster.Certificate.
	frameCertificate
	// frameProof holds a key epoch, and a signature of the connection by the sender's key there.
	frameProof

	frameHeaderSize = 5
	maxControlSize  = 4 << 10
	// maxCertificateSize allows for cluster.MaxPlatformKeys and the longest names.
	maxCertificateSize = 12 << 10
)

type frameHeader [frameHeaderSize]byte

func (h *frameHeader) getKind() frameKind { return frameKind(h[0]) }

// read reads the next header and returns the payload size, which it checks against the kind's bound.
func (h *frameHeader) read(reader io.Reader) (int, error) {
	if _, err := io.ReadFull(reader, h[:]); err != nil {
		return 0, err
	}
	size, maxSize := binary.BigEndian.Uint32(h[1:]), uint32(maxControlSize)
	if h.getKind() == frameMessages {
		maxSize = MaxMessageSize + binary.MaxVarintLen32
	} else if h.getKind() == frameCertificate {
		maxSize = maxCertificateSize
	}
	if size > maxSize {
		return 0, fmt.Errorf("frame of kind %d has %d bytes: expected at most %d", h.getKind(), size, maxSize)
	}
	return int(size), nil
}

func appendFrame(destination []byte, kind frameKind, payload []byte) []byte {
	destination = append(destination, byte(kind))
	destination = binary.BigEndian.AppendUint32(destination, uint32(len(payload)))
	return append(destination, payload...)
}

// frameBuffer packs messages into frames. Its data is a sequence of complete frames at all times.
type frameBuffer struct {
	data []byte
	// The last frame starts at frameOffset and holds messageCount messages.
	frameOffset, messageCount int
}

func (b *frameBuffer) appendMessage(message []byte) {
	grownSize := len(b.data) - b.frameOffset + binary.MaxVarintLen32 + len(message)
	if b.messageCount == 0 || b.messageCount == maxFrameMessages || grownSize > maxBatchSize {
		b.frameOffset, b.messageCount = len(b.data), 0
		b.data = appendFrame(b.data, frameMessages, nil)
	}
	b.data = binary.AppendUvarint(b.data, uint64(len(message)))
	b.data = append(b.data, message...)
	b.messageCount++
	binary.BigEndian.PutUint32(b.data[b.frameOffset+1:], uint32(len(b.data)-b.frameOffset-frameHeaderSize))
}

// frameMemory is what reading one frame takes. It is pooled, so that an idle link holds none.
type frameMemory struct {
	payload  []byte
	messages [][]byte
}

var frameMemories = sync.Pool{New: func() any { return new(frameMemory) }}

var errMalformedFrame = errors.New("malformed message frame")

// splitMessages returns the messages in a frame's payload, in the empty slice messages.
// They alias payload, and appending to one cannot overwrite the next.
func splitMessages(messages [][]byte, payload []byte) ([][]byte, error) {
	for rest := payload; len(rest) > 0; {
		size, prefixSize := binary.Uvarint(rest)
		if prefixSize <= 0 || size > min(uint64(len(rest)-prefixSize), MaxMessageSize) || len(messages) == maxFrameMessages {
			return nil, errMalformedFrame
		}
		end := prefixSize + int(size)
		messages, rest = append(messages, rest[prefixSize:end:end]), rest[end:]
	}
	if len(messages) == 0 || len(messages) > 1 && len(payload) > maxBatchSize {
		return nil, errMalformedFrame
	}
	return messages, nil
}
