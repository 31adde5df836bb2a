package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/shard"
	"github.com/cuvane/cuvane/internal/testing/history"
)

// A role is a set of the operators of a script's first direct round.
type role uint8

const (
	leaderRole role = 1 << iota
	firstSigner
	secondSigner
	firstNonSigner
	secondNonSigner

	remoteSigners = firstSigner | secondSigner
	nonSigners    = firstNonSigner | secondNonSigner
	followerRoles = remoteSigners | nonSigners
	allRoles      = leaderRole | followerRoles
)

var runsAllOnBase = flag.Bool("direct-base", false, "run each script of direct rounds on Base too")

// directScript is a scenario whose faults depend on the messages of a direct round, and on each operator's role in it.
type directScript struct {
	*scenario
	committed *reference
	// roles is indexed by operator minus one. It is zero until the leader has asked for shares.
	roles [cluster.OperatorCount]role
	// filters see each message from then on, and may change it. It is lost if one of them returns true.
	filters []func(*sentMessage) bool
	// beforeRound, if set, runs once the roles are known.
	beforeRound func()
	// signatures holds those that the leaders have returned to startPayment, by request ID.
	signatures map[string][]byte
	// scriptStart begins the outage that finish records.
	scriptStart history.Time
}

type sentMessage struct {
	peerproto.Message
	from, to role
	// deliver sends the message as it was before the filters.
	deliver func()
}

func (m *sentMessage) isDirectReply() bool {
	reply, isReply := m.Message.(*peerproto.SignReply)
	return isReply && reply.RoundID.Index != 0
}

func (m *sentMessage) isOrdinaryReply() bool {
	return isMessage[*peerproto.SignReply](m) && !m.isDirectReply()
}

func (m *sentMessage) isVoteShare() bool {
	shares, isShares := m.Message.(*peerproto.MaskShares)
	return isShares && shares.IsVote
}

func (m *sentMessage) isSealShare() bool {
	return isMessage[*peerproto.MaskShares](m) && !m.isVoteShare()
}

func isMessage[M peerproto.Message](m *sentMessage) bool {
	_, isMatch := m.Message.(M)
	return isMatch
}

// runDirect runs a script that does not depend on the signature scheme. A Base cluster takes seconds to set up.
func runDirect(t *testing.T, script func(*directScript)) {
	t.Helper()
	runDirectOnChains(t, *runsAllOnBase, script)
}

func runDirectOnBothChains(t *testing.T, script func(*directScript)) {
	t.Helper()
	runDirectOnChains(t, true, script)
}

func runDirectOnChains(t *testing.T, includesBase bool, script func(*directScript)) {
	t.Helper()
	requireDirectRounds(t)
	t.Parallel()
	chains := []api.Chain{api.ChainSolana}
	if includesBase && !isRaceBuild && !testing.Short() {
		chains = append(chains, api.ChainBase)
	}
	for _, chain := range chains {
		t.Run(chain.String(), func(t *testing.T) {
			t.Parallel()
			runScenario(t, 1, func(w *world) { script(newDirectScript(w, chain)) })
		})
	}
}

// scriptMidnight is the end of the day on which a directScript starts.
var scriptMidnight = time.Date(2030, time.February, 2, 0, 0, 0, 0, time.UTC)

func newDirectScript(w *world, chain api.Chain) *directScript {
	w.hasBaseWallets = chain == api.ChainBase
	w.createCluster(settings{
		shardCount: 1, tuning: shard.Tuning{NoncePoolSize: 8, CheckpointThreshold: 1, ChunkSize: 1 << 20, MaxCorrelationPoolBytes: maxPoolBytes},
		latency: 5 * time.Millisecond, syncLatency: time.Millisecond, schedulingDelay: 100 * time.Microsecond, startTime: scriptMidnight.Add(-12 * time.Hour),
	})
	d := &directScript{scenario: &scenario{world: w}, committed: w.monitor.references[0], signatures: map[string][]byte{}}
	w.createBusiness(0)
	w.waitForCalls(setupTimeout)
	d.useWallet(chain, api.WalletPolicy{DailyCap: api.Dollar})
	d.warmUp()
	d.useWallet(chain, api.WalletPolicy{DailyCap: dailyCap})
	clear(w.coverage)
	for _, n := range w.nodes {
		n.rewrite = func(sent *packet) []*packet { return d.filterPacket(n, sent) }
	}
	return d
}

