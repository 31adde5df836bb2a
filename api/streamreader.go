package api

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// ErrStreamFrameTooLarge means that a frame exceeds MaxStreamFrameSize. The stream is still usable.
var ErrStreamFrameTooLarge = fmt.Errorf("the frame exceeds the maximum of %d bytes", MaxStreamFrameSize)

// StreamSplitter finds the frames in the successive parts of a body of PaymentStreamPath. Its zero value is ready for use.
type StreamSplitter struct {
	// partial is the start of a frame that spans several parts.
	partial []byte
	// skipSize is what remains of an oversized frame.
	skipSize int
}

// CutFrame returns the next frame without its size, which is valid until the next call, and the data to pass to that
// call. frame is nil if data completes none. With ErrStreamFrameTooLarge, frame is only the item ID. Any other error
// ends the stream.
func (s *StreamSplitter) CutFrame(data []byte) (frame, remainder []byte, err error) {
	skipped := min(s.skipSize, len(data))
	s.skipSize, data = s.skipSize-skipped, data[skipped:]
	if length := measureFrame(data); len(s.partial) == 0 && length <= len(data) {
		frame, data = data[:length], data[length:]
	} else {
		for len(s.partial) < measureFrame(s.partial) {
			if len(data) == 0 {
				return nil, nil, nil
			}
			count := min(measureFrame(s.partial)-len(s.partial), len(data))
			s.partial, data = append(s.partial, data[:count]...), data[count:]
		}
		frame, s.partial = s.partial, s.partial[:0]
	}
	switch size := int(binary.BigEndian.Uint32(frame)); {
	case size < streamIDLength:
		return nil, nil, fmt.Errorf("a frame has %d bytes, and its item ID needs %d", size, streamIDLength)
	case size > MaxStreamFrameSize:
		s.skipSize, err = size-streamIDLength, ErrStreamFrameTooLarge
	}
	return frame[streamSizeLength:], data, err
}

// GetBufferSize returns the memory that s keeps for frames which span several parts.
func (s *StreamSplitter) GetBufferSize() int { return cap(s.partial) }

// measureFrame returns the number of bytes that CutFrame needs of the frame that begins with prefix.
func measureFrame(prefix []byte) int {
	if len(prefix) < streamSizeLength {
		return streamSizeLength
	}
	if size := binary.BigEndian.Uint32(prefix); size <= MaxStreamFrameSize {
		return streamSizeLength + int(size)
	}
	return streamSizeLength + streamIDLength
}

// StreamReader is a StreamSplitter on an io.Reader.
type StreamReader struct {
	body     io.Reader
	splitter StreamSplitter
	// unread is a part of buffer, and err the result of the Read that filled it.
	buffer, unread []byte
	err            error
}

// NewStreamReader returns a reader of the frames in body.
func NewStreamReader(body io.Reader) *StreamReader {
	return &StreamReader{body: body, buffer: make([]byte, MaxStreamFrameSize)}
}

// ReadFrame is like StreamSplitter.CutFrame. It returns io.EOF if the body ends between two frames.
func (r *StreamReader) ReadFrame() (frame []byte, err error) {
	for {
		frame, r.unread, err = r.splitter.CutFrame(r.unread)
		switch {
		case frame != nil || err != nil:
			return frame, err
		case errors.Is(r.err, io.EOF) && len(r.splitter.partial)+r.splitter.skipSize > 0:
			return nil, io.ErrUnexpectedEOF
		case r.err != nil:
			return nil, r.err
		}
		var count int
		count, r.err = r.body.Read(r.buffer)
		r.unread = r.buffer[:count]
	}
}

// HasFrame reports whether the next frame has arrived, so that ReadFrame will not block.
func (r *StreamReader) HasFrame() bool {
	return r.splitter.skipSize == 0 && measureFrame(r.unread) <= len(r.unread)
}
