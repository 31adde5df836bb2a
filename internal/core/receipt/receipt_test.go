package receipt

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/core/work"
)

const testShard, stepDuration = 7, 5 * time.Millisecond

// testNode implements Replica, Host and peers.Network. Its ledger has every acknowledgement.
type testNode struct {
	*fixture
	id           cluster.NodeID
	service      *Service
	witness      *Witness
	appliedIndex uint64
	credentials  *secrets.Credentials
	// isBlocked withholds every release. isDishonest corrupts every signature.
	isBlocked, isDishonest bool
	// recordIndexes holds the index of the Record of each verdict whose payment has a direct round.
	recordIndexes map[api.Hash]uint64
}

// fixture is five nodes, of which the first collects.
type fixture struct {
	manifests *cluster.ManifestChain
	nodes     []*testNode
	collector *Collector
	now       time.Duration
	events    []func()
}

func newFixture() *fixture { return newFixtureInEpoch(clustertest.NewFirstEpoch()) }

func newFixtureInEpoch(epoch *clustertest.Epoch) *fixture {
	f := &fixture{manifests: epoch.BuildChain()}
	for operator := range cluster.AllOperators.All() {
		n := &testNode{fixture: f, id: cluster.NewNodeID(operator, 1)}
		n.activateEpoch(epoch)
		n.service = NewService(ServiceConfig{Self: n.id, GetCredentials: func() *secrets.Credentials { return n.credentials }, Network: n, Notify: func() {}})
		n.witness, f.nodes = n.service.NewWitness(testShard, n), append(f.nodes, n)
	}
	f.collector = f.nodes[0].service.NewCollector(testShard, f.nodes[0])
	return f
}

func (n *testNode) GetAppliedIndex() uint64           { return n.appliedIndex }
func (n *testNode) HasFastQuorum() bool               { return true }
func (n *testNode) GetQuorumRoundTrip() time.Duration { return 0 }
func (n *testNode) Post(event func())                 { n.events = append(n.events, event) }

func (n *testNode) HastenRecord(key *peerproto.VerdictKey) (isPending func() bool) {
	if index := n.recordIndexes[key.Acknowledgement]; n.appliedIndex < index {
		return func() bool { return n.appliedIndex < index }
	}
	return nil
}

func (n *testNode) LookUpVerdicts(keys []peerproto.VerdictKey, done func([]api.Hash)) {
	var leaves []api.Hash
	for _, key := range keys {
		leaves = append(leaves, key.Acknowledgement)
	}
	done(leaves)
}

// LookUpAddresses gives every wallet the zero address, and the holders in its key.
func (n *testNode) LookUpAddresses(keys []peerproto.VerdictKey) (leaves []api.Hash) {
	for _, key := range keys {
		leaves = append(leaves, api.HashHoldersLeaf(api.HashWalletLeaf(key.Business, key.Wallet, api.Address{}), n.credentials.Manifest.Epoch, key.Holders.ListNumbers()))
	}
	return leaves
}

func (n *testNode) activateEpoch(epoch *clustertest.Epoch) {
	n.credentials = &secrets.Credentials{Manifests: epoch.BuildChain(), Manifest: epoch.Manifest, Identity: epoch.Identities[n.id.Operator()-1]}
}

func (n *testNode) ScheduleRelease(_ cluster.Operator, _ api.ReceiptLevel, release func()) {
	if !n.isBlocked {
		release()
	}
}

func (n *testNode) GetVoters() (voters [cluster.OperatorCount]cluster.NodeID) {
	for i, voter := range n.nodes {
		voters[i] = voter.id
	}
	return voters
}

func (n *testNode) Send(to cluster.NodeID, _ cluster.Shard, message peerproto.Message) {
	switch message := message.(type) {
	case *peerproto.ReceiptRequest:
		n.nodes[to.Operator()-1].witness.HandleRequest(n.now, n.id, message)
	case *peerproto.ReceiptReply:
		if n.isDishonest {
			message.Signature[40]++
		}
		n.Post(func() { n.collector.HandleReply(n.now, n.id, message) })
	}
}

