package http2server

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

const testTransferTimeout, testIdleTimeout = 20 * time.Second, 2 * time.Minute

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newTestServer(t testing.TB, maxCalls int, handler func(*Stream)) *Server {
	server := New(Config{
		Handler: handler, IsAuthenticated: func(net.Conn) bool { return false },
		MaxHeaderSize: 8 << 10, MaxCalls: maxCalls, TransferTimeout: testTransferTimeout, IdleTimeout: testIdleTimeout,
	})
	t.Cleanup(server.Close)
	return server
}

// connect returns the client's end of a pipe, and a channel that is closed when the server is done with it.
func connect(stopping context.Context, t testing.TB, server *Server) (net.Conn, <-chan struct{}) {
	near, far := net.Pipe()
	done := make(chan struct{})
	go func() {
		defer close(done)
		server.ServeConnection(stopping, far)
	}()
	t.Cleanup(func() {
		_ = near.Close()
		<-done
	})
	return near, done
}

func echoBody(stream *Stream) {
	body, err := io.ReadAll(stream.Body)
	if err != nil {
		stream.Respond(http.StatusBadRequest, nil, nil)
		return
	}
	stream.Respond(http.StatusOK, []Header{{"Call-Number", stream.GetHeader("Call-Number")}}, body)
}

// Calls of all sizes share a connection with small windows. Some are canceled, and some answered unread.
func TestConcurrentCallsOfTheStandardClient(t *testing.T) {
	server := newTestServer(t, 1000, func(stream *Stream) {
		if stream.Target == "/unread" {
			stream.Respond(http.StatusRequestEntityTooLarge, nil, []byte("too large"))
		} else {
			echoBody(stream)
		}
	})
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	var serving sync.WaitGroup
	defer serving.Wait()
	serving.Go(func() { server.ServeConnection(t.Context(), must(listener.Accept())) })
	transport := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 20_000, MaxReceiveBufferPerConnection: 70_000}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	client := must(transport.NewClientConn(t.Context(), "http", listener.Addr().String()))
	defer client.Close()

	var calls sync.WaitGroup
	for number := range 300 {
		calls.Go(func() {
			source := rand.NewChaCha8(sha256.Sum256([]byte(strconv.Itoa(number))))
			sent := make([]byte, rand.New(source).IntN(1<<(number%19)))
			must(source.Read(sent))
			request := must(http.NewRequestWithContext(t.Context(), http.MethodPut, "http://node/echo", bytes.NewReader(sent)))
			request.Header.Set("Call-Number", strconv.Itoa(number))
			expected, expectedNumber := sent, strconv.Itoa(number)
			switch {
			case number%7 == 0:
				request.URL.Path, expected, expectedNumber = "/unread", []byte("too large"), ""
			case number%7 == 1 && len(sent) > 0: // The client never ends an empty request that has trailers.
				request.ContentLength, request.Trailer = -1, http.Header{"Checksum": {"none"}}
			}
			response, err := client.RoundTrip(request)
			if err != nil {
				t.Errorf("call %d: %v", number, err)
				return
			}
			defer response.Body.Close()
			if number%7 == 2 {
				return
			}
			if actual := must(io.ReadAll(response.Body)); !bytes.Equal(actual, expected) || response.Header.Get("Call-Number") != expectedNumber {
				t.Errorf("call %d got headers %v and %d bytes, expected its own %d", number, response.Header, len(actual), len(expected))
			}
		})
	}
	calls.Wait()
}

// frameClient sends any frames. It must be used in a synctest bubble.
type frameClient struct {
	*http2.Framer
	socket net.Conn
	done   <-chan struct{}
	mutex  sync.Mutex
	// answered and resets describe what has arrived, by stream ID. A GOAWAY counts as a reset of stream 0.
	answered map[uint32]bool
	resets   map[uint32]http2.ErrCode
	// statuses holds the status of each header block, in order.
	statuses []string
}

