package dkls

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/crypto/supply"
)

const firstTwo party.OperatorSet = 0b00011

// newDigitPair connects operators 1 and 2. Only 1 is Bob, and has requested batchCount batches.
func newDigitPair(t *testing.T, batchCount int) *network {
	n := newNetworkWithDigits(t, firstTwo, 0, firstTwo).skipBaseOTs()
	n.engines[2].output.Jobs = nil
	n.engines[1].requestBatches(n.engines[1].peers[getNode(2)], batchCount*batchSize, batchCount)
	return n
}

// holdMessages runs the network, and returns the messages of kind instead of delivering them.
func (n *network) holdMessages(kind messageKind) (held []packet) {
	n.intercept = func(_, _ party.Operator, p packet) bool {
		if p.getKind() == kind {
			held = append(held, p)
		}
		return p.getKind() != kind
	}
	n.runUntilIdle()
	return held
}

func (n *network) assertPoolSize(expected int) {
	n.Helper()
	if actual := n.engines[1].supplier.CountCorrelations(getNode(2)); actual != expected {
		n.Errorf("the pool has %d correlations, expected %d", actual, expected)
	}
}

func TestDigitVOLENeedsBothSettings(t *testing.T) {
	t.Parallel()
	n := newNetworkWithDigits(t, firstThree, 0, firstTwo)
	n.intercept = func(from, to party.Operator, p packet) bool {
		isDigitPair := firstTwo.Contains(from) && firstTwo.Contains(to)
		if kind := p.getKind(); kind == kindMultiply && isDigitPair || kind > kindDigitOffer && !isDigitPair {
			t.Errorf("operator %d sent a message of kind %d to operator %d", from, kind, to)
		}
		return true
	}
	for range 2 * batchSize {
		n.signOnce(firstThree)
	}
	n.assertNoFaults()
}

func TestBobIgnoresADigitReplyUnlessHeAllowsIt(t *testing.T) {
	t.Parallel()
	n := newNetworkWithDigits(t, firstTwo, 0, party.NewOperatorSet(2))
	n.editMessages(kindBaseReply, func(p packet) { p[1] = byte(kindDigitReply) })
	n.runUntilIdle()
	if channel := n.engines[1].peers[getNode(2)].pool.channel; channel.usesDigits || channel.receiver != nil {
		t.Error("Bob accepted the reply")
	}
	n.assertNoFaults()
}

// With a changed kind the two ends derive different channel IDs, and so share no seed.
func TestChannelIDBindsTheChoiceOfVOLE(t *testing.T) {
	for original, changed := range map[messageKind]messageKind{kindDigitOffer: kindBaseOffer, kindDigitReply: kindBaseReply} {
		t.Run(fmt.Sprint("kind ", original), func(t *testing.T) {
			t.Parallel()
			n := newNetworkWithDigits(t, firstTwo, 0, firstTwo)
			n.intercept = func(_, _ party.Operator, p packet) bool {
				if p.getKind() == original {
					p[1] = byte(changed)
				}
				return true
			}
			n.runUntilIdle()
			n.assertPoolSize(0)
			n.assertNoFaults()
		})
	}
}

func TestChannelIgnoresTheOtherVOLE(t *testing.T) {
	for _, digitOperators := range []party.OperatorSet{0, firstTwo} {
		n := newNetworkWithDigits(t, firstTwo, 0, digitOperators).skipBaseOTs()
		n.intercept = func(from, to party.Operator, p packet) bool {
			if kind := p.getKind(); kind == kindMultiply || kind == kindDigitMultiply {
				id, _ := p.splitBatch()
				n.links[from][to] = append(n.links[from][to], newBatchPacket(kindMultiply+kindDigitMultiply-kind, id))
			}
			return true
		}
		n.runUntilIdle()
		n.assertPoolSize(batchSize)
		n.assertNoFaults()
	}
}

