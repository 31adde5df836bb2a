package vote

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

// The tests have one round of three members, which operators 1 to 3 sign. Operator 1 leads.
const (
	roundSize                        = 3
	allMembers   logformat.Members   = 1<<roundSize - 1
	roundSigners cluster.OperatorSet = 0b111
	roundTrip                        = 30 * time.Millisecond
)

var (
	roundID   = logformat.RoundID{Index: 2, Hash: [32]byte{1}}
	testEpoch = clustertest.NewFirstEpoch()
)

// A testEntry moves members from any of the states before pinState to that one. The entry at roundID.Index opens the round.
type testEntry struct {
	members  logformat.Members
	pinState record.PinState
}

// testLedger implements Ledger.
type testLedger struct {
	head     record.Head
	round    *ledger.Round
	payments [roundSize]*ledger.Payment
	err      error
}

func (l *testLedger) applyEntry(entry testEntry) {
	l.head.Index++
	if l.head.Hash = [32]byte{byte(l.head.Index)}; l.head.Index == roundID.Index {
		l.round = state.NewRound(roundID, 0, roundSigners, logformat.MaskSeeds{}, roundSize)
		for position := range allMembers.All() {
			evaluation := &ledger.Evaluation{Chain: api.ChainSolana, Digests: state.Digests{Digest: makeDigest(position)}}
			l.payments[position] = &ledger.Payment{ID: logformat.PaymentID(position) + 1, Evaluation: evaluation}
			l.round.AddPin(l.payments[position], position, 0)
		}
	}
	for position := range entry.members.All() {
		if pin := l.round.GetPin(position); pin.IsUndecided() || pin != nil && entry.pinState == record.PinNone {
			pin.SetState(entry.pinState)
		}
	}
}

func (l *testLedger) GetHead() record.Head           { return l.head }
func (l *testLedger) GetError() error                { return l.err }
func (l *testLedger) GetManifest() *cluster.Manifest { return testEpoch.Manifest }

func (l *testLedger) FindRound(id logformat.RoundID) *ledger.Round {
	if id != roundID || l.err != nil || l.round == nil || l.round.HasEnded() {
		return nil
	}
	return l.round
}

func (l *testLedger) ListChangedRounds() []*ledger.Round { return l.ListUndecidedRounds() }

func (l *testLedger) ListUndecidedRounds() []*ledger.Round {
	if l.round.GetUndecided() == 0 {
		return nil
	}
	return []*ledger.Round{l.round}
}

func (l *testLedger) MakeVoidSubject(id logformat.RoundID) logformat.VoidSubject {
	return logformat.VoidSubject{Round: id}
}

func makeDigest(position logformat.Position) [32]byte { return [32]byte{0: byte(position), 1: 1} }

func makeNoncePoint(position logformat.Position) []byte {
	return slices.Repeat([]byte{byte(position)}, frostPointSize)
}

func makeReply(signer cluster.Operator) *peerproto.SignReply {
	reply := &peerproto.SignReply{RoundID: roundID}
	for position := range allMembers.All() {
		reply.Members = append(reply.Members, peerproto.MemberReply{
			Verdict: peerproto.VerdictApprove, Digest: makeDigest(position), R: makeNoncePoint(position), Masked: group.Scalar{byte(signer) + 10*byte(position)},
		})
	}
	return reply
}

// makeSum returns the sum of the three results of makeReply.
func makeSum(position logformat.Position) logformat.Sum {
	return logformat.Sum{R: makeNoncePoint(position), Masked: group.Scalar{1 + 2 + 3 + 30*byte(position)}}
}

type testMessage struct {
	from, to cluster.NodeID
	message  peerproto.Message
}

// testNode is a Voter with its whole environment.
type testNode struct {
	*Voter
	cluster *testCluster
	id      cluster.NodeID
	ledger  *testLedger
	status  replica.Status
	// stored is the disk, and pending the writes that it lacks. changes awaits the next write.
	stored            disk.LogState
	pending           []disk.LogWrite
	changes           []disk.VoteRecord
	durableWriteCount uint64
	// items are those that the Releaser holds.
	items []testItem

	isDown, isDiskStalled, isUntrusted, isJoining, isRetired bool
	// holdsItems holds all items, and holdsForkCheck those of the cleared level.
	holdsItems, holdsForkCheck     bool
	lacksCertificate, ignoresHeads bool
	// shownIndex is that of the latest certificate that the Releaser has taken.
	shownIndex uint64
	// released and signed hold the members whose fast shares or signatures of the Void have left.
	released, signed logformat.Members
	startCount       uint32
}