func newFrameClient(stopping context.Context, t *testing.T, server *Server, settings ...http2.Setting) *frameClient {
	c := &frameClient{answered: map[uint32]bool{}, resets: map[uint32]http2.ErrCode{}}
	c.socket, c.done = connect(stopping, t, server)
	c.Framer = http2.NewFramer(c.socket, c.socket)
	c.ReadMetaHeaders = hpack.NewDecoder(headerTableSize, nil)
	go func() {
		for frame, err := c.ReadFrame(); err == nil; frame, err = c.ReadFrame() {
			c.mutex.Lock()
			switch frame := frame.(type) {
			case *http2.MetaHeadersFrame:
				c.statuses = append(c.statuses, frame.PseudoValue("status"))
			case *http2.DataFrame:
				c.answered[frame.StreamID] = frame.StreamEnded()
			case *http2.RSTStreamFrame:
				c.resets[frame.StreamID] = frame.ErrCode
			case *http2.GoAwayFrame:
				c.resets[0] = frame.ErrCode
			}
			c.mutex.Unlock()
		}
	}()
	must(io.WriteString(c.socket, http2.ClientPreface))
	_ = c.WriteSettings(settings...)
	return c
}

func (c *frameClient) startCall(id uint32, isComplete bool, fields ...hpack.HeaderField) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range append([]hpack.HeaderField{{Name: ":method", Value: "POST"}, {Name: ":path", Value: "/"}}, fields...) {
		_ = encoder.WriteField(field)
	}
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: isComplete})
}

// expectState takes "open", "answered" or the name of an error code.
func (c *frameClient) expectState(t *testing.T, id uint32, expected string) {
	t.Helper()
	synctest.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	actual := "open"
	if code, isReset := c.resets[id]; isReset {
		actual = code.String()
	} else if c.answered[id] {
		actual = "answered"
	}
	if actual != expected {
		t.Errorf("stream %d is %s, expected %s", id, actual, expected)
	}
}

func TestExpectedContinuePrecedesTheBody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, expectation := newFrameClient(t.Context(), t, newTestServer(t, 10, newDelayedHandler(0))), hpack.HeaderField{Name: "expect", Value: "100-Continue"}
		expectStatuses := func(expected ...string) {
			if synctest.Wait(); !slices.Equal(c.statuses, expected) {
				t.Errorf("the statuses are %v, expected %v", c.statuses, expected)
			}
		}
		c.startCall(1, false, expectation)
		expectStatuses("100")
		_ = c.WriteData(1, true, []byte("{}"))
		expectStatuses("100", "200")
		c.startCall(3, true, expectation)
		expectStatuses("100", "200", "200")
	})
}

func expectEnd(t *testing.T, done <-chan struct{}, timeout time.Duration) {
	t.Helper()
	select {
	case <-done:
	case <-time.After(timeout):
		t.Errorf("the connection is still served after %v", timeout)
	}
}

func newDelayedHandler(delay time.Duration) func(*Stream) {
	return func(stream *Stream) {
		time.Sleep(delay)
		stream.Respond(http.StatusOK, nil, []byte("{}"))
	}
}

func TestResetCallsCountUntilTheirHandlersEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newTestServer(t, 4, newDelayedHandler(time.Second))
		greedy, neighbor := newFrameClient(t.Context(), t, server), newFrameClient(t.Context(), t, server)
		for id := uint32(1); id < 9; id += 2 {
			greedy.startCall(id, true)
			_ = greedy.WriteRSTStream(id, http2.ErrCodeCancel)
		}
		greedy.startCall(9, true)
		greedy.expectState(t, 9, "REFUSED_STREAM")
		neighbor.startCall(1, true)
		time.Sleep(2 * time.Second)
		neighbor.expectState(t, 1, "answered")
		greedy.startCall(11, true)
		greedy.expectState(t, 11, "open")
	})
}

func TestRefusesStreamsBeyondTheAnnouncedLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newFrameClient(t.Context(), t, newTestServer(t, 10_000, newDelayedHandler(time.Second)))
		const excessID = 2*MaxStreamsPerConnection + 1
		for id := uint32(1); id <= excessID; id += 2 {
			client.startCall(id, false)
		}
		client.expectState(t, excessID-2, "open")
		client.expectState(t, excessID, "REFUSED_STREAM")
	})
}

func TestTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const handlerDelay = 3 * testTransferTimeout
		server := newTestServer(t, 100, newDelayedHandler(handlerDelay))
		client := newFrameClient(t.Context(), t, server, http2.Setting{ID: http2.SettingInitialWindowSize})
		const withoutBody, withoutWindow, longPoll = 1, 3, 5
		client.startCall(withoutBody, false)
		client.startCall(withoutWindow, true)
		client.startCall(longPoll, true)
		_ = client.WriteWindowUpdate(longPoll, 100)
		time.Sleep(handlerDelay + 2*testTransferTimeout)
		client.expectState(t, withoutBody, "CANCEL")
		client.expectState(t, withoutWindow, "CANCEL")
		client.expectState(t, longPoll, "answered")
		client.expectState(t, 0, "open")
		expectEnd(t, client.done, testIdleTimeout)
		client.expectState(t, 0, "NO_ERROR")
		if count := server.callCount.Load(); count != 0 {
			t.Errorf("callCount is %d after the connection's end", count)
		}
	})
}

