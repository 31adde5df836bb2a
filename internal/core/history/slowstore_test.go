package history

import "testing"

func TestCallsLoadAsksPeersWhileTheOwnStoreIsSlow(t *testing.T) {
	c := newEvictedCluster(3)
	r, key := c.replicas[0], makeEventKey(1, 1)
	c.runTicks(1)
	r.restart()
	r.Tick(c.now)
	_, _, _ = r.Get(key)
	for range 2 { // The header's load is followed by the page's.
		c.tasks = nil // The own store does not answer in time.
		c.now += urgentHedgeDelay
		if r.Tick(c.now); len(c.tasks) > 0 {
			t.Fatal("a call's load asked a peer as early as an urgent one")
		}
		c.now += 2 * urgentHedgeDelay
		for r.Tick(c.now); len(c.tasks) > 0 && len(r.unhedgedLoads) == 0; {
			task := c.tasks[0]
			c.tasks = c.tasks[1:]
			task()
		}
	}
	if _, exists, err := r.Get(key); !exists || err != nil {
		t.Errorf("Get reports exists = %v and error %v, expected the record from a peer", exists, err)
	}
}
