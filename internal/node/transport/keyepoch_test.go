package transport

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func (n *testNode) NeedsDeparted() bool { return n.needsDeparted.Load() }

func (n *testNode) Activate(offered *cluster.ManifestChain) {
	n.activation.Lock()
	defer n.activation.Unlock()
	previous := n.epoch.Load().Credentials
	manifests, err := previous.Manifests.Merge(offered)
	if n.hasConflict.Store(err != nil); err != nil || manifests == previous.Manifests {
		return
	}
	next := &secrets.Credentials{Manifests: manifests, Manifest: previous.Manifest, Identity: previous.Identity}
	if identity, hasKey := n.identities.Load(manifests.GetNewest().Epoch); hasKey {
		next.Manifest, next.Identity = manifests.GetNewest(), identity.(ed25519.PrivateKey)
	}
	if err := n.SetCredentials(next); err != nil {
		n.tb.Error(err)
	}
}

func (n *testNode) hasLink(peer cluster.NodeID, lane Lane, epoch api.KeyEpoch) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.openLinks[Link{Peer: peer, Lane: lane, KeyEpoch: epoch}] != 0
}

func (n *testNode) waitForEpoch(peer cluster.NodeID, epoch api.KeyEpoch) {
	n.tb.Helper()
	for lane := range Lane(laneCount) {
		waitUntil(n.tb, "the peer has proved its key", func() bool { return n.hasLink(peer, lane, epoch) })
	}
}

func (n *testNode) addKeys(epochs ...*clustertest.Epoch) {
	for _, epoch := range epochs {
		n.identities.Store(epoch.Manifest.Epoch, epoch.Identities[n.config.Self.ID.Operator()-1])
	}
}

func draftSuccessor(states string) *clustertest.Epoch {
	first := &clustertest.Epoch{Manifest: testManifest, PlatformKey: testKeys[3].Identity} // A fourth operator approves instead of the platform.
	for i, keys := range testKeys {
		first.Identities[i] = keys.Identity
	}
	return first.DraftSuccessor(states)
}

func startNodeInEpoch(t *testing.T, id cluster.NodeID, epoch *clustertest.Epoch, peers ...*testNode) *testNode {
	t.Helper()
	manifests := epoch.BuildChain()
	return startNode(t, id, func(config *Config) {
		config.Credentials = &secrets.Credentials{Manifests: manifests, Manifest: manifests.GetNewest(), Identity: epoch.Identities[id.Operator()-1]}
	}, peers...)
}

func TestLinksMoveToTheNextEpochInPlace(t *testing.T) {
	t.Parallel()
	acceptor, dialer := startPair(t, nil)
	second, before := draftSuccessor("rrrrr"), dialer.getPeer(acceptorID).lanes[LaneConsensus].current.Load()
	acceptor.addKeys(second)
	dialer.addKeys(second)
	acceptor.Activate(second.BuildChain())
	acceptor.waitForEpoch(dialerID, 1)
	dialer.waitForEpoch(acceptorID, 1)
	if before.ctx.Err() != nil {
		t.Error("the activation closed a link")
	}
}

func TestHandshakeGivesALaggingNodeTheChain(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	second := draftSuccessor("rrrcc")
	third := second.DraftSuccessor("rrrrr")
	for current, lagging := range map[cluster.NodeID]cluster.NodeID{acceptorID: dialerID, dialerID: acceptorID} {
		node := startNode(t, lagging, nil)
		node.addKeys(second, third)
		startNodeInEpoch(t, current, third, node).waitForEpoch(lagging, 2)
	}
}

func TestCompetingSuccessorsDoNotConnect(t *testing.T) {
	t.Parallel()
	acceptor := startNodeInEpoch(t, acceptorID, draftSuccessor("rrrcc"))
	dialer := startNodeInEpoch(t, dialerID, draftSuccessor("rrrrr"), acceptor)
	waitUntil(t, "both nodes have seen the conflict", func() bool { return acceptor.hasConflict.Load() && dialer.hasConflict.Load() })
	if _, err := dialer.dialOnce(t.Context(), acceptorID, hello{Purpose: purposeLink}); err == nil {
		t.Error("nodes with the same keys in competing manifests connected")
	}
}