// useWallet creates a wallet with policy, and makes it that of newValidPayment.
func (d *directScript) useWallet(chain api.Chain, policy api.WalletPolicy) {
	policy.PerPaymentLimit = paymentAmount
	d.createWallets(d.businesses[0], chain, 1, policy)
	d.waitForCalls(setupTimeout)
	d.wallet = d.wallets[len(d.wallets)-1]
	d.waitUntil(setupTimeout, "all replicas have converged", d.hasConverged)
	d.scriptStart = d.getTime()
}

func (d *directScript) usePolicy(policy api.WalletPolicy) {
	d.useWallet(d.wallet.address.Chain, policy)
}

// warmUp pays from the first wallet until the next payment is sure to get a direct round. On Base, the payments order first
// exchanges for each set of signers.
func (d *directScript) warmUp() {
	paying, filters := d.wallet, d.filters
	d.wallet, d.filters = d.wallets[0], nil
	count, pinCount := map[api.Chain]int{api.ChainSolana: 1, api.ChainBase: 30}[d.wallet.address.Chain], len(d.committed.pins)
	for range count {
		d.putPayment(d.newValidPayment(), nil)
		d.runFor(20 * time.Millisecond)
	}
	d.waitForCalls(history.MaxWait)
	d.waitUntil(setupTimeout, "all replicas have converged", d.hasConverged)
	d.require(len(d.committed.pins) > pinCount, "%d payments on a healthy cluster had no direct round", count)
	d.wallet, d.filters, d.roles, d.scriptStart = paying, filters, [cluster.OperatorCount]role{}, d.getTime()
	clear(d.coverage)
}

// approachMidnight restarts all nodes, and returns when remaining is left of the day.
func (d *directScript) approachMidnight(remaining time.Duration) {
	const startDuration = 5 * time.Second
	d.killAll()
	d.startTime = scriptMidnight.Add(-d.now - remaining - startDuration)
	end := d.now + startDuration
	d.healAll()
	d.runFor(startDuration / 2)
	d.warmUp()
	d.require(d.now <= end, "the start took %v too long", d.now-end)
	d.runFor(end - d.now)
}

func (d *directScript) filterPacket(from *node, sent *packet) []*packet {
	id, message, err := peerproto.DecodeMessage(sent.data)
	mustSucceed(err)
	if request, isRequest := message.(*peerproto.SignRequest); isRequest && request.IsDirect && d.roles[0] == 0 {
		d.assignRoles(from.id.Operator(), request.Signers)
	}
	if d.roles[0] == 0 {
		return []*packet{sent}
	}
	sender := from.process
	m := &sentMessage{message, d.roles[from.id.Operator()-1], d.roles[sent.to.Operator()-1], func() { d.network.send(sender, sent) }}
	for _, isLost := range d.filters {
		if isLost != nil && isLost(m) {
			return nil
		}
	}
	changed := *sent
	changed.data = peerproto.AppendMessage(nil, id, m.Message)
	return []*packet{&changed}
}

func (d *directScript) assignRoles(leader cluster.Operator, signers cluster.OperatorSet) {
	d.require(signers.Contains(leader), "the leader is not among the signers %s", formatOperators(signers))
	d.roles[leader-1] = leaderRole
	for rank, operator := range slices.Concat(slices.Collect(signers.Without(leader).All()), slices.Collect((cluster.AllOperators &^ signers).All())) {
		d.roles[operator-1] = firstSigner << rank
	}
	if d.beforeRound != nil {
		d.beforeRound()
	}
}

func (d *directScript) listRoles(selected role) []*node {
	return slices.DeleteFunc(slices.Clone(d.nodes), func(n *node) bool { return d.roles[n.id.Operator()-1]&selected == 0 })
}

func (d *directScript) getNode(selected role) *node { return d.listRoles(selected)[0] }

func (d *directScript) killRoles(selected role) {
	for _, n := range d.listRoles(selected) {
		n.kill()
	}
}

func (d *directScript) startRoles(selected role) {
	for _, n := range d.listRoles(selected) {
		n.start()
	}
}

// addFilter returns the function that removes isLost again.
func (d *directScript) addFilter(isLost func(*sentMessage) bool) (remove func()) {
	index := len(d.filters)
	d.filters = append(d.filters, isLost)
	return func() { d.filters[index] = nil }
}

