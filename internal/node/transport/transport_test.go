package transport

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestMessagesArriveInOrderOnEachLane(t *testing.T) {
	t.Parallel()
	acceptor, dialer := startPair(t, nil)
	var senders sync.WaitGroup
	var sent [laneCount][][]byte
	for lane := range Lane(laneCount) {
		senders.Go(func() {
			source := rand.NewChaCha8([32]byte{byte(lane)})
			random := rand.New(source)
			for range 2000 {
				message := make([]byte, random.IntN(1<<random.IntN(18))/2)
				_, _ = source.Read(message)
				if !dialer.Send(acceptorID, lane, message) {
					t.Errorf("Send on lane %d returned false", lane)
				}
				sent[lane] = append(sent[lane], slices.Clone(message))
				clear(message) // Send must have copied it.
				if random.IntN(50) == 0 {
					dialer.Flush()
				}
			}
			dialer.Flush()
		})
	}
	senders.Wait()
	for lane, expected := range sent {
		if !slices.EqualFunc(acceptor.waitForMessages(dialerID, Lane(lane), len(expected)), expected, bytes.Equal) {
			t.Errorf("lane %d delivered other messages than were sent", lane)
		}
	}
}

// The messages have one size, so they share a buffer.
func TestLargeMessagesAreNotOverwritten(t *testing.T) {
	t.Parallel()
	acceptor, dialer := startPair(t, nil)
	var expected [][]byte
	for value := range byte(32) {
		message := bytes.Repeat([]byte{value}, 2*maxBatchSize)
		dialer.Send(acceptorID, LaneBulk, message)
		expected = append(expected, message)
	}
	dialer.Flush()
	if !slices.EqualFunc(acceptor.waitForMessages(dialerID, LaneBulk, len(expected)), expected, bytes.Equal) {
		t.Error("other messages arrived than were sent")
	}
}

func TestMessageSizeLimit(t *testing.T) {
	acceptor, dialer := startPair(t, nil)
	connectionID := acceptor.getConnectionID(dialerID, LaneBulk)
	largest := bytes.Repeat([]byte{7}, MaxMessageSize)
	acceptor.Send(dialerID, LaneBulk, largest)
	acceptor.Flush()
	if !bytes.Equal(dialer.waitForMessages(acceptorID, LaneBulk, 1)[0], largest) {
		t.Error("the largest message arrived changed")
	}
	if acceptor.Send(dialerID, LaneBulk, append(largest, 0)) {
		t.Error("Send accepted a message above MaxMessageSize")
	}
	waitUntil(t, "the link is replaced", func() bool { return acceptor.getConnectionID(dialerID, LaneBulk) > connectionID })
}

func TestSendWithoutConnection(t *testing.T) {
	t.Parallel()
	node := startNode(t, acceptorID, nil)
	for _, peer := range []cluster.NodeID{0, acceptorID, dialerID, cluster.NewNodeID(6, 1), cluster.NewNodeID(5, 255)} {
		if node.Send(peer, LaneConsensus, []byte("x")) {
			t.Errorf("Send to %s returned true", peer)
		}
	}
	if _, err := node.dialOnce(t.Context(), dialerID, hello{Purpose: purposeIntroduction}); err == nil {
		t.Error("a dial to an unknown node succeeded")
	}
}

func TestFullQueueClosesLinkAndReleasesMemory(t *testing.T) {
	unblock := make(chan struct{})
	defer close(unblock)
	_, dialer := startPair(t, func(config *Config) { config.Handler = messageHandler(func([][]byte) { <-unblock }) })
	connectionID, message := dialer.getConnectionID(acceptorID, LaneBulk), make([]byte, 1<<20)
	for size := 0; dialer.Send(acceptorID, LaneBulk, message); size += len(message) {
		if dialer.Flush(); size > 3*maxQueueSize {
			t.Fatalf("Send accepted %d bytes for a peer that reads nothing", size)
		}
	}
	waitUntil(t, "the link has ended and its memory is released", func() bool {
		return dialer.getConnectionID(acceptorID, LaneBulk) != connectionID && dialer.getMemoryQuota(acceptorID).used.Load() == 0
	})
}

