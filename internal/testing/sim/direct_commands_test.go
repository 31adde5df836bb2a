package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// commandFuzzer is a dishonest leader that appends the commands of direct rounds in a random order, with random evidence.
type commandFuzzer struct {
	*rogue
	pins []*trackedPin
	// seals holds each ordinary round that has all shares, sealed or not.
	seals []*logformat.Seal
}

// openRound also repeats positions, and includes retries, refusals and forged requests.
func (f *commandFuzzer) openRound() {
	var plan directRoundPlan
	for range 1 + f.random.IntN(3) {
		request := f.signPayment(drawItem(f.world, f.newValidPayment, f.newValidPayment, f.newValidPayment, f.newOverLimitPayment,
			func() *payment { return drawItem(f.world, f.payments...) })())
		if f.drawPercent(10) {
			request = new(*request)
			request.Signature[40] ^= 1
		}
		plan.requests = append(plan.requests, request)
	}
	for range 1 + f.random.IntN(4) {
		plan.ordinals = append(plan.ordinals, uint32(f.random.IntN(len(plan.requests))))
	}
	f.limitVoters(f.drawOperators(cluster.AllOperators, drawItem(f.world, 0, 0, 1, 2, 3, 5)))
	id := f.openDirectRound(plan)
	f.limitVoters(cluster.AllOperators)
	for position := range plan.ordinals {
		if pin := f.committed.pinsByMember[roundMember{id, logformat.Position(position)}]; pin != nil {
			f.pins = append(f.pins, pin)
		}
	}
}

// drawVoid returns the signatures that f has, of which it may drop or forge some.
func (f *commandFuzzer) drawVoid(pin *trackedPin) *logformat.VoidRound {
	void := f.buildVoid(pin, drawItem(f.world, logformat.VoidApplied, logformat.VoidCleared))
	other := f.buildVoid(drawItem(f.world, f.pins...), logformat.VoidApplied)
	for i := range void.Signatures {
		switch signature := &void.Signatures[i]; f.random.IntN(12) {
		case 0, 1, 2:
			*signature = logformat.VoidSignature{}
		case 3:
			signature.Level, signature.Members = logformat.VoidCleared, signature.Members|pin.getMembers()
		case 4:
			if *signature = drawItem(f.world, other.Signatures[i], void.Signatures[0]); signature.Level != logformat.VoidUnsigned && f.drawPercent(50) {
				signature.Members |= pin.getMembers()
			}
		}
	}
	return void
}

// drawCommand returns a command about pin, or nil.
func (f *commandFuzzer) drawCommand(pin *trackedPin) []byte {
	sum := f.findSum(pin.roundMember)
	switch f.random.IntN(12) {
	case 0, 1, 2:
		members := drawItem(f.world, pin.getMembers(), ^logformat.Members(0))
		return logformat.AppendCloseRound(nil, logformat.CloseRound{Round: pin.round, Members: members, Signers: drawItem(f.world, 0, cluster.AllOperators, cluster.AllOperators)})
	case 3, 4, 5, 6:
		return logformat.AppendVoidRound(nil, f.drawVoid(pin))
	case 7:
		sums := slices.DeleteFunc([]logformat.Sum{f.inventSum(api.ChainSolana), sum}[:1+f.random.IntN(2)], logformat.Sum.IsZero)
		return logformat.AppendSealRound(nil, &logformat.SealRound{Round: pin.round, Members: []logformat.MemberSums{{Position: pin.position, Sums: sums}}})
	case 8:
		return logformat.AppendAbort(nil, f.signAbort(pin.payment, pin.evaluation.Digest, 1))
	case 9:
		if signature := f.openByVotes(pin, sum); signature != nil {
			return logformat.AppendRecordBlock(nil, logformat.RecordBlock{{Payment: pin.payment, Signature: signature}})
		}
		return nil
	}
	// A signer does not answer until the log has named it.
	open := f.committed.ledger.GetOpenPayment(pin.payment)
	if open == nil || open.Phase != record.PhaseSigning || pin.state != record.PinNone && pin.namedSigners != cluster.AllOperators {
		return nil
	}
	seal := f.runRound(open)
	if seal == nil {
		return nil
	}
	f.seals = append(f.seals, seal)
	return appendSeal(nil, *seal)
}

