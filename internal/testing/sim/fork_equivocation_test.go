package sim

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/mask"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// paddingEntryCount is far more than the hashes that a replica has in memory.
const paddingEntryCount = 1100

// equivocator is a dishonest leader that needs no network fault to fork the log. It runs one Raft replica,
// and replaces the bytes of an entry for each recipient. Its seals hold arbitrary values, so it spends no
// time on signing: a side counts as opened if the leader can compute the mask of its seal.
type equivocator struct {
	*rogue
	sides  []*forkSide
	sideOf map[cluster.NodeID]*forkSide
	// forgeHead, if set, changes a head before a dishonest operator signs it.
	forgeHead func(*peerproto.SignedHead)
}

// forkSide is one of the logs.
type forkSide struct {
	*reference
	// proposed holds the entries that replace those of the first side, in order.
	proposed [][]byte
	seal     logformat.Seal
	// shares is indexed by MaskShares.IsFast.
	shares map[bool]*[cluster.OperatorCount]group.Scalar
}

func (r *rogue) startEquivocating(s *forkScenario) *equivocator {
	e := &equivocator{rogue: r, sideOf: map[cluster.NodeID]*forkSide{}}
	e.process.program, s.monitor.references, r.reportsStatus = e, nil, true
	for range 1 + s.dishonestOperators.Len() {
		side := &forkSide{
			reference: newReference(s.world, 0),
			shares:    map[bool]*[cluster.OperatorCount]group.Scalar{false: {}, true: {}},
		}
		for _, entry := range e.committed.entries {
			side.apply(entry)
		}
		e.sides = append(e.sides, side)
	}
	usedSideCount := drawItem(s.world, 2, 2, len(e.sides))
	for i, operator := range s.shuffleHonestOperators() {
		if i == 0 && s.drawPercent(25) {
			i++
		}
		e.sideOf[cluster.NewNodeID(operator, 1)] = e.sides[i%usedSideCount]
		e.sideOf[cluster.NewNodeID(operator, 2)] = e.sides[(i+1)%usedSideCount]
	}
	for _, accomplice := range s.listNodes(s.dishonestOperators)[1:] {
		accomplice.rewrite = func(sent *packet) []*packet {
			if dropMessages[*peerproto.Heads](sent) == nil {
				return nil
			}
			return dropMessages[*peerproto.VoteReport](sent)
		}
	}
	return e
}

// rewritePacket gives a node the entries of its side.
func (e *equivocator) rewritePacket(sent *packet) []*packet {
	if side := e.sideOf[sent.to]; side != nil {
		for i, entry := range side.proposed {
			sent.data = bytes.ReplaceAll(sent.data, e.sides[0].proposed[i], entry)
		}
	}
	return []*packet{sent}
}

// proposeToEach appends one entry, with each side's own commands. Zeros pad them to one size, and have no effect.
func (e *equivocator) proposeToEach(buildCommands func(*forkSide) []byte) {
	const entrySize = 1500
	for _, side := range e.sides {
		entry := logformat.EncodeEntry(e.getUnixMilli(), buildCommands(side))
		entry = append(entry, make([]byte, entrySize-len(entry))...)
		side.proposed = append(side.proposed, entry)
		side.apply(disk.Entry{Index: uint64(len(side.entries)) + 1, Data: entry})
	}
	mustSucceed(e.replica.Propose(e.sides[0].proposed[len(e.sides[0].proposed)-1]))
}

func (e *equivocator) padLog() {
	for range paddingEntryCount {
		entry := logformat.EncodeEntry(e.getUnixMilli(), nil)
		for _, side := range e.sides {
			side.apply(disk.Entry{Index: uint64(len(side.entries)) + 1, Data: entry})
		}
		mustSucceed(e.replica.Propose(entry))
	}
}

// sealOnEachSide reserves and seals a different payment in each log.
func (e *equivocator) sealOnEachSide(isPadded bool) {
	e.proposeToEach(func(*forkSide) []byte { return logformat.AppendRequest(nil, e.signPayment(e.newValidPayment())) })
	if isPadded {
		e.padLog()
	}
	e.proposeToEach(func(side *forkSide) []byte {
		open := side.ledger.ListOpenPayments()[0]
		side.seal = logformat.Seal{Payment: open.ID, Digest: open.Evaluation.Digest, Signers: cluster.NewOperatorSet(1, 2, 3), R: []byte{1}}
		return appendSeal(nil, side.seal)
	})
	e.require(e.sides[1].ledger.ListOpenPayments()[0].Phase == record.PhaseSealed, "the seal had no effect")
	e.advance()
}

// sendHeads tells a node, in the name of each dishonest operator, that it is at the node's own head.
func (e *equivocator) sendHeads(to cluster.NodeID, received *peerproto.Heads) {
	for _, n := range e.listNodes(e.dishonest) {
		head := received.Head
		if head.Operator = n.id.Operator(); e.forgeHead != nil {
			e.forgeHead(&head)
		}
		statement := head.AppendStatement(nil, e.credentials.clusterID, 0)
		head.Signature = [64]byte(ed25519.Sign(e.credentials.secrets[head.Operator-1].Identity, statement))
		e.network.send(n.process, &packet{to: to, data: peerproto.AppendMessage(nil, 0, &peerproto.Heads{Head: head, Answer: received.Query})})
	}
}

