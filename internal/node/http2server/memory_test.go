package http2server

import (
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const testMemoryLimit, testBufferSize = 1 << 20, 8 << 10

// bufferingDuplex keeps all that it receives.
type bufferingDuplex struct {
	*Stream
	size int
}

func (d *bufferingDuplex) Receive(data []byte, _ bool) int {
	d.size += len(data)
	return d.size
}

func (d *bufferingDuplex) Drain() { d.End() }

func (c *frameClient) isConnected() bool {
	synctest.Wait()
	select {
	case <-c.done:
		return false
	default:
		return true
	}
}

func sendIncompleteBody(client *frameClient, id uint32) {
	client.startCall(id, false)
	_ = client.WriteData(id, false, make([]byte, testBufferSize))
}

func TestEachBufferCountsAgainstItsConnection(t *testing.T) {
	for name, test := range map[string]struct {
		isDuplex   bool
		holdMemory func(client *frameClient, id uint32)
	}{
		"incomplete bodies": {false, sendIncompleteBody},
		"incomplete frames": {true, sendIncompleteBody},
		"unread responses":  {false, func(client *frameClient, id uint32) { client.startCall(id, true) }},
		"headers": {true, func(client *frameClient, id uint32) {
			client.startCall(id, false, slices.Repeat([]hpack.HeaderField{{Name: "a"}}, 225)...)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server := newTestServer(t, 10000, nil)
				server.memory.limit = testMemoryLimit
				server.config.Start = func(stream *Stream, _ []byte) bool {
					stream.Send(http.StatusOK, nil, make([]byte, testBufferSize))
					return true
				}
				if test.isDuplex {
					server.config.Open = func(stream *Stream) { stream.StartDuplex(&bufferingDuplex{Stream: stream}, http.StatusOK, nil) }
				}
				noWindow := http2.Setting{ID: http2.SettingInitialWindowSize}
				small, large := newFrameClient(t.Context(), t, server, noWindow), newFrameClient(t.Context(), t, server, noWindow)
				test.holdMemory(small, 1)
				for i := range uint32(testMemoryLimit / testBufferSize) {
					test.holdMemory(large, 2*i+1)
				}
				if test.holdMemory(small, 3); large.isConnected() || !small.isConnected() {
					t.Errorf("the large connection is open: %v, and the small one: %v", large.isConnected(), small.isConnected())
				}
				_ = small.socket.Close()
				if synctest.Wait(); server.memory.usedSize.Load() != 0 {
					t.Errorf("%d bytes are charged without a connection", server.memory.usedSize.Load())
				}
			})
		})
	}
}

func TestSmallAnonymousConnectionsEvictNoAuthenticatedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newTestServer(t, 10000, nil)
		server.memory.limit = testMemoryLimit
		var authenticatedSocket net.Conn
		server.config.IsAuthenticated = func(socket net.Conn) bool { return socket == authenticatedSocket }
		server.config.Open = func(stream *Stream) {
			if stream.id > 1 {
				authenticatedSocket = stream.Socket
			}
		}
		authenticated := newFrameClient(t.Context(), t, server)
		for i := range uint32(50) {
			sendIncompleteBody(authenticated, 2*i+1)
		}
		for range 200 {
			synctest.Wait()
			sendIncompleteBody(newFrameClient(t.Context(), t, server), 1)
		}
		if !authenticated.isConnected() || server.memory.usedSize.Load() > testMemoryLimit {
			t.Errorf("the authenticated connection is open: %v, and %d bytes are charged", authenticated.isConnected(), server.memory.usedSize.Load())
		}
	})
}