func TestObsoleteKeysCannotConnect(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	acceptor, dialer := startPair(t, nil)
	dialer.Close()
	acceptor.waitForLinks(0)
	thief, server := newTestClient().connect(t)
	c, request, err := acceptor.answerPeer(server)
	if err != nil {
		t.Fatal(err)
	}
	go acceptor.runLink(c, dialerID, request.Lane)
	acceptor.waitForLinks(1)

	second := draftSuccessor("rrrrr")
	acceptor.addKeys(second)
	acceptor.needsDeparted.Store(true)
	acceptor.Activate(second.BuildChain())
	_, _ = thief.Write([]byte{byte(frameMessages), 0, 0x10, 0, 0}) // The thief never completes this frame.
	waitUntil(t, "the link of the previous key has closed", func() bool {
		_, _ = thief.Write([]byte{0})
		return !acceptor.hasLink(dialerID, request.Lane, 0)
	})
	client := newTestClient()
	client.hello.NewestEpoch, client.hello.ManifestHash, client.hello.Lane = 1, second.Manifest.ComputeHash(), LaneConsensus
	_, server = client.connect(t)
	if _, _, err := acceptor.answerPeer(server); !errors.Is(err, errObsoleteKey) {
		t.Errorf("handshake with the previous key: %v, expected %v", err, errObsoleteKey)
	}
}

func TestProofCountsOnItsConnectionOnly(t *testing.T) {
	t.Parallel()
	acceptor, dialer := startPair(t, nil)
	second, lanes := draftSuccessor("rrrrr"), &dialer.getPeer(acceptorID).lanes
	received := acceptor.getPeer(dialerID).lanes[LaneConsensus].current.Load()
	statement, err := lanes[LaneBulk].current.Load().makeProofStatement(dialerID)
	if err != nil {
		t.Fatal(err)
	}
	signature, sent := second.Manifest.SignStatement(second.Identities[1], statement), lanes[LaneConsensus].current.Load()
	sent.enqueueFrame(frameCertificate, second.Certify().Encode())
	sent.enqueueFrame(frameProof, append(binary.BigEndian.AppendUint32(nil, 1), signature[:]...))
	waitUntil(t, "the link has closed", func() bool { return received.ctx.Err() != nil })
	if cause := context.Cause(received.ctx); !strings.Contains(cause.Error(), "invalid proof") {
		t.Errorf("the link ended with %v, expected an invalid proof", cause)
	}
}

func TestDepartedOperatorKeepsOneLinkBesideItsSuccessor(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	// In the first case the continuing node dials, at an address that is still the departed node's.
	for states, id := range map[string]cluster.NodeID{"rrrnr": cluster.NewNodeID(4, 1), "rrrrn": cluster.NewNodeID(5, 1)} {
		second, continuingID := draftSuccessor(states), cluster.NewNodeID(9-id.Operator(), 1)
		departed := startNode(t, id, nil)
		continuing := startNode(t, continuingID, nil, departed)
		continuing.waitForLinks(laneCount)
		continuing.addKeys(second)
		continuing.needsDeparted.Store(true)
		continuing.Activate(second.BuildChain())
		startNodeInEpoch(t, id, second, continuing)
		continuing.waitForEpoch(id, 1)
		continuing.waitForLinks(laneCount + 1)

		first := departed.getPeer(continuingID).lanes[LaneConsensus].current.Load()
		first.cancel(errClosing)
		<-first.finished
		waitUntil(t, "the departed node has reconnected and received a message", func() bool {
			continuing.Send(id, LaneConsensus, []byte("secret"))
			continuing.SendToDeparted([]byte("heads"))
			continuing.Flush()
			return len(departed.listMessages(Link{Peer: continuingID, KeyEpoch: 1})) > 0
		})
		for _, message := range departed.listMessages(Link{Peer: continuingID, KeyEpoch: 1}) {
			if string(message) != "heads" {
				t.Errorf("the departed node received %q", message)
			}
		}
		continuing.needsDeparted.Store(false)
		continuing.waitForLinks(laneCount)
		if _, err := departed.dialOnce(t.Context(), continuingID, hello{Purpose: purposeLink}); !errors.Is(err, errObsoleteKey) {
			t.Errorf("handshake after the switch: %v, expected %v", err, errObsoleteKey)
		}
	}
}

func (n *testNode) listMessages(link Link) [][]byte {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.messages[link]
}