func (f *fixture) runFor(duration time.Duration) {
	for end := f.now + duration; f.now < end; f.now += stepDuration {
		f.collector.Tick(f.now)
		f.collector.Process(f.now)
		for _, n := range f.nodes {
			n.witness.Process(f.now)
			for _, queue := range []work.Runner{n.service.Signings, n.service.Verifications} {
				if process, count := queue.Take(queue.Len()); count > 0 {
					process()
				}
			}
		}
		for ; len(f.events) > 0; f.events = f.events[1:] {
			f.events[0]()
		}
	}
}

type result struct {
	VerdictLeaf
	receipt   *api.Receipt
	err       error
	callCount int
}

func newTestVerdict(number int) VerdictLeaf {
	return NewAcknowledgementLeaf(api.Key{byte(number), byte(number >> 8)}, [64]byte{})
}

func (f *fixture) addVerdict(number int) *result {
	r := &result{VerdictLeaf: newTestVerdict(number)}
	f.collector.AddVerdict(r.VerdictLeaf, func(collected *api.Receipt, err error) { r.receipt, r.err, r.callCount = collected, err, r.callCount+1 })
	return r
}

func (f *fixture) expectReceipt(t *testing.T, r *result, level api.ReceiptLevel) {
	t.Helper()
	if r.callCount != 1 || r.err != nil || r.receipt.Level != level {
		t.Fatalf("done had %d calls, with receipt %+v and error %v, expected one with level %q", r.callCount, r.receipt, r.err, level)
	}
	if err := f.manifests.VerifyReceipt(testShard, r.Leaf, r.receipt); err != nil {
		t.Fatal(err)
	}
}

func expectUnavailable(t *testing.T, r *result) {
	t.Helper()
	if r.callCount != 1 || !errors.Is(r.err, ErrUnavailable) {
		t.Fatalf("done had %d calls, with error %v, expected one with ErrUnavailable", r.callCount, r.err)
	}
}

func TestEveryVerdictOfSeveralBatchesGetsItsOwnReceipt(t *testing.T) {
	f := newFixture()
	var results []*result
	for number := range peerproto.MaxReceiptKeys + 7 {
		results = append(results, f.addVerdict(number))
	}
	f.runFor(minRetryTimeout)
	for _, r := range results {
		f.expectReceipt(t, r, api.LevelApplied)
	}
	if c := f.collector; c.waiterCount+len(c.batches)+len(c.byRoot) > 0 {
		t.Errorf("the collector keeps %d waiters, %d batches and %d roots", c.waiterCount, len(c.batches), len(c.byRoot))
	}
}

func TestReceiptOfADirectRoundWaitsForItsRecord(t *testing.T) {
	f := newFixture()
	recorded, expired, stopped, other := f.addVerdict(1), f.addVerdict(2), newTestVerdict(3), f.addVerdict(4)
	f.nodes[0].recordIndexes = map[api.Hash]uint64{recorded.Leaf: 1, expired.Leaf: 2, stopped.Leaf: 2}
	f.runFor(minRetryTimeout)
	if f.expectReceipt(t, other, api.LevelApplied); recorded.callCount != 0 {
		t.Fatalf("a verdict got %+v before its Record", recorded)
	}
	for _, n := range f.nodes {
		n.appliedIndex = 1
	}
	last := f.addVerdict(3)
	f.runFor(collectionTimeout)
	f.expectReceipt(t, recorded, api.LevelApplied)
	expectUnavailable(t, expired)
	f.collector.Stop()
	if expectUnavailable(t, last); f.collector.waiterCount != 0 {
		t.Errorf("the collector keeps %d waiters", f.collector.waiterCount)
	}
}

func TestInvalidSignatureIsReplaced(t *testing.T) {
	f := newFixture()
	for i, level := range []api.ReceiptLevel{api.LevelApplied, api.LevelCleared} {
		f.nodes[1+i].isDishonest = true
		r := f.addVerdict(i)
		f.runFor(maxRetryTimeout)
		f.expectReceipt(t, r, level)
	}
}

