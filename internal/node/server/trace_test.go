package server

import (
	"bytes"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
)

func TestServerTimingSurvivesForwarding(t *testing.T) {
	decoder := codec.NewDecoder(appendReply(nil, 1, &response{status: http.StatusOK, timing: timing{leader: 131 * time.Millisecond, queue: 7 * time.Millisecond}}))
	readMessageHeader(&decoder)
	answer := readReply(&decoder)
	answer.timing.total = 1300290 * time.Microsecond
	if header, expected := answer.timing.formatHeader(), "total;dur=1300.2, leader;dur=131.0, queue;dur=7.0"; header != expected {
		t.Errorf("the header is %q, expected %q", header, expected)
	}
}

type lockedBuffer struct {
	sync.Mutex
	text bytes.Buffer
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.Lock()
	defer b.Unlock()
	return b.text.Write(data)
}

func TestSlowCallsAreLoggedAtALimitedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const traceparent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"
		var log lockedBuffer
		s := New(Config{Manifest: &cluster.Manifest{ShardCount: 1}, Logger: slog.New(slog.NewTextHandler(&log, nil))})
		endCalls := func(count int, target, header string, duration time.Duration) {
			for range count {
				s.logIfSlow(&call{routeIndex: paymentRoute, target: target, traceparent: header}, &response{timing: timing{total: duration}})
			}
		}
		endCalls(1, "/fast", traceparent, slowCallDuration-1)
		endCalls(100, "/untraced", "forged\nline", slowCallDuration)
		endCalls(1, "/traced", traceparent, slowCallDuration)
		time.Sleep(time.Second + 1)
		endCalls(1, "/later", "", slowCallDuration)
		time.Sleep(time.Second + 1)
		log.Lock()
		defer log.Unlock()
		for text, expected := range map[string]int{"/fast": 0, "/untraced": maxSlowCallLines, "forged": 0, "/traced": 1, traceparent: 1, "/later": 1} {
			if count := strings.Count(log.text.String(), text); count != expected {
				t.Errorf("the log has %q %d times, expected %d", text, count, expected)
			}
		}
	})
}