func TestDropsClientThatSendsPingsAndDoesNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, done := connect(t.Context(), t, newTestServer(t, 100, echoBody))
		must(socket.Read(make([]byte, 1024)))
		must(io.WriteString(socket, http2.ClientPreface))
		go func() {
			for framer := http2.NewFramer(socket, nil); framer.WritePing(false, [8]byte{}) == nil; {
				continue
			}
		}()
		expectEnd(t, done, 2*testTransferTimeout)
	})
}

func TestResetsUnreadBodyOnlyAfterItsResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newFrameClient(t.Context(), t, newTestServer(t, 100, newDelayedHandler(0)))
		client.startCall(1, false)
		_ = client.WriteData(1, false, make([]byte, maxFrameSize))
		client.expectState(t, 1, "answered")
		time.Sleep(time.Second)
		client.expectState(t, 1, "NO_ERROR")
	})
}

func TestShutdownAnswersRunningCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stopping, stop := context.WithCancel(t.Context())
		client := newFrameClient(stopping, t, newTestServer(t, 100, newDelayedHandler(time.Second)))
		client.startCall(1, true)
		client.expectState(t, 1, "open")
		stop()
		client.expectState(t, 0, "NO_ERROR")
		client.startCall(3, true)
		client.expectState(t, 3, "REFUSED_STREAM")
		expectEnd(t, client.done, 2*time.Second)
		client.expectState(t, 1, "answered")
	})
}

func TestProtocolViolations(t *testing.T) {
	for name, test := range map[string]struct {
		send     func(*frameClient)
		streamID uint32
		expected string
	}{
		"even stream ID":  {func(c *frameClient) { c.startCall(2, true) }, 0, "PROTOCOL_ERROR"},
		"large frame":     {func(c *frameClient) { _ = c.WriteData(1, true, make([]byte, maxFrameSize+1)) }, 0, "FRAME_SIZE_ERROR"},
		"window overflow": {func(c *frameClient) { _ = c.WriteWindowUpdate(0, maxWindowSize) }, 0, "FLOW_CONTROL_ERROR"},
		"short body":      {func(c *frameClient) { c.startCall(1, true, hpack.HeaderField{Name: "content-length", Value: "5"}) }, 1, "PROTOCOL_ERROR"},
		"negative length": {func(c *frameClient) { c.startCall(1, true, hpack.HeaderField{Name: "content-length", Value: "-1"}) }, 1, "PROTOCOL_ERROR"},
		"data after the end": {func(c *frameClient) {
			c.startCall(1, true)
			_ = c.WriteData(1, true, []byte("x"))
		}, 1, "STREAM_CLOSED"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client := newFrameClient(t.Context(), t, newTestServer(t, 100, newDelayedHandler(time.Second)))
				test.send(client)
				client.expectState(t, test.streamID, test.expected)
			})
		})
	}
}

// Random frames on a few streams must neither crash the server nor leave a call behind.
func TestRandomFramesLeakNoCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newTestServer(t, 100, echoBody)
		for seed := range uint64(200) {
			random := rand.New(rand.NewPCG(seed, 0))
			client := newFrameClient(t.Context(), t, server)
			for step := range uint32(60) {
				switch id := 1 + 2*(step/8+random.Uint32N(2)); random.IntN(9) {
				case 0, 1:
					client.startCall(id, random.IntN(4) == 0)
				case 2:
					_ = client.WriteRSTStream(id, http2.ErrCodeCancel)
				case 3:
					_ = client.WriteWindowUpdate(id*random.Uint32N(2), 1+random.Uint32N(9000))
				case 4:
					_ = client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: random.Uint32N(9000)})
				default:
					_ = client.WriteData(id, random.IntN(4) == 0, make([]byte, random.IntN(maxFrameSize)))
				}
			}
			_ = client.socket.Close()
			if expectEnd(t, client.done, time.Second); server.callCount.Load() != 0 {
				t.Fatalf("seed %d: callCount is %d", seed, server.callCount.Load())
			}
		}
	})
}
