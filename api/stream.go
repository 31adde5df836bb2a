package api

import (
	"encoding/binary"
	"fmt"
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
	// MaxStreamItems bounds a connection's items whose answers the client has not read. Beyond it, the node may reset a stream.
	MaxStreamItems = 16384
	// StreamKeepAliveInterval is the longest time between two frames from a node that owes an answer.
	StreamKeepAliveInterval = 50 * time.Millisecond
)

// These values of StreamAnswer.Status mark a frame that answers no item.
const (
	// StreamKeepAlive is a response's first frame, and follows whenever StreamKeepAliveInterval requires a frame.
	// Its ID is 1 if the node has recently completed any client's payment, and otherwise 0.
	StreamKeepAlive = 0
	// StreamClosing asks the client to end its request body. The node answers the items that it has read, and ends the response.
	StreamClosing = 1
)

const (
	streamSizeLength        = 4
	streamIDLength          = 8
	streamRequestHeaderSize = streamIDLength + 1 + 8 + 8 + 32 + 64
	streamAnswerHeaderSize  = streamIDLength + 2 + 4
	flagRequiresReceipt     = 1
	flagRecoveryTime        = 2
)

// StreamRequest is one signed PUT of a payment. Its fields are encoded in this order.
type StreamRequest struct {
	// ID is chosen by the client, and repeated in the answer.
	ID uint64
	// RequiresReceipt is HeaderRequireReceipt, as bit 0 of one byte. Bit 1 says that RecoveryTime is present, and the others are zero.
	RequiresReceipt bool
	// Timestamp is HeaderTimestamp. Deadline is HeaderDeadline, or zero.
	Timestamp, Deadline int64
	Key                 Key
	Signature           [64]byte
	// RecoveryTime is HeaderRecoveryTime. Zero is omitted.
	RecoveryTime uint64
	// Target is the signed path and query. Its length precedes it in 2 bytes.
	Target []byte
	// Body is the rest of the frame.
	Body []byte
}

// AppendFrame appends the request with its size. Target must have fewer than 65,536 bytes.
func (r *StreamRequest) AppendFrame(buffer []byte) []byte {
	size, flags := streamRequestHeaderSize+2+len(r.Target)+len(r.Body), byte(0)
	if r.RequiresReceipt {
		flags = flagRequiresReceipt
	}
	if r.RecoveryTime != 0 {
		size, flags = size+8, flags|flagRecoveryTime
	}
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(size))
	buffer = append(binary.BigEndian.AppendUint64(buffer, r.ID), flags)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(r.Timestamp))
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(r.Deadline))
	buffer = append(append(buffer, r.Key[:]...), r.Signature[:]...)
	if r.RecoveryTime != 0 {
		buffer = binary.BigEndian.AppendUint64(buffer, r.RecoveryTime)
	}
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
	if flags&^(flagRequiresReceipt|flagRecoveryTime) != 0 {
		return fmt.Errorf("the frame's flags %#02x have an unknown bit", flags)
	}
	r.RequiresReceipt = flags&flagRequiresReceipt != 0
	r.Timestamp, r.Deadline = int64(binary.BigEndian.Uint64(frame[9:])), int64(binary.BigEndian.Uint64(frame[17:]))
	r.Key, r.Signature = Key(frame[25:]), [64]byte(frame[57:])
	if frame, r.RecoveryTime = frame[streamRequestHeaderSize:], 0; flags&flagRecoveryTime != 0 {
		if len(frame) < 8 || binary.BigEndian.Uint64(frame) == 0 {
			return fmt.Errorf("the frame's flags %#02x need a positive recovery time of 8 bytes", flags)
		}
		r.RecoveryTime, frame = binary.BigEndian.Uint64(frame), frame[8:]
	}
	var err error
	r.Target, r.Body, err = cutStreamField("target", frame)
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