func TestNoGadgetFollowsAFailedDigitCheck(t *testing.T) {
	for _, instance := range []int{0, batchSize - 1} {
		n := newDigitPair(t, 1)
		p := n.holdMessages(kindDigitMultiply)[0]
		_, messages := p.splitBatch()
		getDigitMessage(messages, instance).digits[1].levels[2][3] ^= 1
		n.links[2][1] = append(n.links[2][1], p)
		if gadgets := n.holdMessages(kindGadget); len(gadgets) > 0 {
			t.Errorf("instance %d: Bob sent a gadget", instance)
		}
		n.assertBanned(ErrVOLECheck)
		n.assertPoolSize(0)
	}
}

func TestBatchAfterAFailedCheckHasNoEffect(t *testing.T) {
	n := newDigitPair(t, 2)
	engine, messages := n.engines[1], n.holdMessages(kindDigitMultiply)
	messages[0][len(messages[0])-1] ^= 1
	var batchJobs []*Job
	for _, p := range messages {
		if err := engine.HandleMessage(getNode(2), p); err != nil {
			t.Fatal(err)
		}
		step := engine.TakeOutput().Jobs[0]
		step.Run()
		engine.CompleteJob(step)
		batchJobs = append(batchJobs, engine.TakeOutput().Jobs...)
	}
	for _, job := range slices.Backward(batchJobs) {
		job.Run()
		engine.CompleteJob(job)
	}
	if output := engine.TakeOutput(); len(output.Messages) > 0 || len(output.Faults) != 1 || !errors.Is(output.Faults[0], ErrVOLECheck) {
		t.Errorf("got %d messages and the faults %v, expected only ErrVOLECheck", len(output.Messages), output.Faults)
	}
}

func TestEachBatchHasAFreshGadget(t *testing.T) {
	n, seeds := newDigitPair(t, 3), map[gadgetSeed]bool{}
	for _, p := range n.holdMessages(kindGadget) {
		seeds[*p.getGadgetSeed()] = true
	}
	if len(seeds) != 3 {
		t.Errorf("got %d distinct seeds, expected 3", len(seeds))
	}
}

func (n *network) hasAliceCorrelation(p packet) bool {
	id, _ := p.splitBatch()
	_, isPresent := n.engines[2].supplier.TakeAsAlice(getNode(1), supply.ID(id.deriveCorrelationID(0)))
	return isPresent
}

func TestNeitherEndUsesADigitBatchEarly(t *testing.T) {
	n := newDigitPair(t, 1)
	gadgets := n.holdMessages(kindGadget)
	if n.hasAliceCorrelation(gadgets[0]) {
		t.Error("Alice has a correlation before its gadget")
	}
	n.links[1][2] = gadgets
	acknowledgements := n.holdMessages(kindAcknowledgement)
	n.assertPoolSize(0)
	n.links[2][1] = acknowledgements
	n.runUntilIdle()
	n.assertPoolSize(batchSize)
}

// With a second gadget, Bob would get two correlations that have the same inputs a.
func TestRepeatedGadgetYieldsNothing(t *testing.T) {
	n := newDigitPair(t, 2)
	gadget := n.holdMessages(kindGadget)[0]
	n.links[1][2] = []packet{gadget}
	acknowledgements := n.holdMessages(kindAcknowledgement)
	if !n.hasAliceCorrelation(gadget) {
		t.Fatal("Alice lacks the correlation")
	}
	gadget.getGadgetSeed()[0] ^= 1
	n.links[1][2], n.links[2][1] = []packet{gadget}, slices.Repeat(acknowledgements, 2)
	if len(n.holdMessages(kindAcknowledgement)) > 0 || n.hasAliceCorrelation(gadget) {
		t.Error("Alice accepted a second gadget")
	}
	n.assertPoolSize(batchSize)
}

func TestGadgetsOutOfOrderYieldNothing(t *testing.T) {
	n := newDigitPair(t, 2)
	gadgets := n.holdMessages(kindGadget)
	n.links[1][2] = []packet{gadgets[1], gadgets[0]}
	n.runUntilIdle()
	if n.hasAliceCorrelation(gadgets[0]) || n.hasAliceCorrelation(gadgets[1]) {
		t.Error("Alice has stored a batch")
	}
	n.assertPoolSize(0)
	n.assertNoFaults()
}

