package vote

import (
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/replica"
)

// instantNode is an environment without delays, whose ledger has one round at a time.
type instantNode struct {
	*testNode
	testLedger
	changed    []*ledger.Round
	shareCount int
}

func (n *instantNode) FindRound(logformat.RoundID) *ledger.Round         { return n.round }
func (n *instantNode) ListChangedRounds() []*ledger.Round                { return n.changed }
func (n *instantNode) SaveVotes([]disk.VoteRecord) uint64                { return 0 }
func (n *instantNode) DeleteVotes(uint64)                                {}
func (n *instantNode) ReleaseApplied(_ cluster.Operator, release func()) { release() }

func (n *instantNode) SendFastShares(_ cluster.NodeID, payments []*ledger.Payment, _ []logformat.Sum, _ [32]byte) {
	n.shareCount += len(payments)
}

// newRoundRunner returns a function that takes a Voter through one round of size members, from the replies to the vote's deletion.
func newRoundRunner(t testing.TB, chain api.Chain, size int) (runRound func()) {
	n, reply := &instantNode{testNode: new(testNode)}, &peerproto.SignReply{RoundID: roundID}
	voter, err := NewVoter(Config{Ledger: n, Store: n, Releaser: n, Host: n, Status: &replica.Status{Leader: cluster.NewNodeID(1, 1)}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	round := state.NewRound(roundID, 0, roundSigners, logformat.MaskSeeds{}, size)
	for position := range logformat.Position(size) {
		round.AddPin(&ledger.Payment{Evaluation: &ledger.Evaluation{Chain: chain}}, position, 0)
		nonceSize := map[api.Chain]int{api.ChainSolana: frostPointSize, api.ChainBase: ecdsaNonceSize}[chain]
		reply.Members = append(reply.Members, peerproto.MemberReply{Verdict: peerproto.VerdictApprove, R: make([]byte, nonceSize), Masked: [32]byte{15: 1}})
	}
	n.changed = []*ledger.Round{round}
	return func() {
		n.head.Index, n.shareCount = roundID.Index-1, 0
		for signer := range roundSigners.All() {
			voter.HandleSignReply(signer, reply)
		}
		n.head.Index, n.round = roundID.Index, round
		voter.HandleEntry()
		voter.Process()
		n.round = nil
		if voter.Tick(); n.shareCount != size {
			t.Fatalf("a round of %d members gave %d shares", size, n.shareCount)
		}
	}
}

func TestAllocationsDoNotGrowWithTheRound(t *testing.T) {
	for _, chain := range []api.Chain{api.ChainSolana, api.ChainBase} {
		small, large := testing.AllocsPerRun(10, newRoundRunner(t, chain, 1)), testing.AllocsPerRun(10, newRoundRunner(t, chain, logformat.MaxRoundSize))
		if large > small {
			t.Errorf("on %s, a full round takes %v allocations, and one of one member %v", chain, large, small)
		}
	}
}

func BenchmarkRound(b *testing.B) {
	for _, chain := range []api.Chain{api.ChainSolana, api.ChainBase} {
		for _, size := range []int{1, 8, logformat.MaxRoundSize} {
			b.Run(fmt.Sprintf("%s/%d", chain, size), func(b *testing.B) {
				runRound := newRoundRunner(b, chain, size)
				for b.ReportAllocs(); b.Loop(); {
					runRound()
				}
			})
		}
	}
}