func TestWitnessWaitsForIndexAndRetryJoinsBatch(t *testing.T) {
	f := newFixture()
	f.nodes[0].appliedIndex = 1
	first := f.addVerdict(1)
	f.runFor(3 * stepDuration)
	retry := f.addVerdict(1)
	if first.callCount > 0 {
		t.Fatal("the witnesses answered before they had applied the request's index")
	}
	for _, n := range f.nodes {
		n.appliedIndex = 1
	}
	f.runFor(3 * stepDuration)
	f.expectReceipt(t, first, api.LevelApplied)
	f.expectReceipt(t, retry, api.LevelApplied)
}

func TestVerdictsFailWithoutQuorum(t *testing.T) {
	f := newFixture()
	for _, n := range f.nodes[2:] {
		n.isBlocked = true
	}
	expired := f.addVerdict(0)
	f.runFor(collectionTimeout + stepDuration)
	expectUnavailable(t, expired)

	batched := f.addVerdict(1)
	f.runFor(stepDuration)
	unbatched := f.addVerdict(2)
	for number := range maxWaitingVerdicts - 2 {
		f.addVerdict(number)
	}
	expectUnavailable(t, f.addVerdict(3))
	f.collector.Stop()
	expectUnavailable(t, batched)
	expectUnavailable(t, unbatched)
}

func TestOneOperatorCannotFillWitness(t *testing.T) {
	f := newFixture()
	unreachable := &peerproto.ReceiptRequest{Index: 1 << 40, Keys: make([]peerproto.VerdictKey, peerproto.MaxReceiptKeys)}
	const maxRequestCount = maxWaitingKeys / peerproto.MaxReceiptKeys
	for _, n := range f.nodes {
		for range 2 * maxRequestCount {
			n.witness.HandleRequest(f.now, f.nodes[4].id, unreachable)
		}
	}
	r := f.addVerdict(1)
	f.runFor(minRetryTimeout)
	f.expectReceipt(t, r, api.LevelApplied)
	for _, expected := range []int{maxRequestCount, 0} {
		if count := len(f.nodes[1].witness.waiting); count != expected {
			t.Errorf("%d requests wait after %v, expected %d", count, f.now, expected)
		}
		f.runFor(applyTimeout)
	}
}

func TestReceiptOfLaterEpochIsValid(t *testing.T) {
	f := newFixtureInEpoch(clustertest.NewFirstEpoch().DraftSuccessor("rrrcn"))
	verdict := f.addVerdict(1)
	f.runFor(minRetryTimeout)
	f.expectReceipt(t, verdict, api.LevelApplied)
}

func TestVerifyRejectsAlteredReceipts(t *testing.T) {
	f := newFixture()
	authentic, other := f.addVerdict(1), f.addVerdict(2)
	f.runFor(minRetryTimeout)
	f.expectReceipt(t, authentic, api.LevelApplied)
	otherCluster := clustertest.NewFirstEpoch()
	otherCluster.Manifest.ShardCount++
	type arguments struct {
		api.Receipt
		manifests *cluster.ManifestChain
		shard     cluster.Shard
		leaf      api.Hash
	}
	for name, alter := range map[string]func(*arguments){
		"other cluster":     func(a *arguments) { a.manifests = otherCluster.BuildChain() },
		"other shard":       func(a *arguments) { a.shard++ },
		"other leaf":        func(a *arguments) { a.leaf = other.Leaf },
		"no path":           func(a *arguments) { a.Path = nil },
		"other level":       func(a *arguments) { a.Level = api.LevelCleared },
		"unknown level":     func(a *arguments) { a.Level = "" },
		"three signatures":  func(a *arguments) { a.Signatures = a.Signatures[1:] },
		"repeated operator": func(a *arguments) { a.Signatures[0] = a.Signatures[1] },
		"operator overflow": func(a *arguments) { a.Signatures[0].Operator += 256 },
		"short signature":   func(a *arguments) { a.Signatures[0].Signature = nil },
	} {
		a := arguments{*authentic.receipt, f.manifests, testShard, authentic.Leaf}
		a.Signatures = slices.Clone(a.Signatures)
		if alter(&a); a.manifests.VerifyReceipt(a.shard, a.leaf, &a.Receipt) == nil {
			t.Errorf("%s: Verify accepted the receipt", name)
		}
	}
}

