package sim

import (
	"crypto/ed25519"
	"encoding/binary"
	"flag"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/checkpoint"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

var mutationSeedCount = flag.Uint64("mutation-seeds", limitUnderRace(6), "number of seeds of TestMutatedMessagesStopNoNode")

func corruptScalar(scalar *group.Scalar) { *scalar = must(group.Ed25519.Add(*scalar, group.Scalar{1})) }

func TestBadShareFailsPaymentAndBansSigner(t *testing.T) {
	runWithDishonest(t, 2, func(s *scenario, dishonest []*node) {
		var expectedBans cluster.OperatorSet
		for _, n := range dishonest {
			expectedBans = expectedBans.With(n.id.Operator())
			n.rewrite = rewriteMemberReplies(func(reply *peerproto.MemberReply) { corruptScalar(&reply.Masked) })
		}
		s.wallet = s.addWallet(100 * paymentAmount)
		failureCount := 0
		for range 30 {
			p := s.newPayment(s.wallet, history.Request{Payee: s.wallet.payees[0], Amount: paymentAmount, ToleratedReason: api.ReasonBadShare})
			s.putPayment(p, nil)
			if s.waitForCalls(history.MaxWait); p.answer.Status == api.StatusFailed {
				failureCount++
			}
		}
		s.require(s.nodes[0].bans == expectedBans && s.hasAlarm(alarm.FaultySigner, s.nodes[0]), "the leader banned %05b, expected %05b and an alarm", s.nodes[0].bans, expectedBans)
		s.require(failureCount >= 1 && failureCount <= len(dishonest), "%d payments failed, expected at most one for each dishonest signer", failureCount)
		s.finish()
	})
}

func TestBadMaskShareDoesNotStopPayments(t *testing.T) {
	runWithDishonest(t, 2, func(s *scenario, dishonest []*node) {
		for _, n := range dishonest {
			n.rewrite = rewriteMembers(func(*peerproto.MemberReply) {}, func(share *peerproto.MaskShare) { corruptScalar(&share.Share) })
		}
		// The wrong shares arrive first.
		s.network.impair(s.nodes[3:], s.nodes[:1], impairment{delay: 10 * time.Millisecond})
		for range capPaymentCount {
			s.pay(s.newValidPayment(), api.StatusSigned)
		}
		s.finish()
	})
}

func TestBadDealingIsRepaired(t *testing.T) {
	runWithDishonest(t, 2, func(s *scenario, dishonest []*node) {
		victims := s.nodes[3:]
		for _, n := range dishonest {
			n.corruptDealings(cluster.NewOperatorSet(4, 5))
		}
		s.addWalletWhileTwoAreDown() // The victims miss the time for complaints.
		s.waitUntil(setupTimeout, "all operators have confirmed their shares", s.hasConverged)
		s.require(s.hasAlarm(alarm.BadKeyShare, victims[0]) && s.hasAlarm(alarm.BadKeyShare, victims[1]), "a victim raised no alarm")

		// The repaired shares are in the log, so they survive a lost disk.
		victims[0].kill()
		victims[0].storage.wipe()
		s.healAll()
		s.nodes[1].kill()
		s.nodes[2].kill()
		answer := s.pay(s.newValidPayment(), api.StatusSigned)
		s.require(slices.Equal(answer.Signers, []int{1, 4, 5}), "the signers are %v, expected both victims", answer.Signers)
		s.finish()
	})
}

func TestForgedCheckpointIsNotInstalled(t *testing.T) {
	forged := codec.AppendBytes(codec.AppendBytes(nil, "key"), "value")
	for name, forge := range map[string]func(*scenario, *node, peerproto.Message){
		"signed offer": func(s *scenario, n *node, message peerproto.Message) {
			switch message := message.(type) {
			case *peerproto.CheckpointOffer:
				message.Size, message.ChunkCount, message.IsSigned = uint64(len(forged)), 1, true
				message.Digest = checkpoint.ComputeDigest(&peerproto.Chunk{Data: forged})
				statement := message.AppendStatement(nil, s.credentials.clusterID, 0)
				message.Signature = [64]byte(ed25519.Sign(s.credentials.secrets[n.id.Operator()-1].Identity, statement))
				s.coverage["forgery"]++
			case *peerproto.Chunk:
				message.Data, message.NextDigest = forged, [32]byte{}
			}
		},
		"stream": func(s *scenario, _ *node, message peerproto.Message) {
			if chunk, isChunk := message.(*peerproto.Chunk); isChunk {
				chunk.Data[len(chunk.Data)-1] ^= 1
				s.coverage["forgery"]++
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDishonest(t, 2, func(s *scenario, dishonest []*node) {
				for _, n := range dishonest {
					n.rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, message peerproto.Message) { forge(s, n, message) })
				}
				s.pay(s.newValidPayment(), api.StatusSigned)
				for victim := s.nodes[4]; s.coverage["forgery"] < 3; s.runFor(3 * time.Second) {
					victim.kill()
					victim.storage.wipe()
					victim.start()
				}
				for _, n := range dishonest {
					n.rewrite = nil
				}
				s.finish() // compares the victim's state with a replay of the log
				s.require(s.coverage["checkpoint installed"] > 0, "the victim installed no checkpoint")
			})
		})
	}
}

