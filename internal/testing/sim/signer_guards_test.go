package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/receipt"
)

// runLoneRogue runs script under a dishonest leader that has no accomplice. follower is an honest node.
func runLoneRogue(t *testing.T, script func(r *rogue, follower *node)) {
	t.Helper()
	runScript(t, func(s *scenario) {
		s.nodes[0].isDishonest = true
		script(s.startRogue(s.nodes[:1]), s.nodes[4])
	})
}

func (r *rogue) reserveValidPayment() *ledger.Payment {
	return r.appendRequest(r.signPayment(r.newValidPayment()))
}

// obtainsShare reports whether signer sends its share for the evaluation of a payment at index.
func (r *rogue) obtainsShare(signer *node, id logformat.PaymentID, index uint64) bool {
	operator, round := signer.id.Operator(), r.prepareRound()
	for round.signers != cluster.NewOperatorSet(1, 2, operator) {
		round = r.prepareRound()
	}
	r.requestShares(round, id, index)
	return r.inbox[operator].(*peerproto.SignReply).Members[0].Verdict == peerproto.VerdictApprove
}

// obtainsUnaskedShare appends seal, and reports whether n then sends a mask share of its own accord.
func (r *rogue) obtainsUnaskedShare(n *node, seal *logformat.Seal) (hasShare bool) {
	n.rewrite = rewriteMessages(func(cluster.NodeID, cluster.Shard, *peerproto.MaskShares) { hasShare = true })
	r.appendEntry(0, appendSeal(nil, *seal))
	return hasShare
}

// obtainsReceiptSignature reports whether n confirms claim at the level applied.
func (r *rogue) obtainsReceiptSignature(n *node, claim receipt.VerdictLeaf) (hasSignature bool) {
	n.rewrite = rewriteMessages(func(cluster.NodeID, cluster.Shard, *peerproto.ReceiptReply) { hasSignature = true })
	r.ask(n.id.Operator(), &peerproto.ReceiptRequest{Level: api.LevelApplied, Keys: []peerproto.VerdictKey{claim.Key}})
	return hasSignature
}

// stopCleanly stops n with all that it has applied on its disk.
func (n *node) stopCleanly() {
	mustSucceed(n.process.set.Close())
	flushed := n.storage.disks.clone()
	n.kill()
	n.storage.disks = flushed
}

// divergeReplica restarts n with one bit of its stored hash chain flipped, as after a different verdict.
func (s *scenario) divergeReplica(n *node) {
	n.stopCleanly()
	head, state := s.monitor.references[0].ledger.GetHead(), n.storage.disks[0].State()
	batch, changedHash := state.NewBatch(), head.Hash
	changedHash[0] ^= 1
	mustSucceed(state.Scan(nil, nil, false, func(key, value []byte) bool {
		batch.Set(key, bytes.ReplaceAll(value, head.Hash[:], changedHash[:]))
		return true
	}))
	mustSucceed(batch.Commit())
	n.start()
}

func (s *scenario) canReadReplica(n *node) (isRead bool) {
	n.process.set.GetShards()[0].ReadReplica(func(_ *ledger.Ledger, err error) { isRead = err == nil })
	s.runFor(stepDuration)
	return isRead
}

func TestSignerApprovesOnlyItsOwnReservation(t *testing.T) {
	runLoneRogue(t, func(r *rogue, follower *node) {
		open := r.reserveValidPayment()
		index := open.Evaluation.Index
		r.require(r.obtainsShare(follower, open.ID, index), "no share for a valid reservation")
		r.require(!r.obtainsShare(follower, open.ID+1, index), "a share for an unknown payment")
		r.require(!r.obtainsShare(follower, open.ID, index-1), "a share for an index that is not the evaluation's")
		r.appendEntry(0, appendSeal(nil, *r.runRound(open)))
		r.require(!r.obtainsShare(follower, open.ID, index), "a share for a sealed payment")

		policy := *r.wallet.policy
		policy.Version, policy.Approvals = 2, []api.ApprovalTier{{Above: 1, Required: 1}}
		r.appendRequest(r.signRequest(r.credentials.admin, "PUT", r.wallet.getPath()+"/policy", &policy))
		pending := r.reserveValidPayment()
		r.require(!r.obtainsShare(follower, pending.ID, pending.Evaluation.Index), "a share for a payment that lacks its approval")
	})
}

