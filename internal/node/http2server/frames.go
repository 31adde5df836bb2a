package http2server

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
)

// maxBufferedBodySize is the size up to which a body is complete before its handler starts.
const maxBufferedBodySize = 8 << 10

// readFrames returns an http2.ConnectionError if the client broke the protocol.
func (c *connection) readFrames() error {
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(c.input, preface); err != nil {
		return err
	}
	if string(preface) != http2.ClientPreface {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	for {
		frame, err := c.framer.ReadFrame()
		if errors.Is(err, http2.ErrFrameTooLarge) {
			return http2.ConnectionError(http2.ErrCodeFrameSize)
		}
		c.mutex.Lock()
		if err == nil {
			err = c.handleFrameLocked(frame)
		}
		if violation, isLocal := errors.AsType[http2.StreamError](err); isLocal {
			c.resetStreamLocked(violation.StreamID, violation.Code)
			err = nil
		}
		// Responses add at most a frame beyond maxOutputSize. The rest are replies to a client that does not read.
		for c.output.Len() > 4*maxOutputSize && !c.writingSince.IsZero() {
			c.changed.Wait()
		}
		c.flushAndUnlock()
		if err != nil {
			return err
		}
	}
}

// handleFrameLocked ignores frames of unknown streams, which may have crossed a reset.
func (c *connection) handleFrameLocked(frame http2.Frame) error {
	stream := c.streams[frame.Header().StreamID]
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		if stream == nil {
			return c.openStreamLocked(frame)
		}
		if !frame.StreamEnded() { // Only trailers may follow the headers.
			return stream.newError(http2.ErrCodeProtocol)
		}
		return stream.receiveLocked(nil, true)
	case *http2.DataFrame:
		if c.receivedSize += frame.Length; c.receivedSize > maxWindowSize/2 {
			_ = c.framer.WriteWindowUpdate(0, c.receivedSize)
			c.receivedSize = 0
		}
		if stream != nil {
			return stream.receiveLocked(frame.Data(), frame.StreamEnded())
		}
	case *http2.RSTStreamFrame:
		if stream != nil {
			stream.abortLocked()
		}
	case *http2.WindowUpdateFrame:
		return c.extendWindowLocked(frame, stream)
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			c.canSend = len(c.sending) > 0
			return errors.Join(frame.ForeachSetting(c.applySettingLocked), c.framer.WriteSettingsAck())
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			return c.framer.WritePing(true, frame.Data)
		}
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}

func (c *connection) extendWindowLocked(frame *http2.WindowUpdateFrame, stream *Stream) error {
	c.canSend = len(c.sending) > 0
	if frame.StreamID == 0 {
		if c.sendWindow += int64(frame.Increment); c.sendWindow > maxWindowSize {
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		}
	} else if stream != nil {
		if stream.windowChange += int64(frame.Increment); c.initialStreamWindow+stream.windowChange > maxWindowSize {
			return stream.newError(http2.ErrCodeFlowControl)
		}
	}
	return nil
}

func (c *connection) applySettingLocked(setting http2.Setting) error {
	if err := setting.Valid(); err != nil {
		return err
	}
	switch setting.ID {
	case http2.SettingHeaderTableSize:
		c.headerEncoder.SetMaxDynamicTableSize(setting.Val)
	case http2.SettingInitialWindowSize:
		c.initialStreamWindow = int64(setting.Val)
	}
	return nil
}

func (c *connection) openStreamLocked(frame *http2.MetaHeadersFrame) error {
	if frame.StreamID%2 == 0 {
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	if frame.StreamID <= c.lastStreamID {
		return nil
	}
	c.lastStreamID = frame.StreamID
	stream := &Stream{
		Method: frame.PseudoValue("method"), Target: frame.PseudoValue("path"), ContentLength: -1,
		Socket: c.socket, connection: c, id: frame.StreamID, headers: frame.RegularFields(), transferringSince: time.Now(),
	}
	var headerSize uint32
	for _, field := range frame.Fields {
		headerSize += field.Size()
	}
	if frame.Truncated || headerSize > c.server.config.MaxHeaderSize {
		stream.IsHeaderTruncated, stream.Target, stream.headers = true, "", nil
	}
	if text := stream.GetHeader("content-length"); text != "" {
		length, err := strconv.ParseUint(text, 10, strconv.IntSize-1)
		if err != nil {
			return stream.newError(http2.ErrCodeProtocol)
		}
		stream.ContentLength = int(length)
	}
	if c.isDraining || len(c.streams) >= MaxStreamsPerConnection || !c.server.admitsCall(c.callCount) {
		return stream.newError(http2.ErrCodeRefusedStream)
	}
	c.streams[stream.id] = stream
	stream.headerSize = measureHeaders(frame.Fields)
	stream.updateChargeLocked()
	if c.callCount++; c.callCount == 1 {
		c.reportIdleLocked(false)
	}
	c.server.callCount.Add(1)
	if !frame.StreamEnded() && strings.EqualFold(stream.GetHeader("expect"), "100-continue") {
		stream.writeHeadersLocked(http.StatusContinue, nil, false)
	}
	if open := c.server.config.Open; open != nil && stream.Method == http.MethodPost {
		c.mutex.Unlock()
		open(stream)
		if c.mutex.Lock(); stream.isClosed {
			return nil
		} else if c.isDraining {
			c.drainDuplexCallsLocked(0)
		}
	}
	return stream.receiveLocked(nil, frame.StreamEnded())
}

// receiveLocked takes a part of the body, and starts the handler once the body is complete or large.
// It releases the mutex while it waits for the handler to read a part of a large body.
func (s *Stream) receiveLocked(data []byte, isLast bool) error {
	if s.isReceived {
		return s.newError(http2.ErrCodeStreamClosed)
	}
	s.receivedSize += len(data)
	if s.ContentLength >= 0 && (s.receivedSize > s.ContentLength || isLast && s.receivedSize < s.ContentLength) {
		return s.newError(http2.ErrCodeProtocol)
	}
	if s.isReceived = isLast; isLast && !s.isSending {
		s.transferringSince = time.Time{}
	}
	if s.duplex != nil {
		s.receiveDuplexLocked(data, isLast)
		return nil
	}
	if s.pipe != nil {
		s.updateChargeLocked()
		s.connection.mutex.Unlock()
		defer s.connection.mutex.Lock()
		if len(data) > 0 { // An empty write would wait for a handler that has read ContentLength bytes.
			_, _ = s.pipe.Write(data) // It fails once the handler needs no more.
		}
		if isLast {
			_ = s.pipe.Close()
		}
		return nil
	}
	s.buffer = append(s.buffer, data...)
	s.updateChargeLocked()
	if !isLast && len(s.buffer) <= maxBufferedBodySize {
		return nil
	}
	server := s.connection.server
	var rest io.Reader = http.NoBody
	if s.isHandled = true; !isLast {
		rest, s.pipe = io.Pipe()
	}
	s.connection.mutex.Unlock()
	isStarted := isLast && server.config.Start != nil && server.config.Start(s, s.buffer)
	if s.connection.mutex.Lock(); !isStarted {
		s.Body = io.MultiReader(bytes.NewReader(s.buffer), rest)
		s.updateChargeLocked()
		server.handlers.Go(func() { server.config.Handler(s) })
	}
	return nil
}
