package fork

import (
	"crypto/ed25519"
	"testing"

	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
)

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

func TestHeadOfAMissedRecoveryIsAConflict(t *testing.T) {
	for _, test := range []struct {
		ownRecoveryIndex, peerRecoveryIndex uint64
		isRecoveryUnknown, expectsBlock     bool
	}{{0, 3, false, true}, {0, 4, false, false}, {3, 3, false, false}, {0, 3, true, false}} {
		c := newTestCluster(t)
		n := c.nodes[1]
		n.log, n.status.RecoveryIndex, n.status.IsRecoveryUnknown = "abc", test.ownRecoveryIndex, test.isRecoveryUnknown
		n.advance()
		for _, operator := range []cluster.Operator{2, 3} {
			head := peerproto.SignedHead{Operator: operator, RecoveryIndex: test.peerRecoveryIndex, Index: 100}
			head.Signature = [64]byte(ed25519.Sign(deriveIdentity(operator), head.AppendStatement(nil, c.scope.Cluster, 0)))
			n.HandleHeads(peers.Link{Peer: cluster.NewNodeID(operator, 1)}, &peerproto.Heads{Head: head})
		}
		if n.IsBlocked() != test.expectsBlock {
			t.Errorf("%+v: IsBlocked = %t", test, n.IsBlocked())
		}
	}
}

func TestConflictOfAnEarlierRecoveryOnlyRaisesAnAlarm(t *testing.T) {
	c := newTestCluster(t)
	n := c.nodes[1]
	n.log, n.status.RecoveryIndex = "abcd", 4
	n.advance()
	n.receiveHead(2, "ab")
	c.require(len(n.config.Alarms.GetAll()) == 0, "a lagging replica raised an alarm")
	n.receiveHead(2, "ax")
	n.receiveHead(3, "ax")
	alarms := n.config.Alarms.GetAll()
	c.require(len(alarms) > 0 && alarms[0].Kind == alarm.HeadConflict && !n.IsBlocked(), "expected an alarm and no block")
}

func TestHeadConflictsUntilItsHashIsLoaded(t *testing.T) {
	for peerLog, isOnLog := range map[string]bool{"ab": true, "ax": false} {
		c := newTestCluster(t)
		n := c.nodes[1]
		n.log, n.lastUnloadedIndex = "abc", 2
		n.receiveHead(2, peerLog)
		n.receiveHead(3, peerLog)
		isReleased := n.addApplied()
		n.advance()
		c.require(!*isReleased && !n.IsBlocked(), "a head was judged before its hash was loaded")
		n.lastUnloadedIndex = 0
		if n.advance(); *isReleased != isOnLog || n.IsBlocked() == isOnLog {
			t.Errorf("after heads of log %q, the item's release is %t and IsBlocked is %t", peerLog, *isReleased, n.IsBlocked())
		}
	}
}