func TestSignerAbstainsIfItsClockIsFarFromTheEvaluation(t *testing.T) {
	runLoneRogue(t, func(r *rogue, follower *node) {
		open := r.reserveValidPayment()
		for _, minutes := range []time.Duration{-6, -4, 4, 6} {
			follower.clockOffset = minutes * time.Minute
			hasShare := r.obtainsShare(follower, open.ID, open.Evaluation.Index)
			r.require(hasShare == (minutes.Abs() < 5), "hasShare = %v at a clock offset of %v", hasShare, follower.clockOffset)
		}
	})
}

func TestSignerAbstainsFromRoundsWithBannedOperators(t *testing.T) {
	runLoneRogue(t, func(r *rogue, follower *node) {
		open := r.reserveValidPayment()
		for banned := range cluster.NewOperatorSet(1, 2, 3).All() {
			follower.kill()
			follower.bans = cluster.NewOperatorSet(banned)
			follower.start()
			r.runFor(2 * time.Second)
			hasShare := r.obtainsShare(follower, open.ID, open.Evaluation.Index)
			r.require(hasShare == (banned == 3), "hasShare = %v in a round with operators 1 and 2, while %d is banned", hasShare, banned)
		}
	})
}

func TestSignerSendsNoShareAgainstItsDenyRule(t *testing.T) {
	runLoneRogue(t, func(r *rogue, follower *node) {
		open := r.reserveValidPayment()
		r.require(r.obtainsShare(follower, open.ID, open.Evaluation.Index), "no share without a rule")
		follower.denyRule = "deny.payees"
		r.require(!r.obtainsShare(follower, open.ID, open.Evaluation.Index), "a share for a denied payment")
	})
}

// A ledger stops its node at such an entry, which would end the run.
func TestFollowersRefuseAnEntryOfAnUnknownVersion(t *testing.T) {
	runLoneRogue(t, func(r *rogue, follower *node) {
		entry, lastIndex := logformat.EncodeEntry(r.getUnixMilli(), nil), follower.getStatus(0).LastIndex
		entry[0] = byte(logformat.CurrentEntryVersion + 1)
		mustSucceed(r.replica.Propose(entry))
		r.runFor(stepDuration)
		r.require(follower.getStatus(0).LastIndex == lastIndex, "the follower appended the entry")
	})
}

func TestNonceEndsWithItsConnection(t *testing.T) {
	runLoneRogue(t, func(r *rogue, _ *node) {
		open, round := r.reserveValidPayment(), r.prepareRound()
		// The simulated links stay open, so the requests act as if they had been queued before the disconnection.
		for _, n := range r.nodes[1:] {
			n.process.set.HandleDisconnect(n.process.links[r.nodes[0]].Link)
		}
		r.require(len(r.requestShares(round, open.ID, open.Evaluation.Index)) == 0, "a nonce of a closed connection served a share")
	})
}

// obtainsCheckpointOffer reports whether n offers the state of a new checkpoint entry.
func (r *rogue) obtainsCheckpointOffer(n *node) (hasOffer bool) {
	n.rewrite = rewriteMessages(func(cluster.NodeID, cluster.Shard, *peerproto.CheckpointOffer) { hasOffer = true })
	r.appendEntry(0, logformat.AppendCheckpoint(nil, logformat.Checkpoint{}))
	r.ask(n.id.Operator(), &peerproto.CheckpointRequest{})
	return hasOffer
}

func TestDivergedReplicaOffersNoCheckpoint(t *testing.T) {
	runLoneRogue(t, func(r *rogue, follower *node) {
		r.require(r.obtainsCheckpointOffer(follower), "no offer from a correct replica")
		r.divergeReplica(follower)
		r.runFor(3 * time.Second)
		r.require(!r.obtainsCheckpointOffer(follower), "an offer from a diverged replica")
	})
}

