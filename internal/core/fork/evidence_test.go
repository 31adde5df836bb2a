package fork

import "testing"

// unreadableLog fails at its first read of a stored hash, as a ledger does after a disk error.
type unreadableLog struct {
	*testNode
	hasFailed bool
}

func (l *unreadableLog) HasHead(uint64, [32]byte) bool {
	l.hasFailed = true
	return false
}

func (l *unreadableLog) GetComparableHead() (index uint64, hash [32]byte) {
	if l.hasFailed {
		return 0, hash
	}
	return l.testNode.GetComparableHead()
}

func TestFailedReadIsNoConflict(t *testing.T) {
	c := newTestCluster(t)
	n := c.nodes[1]
	log := &unreadableLog{testNode: n}
	n.log, n.config.Log = "abc", log
	n.receiveHead(2, "ab")
	c.require(log.hasFailed, "no hash was read")
	if alarms := n.config.Alarms.GetAll(); len(alarms) > 0 {
		t.Errorf("alarms = %v, expected none", alarms)
	}
}
