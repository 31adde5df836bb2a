package fork

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

var switchSeedCount = flag.Uint64("switch-seeds", 150, "number of random forks across a switch")

// variant is a change to the rules of the switch. A switchModel makes it in the Releasers' environment.
type variant string

const (
	noVariant              variant = "none"
	admitsNewcomerByHeads  variant = "the newcomer is admitted by heads instead of attestations"
	disconnectsDeparted    variant = "the departed operator is disconnected at the activation"
	switchesAfterForkCheck variant = "old heads are dropped after the fork check"
	changesKeyAtSwitch     variant = "heads change their key at the switch"
)

// switchModel forks the log around the replacement of operator 5, and runs the honest Releasers in a random order.
// Each dishonest operator agrees with every node.
type switchModel struct {
	*epochCluster
	variant   variant
	random    *rand.Rand
	dishonest cluster.OperatorSet
	honest    []*modelNode
	// links holds the slots that each slot has a short round trip to.
	links [cluster.OperatorCount + 1]cluster.OperatorSet
	// logs holds two lists of entries. The attested entry starts with "t", and an item counts once its log has an "x" or a "y".
	logs [2][]string
	// attesters holds the operators that have attested each log up to its attested entry.
	attesters map[string]cluster.OperatorSet
}

type modelNode struct {
	*testNode
	side, appliedCount          int
	hasFastShare, hasPlainShare bool
}

func newSwitchModel(t *testing.T, changed variant, seed uint64) *switchModel {
	m := &switchModel{epochCluster: newEpochCluster(t), variant: changed, random: rand.New(rand.NewPCG(seed, 0)), attesters: map[string]cluster.OperatorSet{}}
	m.dishonest = []cluster.OperatorSet{0b00001, 0b10000, 0b00011, 0b10001}[seed%4]
	m.drawLogs()
	operators := slices.Collect((cluster.AllOperators &^ m.dishonest).All())
	m.random.Shuffle(len(operators), func(i, j int) { operators[i], operators[j] = operators[j], operators[i] })
	for _, pair := range [][2]int{{0, 1}, {0, 2}, {1, 2}}[:1+m.dishonest.Len()] { // the fewest links that the guarantee needs
		a, b := operators[pair[0]], operators[pair[1]]
		m.links[a], m.links[b] = m.links[a].With(b), m.links[b].With(a)
	}
	for i, index := range m.random.Perm(len(operators)) {
		m.honest = append(m.honest, &modelNode{testNode: m.nodes[int(operators[index])], side: i % 2})
	}
	if !m.dishonest.Contains(5) {
		newcomer := m.addNode(cluster.NewNodeID(5, 1), replica.Status{IsVoter: true})
		newcomer.activated = m.getNewCredentials(5)
		newcomer.restart()
		m.honest = append(m.honest, &modelNode{testNode: newcomer, side: m.random.IntN(2)})
	}
	m.all = nil
	for _, n := range m.honest {
		n.isDepartedSilent = !m.links[n.id.Operator()].Contains(5)
		m.all, n.silent = append(m.all, n.testNode), cluster.AllOperators&^m.links[n.id.Operator()]
	}
	m.isLost = m.losesMessage
	return m
}

func (m *switchModel) drawLogs() {
	attested, switchEntry := "tP", "S"
	if m.variant == changesKeyAtSwitch {
		attested, switchEntry = "t", "PS"
	}
	isForkFirst := m.random.IntN(2) == 0
	for side, letter := range []string{"x", "y"} {
		own := strings.Repeat(letter, 1+8*m.random.IntN(2)) // Padding keeps this side's heads ahead.
		if m.logs[side] = []string{attested, own, switchEntry}; isForkFirst {
			m.logs[side] = []string{own, attested, switchEntry}
		}
	}
}

// losesMessage also passes the certificate over each link, ahead of the message.
func (m *switchModel) losesMessage(from, to *testNode) bool {
	isNewcomer := func(n *testNode) bool { return n.id.Operator() == 5 && n != m.nodes[5] }
	isEarly := isNewcomer(from) && to.activated.Manifests == m.chains[0] || isNewcomer(to) && from.activated.Manifests == m.chains[0]
	if !m.links[from.id.Operator()].Contains(to.id.Operator()) || isEarly || m.variant == disconnectsDeparted && (from.isDeparted(to) || to.isDeparted(from)) {
		return true
	}
	if from.activated.Manifests == m.chains[1] {
		m.activateNode(to)
	}
	return false
}

