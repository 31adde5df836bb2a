package vote

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/fork"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
)

const (
	// reportTimeout and clearedTimeout run from the leader's apply of Close. The first is for an operator's first report. The second
	// is for its cleared signature, which may wait for a fork check and for a query.
	reportTimeout  = fork.Timeout
	clearedTimeout = 3 * fork.Timeout
	// leaderQueryInterval is added to the round trip, to give the period at which the leader asks for the reports again.
	leaderQueryInterval = 100 * time.Millisecond
	// proposalTimeout is the time after which a proposal that has not decided its members is made again.
	proposalTimeout = time.Second
	// minMissingReports is the number of operators that must lack a signer's reply before it is avoided. One could be lying.
	minMissingReports = 2
)

// TallyConfig holds all that a Tally uses. Its functions must not call the Tally.
type TallyConfig struct {
	Self    cluster.NodeID
	Shard   cluster.Shard
	Ledger  Ledger
	Network peers.Network
	// GetVoters returns replica.Status.Voters.
	GetVoters func() [cluster.OperatorCount]cluster.NodeID
	// GetSilentOperators returns the operators that this node has not heard for fork.Timeout.
	GetSilentOperators func() cluster.OperatorSet
	// GetRoundTrip returns the time in which the leader hears from three other operators.
	GetRoundTrip func() time.Duration
	HasObjection func(logformat.PaymentID) bool
	// Propose appends a logformat.VoidRound or SealRound.
	Propose func(command []byte)
	// HandleVoidProposed follows the proposal of a Void, for each payment that it decides.
	HandleVoidProposed func(*ledger.Payment)
	// Avoid names signers of a round whose replies followers lack, or that withhold their signatures of its Void after an objection.
	Avoid func(logformat.RoundID, cluster.OperatorSet)
}

// Tally collects the replicas' reports for one leader, and decides each closed member by a Void or a Seal (rules 6, 7 and 9).
type Tally struct {
	config TallyConfig
	byID   map[logformat.RoundID]*talliedRound
	// rounds has the elements of byID, oldest first.
	rounds []*talliedRound
}

type talliedRound struct {
	round *ledger.Round
	// reports holds each operator's latest report, with its latest authentic signatures. reported has those operators.
	reports  [cluster.OperatorCount]peerproto.VoteReport
	reported cluster.OperatorSet
	// forgers holds the operators that have sent an invalid signature. Verifying their further ones would let them occupy the event loop.
	forgers, avoided cluster.OperatorSet
	// closed holds the members that the leader's ledger has had closed, the latest since closedAt. Likewise, voidable holds those with
	// three cleared signatures, and proposed those with a proposal.
	closed, voidable, proposed       logformat.Members
	closedAt, voidableAt, proposedAt time.Duration
	addedAt, queryAt                 time.Duration
	// decideAt is the time of the next decision, unless a report or a Close comes first.
	decideAt time.Duration
}

// NewTally returns a Tally without rounds.
func NewTally(config TallyConfig) *Tally {
	return &Tally{config: config, byID: make(map[logformat.RoundID]*talliedRound)}
}

// Add makes the Tally collect the reports of an undecided round, and decide its members once the ledger has closed them. For a round that
// the leader seals itself, it only finds the signers to avoid. Repeated calls have no effect.
func (t *Tally) Add(now time.Duration, id logformat.RoundID) {
	if round := t.config.Ledger.FindRound(id); round != nil && t.byID[id] == nil {
		r := &talliedRound{round: round, addedAt: now}
		t.byID[id], t.rounds = r, append(t.rounds, r)
	}
}

// HandleReport takes a report whose Query is zero.
func (t *Tally) HandleReport(_ time.Duration, from cluster.NodeID, report *peerproto.VoteReport) {
	r, operator := t.byID[report.Round], from.Operator()
	if r == nil {
		return
	}
	stored := &r.reports[operator-1]
	stored.MayHaveVoted, stored.Sums, stored.MissingSigners = report.MayHaveVoted, report.Sums, report.MissingSigners
	t.takeSignature(r, operator, &stored.Applied, &report.Applied)
	t.takeSignature(r, operator, &stored.Cleared, &report.Cleared)
	r.reported, r.decideAt = r.reported.With(operator), 0
	var lacked cluster.OperatorSet
	for signer := range r.round.Signers.All() {
		if r.selectOperators(func(report *peerproto.VoteReport) bool { return report.MissingSigners.Contains(signer) }).Len() >= minMissingReports {
			lacked = lacked.With(signer)
		}
	}
	t.avoidSigners(r, lacked)
}

// takeSignature verifies received only if it covers another member that needs it.
func (t *Tally) takeSignature(r *talliedRound, operator cluster.Operator, stored, received *logformat.VoidSignature) {
	needed := r.round.GetUndecided() &^ r.proposed
	//guard:reject I7 TestTallyVerifiesOneInvalidSignatureOfAnOperator only=forgers
	if received.Members&needed&^stored.Members == 0 || r.forgers.Contains(operator) {
		return
	}
	//guard:require I7 TestTallyCountsOnlyAuthenticSignatures
	if received.IsAuthentic(t.config.Ledger.GetManifest(), operator, t.config.Ledger.MakeVoidSubject(r.round.ID)) {
		*stored = *received
	} else {
		r.forgers = r.forgers.With(operator)
	}
}

func (t *Tally) avoidSigners(r *talliedRound, signers cluster.OperatorSet) {
	if signers &^= r.avoided; signers != 0 {
		r.avoided |= signers
		t.config.Avoid(r.round.ID, signers)
	}
}

// selectOperators returns the operators whose reports match. One without a report has a zero one.
func (r *talliedRound) selectOperators(matches func(*peerproto.VoteReport) bool) (operators cluster.OperatorSet) {
	for operator := range cluster.AllOperators.All() {
		if matches(&r.reports[operator-1]) {
			operators = operators.With(operator)
		}
	}
	return operators
}

// Process proposes what the reports and the timeouts allow. The host calls it in each pass of the event loop.
func (t *Tally) Process(now time.Duration) {
	t.rounds = slices.DeleteFunc(t.rounds, func(r *talliedRound) bool {
		if r.round.GetUndecided() == 0 {
			hasEnded := now >= r.addedAt+reportTimeout // Later reports may still name signers to avoid.
			if hasEnded {
				delete(t.byID, r.round.ID)
			}
			return hasEnded
		}
		if now >= r.proposedAt+proposalTimeout {
			r.proposed = 0
		}
		if closed := r.round.GetMembers(record.PinClosed); closed&^r.closed != 0 {
			r.closed, r.closedAt, r.decideAt = r.closed|closed, now, 0
		}
		if now >= r.decideAt {
			t.decideMembers(now, r)
		}
		if now >= r.queryAt && r.round.GetUndecided()&^r.proposed != 0 {
			r.queryAt = now + t.config.GetRoundTrip() + leaderQueryInterval
			for _, voter := range t.config.GetVoters() {
				t.config.Network.Send(voter, t.config.Shard, &peerproto.VoteQuery{Round: r.round.ID})
			}
		}
		return false
	})
}
