package history

import "testing"

func TestWriteErrorLastsOnlyWhileASegmentAwaitsItsWrite(t *testing.T) {
	c := newTestCluster(1, 1)
	r := c.replicas[0]
	c.applyEntries(300)
	r.store.WriteErr = errStoreDown
	for range 600 {
		if c.runTicks(1); r.GetStoreError() == nil {
			t.Fatalf("no error at %v, although every eviction fails", c.now)
		}
	}
	r.Tick(c.now + 2*storeRetryDelay) // The replica has left the node, so nothing calls Maintain.
	if err := r.GetStoreError(); err != nil {
		t.Errorf("the error %q outlasts the replica", err)
	}
}
