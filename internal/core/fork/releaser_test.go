package fork

import (
	"crypto/ed25519"
	"crypto/sha256"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/core/secrets"
)

// testCluster delivers messages only when a test says so. Operator i's first node is nodes[i].
type testCluster struct {
	*testing.T
	scope replica.Scope
	first *clustertest.Epoch
	// chains holds those of the first key epoch and of its successor.
	chains   [2]*cluster.ManifestChain
	nodes    map[int]*testNode
	all      []*testNode
	inFlight []testMessage
	// isLost, if set, selects the messages that never arrive.
	isLost func(from, to *testNode) bool
}

type testMessage struct {
	from, to *testNode
	*peerproto.Heads
}

// testNode is a Releaser with its whole environment. Each letter of log is an applied entry.
// The entry P has the certificate of the second key epoch, and S is the switch.
type testNode struct {
	*Releaser
	cluster   *testCluster
	id        cluster.NodeID
	log       string
	status    replica.Status
	silent    cluster.OperatorSet
	activated *secrets.Credentials
	// lastUnloadedIndex ends the hashes that are in a history segment and not in memory.
	lastUnloadedIndex uint64

	saved, durable                              []byte
	isDiskStalled, hasSibling, isDepartedSilent bool
	// unsyncedCount is the number of applied entries above the durable commit index.
	unsyncedCount uint64
}

func deriveIdentity(operator cluster.Operator) ed25519.PrivateKey {
	return clustertest.NewFirstEpoch().Identities[operator-1]
}

// newTestCluster returns five started nodes with the log "a".
func newTestCluster(t *testing.T) *testCluster {
	c := &testCluster{T: t, first: clustertest.NewFirstEpoch(), nodes: map[int]*testNode{}}
	c.chains[0] = c.first.BuildChain()
	for operator := range cluster.AllOperators.All() {
		c.nodes[int(operator)] = c.addNode(cluster.NewNodeID(operator, 1), replica.Status{IsVoter: true})
	}
	c.runTicks(1)
	return c
}

func (c *testCluster) addNode(id cluster.NodeID, status replica.Status) *testNode {
	n := &testNode{cluster: c, id: id, log: "a", status: status}
	n.activated = &secrets.Credentials{Manifests: c.chains[0], Manifest: c.chains[0].GetFirst(), Identity: c.first.Identities[id.Operator()-1]}
	c.all = append(c.all, n)
	n.restart()
	return n
}

func (n *testNode) restart() {
	var err error
	n.saved, n.status.Commit = n.durable, uint64(len(n.log))
	n.Releaser, err = NewReleaser(Config{
		Scope: n.cluster.scope, Self: n.id.Operator(), Log: n, Host: n, Store: n, Network: n,
		Alarms: alarm.NewList(slog.New(slog.DiscardHandler)),
	}, &n.status)
	if err != nil {
		n.cluster.Fatal(err)
	}
}

func (n *testNode) GetComparableHead() (uint64, [32]byte) {
	return uint64(len(n.log)), sha256.Sum256([]byte(n.log))
}

func (n *testNode) LoadHash(index uint64) bool { return index == 0 || index > n.lastUnloadedIndex }

func (n *testNode) HasHead(index uint64, hash [32]byte) bool {
	return hash == sha256.Sum256([]byte(n.log[:index]))
}

func (n *testNode) HasSiblingReplica() bool                 { return n.hasSibling }
func (n *testNode) GetSilentOperators() cluster.OperatorSet { return n.silent }
func (n *testNode) GetHostState() []byte                    { return n.saved }
func (n *testNode) SaveHostState(state []byte)              { n.saved = state }
func (n *testNode) SaveCommit(uint64)                       {}
func (n *testNode) GetDurableCommit() uint64                { return uint64(len(n.log)) - n.unsyncedCount }
func (n *testNode) IsHostStateDurable() bool                { return slices.Equal(n.saved, n.durable) }

func (n *testNode) ListPeerNodes() (ids []cluster.NodeID) {
	for _, other := range n.cluster.all {
		if other != n {
			ids = append(ids, other.id)
		}
	}
	return ids
}

func (n *testNode) Send(to cluster.NodeID, _ cluster.Shard, message peerproto.Message) {
	n.sendTo(message.(*peerproto.Heads), func(other *testNode) bool { return other.id == to && !n.isDeparted(other) })
}

