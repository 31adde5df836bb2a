package server

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/valyala/fasthttp"
)

func TestTimeoutOfAnUnusedConnectionIsNoFinalError(t *testing.T) {
	s := &Server{config: Config{Logger: slog.New(slog.DiscardHandler)}}
	s.initializeHTTP()
	s.http.ReadTimeout = time.Millisecond
	client, connection := net.Pipe()
	defer client.Close()
	go func() { _ = s.http.ServeConn(connection) }()
	answer, err := http.ReadResponse(bufio.NewReader(client), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("status is %d, expected 503", answer.StatusCode)
	}
}

func TestEarlyAnswersAreWrittenAfterAnIdlePeriod(t *testing.T) {
	const start = "GET /healthz HTTP/1.1\r\nHost: node\r\n"
	for expected, rest := range map[int]string{
		http.StatusContinue:                    "Expect: 100-continue\r\nContent-Length: 1\r\n\r\n",
		http.StatusRequestHeaderFieldsTooLarge: "Padding: " + strings.Repeat("x", maxHeaderSize),
		http.StatusServiceUnavailable:          "",
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &Server{config: Config{Logger: slog.New(slog.DiscardHandler)}}
			s.initializeHTTP()
			s.http.Handler, s.http.NoDefaultDate = func(*fasthttp.RequestCtx) {}, true
			client, connection := net.Pipe()
			defer client.Close()
			go func() { _ = s.http.ServeConn(connection) }()
			expectStatus := func(request string, status int) {
				go func() { _, _ = io.WriteString(client, request) }()
				answer, err := http.ReadResponse(bufio.NewReader(client), nil)
				if err != nil {
					t.Fatalf("expected status %d: %v", status, err)
				}
				if _ = answer.Body.Close(); answer.StatusCode != status {
					t.Errorf("status is %d, expected %d", answer.StatusCode, status)
				}
			}
			expectStatus(start+"\r\n", http.StatusOK)
			time.Sleep(2 * transferTimeout)
			expectStatus(start+rest, expected)
		})
	}
}
