package sim

// Each test here is a way in which another signing service has failed in public.

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestConcurrentDuplicatesGetOneSignature(t *testing.T) {
	runScript(t, func(s *scenario) {
		// Slow replies make the leader run several rounds at once, and then it hands over.
		s.network.impair(s.nodes[1:], s.nodes[:1], impairment{delay: 80 * time.Millisecond})
		for _, n := range s.nodes[1:] {
			n.delaySignReplies(80 * time.Millisecond)
		}
		p := s.newValidPayment()
		for i := range 40 {
			s.putPayment(p, nil)
			if s.runFor(10 * time.Millisecond); i == 15 {
				s.nodes[0].process.set.BeginShutdown()
				s.nodes[0].process.isStopping = true
			}
		}
		s.finish()
		s.require(p.answer.Status == api.StatusSigned && s.coverage["share of an unsealed round"] > 0, "expected a signature and competing rounds")
	})
}

func TestPaymentSurvivesLeaderCrashAtEveryMessage(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for sentCount := range int(limitUnderRace(28)) {
		t.Run(fmt.Sprint(sentCount), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				leader := s.nodes[0]
				leader.process.onCrash = leader.cutPower
				leader.process.crashPoint = func(peerproto.Message) bool { sentCount--; return sentCount < 0 }
				s.pay(s.newValidPayment(), api.StatusSigned)
				s.waitUntil(time.Second, "the leader has crashed", func() bool { return leader.process == nil })
				s.finish()
			})
		})
	}
}

func TestRestartedSignersCommitmentsAreDropped(t *testing.T) {
	runScript(t, func(s *scenario) {
		for _, n := range s.nodes[1:] {
			n.cutPower()
			n.start()
			s.waitUntil(recoveryTimeout, "the node is ready", s.hasConverged)
		}
		for range capPaymentCount {
			s.pay(s.newValidPayment(), api.StatusSigned)
		}
		abstentionCount := s.nodes[0].process.set.Coordinators.Counters.Abstentions.Load()
		s.require(s.findLeader(0) == s.nodes[0] && abstentionCount == 0, "signers abstained %d times, or the leader changed", abstentionCount)
		s.finish()
	})
}

func TestBacklogAndRetriesDoNotStarveSigning(t *testing.T) {
	runScript(t, func(s *scenario) {
		const paymentCount = 200 // 50 pools, which at one for each round trip would take 3.5 s
		s.wallet = s.addWallet(paymentCount * paymentAmount)
		s.network.impair(s.nodes, s.nodes, impairment{delay: 30 * time.Millisecond})
		for range paymentCount {
			p := s.newValidPayment()
			s.putPayment(p, nil)
			s.putPayment(p, nil)
		}
		s.waitForCalls(history.MaxWait)
		s.finish()
		s.require(s.coverage["payment signed"] == paymentCount, "%d payments were signed", s.coverage["payment signed"])
	})
}

func TestDuplicateRequestDoesNotOverwriteFirst(t *testing.T) {
	runScript(t, func(s *scenario) {
		first := s.newValidPayment()
		s.putPayment(first, nil)
		s.waitUntil(time.Second, "the payment is reserved", func() bool { return len(s.monitor.references[0].evaluations) > 0 })
		second := s.newPayment(s.wallet, history.Request{Payee: s.wallet.payees[1], Amount: 1, ConflictsWith: first.id})
		s.putPayment(second, nil)
		s.finish()
		s.require(first.answer.Status == api.StatusSigned && s.history.GetState(second.id) == history.StateConflict, "expected the first content to win")
	})
}

func TestRestoredBackupRevivesNoNonce(t *testing.T) {
	runScript(t, func(s *scenario) {
		leader, restored := s.nodes[0], s.nodes[1]
		s.network.partition(s.nodes[:3], s.nodes[3:])
		backup := restored.storage.disks.clone()
		var used *peerproto.SignRequest
		leader.rewrite = rewriteMessages(func(to cluster.NodeID, _ cluster.Shard, request *peerproto.SignRequest) {
			if to == restored.id {
				used = request
			}
		})
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.monitor.damaged = s.monitor.damaged.With(2)
		restored.cutPower()
		restored.storage.restore(backup)
		s.healAll()

		// The restored signer is asked for the used nonce before each genuine request.
		s.network.partition(s.nodes[:3], s.nodes[3:])
		leader.rewrite = func(sent *packet) []*packet {
			_, message, _ := peerproto.DecodeMessage(sent.data)
			if request, isRequest := message.(*peerproto.SignRequest); isRequest && sent.to == restored.id {
				request.Round, request.NonceIDs, request.Parameters, request.Signers = 0, used.NonceIDs, used.Parameters, used.Signers
				s.coverage["replay"]++
				return []*packet{{to: sent.to, data: peerproto.AppendMessage(nil, 0, request)}, sent}
			}
			return []*packet{sent}
		}
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.require(s.coverage["replay"] > 0, "no request was replayed")
		s.finish()
	})
}