func (n *testNode) SendToDeparted(message *peerproto.Heads) { n.sendTo(message, n.isDeparted) }

func (n *testNode) isDeparted(other *testNode) bool {
	return n.activated.Manifests.HasDeparted(other.id.Operator(), other.activated.Manifest.Epoch)
}

func (n *testNode) sendTo(message *peerproto.Heads, isRecipient func(*testNode) bool) {
	c := n.cluster
	for _, other := range c.all {
		if isRecipient(other) && (c.isLost == nil || !c.isLost(n, other)) {
			c.inFlight = append(c.inFlight, testMessage{n, other, message})
		}
	}
}

func (n *testNode) IsDepartedSilent() bool               { return n.isDepartedSilent }
func (n *testNode) GetCredentials() *secrets.Credentials { return n.activated }
func (n *testNode) GetManifests() *cluster.ManifestChain {
	return n.cluster.chains[strings.Count(n.log, "S")]
}
func (n *testNode) GetCertifiedManifests() *cluster.ManifestChain {
	return n.cluster.chains[strings.Count(n.log, "P")]
}

func (n *testNode) advance() {
	if n.status.Applied = uint64(len(n.log)); !n.isDiskStalled {
		n.durable = n.saved
	}
	n.Advance(&n.status)
}

// deliverMessages runs all nodes until no message is left.
func (c *testCluster) deliverMessages() {
	for isIdle := false; !isIdle; isIdle = len(c.inFlight) == 0 {
		messages := c.inFlight
		c.inFlight = nil
		for _, message := range messages {
			message.to.HandleHeads(peers.Link{Peer: message.from.id, KeyEpoch: message.from.activated.Manifest.Epoch}, message.Heads)
		}
		for _, n := range c.all {
			n.advance()
		}
	}
}

func (c *testCluster) runTicks(count int) {
	for c.deliverMessages(); count > 0; count-- {
		for _, n := range c.all {
			n.Tick()
		}
		c.deliverMessages()
	}
}

// isolate loses all messages from and to nodes.
func (c *testCluster) isolate(nodes ...*testNode) {
	c.isLost = func(from, to *testNode) bool { return slices.Contains(nodes, from) || slices.Contains(nodes, to) }
}

func (c *testCluster) setLogs(logs ...string) {
	for i, log := range logs {
		c.nodes[i+1].log = log
	}
}

func (c *testCluster) signHead(operator cluster.Operator, log string) peerproto.SignedHead {
	head := peerproto.SignedHead{Operator: operator, Index: uint64(len(log)), Hash: sha256.Sum256([]byte(log))}
	head.Signature = [64]byte(ed25519.Sign(deriveIdentity(operator), head.AppendStatement(nil, c.scope.Cluster, 0)))
	return head
}

// receiveHead gives n the head of log from operator.
func (n *testNode) receiveHead(operator cluster.Operator, log string, certificate ...peerproto.SignedHead) {
	n.HandleHeads(peers.Link{Peer: cluster.NewNodeID(operator, 1)}, &peerproto.Heads{Head: n.cluster.signHead(operator, log), Certificate: certificate})
}

// addApplied and addForkChecked add an item, and return whether it has been released.
func (n *testNode) addApplied() *bool {
	isReleased := new(bool)
	n.ReleaseApplied(1, func() { *isReleased = true })
	return isReleased
}

func (n *testNode) addForkChecked() *bool {
	isReleased := new(bool)
	n.ReleaseAfterForkCheck(1, uint64(len(n.log)), func() { *isReleased = true })
	return isReleased
}

func (c *testCluster) require(condition bool, failure string) {
	if c.Helper(); !condition {
		c.Fatal(failure)
	}
}

func TestForkCheckNeedsThreeVerifiedHeadsOnTheLog(t *testing.T) {
	c := newTestCluster(t)
	c.setLogs("ax", "ax", "a", "a", "ay")
	n := c.nodes[1]
	forged := c.signHead(4, "ax")
	forged.Signature[0]++
	n.HandleHeads(peers.Link{Peer: c.nodes[4].id}, &peerproto.Heads{Head: forged})
	isReleased := n.addForkChecked()
	c.runTicks(2 * TimeoutTicks)
	c.require(!*isReleased, "two heads, a forged one and one of another log passed the fork check")
	n.HandleHeads(peers.Link{Peer: c.nodes[5].id}, &peerproto.Heads{Head: c.signHead(2, "ax")})
	c.deliverMessages()
	c.require(!*isReleased, "one operator's head counted for another that relayed it")
	c.nodes[3].log = "ax"
	c.deliverMessages()
	c.require(*isReleased, "the third head and two answers did not clear the index at once")
}