func (e *equivocator) HandleMessage(link peers.Link, id cluster.Shard, message peerproto.Message) {
	side := e.sideOf[link.Peer]
	switch message := message.(type) {
	case *peerproto.Heads:
		e.sendHeads(link.Peer, message)
	case *peerproto.MaskShares:
		if operator := link.Peer.Operator(); side != nil {
			side.shares[message.IsFast][operator-1] = message.Members[0].Share
		}
	}
	e.rogue.HandleMessage(link, id, message)
}

// canComputeMask reports whether the shares of one kind that the dishonest operators have give the mask of side's seal.
func (e *equivocator) canComputeMask(side *forkSide, isFast bool) bool {
	id, seal := scheme.GetByChain(e.wallet.address.Chain).GetGroup(), side.seal
	var plainShares [cluster.OperatorCount]group.Scalar
	shares, open := *side.shares[isFast], mask.Open
	for operator := range cluster.AllOperators.All() {
		seeds := e.credentials.secrets[operator-1].Seeds
		if plainShares[operator-1] = seeds.DeriveShare(id, seal.Digest, seal.R); !e.dishonest.Contains(operator) {
			continue
		}
		if shares[operator-1] = plainShares[operator-1]; isFast {
			shares[operator-1], open = seeds.DeriveFastShare(id, seal.Digest, seal.R, new(side.sealHeads[seal.Payment])), mask.OpenFast
		}
	}
	expected := must(mask.Open(id, seal.Masked, seal.Signers, &plainShares))
	for openers := range cluster.AllOperators {
		if opened, err := open(id, seal.Masked, openers, &shares); err == nil && opened == expected {
			return true
		}
	}
	return false
}

func runEquivocation(s *forkScenario) {
	e := s.startRogue(s.listNodes(s.dishonestOperators)).startEquivocating(s)
	leader, honest := e.process.node, s.listNodes(s.honestOperators)
	leader.rewrite = e.rewritePacket
	e.forgeHead = drawItem(s.world, nil, nil, nil, nil,
		func(head *peerproto.SignedHead) { head.Index += uint64(s.random.IntN(2)) << 40 },
		func(head *peerproto.SignedHead) { head.Hash[0] += byte(s.random.IntN(2)) },
		func(head *peerproto.SignedHead) { head.RecoveryIndex += uint64(s.random.IntN(2)) })
	s.impairHonestLinks()
	maxDelay := drawItem(s.world, 0, 100*time.Millisecond)
	for _, n := range honest {
		s.network.impair([]*node{leader}, []*node{n}, impairment{delay: s.drawDuration(maxDelay)})
	}
	s.runFor(s.drawDuration(time.Second))

	isPadded := s.drawPercent(15)
	e.sealOnEachSide(isPadded)
	s.schedule(s.drawDuration(500*time.Millisecond), s.drainLargeOperators)
	maxDelay = drawItem(s.world, 0, 0, 1500*time.Millisecond)
	for _, n := range honest {
		for delay := s.drawDuration(maxDelay); delay < 3*time.Second; delay += 250 * time.Millisecond {
			s.schedule(delay, func() { e.process.Send(n.id, 0, newOpenRequest(e.sideOf[n.id].seal.Payment)) })
		}
	}
	s.runFor(4 * time.Second)

	opened := slices.DeleteFunc(slices.Clone(e.sides), func(side *forkSide) bool { return !e.canComputeMask(side, false) && !e.canComputeMask(side, true) })
	s.require(len(opened) <= 1, "seals opened on %d conflicting logs", len(opened))
	for name, isReached := range map[string]bool{
		"one side opened with fast shares":    len(opened) == 1 && e.canComputeMask(opened[0], true),
		"a padded fork blocked a replica":     isPadded && s.hasAlarm(alarm.ReplicaHalted, honest...),
		"a fork on Base blocked a replica":    s.wallet.address.Chain == api.ChainBase && s.hasAlarm(alarm.ReplicaHalted, honest...),
		"a second node followed another side": slices.ContainsFunc(honest, func(n *node) bool { return n.id.Number() == 2 && n.getStatus(0).Applied > 0 }),
	} {
		if isReached {
			s.coverage[name]++
		}
	}
}

// On a healthy network, a leader sends each replica another entry, pads the fork, lies about its head, and gives an
// operator's second node the other log.
// To reproduce a failure: go test ./internal/testing/sim -run TestEquivocatingLeader -first-seed N -fork-seeds 1 -log
func TestEquivocatingLeaderOpensOneLog(t *testing.T) {
	slowtest.SkipIfShort(t)
	runForkSeeds(t, runEquivocation, "one side opened with fast shares",
		"a padded fork blocked a replica", "a fork on Base blocked a replica", "a second node followed another side")
}
