package fork

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/core/secrets"
)

// epochCluster is a testCluster whose second key epoch rotates four operators and replaces operator 5.
type epochCluster struct {
	*testCluster
	second *clustertest.Epoch
}

func newEpochCluster(t *testing.T) *epochCluster {
	c := &epochCluster{testCluster: newTestCluster(t)}
	c.second = c.first.DraftSuccessor("rrrrn")
	c.chains[1] = c.second.BuildChain()
	return c
}

func (c *epochCluster) getNewCredentials(operator int) *secrets.Credentials {
	return &secrets.Credentials{Manifests: c.chains[1], Manifest: c.chains[1].GetNewest(), Identity: c.second.Identities[operator-1]}
}

func (c *epochCluster) activate(operators ...int) {
	for _, operator := range operators {
		if c.nodes[operator].activated = c.getNewCredentials(operator); operator == 5 {
			c.nodes[5].activated = &secrets.Credentials{Manifests: c.chains[1], Manifest: c.chains[1].GetFirst(), Identity: c.first.Identities[4]}
		}
	}
}

func (c *epochCluster) signNewHead(operator cluster.Operator, log string) peerproto.SignedHead {
	head := c.signHead(operator, log)
	head.KeyEpoch, head.Signature = 1, c.second.Manifest.SignStatement(c.second.Identities[operator-1], head.AppendStatement(nil, c.scope.Cluster, 0))
	return head
}

func (c *epochCluster) sendNewHead(to *testNode, operator cluster.Operator, log string, certificate ...peerproto.SignedHead) {
	to.HandleHeads(peers.Link{Peer: cluster.NewNodeID(operator, 1), KeyEpoch: 1}, &peerproto.Heads{Head: c.signNewHead(operator, log), Certificate: certificate})
}

func TestHeadCountsOnlyInTheEpochThatItNames(t *testing.T) {
	c := newEpochCluster(t)
	c.activate(1, 2, 5)
	c.runTicks(2)
	for _, signer := range []*testNode{c.nodes[1], c.nodes[5]} {
		decoder := codec.NewDecoder(signer.own.Append(nil))
		head := peerproto.ReadSignedHead(&decoder)
		c.require(decoder.Finish() == nil && head.KeyEpoch == signer.activated.Manifest.Epoch, "a head does not name the epoch of its key")
		for head.KeyEpoch = 0; head.KeyEpoch < 3; head.KeyEpoch++ {
			isValid := c.nodes[2].verifyHead(&trackedHead{SignedHead: head})
			c.require(isValid == (head.KeyEpoch == signer.own.KeyEpoch), "a head is not valid in exactly its own epoch")
		}
	}
}

// Operators 1 and 2 are dishonest. The departed operator has passed the fork check on the other log, and operator 4 has not heard of that.
func TestDepartedOperatorIsQueriedUntilTheSwitch(t *testing.T) {
	c := newEpochCluster(t)
	departed, n := c.nodes[5], c.nodes[4]
	c.isolate(departed)
	departed.log = "ax"
	departed.receiveHead(1, "ax")
	departed.receiveHead(2, "ax")
	isOtherLogOpen := departed.addForkChecked()
	c.runTicks(2 * TimeoutTicks)
	c.require(*isOtherLogOpen, "the departing operator released nothing before the activation")

	c.activate(3, 4, 5)
	c.runTicks(2)
	c.isolate(c.nodes[1], c.nodes[2])
	n.log, n.silent = "aP", cluster.NewOperatorSet(5)
	for _, operator := range []cluster.Operator{1, 2, 5} { // The newcomer's head does not stand for its predecessor's.
		c.sendNewHead(n, operator, "aP")
	}
	isAttested := n.addForkChecked()
	c.runTicks(2 * TimeoutTicks)
	c.require(!*isAttested && n.IsBlocked(), "an operator attested a log that conflicts with one that the departed operator has opened")
}

func TestAnswerOfTheDepartedOperatorEndsTheWait(t *testing.T) {
	c := newEpochCluster(t)
	c.activate(1, 2, 3, 4, 5)
	c.setLogs("aP", "aP", "aP", "aP")
	c.nodes[1].silent = cluster.NewOperatorSet(5)
	isAttested := c.nodes[1].addForkChecked()
	c.runTicks(2)
	c.require(*isAttested, "the fork check waited although the departed operator has answered")
}

func TestNewcomerReleasesNothingBeforeTheSwitch(t *testing.T) {
	c := newEpochCluster(t)
	c.activate(1, 2, 3, 4, 5)
	c.setLogs("aP", "aP", "aP", "aP")
	newcomer := c.addNode(cluster.NewNodeID(5, 1), replica.Status{})
	newcomer.activated, newcomer.log = c.getNewCredentials(5), "aP"
	newcomer.restart()
	newcomer.status.IsVoter = true
	c.runTicks(2 * TimeoutTicks)
	isReleased := newcomer.addApplied()
	c.runTicks(2 * TimeoutTicks)
	c.require(newcomer.IsAdmitted() && !*isReleased, "three heads without attestations let the newcomer release")
	newcomer.log = "aPS"
	c.runTicks(1)
	c.require(*isReleased, "the newcomer released nothing after the switch")
}

