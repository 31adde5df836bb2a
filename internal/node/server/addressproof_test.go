package server

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
	"github.com/cuvane/cuvane/internal/core/receipt"
)

// replacedBackend has activated an epoch that replaces operator 5.
type replacedBackend struct{ Backend }

func (replacedBackend) GetManifests() *cluster.ManifestChain {
	return clustertest.NewFirstEpoch().DraftSuccessor("rrrrn").BuildChain()
}

func (replacedBackend) CollectReceipt(_ cluster.Shard, _ receipt.VerdictLeaf, done func(*api.Receipt, error)) {
	done(&api.Receipt{Epoch: 1}, nil)
}

func TestRenewedProofAndUnconfirmedOperatorsAgree(t *testing.T) {
	s := &Server{config: Config{Backend: replacedBackend{}}}
	wallets, isComplete := s.renewAddressProofs(&call{deadline: time.Now().Add(time.Minute)}, []api.Wallet{{Address: api.Address{Chain: api.ChainSolana}}})
	if !isComplete || !slices.Equal(wallets[0].UnconfirmedOperators, []int{5}) || !slices.Equal(wallets[0].Proof.Holders, []int{1, 2, 3, 4}) {
		t.Errorf("wallets = %+v, expected the holders 1 to 4, and operator 5 as unconfirmed", wallets)
	}
}
