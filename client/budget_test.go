package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/api"
)

func TestBudgetServesBothEndsOfItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var budget retryBudget
		var grants []<-chan struct{}
		for range maxBudget + 1000 {
			granted, withdraw := budget.requestAttempt()
			defer withdraw()
			grants = append(grants, granted)
		}
		time.Sleep(3 * probeInterval)
		for name, granted := range map[string]<-chan struct{}{"oldest": grants[maxBudget], "newest": grants[len(grants)-1]} {
			select {
			case <-granted:
			default:
				t.Errorf("the %s waiter has no attempt after three intervals", name)
			}
		}
	})
}

func TestTransferIsHedgedOnlyWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := newClient(Config{URLs: []string{"https://node.invalid"}})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		e, target := &execution{client: c}, c.router.nodes[0]
		download := &attempt{node: target, startedAt: time.Now(), request: &call{}}
		upload := &attempt{node: target, startedAt: time.Now(), request: &call{body: make([]byte, 1<<20)}}
		c.router.recordAnswer(target)
		if e.running = []*attempt{upload}; !e.isProgressing(upload) {
			t.Fatal("an upload to a live node is hedged")
		}
		for range maxConcurrentAttempts - 1 {
			if _ = e.downloads.recordProgress(target, progressSize, time.Now()); e.isProgressing(download) {
				t.Fatal("a download is not hedged before it has been compared with two others")
			}
			other := new(node)
			_ = e.downloads.recordProgress(other, progressSize, time.Now())
			e.downloads.recordEnd(other)
		}
		for count := range 15 {
			_ = e.downloads.recordProgress(target, (count+2)*progressSize, time.Now())
			time.Sleep(stallTimeout / 2)
			c.router.recordAnswer(target) // The node needs no probe.
			if !e.isProgressing(download) || !e.isProgressing(upload) {
				t.Fatalf("a transfer is hedged after %s", time.Since(upload.startedAt))
			}
		}
		if time.Sleep(maxUploadTime); e.isProgressing(download) || e.isProgressing(upload) {
			t.Error("a stalled transfer is not hedged")
		}
	})
}

func TestPageLimitFollowsTheLink(t *testing.T) {
	for elapsed, expected := range map[time.Duration]int{0: api.MaxPageSize, 2 * time.Second: 250, time.Minute: api.DefaultPageSize} {
		if actual := computePageLimit(100, elapsed); actual != expected {
			t.Errorf("the limit after 100 items in %s is %d, expected %d", elapsed, actual, expected)
		}
	}
}

func TestPaymentSetsNoTimerWhileItsHedgeWaitsForTheBudget(t *testing.T) {
	paymentIDs := []string{"acme", "travel", "order"}
	for name, test := range map[string]struct {
		request      *call
		expectsTimer bool
	}{
		"payment":   {&call{ids: paymentIDs}, false},
		"long poll": {&call{ids: paymentIDs, hold: time.Second}, true},
		"list":      {&call{ids: paymentIDs[:1]}, true},
	} {
		c, err := newClient(Config{URLs: []string{"https://node1.invalid", "https://node2.invalid"}, Key: GenerateKey()})
		if err != nil {
			t.Fatal(err)
		}
		e := &execution{client: c, request: test.request, budgets: new(shardBudgets), timer: time.NewTimer(time.Hour)}
		e.running = []*attempt{{node: c.router.nodes[0], request: test.request}}
		e.timer.Stop()
		if e.requestAttempt(); e.timer.Stop() != test.expectsTimer {
			t.Errorf("%s: the timer is set: %t, expected %t", name, !test.expectsTimer, test.expectsTimer)
		}
	}
}