type testItem struct {
	isCleared bool
	commit    uint64
	release   func()
}

func (n *testNode) SaveVotes(records []disk.VoteRecord) uint64 {
	write := disk.LogWrite{HardState: disk.HardState{Commit: n.ledger.head.Index}, Votes: slices.Concat(n.changes, records)}
	n.pending, n.changes = append(n.pending, write), nil
	return n.durableWriteCount + uint64(len(n.pending))
}

func (n *testNode) DeleteVotes(key uint64)       { n.changes = append(n.changes, disk.VoteRecord{Key: key}) }
func (n *testNode) GetDurableWriteCount() uint64 { return n.durableWriteCount }
func (n *testNode) IsAdmitted() bool             { return !n.isJoining && !n.isRetired }
func (n *testNode) IsHandingOver() bool          { return n.isRetired }
func (n *testNode) IsTrusted() bool              { return !n.isUntrusted && n.IsAdmitted() }

func (n *testNode) ListAwaitedOperators() cluster.OperatorSet {
	return cluster.AllOperators &^ n.cluster.silent
}

func (n *testNode) ShowCertificate(index uint64) *peerproto.Heads {
	if n.lacksCertificate {
		return nil
	}
	head := peerproto.SignedHead{Operator: n.id.Operator(), Index: index}
	return &peerproto.Heads{Head: head, Certificate: peerproto.Certificate{head, head, head}}
}

func (n *testNode) HandleHeads(_ peers.Link, heads *peerproto.Heads) bool {
	n.shownIndex = heads.Certificate.GetLowestHead().Index
	return !n.ignoresHeads
}

func (n *testNode) ReleaseApplied(recipient cluster.Operator, release func()) {
	n.ReleaseAfterForkCheck(recipient, 0, release)
}

func (n *testNode) ReleaseAfterForkCheck(_ cluster.Operator, index uint64, release func()) {
	item := testItem{isCleared: index != 0, commit: n.ledger.head.Index, release: release}
	if n.canRelease(item) {
		release()
	} else if n.items = append(n.items, item); len(n.pending) == 0 || n.pending[len(n.pending)-1].HardState.Commit < item.commit {
		n.SaveVotes(nil)
	}
}

func (n *testNode) canRelease(item testItem) bool {
	return !n.holdsItems && (!item.isCleared || !n.holdsForkCheck) && item.commit <= n.stored.HardState.Commit && n.ledger.head.Index >= n.config.ReplayIndex
}

func (n *testNode) ListPeerNodes() (nodes []cluster.NodeID) {
	for _, other := range n.cluster.nodes[1:] {
		if other != n {
			nodes = append(nodes, other.id)
		}
	}
	return nodes
}

func (n *testNode) FindIdentity(*cluster.Manifest) ed25519.PrivateKey {
	return testEpoch.Identities[n.id.Operator()-1]
}

func (n *testNode) SendFastShares(recipient cluster.NodeID, payments []*ledger.Payment, sums []logformat.Sum, head [32]byte) {
	stored := n.listStoredVotes()
	for i, payment := range payments {
		position := logformat.Position(payment.ID - 1)
		if recipient != n.status.Leader || head != [32]byte{byte(roundID.Index)} || !sums[i].Equal(makeSum(position)) {
			n.cluster.Errorf("node %v sent node %v a share of position %d for head %x and sum %x", n.id, recipient, position, head, sums[i])
		}
		if !stored.Contains(position) || payment.Pin.GetState() != record.PinOpen || n.released.Contains(position) {
			n.cluster.Errorf("node %v released position %d in state %d, with stored votes %b and earlier shares %b", n.id, position, payment.Pin.GetState(), stored, n.released)
		}
		n.released = n.released.With(position)
	}
	n.checkExclusion()
}

func (n *testNode) Send(to cluster.NodeID, _ cluster.Shard, message peerproto.Message) {
	_, decoded, err := peerproto.DecodeMessage(peerproto.AppendMessage(nil, 0, message))
	if err != nil {
		n.cluster.Fatalf("node %v sent %+v: %v", n.id, message, err)
	}
	if report, isReport := decoded.(*peerproto.VoteReport); isReport {
		n.signed |= report.Applied.Members | report.Cleared.Members
		n.checkExclusion()
	}
	n.cluster.inFlight = append(n.cluster.inFlight, testMessage{n.id, to, decoded})
}