func TestForkCheckWaitsForTheOtherTwo(t *testing.T) {
	for silent, expectedTicks := range map[cluster.OperatorSet]int{
		0: TimeoutTicks + 1, cluster.NewOperatorSet(4): TimeoutTicks + 1, cluster.NewOperatorSet(4, 5): 0,
	} {
		c := newTestCluster(t)
		c.setLogs("ax", "ax", "ax")
		c.isolate(c.nodes[4], c.nodes[5])
		n := c.nodes[1]
		n.silent = silent
		isReleased, tickCount := n.addForkChecked(), 0
		for c.deliverMessages(); !*isReleased && tickCount <= expectedTicks; tickCount++ {
			// Neither an answer to a query of an earlier start nor an unasked head counts.
			n.HandleHeads(peers.Link{Peer: c.nodes[5].id}, &peerproto.Heads{Head: c.signHead(5, "a"), Answer: 1 << 60})
			c.runTicks(1)
		}
		if tickCount != expectedTicks {
			t.Errorf("with operators %05b silent, the fork check took %d ticks, expected %d", silent, tickCount, expectedTicks)
		}
	}
}

// measureForkCheck appends an entry at the first three operators, and returns the ticks that operator 1's fork check takes.
func (c *testCluster) measureForkCheck() (tickCount int) {
	log := c.nodes[1].log + "x"
	c.setLogs(log, log, log)
	for isReleased := c.nodes[1].addForkChecked(); !*isReleased; tickCount++ {
		c.runTicks(1)
	}
	return tickCount
}

func TestLateOperatorIsAwaitedAgainAfterATimelyAnswer(t *testing.T) {
	c := newTestCluster(t)
	n, slow := c.nodes[1], c.nodes[5]
	c.isolate(slow)
	c.require(c.measureForkCheck() > TimeoutTicks, "the first fork check did not wait")
	for _, answerTicks := range []int{TimeoutTicks + 1, TimeoutTicks} {
		c.require(c.measureForkCheck() == 1, "the fork check waited for a late operator")
		query := n.lastQuery
		c.runTicks(answerTicks)
		n.HandleHeads(peers.Link{Peer: slow.id}, &peerproto.Heads{Head: c.signHead(5, "a"), Answer: query})
	}
	c.require(c.measureForkCheck() > TimeoutTicks, "the fork check did not wait after an answer within Timeout")
	c.isolate()
	c.runTicks(retryTicks)
	c.isolate(slow)
	c.require(c.measureForkCheck() > TimeoutTicks, "an idle replica did not notice that the link had recovered")
}

// Operator 1 supports both sides, and only operators 3 and 4 connect them.
func TestCertificatesStopOneOfTwoLinkedOperators(t *testing.T) {
	for _, isSimultaneous := range []bool{false, true} {
		c := newTestCluster(t)
		c.setLogs("a", "ax", "ax", "ay", "ay")
		c.isLost = func(from, to *testNode) bool {
			low, high := min(from.id, to.id).Operator(), max(from.id, to.id).Operator()
			return low == 1 || high != low+1
		}
		c.nodes[3].receiveHead(1, "ax")
		c.nodes[4].receiveHead(1, "ay")
		isFirstReleased := c.nodes[3].addForkChecked()
		if !isSimultaneous {
			c.runTicks(TimeoutTicks + 1)
			c.require(*isFirstReleased, "one conflicting operator stopped the first side")
		}
		isSecondReleased := c.nodes[4].addForkChecked()
		c.runTicks(TimeoutTicks + 1)
		c.require(!*isFirstReleased || !*isSecondReleased, "both sides released")
	}
}

// Operators 1 and 2 are dishonest. The other two have just signed a head, and then release on another log.
func TestAnswerCarriesTheCurrentHead(t *testing.T) {
	c := newTestCluster(t)
	c.isolate(c.nodes[1], c.nodes[2])
	c.setLogs("a", "a", "ab", "ab", "ab")
	c.nodes[4].HandleConnect(5)
	c.nodes[5].HandleConnect(4)
	c.deliverMessages()
	c.setLogs("a", "a", "abx", "aby", "aby")
	c.require(*c.nodes[4].addApplied() && *c.nodes[5].addApplied(), "the applied level needed a message")
	c.nodes[3].receiveHead(1, "abx")
	c.nodes[3].receiveHead(2, "abx")
	isReleased := c.nodes[3].addForkChecked()
	c.runTicks(2 * TimeoutTicks)
	c.require(!*isReleased, "a stale answer cleared the index")
}