func TestOnlyANodeWithTheLogsNewestKeyReleases(t *testing.T) {
	c := newEpochCluster(t)
	c.activate(1, 5)
	c.setLogs("aP", "aP", "aP")
	c.nodes[3].activated = &secrets.Credentials{Manifests: c.chains[1], Manifest: c.chains[1].GetFirst(), Identity: c.first.Identities[2]}
	c.require(*c.nodes[1].addApplied(), "an activated operator released nothing before the switch")
	c.require(!*c.nodes[2].addApplied(), "a node released an item after the certificate's entry before it activated")
	c.require(!*c.nodes[3].addApplied(), "a node without its new key file released an item")
	c.require(!*c.nodes[5].addApplied(), "the departed operator released an item after it activated")
}

// The dishonest operator 4 forks the log after P, where the attestations hold for both sides, and pads one side so that
// its heads stay ahead. It signs with its old key there, so that the other side would drop that certificate at the switch.
func TestForkAfterTheCertificatesEntryOpensOneLog(t *testing.T) {
	for _, hasHonestPartner := range []bool{true, false} {
		c := newEpochCluster(t)
		c.activate(1, 2, 3, 4, 5)
		first, second := c.nodes[1], c.nodes[3]
		if c.setLogs("aPxxxx", "aPxxxx", "aP"); hasHonestPartner {
			c.isLost = func(from, to *testNode) bool {
				return from != first && to != first || from.id > second.id || to.id > second.id
			}
			c.sendNewHead(first, 4, "aPxxxx")
		} else {
			c.isolate(c.nodes[2], c.nodes[4], c.nodes[5])
			first.receiveHead(2, "aPxxxx")
			first.receiveHead(4, "aPxxxx")
		}
		isFirstOpen := first.addForkChecked()
		c.runTicks(2 * TimeoutTicks)
		second.log = "aPyS"
		c.sendNewHead(second, 4, "aPyS")
		c.sendNewHead(second, 5, "aPyS")
		isSecondOpen := second.addForkChecked()
		c.runTicks(2 * TimeoutTicks)
		c.require(*isFirstOpen != *isSecondOpen, "both logs opened, or neither")
	}
}

func TestSwitchDropsHeadsOfThePreviousEpoch(t *testing.T) {
	c := newEpochCluster(t)
	c.activate(1, 2, 3, 4, 5)
	c.setLogs("aP", "aP", "aP", "aP")
	n := c.nodes[1]
	relayForgedHeads := func(log string) {
		c.sendNewHead(n, 2, "aP", c.signHead(3, log), c.signHead(4, log), c.signHead(5, log))
	}
	relayForgedHeads("axxxx")
	c.require(!*n.addApplied(), "heads of the previous epoch did not conflict before the switch")
	n.log = "aPS"
	c.require(*n.addApplied(), "heads of the previous epoch conflicted after the switch")
	relayForgedHeads("ax")
	c.require(*n.addApplied() && !n.IsBlocked(), "leaked keys of the previous epoch stopped a replica")
}

func TestHeadsOfAnUnknownEpochAreNeitherAnswerNorQuery(t *testing.T) {
	c := newEpochCluster(t)
	n := c.nodes[1]
	n.answers[1] = 0
	n.HandleHeads(peers.Link{Peer: c.nodes[2].id}, &peerproto.Heads{Head: c.signNewHead(2, "aP"), Query: 1, Answer: n.lastQuery})
	n.HandleHeads(peers.Link{Peer: c.nodes[2].id}, &peerproto.Heads{Head: c.signHead(2, "a"), Certificate: peerproto.Certificate{c.signNewHead(3, "aP")}, Query: 1})
	c.require(n.answers[1] == 0 && len(n.unanswered) == 0, "a message counted although its heads could not be verified")
}

func TestForkCheckWaitsForADepartedOperatorThatIsNotSilent(t *testing.T) {
	c := newEpochCluster(t)
	c.activate(1, 2, 3, 4)
	c.isolate(c.nodes[5])
	c.setLogs("aP", "aP", "aP", "aP")
	c.nodes[1].silent = cluster.NewOperatorSet(5)
	isAttested := c.nodes[1].addForkChecked()
	c.runTicks(TimeoutTicks / 2)
	c.require(!*isAttested, "the newcomer's silence counted for its predecessor")
	c.nodes[1].isDepartedSilent = true
	c.runTicks(1)
	c.require(*isAttested, "the fork check waited for a silent operator")
}
