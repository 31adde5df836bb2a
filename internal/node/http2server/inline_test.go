package http2server

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
)

func newInlineServer(t *testing.T) (server *Server, handlerCount *atomic.Int64) {
	handlerCount = new(atomic.Int64)
	server = newTestServer(t, 10, func(stream *Stream) {
		handlerCount.Add(1)
		stream.Respond(http.StatusOK, nil, []byte("handled"))
	})
	server.config.Start = func(stream *Stream, body []byte) bool {
		if string(body) == "handle" {
			return false
		}
		stream.Send(http.StatusTooManyRequests, nil, make([]byte, 100))
		return true
	}
	return server, handlerCount
}

func TestStartedCallsNeedNoHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, handlerCount := newInlineServer(t)
		client := newFrameClient(t.Context(), t, server)
		for index := range uint32(100) {
			id, body := 2*index+1, "start"
			if index%10 == 0 {
				body = "handle"
			}
			client.startCall(id, false)
			_ = client.WriteData(id, true, []byte(body))
			client.expectState(t, id, "answered")
		}
		if handled, open := handlerCount.Load(), server.callCount.Load(); handled != 10 || open != 0 {
			t.Errorf("%d calls had a handler and %d are open, expected 10 and 0", handled, open)
		}
	})
}

func TestSendRespectsFlowControl(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, _ := newInlineServer(t)
		client := newFrameClient(t.Context(), t, server, http2.Setting{ID: http2.SettingInitialWindowSize})
		client.startCall(1, true)
		client.expectState(t, 1, "open")
		_ = client.WriteWindowUpdate(1, 100)
		client.expectState(t, 1, "answered")
	})
}

type echoDuplex struct{ *Stream }

func (d echoDuplex) Receive(data []byte, _ bool) int {
	d.Append(data)
	return 0
}

func (d echoDuplex) Drain() { d.End() }

func startDuplexCall(stopping context.Context, t *testing.T) (*Server, *frameClient) {
	server := newTestServer(t, 10, nil)
	server.config.Open = func(stream *Stream) { stream.StartDuplex(echoDuplex{stream}, http.StatusOK, nil) }
	client := newFrameClient(stopping, t, server)
	client.startPost(t, 1)
	return server, client
}

func (c *frameClient) startPost(t *testing.T, id uint32) {
	const indexedPost, indexedRootPath, indexedHTTPS = 0x83, 0x84, 0x87
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: []byte{indexedPost, indexedRootPath, indexedHTTPS}, EndHeaders: true})
	c.expectState(t, id, "open")
}

// The frameClient never extends a window.
func TestDuplexClientThatDoesNotReadIsReset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, client := startDuplexCall(t.Context(), t)
		for range maxUnsentSize / unsentShare / maxFrameSize {
			_ = client.WriteData(1, false, make([]byte, maxFrameSize))
		}
		client.expectState(t, 1, http2.ErrCodeEnhanceYourCalm.String())
		if size, count := server.unsentSize.Load(), server.callCount.Load(); size != 0 || count != 0 {
			t.Errorf("unsentSize is %d and callCount %d after the reset, expected 0", size, count)
		}
	})
}

// A proxy reads its connection, but extends no window of a stream whose client does not read.
func TestUnreadDuplexCallDoesNotResetAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, client := startDuplexCall(t.Context(), t)
		client.startPost(t, 3)
		_ = client.WriteWindowUpdate(0, maxUnsentSize)
		for range maxUnsentSize / unsentShare / maxFrameSize {
			_ = client.WriteData(1, false, make([]byte, maxFrameSize))
			_ = client.WriteData(3, false, []byte{0})
		}
		client.expectState(t, 1, http2.ErrCodeEnhanceYourCalm.String())
		if client.expectState(t, 3, "open"); server.unsentSize.Load() != 0 {
			t.Errorf("unsentSize is %d after the reset, expected 0", server.unsentSize.Load())
		}
	})
}

func TestDuplexCallIsDrainedAtShutdownAndWhenIdle(t *testing.T) {
	for _, isShutdown := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			stopping, stop := context.WithCancel(t.Context())
			defer stop()
			_, client := startDuplexCall(stopping, t)
			time.Sleep(testIdleTimeout - time.Second)
			if client.expectState(t, 1, "open"); isShutdown {
				stop()
			} else {
				time.Sleep(testTransferTimeout)
			}
			synctest.Wait()
			client.mutex.Lock()
			defer client.mutex.Unlock()
			if !client.answered[1] {
				t.Errorf("isShutdown = %t: the response has not ended", isShutdown)
			}
		})
	}
}