func TestItemWaitsForTheHeadsKnownWhenItBecameDue(t *testing.T) {
	for _, laterLog := range []string{"ax", "ay"} {
		c := newTestCluster(t)
		n := c.nodes[1]
		c.isolate(n)
		n.receiveHead(2, "ax")
		c.require(*n.addApplied(), "one head ahead delayed an item")
		n.receiveHead(3, "ax")
		n.receiveHead(3, "a") // A reordered message retracts nothing.
		isReleased := n.addApplied()
		c.runTicks(1)
		c.require(!*isReleased, "two heads ahead did not delay an item")
		n.receiveHead(2, laterLog+"z")
		n.receiveHead(3, laterLog+"z")
		n.log = laterLog
		c.runTicks(1)
		c.require(*isReleased == (laterLog == "ax") && n.IsBlocked() != *isReleased, "the item does not follow the heads that it waited for")
	}
}

func TestOnlyVerifiedHeadsOfTwoOperatorsBlock(t *testing.T) {
	c := newTestCluster(t)
	n, own := c.nodes[1], c.signHead(2, "y")
	forged := own
	forged.Operator = 3
	n.receiveHead(2, "y", own, own, forged)
	c.require(*n.addApplied() && n.config.Alarms.GetAll()[0].Kind == alarm.HeadConflict, "one conflicting operator must raise an alarm and stop nothing")
	n.receiveHead(4, "a", own, own, c.signHead(3, "y"))
	c.require(n.IsBlocked(), "two conflicting heads in a certificate did not block the replica")
	n.advance()
	n.restart()
	c.require(n.IsBlocked(), "the block was not stored at once")
}

func TestBlockLastsUntilARecovery(t *testing.T) {
	c := newTestCluster(t)
	n := c.nodes[1]
	n.log = "ax"
	wasWaiting := n.addForkChecked()
	for _, log := range []string{"y", "ax"} {
		n.receiveHead(2, log)
		n.receiveHead(3, log)
	}
	c.runTicks(2 * TimeoutTicks)
	c.require(!*wasWaiting, "the conflicting operators' later heads lifted the block")
	n.restart()
	isReleased := n.addApplied()
	c.runTicks(2 * TimeoutTicks)
	c.require(!*isReleased && !*n.addApplied(), "a restart lifted the block")
	n.status.RecoveryIndex = 1
	c.runTicks(2 * TimeoutTicks)
	n.receiveHead(2, "y")
	n.receiveHead(3, "y")
	c.require(*n.addApplied(), "a block or a head outlasted its recovery")
}

// The periodic write of a certificate would store the block too.
func TestBlockIsStoredWithoutACertificate(t *testing.T) {
	c := newTestCluster(t)
	n := c.nodes[1]
	n.receiveHead(2, "y")
	n.receiveHead(3, "y")
	c.runTicks(1)
	n.restart()
	c.require(n.IsBlocked(), "a restart lifted the block")
}

func TestRestartRecoversOwnAndPeersCertificates(t *testing.T) {
	c := newTestCluster(t)
	c.setLogs("ax", "ax", "ax")
	holder, n := c.nodes[3], c.nodes[4]
	holder.addForkChecked()
	c.runTicks(saveTicks + 1)
	c.isolate(c.nodes[1], c.nodes[2])
	holder.restart()
	n.restart()
	n.log = "ay"
	isReleased := n.addApplied()
	c.runTicks(2 * TimeoutTicks)
	c.require(!*isReleased, "a restart made the replica forget a certificate")
	c.require(*holder.addApplied(), "the wait after a start does not end without two operators")
}

func TestReplicaIsSilentDuringItsReplay(t *testing.T) {
	c := newTestCluster(t)
	n := c.nodes[1]
	n.log = "ax"
	n.restart()
	n.log = "a"
	n.HandleHeads(peers.Link{Peer: c.nodes[2].id}, &peerproto.Heads{Head: c.signHead(2, "a"), Query: 1})
	n.advance()
	c.require(len(c.inFlight) == 0, "the replica sent a head below one that it had applied")
}