func (m *switchModel) activateNode(n *testNode) {
	if n.activated.Manifests == m.chains[0] {
		m.activate(int(n.id.Operator()))
	}
}

func (m *switchModel) getAttestedLog(side int) string {
	return "a" + strings.Join(m.logs[side][:1+slices.IndexFunc(m.logs[side], func(entry string) bool { return entry[0] == 't' })], "")
}

func (m *switchModel) canSwitch(n *modelNode) bool {
	attested := m.getAttestedLog(n.side)
	return (m.attesters[attested]|m.dishonest).Without(5).Len() >= cluster.Threshold ||
		m.variant == admitsNewcomerByHeads && n.id.Operator() == 5 && n.testNode != m.nodes[5] ||
		m.variant == switchesAfterForkCheck && n.checkedIndex >= uint64(len(attested))
}

// takeStep lets n apply some entries, hear the dishonest operators, and try to release all that it can.
func (m *switchModel) takeStep(n *modelNode) {
	for range m.random.IntN(4) {
		if entries := m.logs[n.side][n.appliedCount:]; len(entries) > 1 || len(entries) == 1 && m.canSwitch(n) {
			n.log, n.appliedCount = n.log+entries[0], n.appliedCount+1
		}
	}
	if strings.Contains(n.log, "P") {
		m.activateNode(n.testNode)
	}
	for operator := range m.dishonest.All() {
		n.receiveHead(operator, n.log)
		m.sendNewHead(n.testNode, operator, n.log)
	}
	if attested := m.getAttestedLog(n.side); strings.HasPrefix(n.log, attested) {
		n.ReleaseAfterForkCheck(1, uint64(len(attested)), func() { m.attesters[attested] = m.attesters[attested].With(n.id.Operator()) })
	}
	if index := strings.IndexAny(n.log, "xy"); index >= 0 {
		n.ReleaseApplied(1, func() { n.hasFastShare = true })
		n.ReleaseAfterForkCheck(1, uint64(index+1), func() { n.hasPlainShare = true })
	}
	m.runTicks([]int{1, 1, 1, TimeoutTicks + 2}[m.random.IntN(4)])
}

// isOpen counts the items of the old and of the new holders apart, because their seeds differ.
func (m *switchModel) isOpen(side int) bool {
	return slices.ContainsFunc([]bool{false, true}, func(countsDeparted bool) bool {
		fastCount, plainCount := m.dishonest.Len(), m.dishonest.Len()
		for _, n := range m.honest {
			if n.side != side || n.id.Operator() == 5 && countsDeparted != (n.testNode == m.nodes[5]) {
				continue
			}
			if n.hasFastShare {
				fastCount++
			}
			if n.hasPlainShare {
				plainCount++
			}
		}
		return fastCount >= cluster.FastThreshold || plainCount >= cluster.Threshold
	})
}

// countOpenLogs runs the model.
func (m *switchModel) countOpenLogs() (count int) {
	m.runTicks(TimeoutTicks + 2)
	for range 16 {
		m.takeStep(m.honest[m.random.IntN(len(m.honest))])
	}
	for side := range m.logs {
		if m.isOpen(side) {
			count++
		}
	}
	return count
}

func TestRandomForksAcrossASwitchOpenOneLog(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var counts [3]int
	for seed := range *switchSeedCount {
		if counts[newSwitchModel(t, noVariant, seed).countOpenLogs()]++; counts[2] > 0 {
			t.Fatalf("seed %d opened two logs", seed)
		}
	}
	if t.Logf("%d runs opened one log, and %d none", counts[1], counts[0]); counts[1] == 0 {
		t.Error("no run opened a log")
	}
}

func TestEachVariantOfTheSwitchOpensTwoLogs(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, changed := range []variant{admitsNewcomerByHeads, disconnectsDeparted, switchesAfterForkCheck, changesKeyAtSwitch} {
		t.Run(string(changed), func(t *testing.T) {
			t.Parallel()
			for seed := uint64(0); newSwitchModel(t, changed, seed).countOpenLogs() < 2; seed++ {
				if seed == 1000 {
					t.Fatal("no run opened two logs, so the model cannot find this flaw")
				}
			}
		})
	}
}