func TestAliceBoundsTheBatchesWithoutAGadget(t *testing.T) {
	t.Parallel()
	n := newDigitPair(t, maxWindowSize+2)
	n.holdMessages(kindDigitMultiply)
	if count := len(n.engines[2].peers[getNode(1)].withoutGadget); count != maxWindowSize {
		t.Errorf("Alice holds %d batches, expected %d", count, maxWindowSize)
	}
}

func TestDigitChannelRecoversFromLostMessage(t *testing.T) {
	for _, kind := range []messageKind{kindDigitMultiply, kindGadget, kindAcknowledgement} {
		t.Run(fmt.Sprint("kind ", kind), func(t *testing.T) {
			t.Parallel()
			n := newNetworkWithDigits(t, firstThree, 0, firstThree).skipBaseOTs()
			n.holdMessages(kind)
			n.assertPoolSize(0)
			n.intercept = nil
			n.advancePastTimeout()
			n.signOnce(firstThree)
			n.assertNoFaults()
		})
	}
}

// FuzzDigitChannel edits, drops and repeats the messages of Bob, which is operator 1. Each byte of plan decides about one.
// Whatever he does, Alice must not panic, and must not acknowledge a batch twice.
func FuzzDigitChannel(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 2, 3})
	f.Add([]byte{2, 2, 2, 2, 0xff, 0x8b})
	f.Add([]byte{0, 0, 0, 0xa7, 0, 0})
	f.Fuzz(func(t *testing.T, plan []byte) {
		n, acknowledged := newDigitPair(t, 3), map[batchID]bool{}
		n.intercept = func(from, to party.Operator, p packet) bool {
			if p.getKind() == kindAcknowledgement {
				id, _ := p.splitBatch()
				if acknowledged[id] {
					t.Errorf("Alice acknowledged batch %d twice", id.index)
				}
				acknowledged[id] = true
			}
			if from != 1 || len(plan) == 0 {
				return true
			}
			action := plan[0]
			switch plan = plan[1:]; action % 4 {
			case 2:
				n.links[from][to] = append(n.links[from][to], slices.Clone(p))
			case 3:
				p[2+int(action/4)] ^= 1
			}
			return action%4 != 1
		}
		for isActive := true; isActive && len(n.faults[2]) == 0; {
			isActive = n.runStep()
		}
	})
}

// Otherwise Alice could guess digits without risk, by closing the connection while each check runs.
func TestFailedDigitCheckBansAfterAReconnection(t *testing.T) {
	n := newDigitPair(t, 1)
	engine, p := n.engines[1], n.holdMessages(kindDigitMultiply)[0]
	p[len(p)-1] ^= 1
	if err := engine.HandleMessage(getNode(2), p); err != nil {
		t.Fatal(err)
	}
	step := engine.TakeOutput().Jobs[0]
	step.Run()
	engine.CompleteJob(step)
	check := engine.TakeOutput().Jobs[0]
	engine.Connect(getNode(2))
	check.Run()
	engine.CompleteJob(check)
	if faults := engine.TakeOutput().Faults; len(faults) != 1 || !errors.Is(faults[0], ErrVOLECheck) {
		t.Errorf("got the faults %v, expected ErrVOLECheck", faults)
	}
}

func TestGadgetOfAnEarlierConnectionYieldsNothing(t *testing.T) {
	n := newDigitPair(t, 1)
	engine, gadget := n.engines[2], n.holdMessages(kindGadget)[0]
	engine.Connect(getNode(1))
	if err := engine.HandleMessage(getNode(1), gadget); err != nil {
		t.Fatal(err)
	}
	if n.hasAliceCorrelation(gadget) {
		t.Error("Alice has stored the batch")
	}
}
