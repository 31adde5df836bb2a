package api

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"
)

// PaymentStreamPath takes a POST over HTTP/2 whose two bodies are sequences of frames: a [StreamRequest] for each PUT of
// a payment, and a [StreamAnswer] for each of those, in any order. The call itself is not signed.
//
// A frame starts with the size of its remainder (4 bytes) and an item ID (8 bytes). All integers are big-endian.
const PaymentStreamPath = "/v1/payments/stream"

// StreamContentType is the media type of both bodies.
const StreamContentType = "application/vnd.cuvane.stream"

const (
	// MaxStreamFrameSize bounds a frame without its size. A larger request is skipped, and gets ProblemTooLarge.
	MaxStreamFrameSize = 32 << 10
	// MaxStreamItems bounds a connection's items whose answers the node has not written. At the limit it stops reading.
	MaxStreamItems = 16384
	// StreamKeepAliveInterval is the longest time between two frames from a node that owes an answer.
	StreamKeepAliveInterval = 50 * time.Millisecond
)

// These values of StreamAnswer.Status mark a frame that answers no item.
const (
	// StreamKeepAlive is a response's first frame, and follows whenever StreamKeepAliveInterval requires a frame.
	StreamKeepAlive = 0
	// StreamClosing asks the client to end its request body. The node answers the items that it has read, and ends the response.
	StreamClosing = 1
)

const (
	streamSizeLength        = 4
	streamIDLength          = 8
	streamRequestHeaderSize = streamIDLength + 1 + 8 + 8 + 4 + 32 + 64
	streamAnswerHeaderSize  = streamIDLength + 2 + 4
	flagRequiresReceipt     = 1
)

// StreamRequest is one signed PUT of a payment. Its fields are encoded in this order.
type StreamRequest struct {
	// ID is chosen by the client, and repeated in the answer.
	ID uint64
	// RequiresReceipt is HeaderRequireReceipt, as bit 0 of one byte whose other bits are zero.
	RequiresReceipt bool
	// Timestamp is HeaderTimestamp. Deadline is HeaderDeadline, or zero.
	Timestamp, Deadline int64
	// AgeMilliseconds is HeaderAge.
	AgeMilliseconds uint32
	Key             Key
	Signature       [64]byte
	// Target is the signed path and query. Its length precedes it in 2 bytes.
	Target []byte
	// Body is the rest of the frame.
	Body []byte
}

// AppendFrame appends the request with its size. Target must have fewer than 65,536 bytes.
func (r *StreamRequest) AppendFrame(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(streamRequestHeaderSize+2+len(r.Target)+len(r.Body)))
	buffer = append(binary.BigEndian.AppendUint64(buffer, r.ID), 0)
	if r.RequiresReceipt {
		buffer[len(buffer)-1] = flagRequiresReceipt
	}
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(r.Timestamp))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(r.Deadline))
	buffer = binary.BigEndian.AppendUint32(buffer, r.AgeMilliseconds)
	buffer = append(append(buffer, r.Key[:]...), r.Signature[:]...)
	return append(appendStreamField(buffer, r.Target), r.Body...)
}

// Decode parses a result of StreamReader.ReadFrame. Target and Body alias frame. An error concerns this item alone, and
// leaves ID set.
func (r *StreamRequest) Decode(frame []byte) error {
	if len(frame) >= streamIDLength {
		r.ID = binary.BigEndian.Uint64(frame)
	}
	if len(frame) < streamRequestHeaderSize {
		return fmt.Errorf("the frame has %d bytes, and its fixed fields need %d", len(frame), streamRequestHeaderSize)
	}
	flags := frame[8]
	if flags&^flagRequiresReceipt != 0 {
		return fmt.Errorf("the frame's flags %#02x have an unknown bit", flags)
	}
	r.RequiresReceipt = flags == flagRequiresReceipt
	r.Timestamp, r.Deadline = int64(binary.BigEndian.Uint64(frame[9:])), int64(binary.BigEndian.Uint64(frame[17:]))
	r.AgeMilliseconds, r.Key, r.Signature = binary.BigEndian.Uint32(frame[25:]), Key(frame[29:]), [64]byte(frame[61:])
	var err error
	r.Target, r.Body, err = cutStreamField("target", frame[streamRequestHeaderSize:])
	return err
}

// StreamAnswer is the response to one StreamRequest. Its fields are encoded in this order.
type StreamAnswer struct {
	ID uint64
	// Status is the HTTP status, StreamKeepAlive or StreamClosing.
	Status uint16
	// RetryAfterSeconds is the header Retry-After, or zero.
	RetryAfterSeconds uint32
	// Leader and Receipt are HeaderLeader and HeaderReceipt, or empty. The length of each precedes it in 2 bytes.
	Leader, Receipt []byte
	// Body is the rest of the frame: the JSON that the single call returns.
	Body []byte
}