func TestRolledBackNodeElectsNoLeader(t *testing.T) {
	runScript(t, func(s *scenario) {
		restored := s.nodes[2]
		backup := restored.storage.disks.clone()
		s.network.partition(s.nodes[:3], s.nodes[3:])
		p := s.newValidPayment()
		s.pay(p, api.StatusSigned)
		s.monitor.damaged = s.monitor.damaged.With(3)
		for _, n := range s.nodes[:3] {
			n.cutPower()
		}
		restored.storage.restore(backup)
		restored.start()
		s.network.heal()
		s.runFor(5 * time.Second)
		s.require(s.findLeader(0) == nil, "three nodes that lack a signed payment elected a leader")
		s.healAll()
		s.pay(p, api.StatusSigned)
		s.finish()
	})
}

func TestCapCountsOpenPaymentsAndSurvivesRestart(t *testing.T) {
	runScript(t, func(s *scenario) {
		for range 3 * capPaymentCount {
			s.putPayment(s.newValidPayment(), nil)
		}
		s.waitForCalls(history.MaxWait)
		for _, n := range s.nodes {
			n.cutPower()
		}
		s.healAll()
		s.pay(s.newValidPayment(), api.StatusRefused)
		s.finish()
		s.require(s.coverage["payment signed"] == capPaymentCount, "%d payments were signed, expected %d", s.coverage["payment signed"], capPaymentCount)
	})
}

func TestExtraInstructionsDoNotEscapePolicy(t *testing.T) {
	runScript(t, func(s *scenario) {
		transfer := chain.Transfer{Wallet: s.wallet.address, Payee: s.wallet.payees[0], Amount: paymentAmount}
		plain := must(solana.BuildTransfer(transfer, solana.BuildOptions{}))
		// The message ends with the instruction count, one TransferChecked and an empty list of lookup tables.
		const instructionSize = 17
		head, instruction := plain[:len(plain)-instructionSize-2], plain[len(plain)-instructionSize-1:len(plain)-1]
		usdc, otherMint := must(api.ParseAddress("EPjFWdd5AufqSSqeM2qN1xzybapC8G4wEGGkZwyTDt1v")), s.drawAddress(api.ChainSolana)
		for _, transaction := range [][]byte{
			slices.Concat(head, []byte{2}, instruction, instruction, []byte{0}),
			must(solana.BuildTransfer(transfer, solana.BuildOptions{CreatePayeeAccount: true})),
			must(solana.BuildTransfer(transfer, solana.BuildOptions{ComputeUnitLimit: 200_000, ComputeUnitPrice: 1 << 30})),
			bytes.Replace(plain, usdc.Bytes[:], otherMint.Bytes[:], 1),
		} {
			p := s.newValidPayment()
			p.body.Transaction = transaction
			s.pay(p, api.StatusRefused)
		}
		p := s.newValidPayment()
		p.body.Transaction = slices.Concat(head, []byte{1}, instruction, []byte{0})
		s.pay(p, api.StatusSigned)
	})
}

func TestRetryAfterUnknownOutcomePaysOnce(t *testing.T) {
	runScript(t, func(s *scenario) {
		p := s.newValidPayment()
		s.putPayment(p, nil)
		s.waitUntil(time.Second, "the payment is sealed or pinned", func() bool { return len(s.monitor.references[0].seals)+len(s.monitor.references[0].pins) > 0 })
		for _, n := range s.nodes[:3] {
			n.cutPower()
		}
		s.runFor(time.Minute)
		s.require(p.answer == nil, "a payment with an unknown outcome was answered with %+v", p.answer)
		s.healAll()
		signature := s.pay(p, api.StatusSigned).Signature

		rebuilt := *p
		transfer := chain.Transfer{Wallet: s.wallet.address, Payee: p.body.Intent.Payee, Amount: paymentAmount}
		rebuilt.body.Transaction = must(solana.BuildTransfer(transfer, solana.BuildOptions{Blockhash: [32]byte{2}}))
		s.submit(s.signPayment(&rebuilt), func(answer response) {
			s.require(answer.Problem != nil && answer.Problem.Code == api.ProblemRequestIDConflict, "new bytes got %+v", answer.Outcome)
		})
		s.require(bytes.Equal(s.pay(p, api.StatusSigned).Signature, signature), "the retry got another signature")
	})
}