// mutatePacket returns a packet with changed, missing, inserted or random bytes.
func (w *world) mutatePacket(original *packet) *packet {
	mutated := *original
	data := slices.Clone(original.data)
	offset := w.random.IntN(min(len(data), drawItem(w, 3, 16, 48, len(data))))
	switch w.random.IntN(8) {
	case 0:
		data = data[:offset]
	case 1:
		must(w.source.Read(data[offset:]))
	case 2:
		mutated.to = drawItem(w, w.nodes...).id
	case 3, 4:
		_, size := binary.Uvarint(data[offset:])
		data = slices.Replace(data, offset, offset+max(size, 0), binary.AppendUvarint(nil, w.random.Uint64()>>w.random.IntN(64))...)
	case 5:
		data[offset] += byte(w.random.IntN(7) - 3)
	default:
		data[offset] ^= 1 << w.random.IntN(8)
	}
	mutated.data = data
	return &mutated
}

// Mutated messages can fork the log and stop service, so this requires only that no honest node panics or
// stops with an error, both of which end a run.
func TestMutatedMessagesStopNoNode(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := *firstSeed; seed < *firstSeed+*mutationSeedCount; seed++ {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			runScenario(t, seed, runMutations)
		})
	}
}

func runMutations(w *world) {
	w.createCluster(w.drawSettings())
	w.startWorkload().isStopped = true
	w.waitForCompletion()
	w.monitor.references = nil
	percent := drawItem(w, 2, 10, 50)
	for _, n := range w.listNodes(w.drawOperators(cluster.AllOperators, 1+w.random.IntN(2))) {
		n.isDishonest = true
		n.rewrite = func(sent *packet) []*packet {
			if !w.drawPercent(percent) {
				return []*packet{sent}
			}
			return []*packet{w.mutatePacket(sent), sent}[:1+w.random.IntN(2)]
		}
	}
	for step := range 100 {
		paying := drawItem(w, w.wallets...)
		w.submit(w.signPayment(w.newPayment(paying, history.Request{Payee: paying.payees[2], Amount: 1})), func(response) {})
		switch n := drawItem(w, w.nodes...); step % 20 {
		case 0:
			body := api.CreateWalletsRequest{Wallets: []api.NewWallet{{ID: strconv.Itoa(step), Chain: api.ChainSolana, Policy: *paying.policy}}}
			body.Wallets[0].Policy.Version = 1
			w.submit(w.signRequest(w.credentials.admin, "POST", paying.business.getPath()+"/wallets", &body), func(response) {})
		case 10:
			if n.kill(); step == 30 {
				n.storage.wipe()
			}
			n.start()
		}
		w.runFor(50 * time.Millisecond)
	}
}
