package replica

import (
	"bytes"
	"crypto/ed25519"
	"reflect"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func getGenesisMembership(t testing.TB) membership {
	stored, err := decodeMetadata(Bootstrap(genesisNodes, genesisNodes[0]).Metadata)
	if err != nil {
		t.Fatal(err)
	}
	return stored.membership
}

func signPromotion(m membership, scope Scope, id ID, signer cluster.Operator) []byte {
	signature := ed25519.Sign(getTestKeys().identities[signer-1], m.buildPromotion(scope, id))
	return encodeChange(changeEnterJoint, append(appendWords(nil, uint64(id)), signature...))
}

func TestPromotionNeedsOwnOperatorsCurrentSignature(t *testing.T) {
	scope := Scope{Cluster: cluster.ID{1}, Shard: 7, Manifest: getTestKeys().manifest}
	current := getGenesisMembership(t)
	apply := func(change []byte) error {
		next, err := current.applyChange(scope, position{2, current.changedAt.index + 1}, change)
		if err == nil {
			current = next
		}
		return err
	}
	first, second, leave := newID(0x202, 5), newID(0x201, 6), encodeChange(changeLeaveJoint, nil)
	for name, change := range map[string][]byte{
		"another operator's signature": signPromotion(current, scope, first, 1),
		"another shard's signature":    signPromotion(current, Scope{Cluster: scope.Cluster, Shard: 8, Manifest: scope.Manifest}, first, 2),
		"another cluster's signature":  signPromotion(current, Scope{Cluster: cluster.ID{2}, Shard: 7, Manifest: scope.Manifest}, first, 2),
		"promotion of a voter":         signPromotion(current, scope, current.voters[1], 2),
		"second genesis":               Bootstrap(genesisNodes, genesisNodes[0]).Entries[0].Data,
		"leave without enter":          leave,
	} {
		if apply(change) == nil {
			t.Fatalf("%s was accepted", name)
		}
	}
	replayed, concurrent := signPromotion(current, scope, first, 2), signPromotion(current, scope, newID(0x302, 5), 3)
	if apply(replayed) != nil || apply(concurrent) == nil || apply(leave) != nil {
		t.Fatal("expected exactly one change at a time to be accepted")
	}
	if apply(signPromotion(current, scope, second, 2)) != nil || apply(leave) != nil {
		t.Fatal("the second replacement was refused")
	}
	if apply(replayed) == nil || current.voters[1] != second || current.voters.count() != 5 {
		t.Fatalf("after a replayed promotion the voters are %v", current.voters)
	}
}

func TestReplicaMovesBetweenNodes(t *testing.T) {
	for _, slot := range []int{0, 3} { // The leader and a follower.
		c := newSettledCluster(t, 1, 2*time.Millisecond)
		c.nodes[slot+5].start(disk.TrustProven)
		c.waitUntil(500*time.Millisecond, "the old replica is removed", func() bool { return c.nodes[slot].disk == nil })
		c.commitEntries(1, 8)
		c.waitForConvergence()
		if voter := c.findLeader().status.Voters[slot]; voter != c.nodes[slot+5].id {
			c.fail("operator %d's voter is on node %v", slot+1, voter)
		}
	}
}

func TestPromotionWaitsForTheHost(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	leader, joiner := c.findLeader(), c.nodes[8]
	leader.holdsPromotions = true
	joiner.start(disk.TrustProven)
	if c.runFor(time.Second); joiner.status.IsVoter || leader.status.IsPromoting {
		c.fail("the leader promoted a learner against its host")
	}
	leader.holdsPromotions = false
	c.waitUntil(time.Second, "the leader proposes the promotion", func() bool { return leader.status.IsPromoting })
	firstIndex := leader.status.LastIndex
	c.waitUntil(time.Second, "the promotion ends", func() bool { return !leader.status.IsPromoting })
	lastIndex := leader.status.LastIndex
	c.waitUntil(time.Second, "node 8 is a voter", func() bool { return joiner.status.IsVoter })
	if generation := joiner.status.Generation; generation != lastIndex || generation <= firstIndex {
		c.fail("the new voter has generation %d after a promotion from index %d to %d", generation, firstIndex, lastIndex)
	}
}

func TestReplicaLearnsOfReplacementThatItMissed(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	c.nodes[3].crash(true)
	c.nodes[8].start(disk.TrustProven)
	c.waitUntil(time.Second, "node 8 is a voter", func() bool { return c.nodes[8].status.IsCaughtUp })
	term := c.findLeader().status.Term
	c.nodes[3].start(disk.TrustProven)
	c.waitUntil(time.Second, "node 3 is removed", func() bool { return c.nodes[3].disk == nil })
	if c.waitForLeader().status.Term != term {
		c.fail("the removed replica disrupted term %d", term)
	}
}

// Nodes 1 and 2 hold the end of the joint configuration but do not know that it is committed, so
// they would wait for three of the old voters. Node 4 knows, but its log is too short to win.
func TestReportCommitsMembershipChange(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	leader, joiner := c.nodes[0], c.nodes[4]
	joiner.wipe()
	joiner.start(disk.TrustNone)
	c.waitUntil(time.Second, "the leader proposes to leave the joint configuration", func() bool {
		return leader.replica.membership.isJoint() && leader.replica.isChangePending
	})
	leaveIndex := leader.status.LastIndex
	c.intercept = func(from, to cluster.NodeID, data []byte) []byte {
		var m message
		leader.checkError(m.decode(data, from, to))
		if to != joiner.id {
			m.commit = min(m.commit, leaveIndex-1)
		}
		return m.encode(nil)
	}
	c.waitUntil(time.Second, "node 4 is a voter", func() bool { return joiner.status.IsCaughtUp })
	c.isCut[link{from: leader.id, to: joiner.id}] = true
	c.commitEntries(1, 8)
	leader.crash(true)
	c.nodes[3].crash(true)
	c.intercept = nil
	c.waitForLeader()
}

func TestFollowerBehindBaseJoinsFromCheckpoint(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	c.nodes[8].start(disk.TrustProven)
	c.waitForConvergence()
	n := c.nodes[4]
	n.crash(true)
	c.commitEntries(20, 8)
	c.runFor(100 * time.Millisecond)
	index := c.nodes[0].applied
	encoded, term, ok := c.nodes[0].replica.ExportMembership()
	for _, peer := range []*testNode{c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[8]} {
		if other, otherTerm, _ := peer.replica.ExportMembership(); !ok || !bytes.Equal(other, encoded) || otherTerm != term {
			c.fail("node %v exports a different membership", peer.id)
		}
		peer.disk.FlushState()
		peer.crash(true)
		peer.baseIndex = index
		peer.start(disk.TrustProven)
	}
	n.start(disk.TrustProven)
	c.waitUntil(2*time.Second, "node 4 needs a rebuild", func() bool { return n.status.NeedsRebuild })

	n.crash(true)
	write, err := BuildCheckpointWrite(encoded, index, term, Predecessor{})
	n.checkError(err)
	n.disk, n.baseIndex = memorydisk.New(), index
	for i := range index {
		write.Entries = append(write.Entries, disk.Entry{Index: i + 1, Term: term}) // Hidden by baseIndex.
	}
	n.write(write)
	batch := n.disk.State().NewBatch()
	batch.Set(appliedKey, appendWords(nil, index))
	n.checkError(batch.Commit())
	n.start(disk.TrustNone)
	c.waitForConvergence()
}

func TestCheckpointKeepsTheVoteRecords(t *testing.T) {
	c := newSettledCluster(t, 1, 2*time.Millisecond)
	n, kept := c.nodes[4], disk.VoteRecord{Key: 2, Data: []byte("kept")}
	n.replica.SaveVotes([]disk.VoteRecord{{Key: 1, Data: []byte("deleted")}})
	n.replica.DeleteVotes(1)
	writeCount := n.replica.SaveVotes([]disk.VoteRecord{kept})
	if n.replica.GetDurableWriteCount() != writeCount-2 {
		c.fail("two pending writes end at count %d, and %d are durable", writeCount, n.replica.GetDurableWriteCount())
	}
	c.waitUntil(time.Second, "the votes are durable", func() bool { return n.replica.GetDurableWriteCount() >= writeCount })
	encoded, term, _ := n.replica.ExportMembership()
	if write, err := BuildCheckpointWrite(encoded, n.applied, term, n.replica.ExportPredecessor()); err != nil || !reflect.DeepEqual(write.Votes, []disk.VoteRecord{kept}) {
		c.fail("the checkpoint's write has the votes %v and error %v", write.Votes, err)
	}
}

func TestOfflineRecoveryOfThreeLostVoters(t *testing.T) {
	slowtest.SkipIfShort(t)
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newSettledCluster(t, seed, 2*time.Millisecond)
		c.nodes[8].start(disk.TrustProven)
		c.runFor(c.drawDuration(60 * time.Millisecond)) // The loss may interrupt this move.
		c.partition(c.nodes[1])
		c.commitEntries(5, 8)
		c.runFor(5 * time.Millisecond)
		survivors := []*testNode{c.nodes[1], c.nodes[4]}
		c.committed = c.committed[:c.nodes[4].applied]
		var logs []Survivor
		for _, n := range c.nodes {
			if n == survivors[0] || n == survivors[1] {
				n.crash(false)
				inspected, err := InspectLog(n.disk.Log())
				n.checkError(err)
				logs = append(logs, inspected)
			} else if n.disk != nil {
				n.wipe()
			}
		}
		c.runFor(time.Second)
		clear(c.isCut)
		plan, err := PlanRecovery(logs, 0)
		if err != nil || plan.Source.Node() != c.nodes[4].id {
			c.fail("plan is %+v, error %v", plan, err)
		}
		var signatures RecoverySignatures
		for i := range 3 {
			if _, err := BuildRecoveryWrite(c.scope, c.nodes[4].id, c.nodes[4].disk.Log(), plan, signatures); err == nil {
				c.fail("recovery with %d signatures was accepted", i)
			}
			signatures[i] = [64]byte(ed25519.Sign(getTestKeys().identities[i], plan.BuildStatement(c.scope)))
		}
		for _, n := range survivors {
			write, err := BuildRecoveryWrite(c.scope, n.id, n.disk.Log(), plan, signatures)
			n.checkError(err)
			n.write(write)
			n.start(disk.TrustUnproven)
		}
		if _, err := BuildRecoveryWrite(c.scope, c.nodes[4].id, c.nodes[4].disk.Log(), plan, signatures); err == nil {
			c.fail("the plan was accepted twice")
		}
		c.expectNoLeader(2 * time.Second) // Two voters cannot put an entry on three disks.
		for _, i := range []int{0, 2, 3} {
			c.nodes[i].start(disk.TrustNone)
		}
		c.commitEntries(1, 8)
		c.waitForConvergence()
		if got := c.nodes[0].replica.membership.recoveryIndex; got != plan.Index {
			c.fail("recovery index is %d, expected %d", got, plan.Index)
		}
	})
}

