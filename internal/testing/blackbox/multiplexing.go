package main

// This file sends payments as items of POST /v1/payments/stream.

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	streamContentType = "application/vnd.cuvane.stream"
	maxFrameSize      = 32 << 10
	// Frames with these statuses answer no item.
	statusKeepAlive, statusClosing = 0, 1
)

// A multiplexedCall carries the payments to one node until it fails, or the node asks to close it.
type multiplexedCall struct {
	ctx         context.Context
	abort       context.CancelCauseFunc
	requestBody *io.PipeWriter
	isClosing   atomic.Bool
	lastID      atomic.Uint64
	unanswered  sync.Map // From an item's ID to its chan reply.
}

// A reply is a single call's response or an item's answer.
type reply struct {
	status, retryAfter int
	receipt            string
	body               []byte
}

func (c *client) getMultiplexedCall(nodeIndex int) *multiplexedCall {
	l := &c.links[nodeIndex]
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if m := l.multiplexed; m != nil && m.ctx.Err() == nil && !m.isClosing.Load() {
		return m
	}
	body, writer := io.Pipe()
	m := &multiplexedCall{requestBody: writer}
	m.ctx, m.abort = context.WithCancelCause(context.Background())
	context.AfterFunc(m.ctx, func() { body.CloseWithError(context.Cause(m.ctx)) })
	go func() { m.abort(m.run(c.transport, c.Nodes[nodeIndex].URL, io.NopCloser(body))) }()
	l.multiplexed = m
	return m
}

// run always returns an error.
func (m *multiplexedCall) run(transport *http.Transport, nodeURL string, body io.Reader) error {
	request, err := http.NewRequestWithContext(m.ctx, http.MethodPost, nodeURL+"/v1/payments/stream", body)
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", streamContentType)
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	context.AfterFunc(m.ctx, func() { _ = response.Body.Close() })
	if contentType := response.Header.Get("Content-Type"); response.StatusCode != http.StatusOK || contentType != streamContentType {
		return fmt.Errorf("the stream has status %d and content type %q", response.StatusCode, contentType)
	}
	for frames := bufio.NewReader(response.Body); ; {
		id, answer, err := readAnswerFrame(frames)
		switch {
		case err != nil:
			return fmt.Errorf("read the stream: %w", err)
		case answer.status == statusClosing:
			m.isClosing.Store(true)
			_ = m.requestBody.Close()
		case answer.status != statusKeepAlive:
			receiver, isAwaited := m.unanswered.LoadAndDelete(id)
			if !isAwaited {
				return fmt.Errorf("the stream answers item %d, which awaits no answer", id)
			}
			receiver.(chan reply) <- answer
		}
	}
}

func readAnswerFrame(frames io.Reader) (id uint64, answer reply, err error) {
	var fixed struct {
		Size       uint32
		ID         uint64
		Status     uint16
		RetryAfter uint32
	}
	if err := binary.Read(frames, binary.BigEndian, &fixed); err != nil {
		return 0, reply{}, err
	}
	remainingSize := int(fixed.Size) - (binary.Size(fixed) - binary.Size(fixed.Size))
	if remainingSize < 0 || fixed.Size > maxFrameSize {
		return 0, reply{}, fmt.Errorf("a frame has the size %d", fixed.Size)
	}
	remainder := make([]byte, remainingSize)
	if _, err := io.ReadFull(frames, remainder); err != nil {
		return 0, reply{}, err
	}
	var field []byte
	for _, name := range []string{"leader", "receipt"} {
		if len(remainder) < 2 || len(remainder)-2 < int(binary.BigEndian.Uint16(remainder)) {
			return 0, reply{}, fmt.Errorf("a frame ends inside its %s", name)
		}
		field = remainder[2:][:binary.BigEndian.Uint16(remainder)]
		remainder = remainder[2+len(field):]
	}
	return fixed.ID, reply{int(fixed.Status), int(fixed.RetryAfter), string(field), remainder}, nil
}

// encodeRequestFrame sets no flag and no deadline.
func encodeRequestFrame(id uint64, source *call) ([]byte, error) {
	_, target := source.getRoute()
	timestamp, timestampErr := strconv.ParseUint(source.Timestamp, 10, 64)
	keyAndSignature, hexErr := hex.DecodeString(source.Key + source.Signature)
	order := binary.BigEndian
	frame := slices.Concat(order.AppendUint64(nil, id), []byte{0}, order.AppendUint64(nil, timestamp), order.AppendUint64(nil, 0),
		keyAndSignature, order.AppendUint16(nil, uint16(len(target))), []byte(target), source.Body)
	return append(order.AppendUint32(nil, uint32(len(frame))), frame...), errors.Join(timestampErr, hexErr)
}

// exchangeItem sends one payment. An item without an answer in attemptTimeout ends the whole call.
func (m *multiplexedCall) exchangeItem(source *call) (reply, error) {
	id, receiver := m.lastID.Add(1), make(chan reply, 1)
	frame, err := encodeRequestFrame(id, source)
	if err != nil {
		return reply{}, err
	}
	m.unanswered.Store(id, receiver)
	defer time.AfterFunc(attemptTimeout, func() { m.abort(context.DeadlineExceeded) }).Stop()
	if _, err := m.requestBody.Write(frame); err != nil {
		return reply{}, err
	}
	select {
	case answer := <-receiver:
		return answer, nil
	case <-m.ctx.Done():
	}
	if len(receiver) > 0 { // The answer was the stream's last frame.
		return <-receiver, nil
	}
	return reply{}, context.Cause(m.ctx)
}