func (f *commandFuzzer) runStep() {
	switch choice := f.random.IntN(20); {
	case choice < 3 || len(f.pins) == 0:
		f.openRound()
	case choice == 3:
		policy := *f.wallet.policy
		policy.Version = must(f.committed.ledger.GetWallet(f.credentials.admin.key, f.wallet.business.name, f.wallet.name, f.getUnixMilli())).Policy.Version + 1
		policy.Payees = policy.Payees[drawItem(f.world, 0, 0, 1):]
		f.appendRequest(f.signRequest(f.credentials.admin, "PUT", f.wallet.getPath()+"/policy", &policy))
	case choice == 4:
		restarted := drawItem(f.world, f.listNodes(rogueSigners)...)
		restarted.kill()
		restarted.start()
		f.runFor(time.Second)
	case choice == 5:
		for _, deliver := range f.heldReplies {
			deliver()
		}
		f.heldReplies = nil
		f.runFor(stepDuration)
	default:
		var commands []byte
		pin := f.pins[len(f.pins)-1-f.random.IntN(min(len(f.pins), 3))]
		for range drawItem(f.world, 1, 1, 2, 3) {
			commands = append(commands, f.drawCommand(pin)...)
		}
		f.appendEntry(0, commands)
		f.runFor(drawItem(f.world, 0, 0, 500*time.Millisecond))
	}
}

// runRandomCommands relies on the monitor for each entry. At the end, it tries to open every round.
func runRandomCommands(w *world) {
	const capCount = 8
	s := newScenario(w)
	s.wallet = s.addWallet(capCount * paymentAmount)
	f := &commandFuzzer{rogue: s.startWithholdingRogue(1 + w.random.IntN(2)).rogue}
	f.denyVotes()
	f.newPayment(s.wallet, history.Request{Payee: s.wallet.payees[0], Amount: paymentAmount})
	for step := 0; step < 60 && f.replica.GetStatus().IsLeader; step++ {
		f.runStep()
	}
	signatureCounts := map[logformat.PaymentID]int{}
	for _, pin := range f.pins {
		if sum := f.findSum(pin.roundMember); !sum.IsZero() && (f.openByVotes(pin, sum) != nil || pin.state == record.PinSealed) {
			signatureCounts[pin.payment]++
		}
	}
	for _, seal := range f.seals {
		if f.canOpen(seal) {
			signatureCounts[seal.Payment]++
		}
	}
	for _, pin := range f.pins {
		isRefused := pin.final != nil && pin.final.Status == api.StatusRefused
		if count := signatureCounts[pin.payment]; count > 1 || count == 1 && isRefused {
			f.committed.failPin(pin, "second signature: it has %d, and the answer %+v", count, pin.final)
		}
	}
	s.require(len(signatureCounts) <= capCount, "%d payments have a signature, and the cap allows %d", len(signatureCounts), capCount)
	w.coverage["signature of a dishonest leader"] += len(signatureCounts)
	f.committed.checkImport()
	f.requireHonestCompletion()
}

// requireHonestCompletion stops two operators, among them the dishonest ones. The other three must then end every pin, unless its Seal
// has only invented sums, whose Failure takes four shares.
func (r *rogue) requireHonestCompletion() {
	r.nodes[0].kill()
	r.nodes[1].kill()
	r.waitUntil(completionTimeout, "three honest operators have ended all pins", func() bool {
		return !slices.ContainsFunc(r.committed.currentPins, func(pin *trackedPin) bool {
			return pin.state != record.PinSealed || slices.ContainsFunc(r.committed.seals[pin.payment].ListSums(), r.findSum(pin.roundMember).Equal)
		})
	})
	r.committed.checkImport()
}

// To reproduce a failure: go test ./internal/testing/sim -run TestRandomCommands -first-seed N -direct-seeds 1 -log
func TestRandomCommandsOfADishonestLeaderGiveNoSecondSignature(t *testing.T) {
	slowtest.SkipIfShort(t)
	requireDirectRounds(t)
	runSeeds(t, *directSeedCount, runRandomCommands)
}