// requireFollowerStops requires follower to sign, open and answer before damage, and to do none of
// that after it, although its ledger still holds the same payments.
func (r *rogue) requireFollowerStops(follower *node, damage func()) {
	policy := *r.wallet.policy
	policy.Version = 2
	edit := r.signRequest(r.credentials.admin, "PUT", r.wallet.getPath()+"/policy", &policy)
	r.appendRequest(edit)
	reserved, sealed := r.reserveValidPayment(), r.reserveValidPayment()
	laterSeal := r.runRound(reserved)
	r.require(r.obtainsUnaskedShare(follower, r.runRound(sealed)), "no mask share for a new seal")
	requireService := func(expected bool) {
		hasShare := r.obtainsShare(follower, reserved.ID, reserved.Evaluation.Index)
		hasMaskShare := r.ask(follower.id.Operator(), newOpenRequest(sealed.ID)) != nil
		hasReceipt := r.obtainsReceiptSignature(follower, receipt.NewAcknowledgementLeaf(edit.Key, edit.Signature))
		r.require(hasReceipt == expected, "hasReceipt = %v, expected %v", hasReceipt, expected)
		isRead := r.canReadReplica(follower)
		r.require(hasShare == expected && hasMaskShare == expected && isRead == expected,
			"hasShare = %v, hasMaskShare = %v and isRead = %v, expected %v for all", hasShare, hasMaskShare, isRead, expected)
	}
	requireService(true)
	damage()
	r.runFor(3 * time.Second)
	requireService(false)
	r.require(!r.obtainsUnaskedShare(follower, laterSeal), "a mask share for a new seal")
}

func TestReplicaThatHasNotCaughtUpServesNothing(t *testing.T) {
	runLoneRogue(t, func(r *rogue, follower *node) {
		r.requireFollowerStops(follower, func() {
			// One peer's word cannot prove that the restored disk is current.
			follower.stopCleanly()
			follower.storage.restore(follower.storage.disks)
			r.network.partition([]*node{follower}, r.nodes[1:4])
			follower.start()
		})
	})
}

func TestSealAppliedDuringCatchUpYieldsNoShare(t *testing.T) {
	runLoneRogue(t, func(r *rogue, follower *node) {
		seal := r.runRound(r.reserveValidPayment())
		follower.kill()
		r.appendEntry(0, appendSeal(nil, *seal))
		// Heads arrive before the log does, so the fork guard no longer withholds shares.
		r.nodes[0].rewrite = func(sent *packet) []*packet {
			if sent.to == follower.id {
				return dropMessages[*peerproto.ReplicaMessage](sent)
			}
			return []*packet{sent}
		}
		// The pass in which the replica catches up may send the plain share. Its status is published at the end of that pass.
		follower.rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, share *peerproto.MaskShares) {
			r.require(!share.IsFast, "a fast share for a seal that was applied during the catch-up")
			r.schedule(0, func() { r.require(follower.getStatus(0).IsCaughtUp, "a mask share before the replica had caught up") })
		})
		follower.start()
		r.runFor(2 * time.Second)
		r.nodes[0].rewrite = nil
		r.waitUntil(recoveryTimeout, "the follower has caught up", func() bool { return follower.getStatus(0).IsCaughtUp })
		r.runFor(time.Second)
		r.require(r.ask(follower.id.Operator(), newOpenRequest(seal.Payment)) != nil, "no mask share on request afterwards")
	})
}

func TestDivergedReplicaServesNothing(t *testing.T) {
	runLoneRogue(t, func(r *rogue, follower *node) {
		r.requireFollowerStops(follower, func() { r.divergeReplica(follower) })
		others := slices.Clone(r.nodes[1:4])
		r.require(r.hasAlarm(alarm.ReplicaHalted, follower), "the diverged replica raised no alarm")
		r.require(r.hasAlarm(alarm.HeadConflict, others...), "no other replica reported the conflict")
		r.require(!r.hasAlarm(alarm.ReplicaHalted, others...), "one conflicting head halted a replica")
	})
}
