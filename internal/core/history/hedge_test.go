package history

import "testing"

func TestUrgentLoadAsksPeersWhileTheOwnStoreHangs(t *testing.T) {
	c := newEvictedCluster(3)
	r, key := c.replicas[0], makeEventKey(1, 1)
	c.runTicks(1)
	r.restart()
	r.Tick(c.now)
	var hungTasks []func()
	// The header's load is followed by the page's.
	for range 2 {
		r.Prefetch(key)
		hungTasks, c.tasks = append(hungTasks, c.tasks...), nil
		for end := c.now + urgentHedgeDelay; c.now < end; c.now += urgentHedgeDelay / 5 {
			if r.Tick(c.now); len(c.tasks) > 0 {
				t.Fatal("the load asked a peer before urgentHedgeDelay")
			}
		}
		r.Tick(c.now)
		for range len(c.tasks) + 4 { // The hedge, and a read and a reply for each peer.
			if len(c.tasks) > 0 {
				task := c.tasks[0]
				c.tasks = c.tasks[1:]
				task()
			}
		}
	}
	if _, exists, err := r.Get(key); !exists || err != nil {
		t.Fatalf("Get reports exists = %v and error %v, expected the record from a peer", exists, err)
	}
	c.tasks = append(c.tasks, hungTasks...)
	if c.runTasks(); r.runningCount != 0 || len(r.unhedgedLoads) > 0 {
		t.Errorf("%d loads count as running and %d await a hedge, expected none", r.runningCount, len(r.unhedgedLoads))
	}
}