func TestOperatorMemoryBoundsBothDirections(t *testing.T) {
	t.Parallel()
	acceptor, dialer := startPair(t, nil)
	acceptor.getMemoryQuota(dialerID).reserve(maxOperatorMemory)
	large := make([]byte, residentQueueSize+1)
	if acceptor.Send(dialerID, LaneForward, large) {
		t.Error("Send exceeded the operator's memory")
	}
	connectionID := acceptor.getConnectionID(dialerID, LaneBulk)
	dialer.Send(acceptorID, LaneBulk, large)
	dialer.Send(acceptorID, LaneConsensus, []byte("heartbeat"))
	dialer.Flush()
	waitUntil(t, "the bulk link is replaced", func() bool { return acceptor.getConnectionID(dialerID, LaneBulk) > connectionID })
	acceptor.waitForMessages(dialerID, LaneConsensus, 1)
	if messages := acceptor.waitForMessages(dialerID, LaneBulk, 0); len(messages) != 0 {
		t.Error("a frame was read beyond the operator's memory")
	}
}

func TestCloseDeliversQueuedMessages(t *testing.T) {
	t.Parallel()
	acceptor, dialer := startPair(t, nil)
	for range 100 {
		dialer.Send(acceptorID, LaneConsensus, []byte("last"))
	}
	dialer.Close()
	dialer.waitForLinks(0)
	acceptor.waitForMessages(dialerID, LaneConsensus, 100)
	acceptor.waitForLinks(0)
}

func TestSilentLinkClosesAndHeals(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	acceptor := startNode(t, acceptorID, nil)
	network := startProxy(t, acceptor.config.Self.PeerAddress)
	dialer := startNode(t, dialerID, func(config *Config) { config.Peers[acceptorID] = PeerAddress{network.address, true} })
	acceptor.waitForLinks(laneCount)
	dialer.waitForLinks(laneCount)

	// Both ends lose their links only if the configured address overrides the announced one.
	network.isSilent.Store(true)
	acceptor.waitForLinks(0)
	dialer.waitForLinks(0)

	network.isSilent.Store(false)
	acceptor.waitForLinks(laneCount)
	dialer.waitForLinks(laneCount)
	dialer.Send(acceptorID, LaneConsensus, []byte("healed"))
	dialer.Flush()
	acceptor.waitForMessages(dialerID, LaneConsensus, 1)
}

func TestKeepalivesPreserveIdleLink(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	acceptor, _ := startPair(t, nil)
	connectionID := acceptor.getConnectionID(dialerID, LaneForward)
	time.Sleep(idleTimeout + 2*keepaliveInterval)
	if actual := acceptor.getConnectionID(dialerID, LaneForward); actual != connectionID {
		t.Errorf("connection ID = %d, expected %d", actual, connectionID)
	}
}

func TestNewConnectionReplacesHalfOpenOne(t *testing.T) {
	t.Parallel()
	acceptor, dialer := startPair(t, nil)
	connectionID := acceptor.getConnectionID(dialerID, LaneConsensus)
	c, err := dialer.dialOnce(t.Context(), acceptorID, hello{Purpose: purposeLink, Lane: LaneConsensus})
	if err != nil {
		t.Fatal(err)
	}
	defer c.socket.Close()
	// The handler of testNode fails the test unless each disconnect precedes the next connect.
	waitUntil(t, "the link is replaced", func() bool { return acceptor.getConnectionID(dialerID, LaneConsensus) > connectionID })
}

func TestNodesFormFullMeshFromOneAddress(t *testing.T) {
	t.Parallel()
	seed := startNode(t, cluster.NewNodeID(3, 1), nil)
	nodes := []*testNode{
		startNode(t, cluster.NewNodeID(1, 1), nil, seed),
		startNode(t, cluster.NewNodeID(1, 2), nil, seed),
		seed,
		startNode(t, cluster.NewNodeID(5, 7), nil, seed),
	}
	var expected []NodeInfo
	for _, node := range nodes {
		expected = append(expected, node.config.Self)
	}
	for _, node := range nodes {
		node.waitForLinks(3 * laneCount)
		if actual := node.ListNodes(); !slices.Equal(actual, expected) {
			t.Errorf("ListNodes() = %v, expected %v", actual, expected)
		}
	}

	// Node 1.1 restarts on another port, and the others find it there.
	nodes[0].Close()
	for _, node := range nodes[1:] {
		node.waitForLinks(2 * laneCount)
	}
	startNode(t, cluster.NewNodeID(1, 1), nil, nodes[3]).waitForLinks(3 * laneCount)
}