func (n *testNode) checkExclusion() {
	if n.released&n.signed != 0 {
		n.cluster.Errorf("node %v has released the fast shares of %b, and signed the Void of %b", n.id, n.released, n.signed)
	}
}

func (n *testNode) listStoredVotes() (members logformat.Members) {
	votes, err := ListStoredVotes(n.stored)
	for _, vote := range votes {
		if members = members.With(vote.Position); vote.Round != roundID || !vote.Sum.Equal(makeSum(vote.Position)) {
			n.cluster.Errorf("node %v has stored %+v", n.id, vote)
		}
	}
	if err != nil {
		n.cluster.Fatal(err)
	}
	return members
}

// restart loses what is not synced, and continues from a state at flushedIndex.
func (n *testNode) restart(flushedIndex uint64) {
	n.ledger, n.pending, n.changes, n.items, n.durableWriteCount = new(testLedger), nil, nil, nil, 0
	for _, entry := range n.cluster.log[:flushedIndex] {
		n.ledger.applyEntry(entry)
	}
	n.startCount++
	var err error
	if n.Voter, err = NewVoter(Config{
		Self: n.id, Ledger: n.ledger, Store: n, Releaser: n, Host: n, Network: n, Status: &n.status,
		ReplayIndex: n.stored.HardState.Commit, QueryOrigin: n.startCount,
	}, n.stored.Votes); err != nil {
		n.cluster.Fatal(err)
	}
}

func (n *testNode) applyNextEntry() {
	if index := n.ledger.head.Index; index < uint64(len(n.cluster.log)) {
		n.ledger.applyEntry(n.cluster.log[index])
		n.HandleEntry()
	}
}

func (n *testNode) applyLog() {
	for range n.cluster.log {
		n.applyNextEntry()
	}
}

// advance is one pass of the event loop, after a sync.
func (n *testNode) advance() {
	if !n.isDiskStalled {
		for _, write := range n.pending {
			write.HardState.Commit = max(write.HardState.Commit, n.stored.HardState.Commit)
			_ = n.stored.Apply(write) // It has no entries.
		}
		n.pending, n.durableWriteCount = nil, n.durableWriteCount+uint64(len(n.pending))
	}
	items := n.items
	n.items = nil
	for _, item := range items {
		if n.canRelease(item) {
			item.release()
		} else {
			n.items = append(n.items, item)
		}
	}
	n.Process()
}

// query returns the node's answer, or nil.
func (n *testNode) query() (answer *peerproto.VoteReport) {
	c := n.cluster
	count := len(c.inFlight)
	if n.HandleQuery(peers.Link{Peer: c.nodes[n.id.Operator()%cluster.OperatorCount+1].id}, &peerproto.VoteQuery{Round: roundID, Number: 1}); len(c.inFlight) > count {
		answer, c.inFlight = c.inFlight[count].message.(*peerproto.VoteReport), c.inFlight[:count]
	}
	return answer
}

// testCluster has one log, which each node applies when a test says so. Operator i's node is nodes[i].
type testCluster struct {
	*testing.T
	nodes    [cluster.OperatorCount + 1]*testNode
	log      []testEntry
	inFlight []testMessage
	// isLost, if set, selects the messages that never arrive. It may change the others.
	isLost func(testMessage) bool
	silent cluster.OperatorSet
	now    time.Duration
	// reports holds each operator's latest report that has reached the leader.
	reports [cluster.OperatorCount + 1]peerproto.VoteReport

	// tally is nil until startTally. The next fields are its input and output.
	tally        *Tally
	hasObjection bool
	sealed       [roundSize][]logformat.Sum
	// voided holds the members with a Void by three at index 3, and by four at index 4.
	voided           [cluster.FastThreshold + 1]logformat.Members
	proposedPayments []logformat.PaymentID
	avoided          cluster.OperatorSet
}

// newTestCluster returns nodes that have applied the entry before the round's.
func newTestCluster(t *testing.T) *testCluster {
	c := &testCluster{T: t, log: make([]testEntry, roundID.Index)}
	for operator := range cluster.AllOperators.All() {
		status := replica.Status{Leader: cluster.NewNodeID(1, 1), IsVoter: true, Generation: 1}
		c.nodes[operator] = &testNode{cluster: c, id: cluster.NewNodeID(operator, 1), status: status}
		c.nodes[operator].restart(roundID.Index - 1)
	}
	return c
}