func TestCollectionContinuesInTheNextKeyEpoch(t *testing.T) {
	f, next := newFixture(), clustertest.NewFirstEpoch().DraftSuccessor("rrrrr")
	f.nodes[2].isBlocked, f.nodes[3].isBlocked, f.nodes[4].isBlocked = true, true, true
	r := f.addVerdict(1)
	for _, n := range f.nodes[:3] {
		f.runFor(3 * minRetryTimeout)
		n.activateEpoch(next)
	}
	f.nodes[2].isBlocked, f.manifests = false, next.BuildChain()
	f.runFor(maxRetryTimeout)
	f.expectReceipt(t, r, api.LevelCleared)
}

func TestAddressesOfDifferentBusinessesShareNoRoot(t *testing.T) {
	f, proofCount := newFixtureInEpoch(clustertest.NewFirstEpoch().DraftSuccessor("rrrrr")), 0
	for i := range 2 * cluster.OperatorCount {
		address, _ := NewAddressLeaf(fmt.Sprint("business", i), &api.Wallet{UnconfirmedOperators: []int{1 + i%cluster.OperatorCount}}, f.manifests)
		f.collector.AddVerdict(address, func(signed *api.Receipt, _ error) {
			statement := api.AppendWalletsStatement(nil, api.Hash(f.manifests.GetClusterID()), address.Leaf)
			if f.manifests.GetNewest().FindSigners(statement, signed.Signatures).Len() >= cluster.Threshold {
				proofCount++
			}
		})
	}
	r := f.addVerdict(1)
	f.runFor(minRetryTimeout)
	if f.expectReceipt(t, r, api.LevelApplied); proofCount != 2*cluster.OperatorCount {
		t.Errorf("%d addresses have a proof of their own, expected all", proofCount)
	}
}

func TestUnaskedRepliesServeWaitersInAnyOrder(t *testing.T) {
	for _, order := range []string{"ewr", "erw", "rew"} { // The leader expects, the waiters arrive, and the replicas reply.
		f := newFixture()
		var keys []peerproto.VerdictKey
		var leaves []api.Hash
		for number := range 3 {
			verdict := newTestVerdict(number)
			keys, leaves = append(keys, verdict.Key), append(leaves, verdict.Leaf)
		}
		var results []*result
		for _, step := range order {
			switch step {
			case 'e':
				f.collector.ExpectReplies(f.now, keys, leaves)
			case 'w':
				results = append(results, f.addVerdict(2), f.addVerdict(0))
			case 'r':
				for _, n := range f.nodes {
					n.witness.ConfirmUnasked(f.nodes[0].id, leaves)
					n.isBlocked = true // No request is answered.
				}
			}
			f.runFor(3 * stepDuration)
		}
		for _, r := range results {
			f.expectReceipt(t, r, api.LevelApplied)
		}
		if f.runFor(joinTimeout); f.collector.waiterCount+len(f.collector.unasked.byLeaf)+len(f.collector.unasked.joinable) > 0 {
			t.Errorf("order %s leaves %d waiters and %+v", order, f.collector.waiterCount, f.collector.unasked)
		}
	}
}

func TestLostUnaskedReplyIsRequested(t *testing.T) {
	f, verdict := newFixture(), newTestVerdict(0)
	f.collector.ExpectReplies(f.now, []peerproto.VerdictKey{verdict.Key}, []api.Hash{verdict.Leaf})
	r := f.addVerdict(0)
	f.runFor(2 * minRetryTimeout)
	f.expectReceipt(t, r, api.LevelCleared)
}