func TestLogWithoutHashesReleasesNothing(t *testing.T) {
	c := newTestCluster(t)
	n := c.nodes[1]
	n.log = ""
	c.isolate(n)
	n.restart()
	isReleased := n.addApplied()
	c.runTicks(2 * TimeoutTicks)
	c.require(!*isReleased, "a replica without a comparable head released an item")
}

func TestEmptyReplicaNeedsThreeOperatorsOnItsLog(t *testing.T) {
	c := newTestCluster(t)
	c.setLogs("ax", "ax", "ax", "ay", "ax")
	n := c.nodes[1]
	c.isolate(c.nodes[5])
	n.durable, n.status.IsVoter = nil, false
	n.restart()
	c.runTicks(1)
	n.status.IsVoter = true
	n.restart()
	isReleased := n.addApplied()
	c.runTicks(2 * TimeoutTicks)
	c.require(!*isReleased && !*n.addApplied(), "two agreeing operators admitted the replica")
	c.isolate()
	c.runTicks(2 * retryTicks)
	c.require(*isReleased, "three agreeing operators did not admit the replica")
}

// startMove makes a second node the voter of operator 1, without telling the first.
func (c *testCluster) startMove() (predecessor, successor *testNode) {
	predecessor, successor = c.nodes[1], c.addNode(cluster.NewNodeID(1, 2), replica.Status{})
	predecessor.hasSibling, successor.hasSibling, successor.status.IsVoter = true, true, true
	c.runTicks(2 * TimeoutTicks)
	return predecessor, successor
}

func TestOneReplicaOfAnOperatorActsAtATime(t *testing.T) {
	c := newTestCluster(t)
	senders := map[cluster.NodeID]bool{}
	c.isLost = func(from, to *testNode) bool {
		senders[from.id] = senders[from.id] || to.id.Operator() != 1
		return false
	}
	predecessor, successor := c.startMove()
	c.runTicks(announceTicks)
	c.require(predecessor.IsAdmitted() && !successor.IsAdmitted() && !senders[successor.id], "the successor acted without a handover")

	predecessor.status.IsReplaced, predecessor.isDiskStalled = true, true
	clear(senders)
	c.runTicks(2 * TimeoutTicks)
	c.require(!predecessor.IsAdmitted() && !senders[predecessor.id], "the replaced replica still acts")
	c.require(!successor.IsAdmitted(), "the handover preceded the durable end of the predecessor")

	c.isolate(c.nodes[4], c.nodes[5])
	predecessor.isDiskStalled = false
	c.runTicks(retryTicks)
	c.require(successor.IsAdmitted(), "a handover did not admit the successor with two operators down")
}

func TestSuccessorInheritsHeadAndBlock(t *testing.T) {
	for _, test := range []struct {
		name, successorLog                           string
		isBlocked, expectsAdmission, expectsBlocking bool
	}{
		{name: "same log", successorLog: "axz", expectsAdmission: true},
		{name: "behind", successorLog: "a"},
		{name: "another log", successorLog: "ayz", expectsBlocking: true},
		{name: "blocked predecessor", successorLog: "ax", isBlocked: true, expectsAdmission: true, expectsBlocking: true},
	} {
		c := newTestCluster(t)
		predecessor, successor := c.startMove()
		if test.isBlocked {
			predecessor.receiveHead(2, "y")
			predecessor.receiveHead(3, "y")
		}
		predecessor.log, successor.log, predecessor.status.IsReplaced = "ax", test.successorLog, true
		c.runTicks(retryTicks)
		successor.restart()
		if c.runTicks(retryTicks); successor.IsAdmitted() != test.expectsAdmission || successor.IsBlocked() != test.expectsBlocking {
			t.Errorf("%s: IsAdmitted = %t and IsBlocked = %t, expected %t and %t",
				test.name, successor.IsAdmitted(), successor.IsBlocked(), test.expectsAdmission, test.expectsBlocking)
		}
	}
}

func TestItemWaitsForADurableCommitIndex(t *testing.T) {
	c := newTestCluster(t)
	n := c.nodes[1]
	n.unsyncedCount = 1
	isReleased := n.addApplied()
	c.runTicks(1)
	c.require(!*isReleased, "an item was released although a crash could lose its entry")
	n.unsyncedCount = 0
	c.runTicks(1)
	c.require(*isReleased, "the item was not released after the sync")
}