func (c *testCluster) sendReplies(recipients ...cluster.Operator) {
	for _, recipient := range recipients {
		for signer := range roundSigners.All() {
			c.nodes[recipient].HandleSignReply(signer, makeReply(signer))
		}
	}
}

// commitEntry makes all running nodes apply an entry.
func (c *testCluster) commitEntry(members logformat.Members, pinState record.PinState) {
	c.log = append(c.log, testEntry{members, pinState})
	c.settle()
}

func (c *testCluster) deliver(m testMessage) {
	to := c.nodes[m.to.Operator()]
	if to.isDown || c.isLost != nil && c.isLost(m) {
		return
	}
	switch message := m.message.(type) {
	case *peerproto.VoteQuery:
		to.HandleQuery(peers.Link{Peer: m.from}, message)
	case *peerproto.VoteReport:
		if message.Query != 0 {
			to.HandleAnswer(m.from.Operator(), message)
		} else if c.reports[m.from.Operator()] = *message; c.tally != nil {
			c.tally.HandleReport(c.now, m.from, message)
		}
	}
}

// settle runs the nodes without advancing the time.
func (c *testCluster) settle() {
	for range 6 {
		for _, n := range c.nodes[1:] {
			if !n.isDown {
				n.applyLog()
				n.advance()
			}
		}
		messages := c.inFlight
		c.inFlight = nil
		for _, m := range messages {
			c.deliver(m)
		}
		if c.tally != nil {
			c.tally.Process(c.now)
		}
	}
}

func (c *testCluster) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.settle() {
		c.now += replica.TickInterval
		for _, n := range c.nodes[1:] {
			n.Tick()
		}
	}
}

func (c *testCluster) stopNodes(operators ...cluster.Operator) {
	for _, operator := range operators {
		c.nodes[operator].isDown, c.silent = true, c.silent.With(operator)
	}
}

func (c *testCluster) startTally() {
	leader := c.nodes[1]
	c.tally = NewTally(TallyConfig{
		Self: leader.id, Ledger: leader.ledger, Network: leader, Propose: c.commitProposal,
		GetVoters: func() [cluster.OperatorCount]cluster.NodeID {
			return [5]cluster.NodeID(append(leader.ListPeerNodes(), leader.id))
		},
		GetSilentOperators: func() cluster.OperatorSet { return c.silent },
		GetRoundTrip:       func() time.Duration { return roundTrip },
		HasObjection:       func(logformat.PaymentID) bool { return c.hasObjection },
		HandleVoidProposed: func(payment *ledger.Payment) { c.proposedPayments = append(c.proposedPayments, payment.ID) },
		Avoid:              func(_ logformat.RoundID, signers cluster.OperatorSet) { c.avoided |= signers },
	})
	c.tally.Add(c.now, roundID)
}

// commitProposal appends what the ledger would make of command.
func (c *testCluster) commitProposal(command []byte) {
	decoded, err := new(logformat.CommandDecoder).DecodeCommands(logformat.EncodeEntry(1, command))
	if err != nil || len(decoded) != 1 {
		c.Fatalf("a proposal decodes to %v with error %v", decoded, err)
	}
	var final testLedger
	for _, entry := range c.log {
		final.applyEntry(entry)
	}
	switch decoded := decoded[0].(type) {
	case *logformat.SealRound:
		for _, member := range decoded.Members {
			if final.round.GetUndecided().Contains(member.Position) {
				c.sealed[member.Position], c.log = member.Sums, append(c.log, testEntry{1 << member.Position, record.PinSealed})
			}
		}
	case *logformat.VoidRound:
		for operator := range cluster.AllOperators.All() {
			if s := &decoded.Signatures[operator-1]; s.Level != logformat.VoidUnsigned && !s.IsAuthentic(testEpoch.Manifest, operator, final.MakeVoidSubject(roundID)) {
				c.Errorf("a Void has an invalid signature of operator %d", operator)
			}
		}
		closed := final.round.GetMembers(record.PinClosed)
		byFour := closed & decoded.FindSignedMembers(logformat.VoidApplied, cluster.FastThreshold)
		byThree := closed & decoded.FindSignedMembers(logformat.VoidCleared, cluster.Threshold) &^ byFour
		c.voided[4], c.voided[3] = c.voided[4]|byFour, c.voided[3]|byThree
		c.log = append(c.log, testEntry{byFour, record.PinNone}, testEntry{byThree, record.PinVoided})
	}
}

func expectMembers(t *testing.T, description string, actual, expected logformat.Members) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s are %b, expected %b", description, actual, expected)
	}
}