// AppendFrame appends the answer with its size. Leader and Receipt must have fewer than 65,536 bytes each.
func (a *StreamAnswer) AppendFrame(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(streamAnswerHeaderSize+2+len(a.Leader)+2+len(a.Receipt)+len(a.Body)))
	buffer = binary.BigEndian.AppendUint64(buffer, a.ID)
	buffer = binary.BigEndian.AppendUint16(buffer, a.Status)
	buffer = binary.BigEndian.AppendUint32(buffer, a.RetryAfterSeconds)
	return append(appendStreamField(appendStreamField(buffer, a.Leader), a.Receipt), a.Body...)
}

// Decode parses a result of StreamReader.ReadFrame. Leader, Receipt and Body alias frame.
func (a *StreamAnswer) Decode(frame []byte) (err error) {
	if len(frame) < streamAnswerHeaderSize {
		return fmt.Errorf("the frame has %d bytes, and its fixed fields need %d", len(frame), streamAnswerHeaderSize)
	}
	a.ID, a.Status = binary.BigEndian.Uint64(frame), binary.BigEndian.Uint16(frame[8:])
	a.RetryAfterSeconds = binary.BigEndian.Uint32(frame[10:])
	if a.Leader, frame, err = cutStreamField("leader", frame[streamAnswerHeaderSize:]); err == nil {
		a.Receipt, a.Body, err = cutStreamField("receipt", frame)
	}
	return err
}

func appendStreamField(buffer, field []byte) []byte {
	return append(binary.BigEndian.AppendUint16(buffer, uint16(len(field))), field...)
}

func cutStreamField(name string, data []byte) (field, remainder []byte, err error) {
	if len(data) >= 2 {
		if end := 2 + int(binary.BigEndian.Uint16(data)); end <= len(data) {
			return data[2:end:end], data[end:], nil
		}
	}
	return nil, nil, fmt.Errorf("the frame ends inside its %s", name)
}

// ErrStreamFrameTooLarge means that a frame exceeds MaxStreamFrameSize. The stream is still usable.
var ErrStreamFrameTooLarge = fmt.Errorf("the frame exceeds the maximum of %d bytes", MaxStreamFrameSize)

// StreamReader splits either body of PaymentStreamPath into frames, in constant memory.
type StreamReader struct {
	reader *bufio.Reader
	// skipSize is the size of the frame that ReadFrame returned last, which is still in reader.
	skipSize int
}

// NewStreamReader returns a reader of the frames in body.
func NewStreamReader(body io.Reader) *StreamReader {
	return &StreamReader{reader: bufio.NewReaderSize(body, 2*MaxStreamFrameSize)}
}

// ReadFrame returns the next frame without its size, which is valid until the next call. With ErrStreamFrameTooLarge it
// returns only the frame's item ID. Any other error ends the stream, and is io.EOF if the body ends between two frames.
func (r *StreamReader) ReadFrame() ([]byte, error) {
	if _, err := r.reader.Discard(r.skipSize); err != nil {
		return nil, convertEOF(err)
	}
	r.skipSize = 0
	if _, err := r.reader.Peek(1); err != nil {
		return nil, err
	}
	prefix, err := r.reader.Peek(streamSizeLength)
	if err != nil {
		return nil, convertEOF(err)
	}
	size := int(binary.BigEndian.Uint32(prefix))
	if size < streamIDLength {
		return nil, fmt.Errorf("a frame has %d bytes, and its item ID needs %d", size, streamIDLength)
	}
	r.skipSize = streamSizeLength + size
	var sizeError error
	if size > MaxStreamFrameSize {
		size, sizeError = streamIDLength, ErrStreamFrameTooLarge
	}
	frame, err := r.reader.Peek(streamSizeLength + size)
	if err != nil {
		return nil, convertEOF(err)
	}
	return frame[streamSizeLength:], sizeError
}

// HasFrame reports whether the next frame has arrived completely, so that ReadFrame will not block.
func (r *StreamReader) HasFrame() bool {
	buffered, _ := r.reader.Peek(r.reader.Buffered())
	available := len(buffered) - r.skipSize - streamSizeLength
	return available >= 0 && available >= int(binary.BigEndian.Uint32(buffered[r.skipSize:]))
}

// convertEOF converts the end of a body inside a frame to io.ErrUnexpectedEOF.
func convertEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
