package connlimit

import "testing"

func TestSearchVisitsAnActiveConnectionOnlyOnce(t *testing.T) {
	l := newFullListener(t, 5)
	bounded := l.Listener.(*boundedListener)
	if bounded.findLongestIdleLocked() != nil || bounded.idle.Len() != 0 {
		t.Errorf("the next search visits %d active connections, expected 0", bounded.idle.Len())
	}
	SetIdle(l.servers[3], true)
	l.connect()
	if l.expectClosed(3); bounded.idle.Len() != 0 {
		t.Error("a closed connection is still in the idle list")
	}
}