// limitVoters lets the replies of direct rounds reach only voters.
func (d *directScript) limitVoters(voters role) {
	d.addFilter(func(m *sentMessage) bool { return m.isDirectReply() && m.to&voters == 0 })
}

// preventDecision keeps a round without a vote of its leader undecided.
func (d *directScript) preventDecision() (remove func()) {
	return d.addFilter(func(m *sentMessage) bool {
		report, isReport := m.Message.(*peerproto.VoteReport)
		return isReport && report.Query == 0
	})
}

// falsifyReports makes liar dishonest. It signs no Void, and falsify changes the rest of each of its reports.
func (d *directScript) falsifyReports(liar role, falsify func(*peerproto.VoteReport)) {
	d.addFilter(func(m *sentMessage) bool {
		if report, isReport := m.Message.(*peerproto.VoteReport); isReport && m.from == liar {
			d.getNode(liar).isDishonest = true
			report.Applied, report.Cleared = logformat.VoidSignature{}, logformat.VoidSignature{}
			falsify(report)
			d.coverage["false report"]++
		}
		return false
	})
}

// submitPayment sends p to the leader once, without a record in the history.
func (d *directScript) submitPayment(p *payment) {
	submitCommand(d.findLeader(0).process.set, 0, d.signPayment(p), func(outcome ledger.Outcome, _ error) {
		if outcome.Payment != nil && outcome.Payment.Status == api.StatusSigned {
			d.signatures[p.requestID] = outcome.Payment.Signature
		}
	})
}

// pinPayment submits a new payment, and returns once all replicas have applied its pin and have had the time to vote.
func (d *directScript) pinPayment() (*payment, *trackedPin) {
	p := d.newValidPayment()
	d.submitPayment(p)
	var pin *trackedPin
	d.waitUntil(time.Second, "all replicas have applied the pin", func() bool {
		pin = d.committed.findPin(p.wallet.name, p.requestID)
		return pin != nil && !slices.ContainsFunc(d.nodes, func(n *node) bool { return n.process != nil && n.getStatus(0).Applied < pin.round.Index })
	})
	return p, pin
}

// waitForVotes returns once exactly voters have a durable vote.
func (d *directScript) waitForVotes(pin *trackedPin, voters role) {
	d.waitUntil(time.Second, "the expected replicas have voted", func() bool {
		var actual role
		for i, sum := range pin.votes {
			if !sum.IsZero() {
				actual |= d.roles[i]
			}
		}
		return actual == voters
	})
}

// returnUnrecordedSignature stops all nodes after the leader has returned a signature, and before its Record is on any disk.
func (d *directScript) returnUnrecordedSignature() (*payment, []byte) {
	p := d.newValidPayment()
	remove := d.addFilter(func(*sentMessage) bool { return d.signatures[p.requestID] != nil })
	d.submitPayment(p)
	for deadline := d.now + time.Second; d.signatures[p.requestID] == nil; d.runFor(100 * time.Microsecond) {
		d.require(d.now < deadline, "the leader has returned no signature")
	}
	d.killAll()
	remove()
	pin := d.committed.findPin(p.wallet.name, p.requestID)
	d.require(pin != nil && pin.isUndecided(), "the signature has no undecided round")
	d.monitor.noteSignature(p, d.signatures[p.requestID])
	return p, d.signatures[p.requestID]
}

// requireCoverage requires the events of names since the setup.
func (s *scenario) requireCoverage(names ...string) {
	for _, name := range names {
		s.require(s.coverage[name] > 0, "the run has not reached %q, but only %v", name, s.coverage)
	}
}

// excuseWaits excuses the waits so far from P5.
func (d *directScript) excuseWaits() { d.history.RecordOutage(d.scriptStart, d.getTime()) }

// finish ends all faults, and makes the checks of a random run: of the signatures, the totals, the receipts and the audit.
func (d *directScript) finish() {
	d.filters = nil
	for _, p := range d.payments {
		if signature := d.signatures[p.requestID]; signature != nil {
			d.monitor.noteSignature(p, signature)
		}
	}
	d.scenario.finish()
}

func (n *node) isTrusted() bool {
	status := n.getStatus(0)
	return status.IsTrusted()
}