func FuzzApplyChange(f *testing.F) {
	scope, genesis := Scope{Manifest: getTestKeys().manifest}, getGenesisMembership(f)
	f.Add(Bootstrap(genesisNodes, genesisNodes[0]).Entries[0].Data, new(membership).encode())
	f.Add(signPromotion(genesis, scope, newID(0x202, 5), 2), genesis.encode())
	f.Add(encodeChange(changeRecover, make([]byte, 328)), genesis.encode())
	f.Add(encodeChange(changeRecoverWithHash, make([]byte, 368)), (&membership{recoveryTime: 1, recoveryHash: [32]byte{1}}).encode())
	f.Fuzz(func(t *testing.T, change, encoded []byte) {
		current, err := decodeMembership(encoded)
		if err != nil {
			return
		}
		if !bytes.Equal(current.encode(), encoded) {
			t.Fatalf("membership %x is accepted but not canonical", encoded)
		}
		if next, err := current.applyChange(scope, position{1, current.changedAt.index + 1}, change); err == nil {
			if decoded, err := decodeMembership(next.encode()); err != nil || decoded != next {
				t.Fatalf("change %x leads to invalid membership %+v: %v", change, next, err)
			}
		}
	})
}

// Each leader that is being replaced hands over, and the two must not keep choosing each other.
func TestLeaderAndItsFirstSuccessorMoveTogether(t *testing.T) {
	for seed := range uint64(20) {
		c := newSettledCluster(t, seed, 200*time.Microsecond)
		c.nodes[5].start(disk.TrustProven)
		c.nodes[6].start(disk.TrustProven)
		c.waitForConvergence()
		if term := c.findLeader().status.Term; term > 12 {
			c.fail("seed %d reached term %d, expected a few transfers", seed, term)
		}
	}
}

// Node 0 resigns in favor of node 1 whenever it leads, as an unfit leader does, and node 1 hands over
// because it is being replaced. They must not pass the leadership back and forth.
func TestMoveFinishesBesideResigningLeader(t *testing.T) {
	for seed := range uint64(20) {
		c := newSettledCluster(t, seed, 70*time.Millisecond)
		c.nodes[3].crash(true)
		c.nodes[4].crash(true)
		c.nodes[6].start(disk.TrustProven)
		unfit, initialTerm := c.nodes[0], c.nodes[0].status.Term
		c.waitUntil(3*time.Second, "the old replica is removed", func() bool {
			if unfit.status.IsLeader {
				unfit.call(func(r *Replica) { r.Resign(2) })
			}
			return c.nodes[1].disk == nil
		})
		if termCount := unfit.status.Term - initialTerm; termCount > 3 {
			c.fail("seed %d took %d terms, expected at most 3", seed, termCount)
		}
	}
}
