package client_test

import (
	"errors"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

func TestRemovalFailsIfItsCounterpartStaysDenied(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	platform := f.getPlatform()
	pair := []api.Address{payee, {Chain: api.ChainSolana, Bytes: solana.NewForNetwork(cluster.SolanaMainnet).DeriveAccount(payee)}}
	must(0, platform.UpdateDeniedPayees(ctx, pair, nil))
	for _, address := range pair {
		err := platform.UpdateDeniedPayees(ctx, nil, []api.Address{address})
		if problem, _ := errors.AsType[*api.Problem](err); problem == nil || len(must(platform.GetDeniedPayees(ctx)).Payees) != 2 {
			t.Errorf("the removal of %s gives %v, expected a problem and no change", address, err)
		}
	}
	must(0, platform.UpdateDeniedPayees(ctx, pair[:1], pair[1:]))
	must(0, platform.UpdateDeniedPayees(ctx, nil, pair))
	must(f.wallet.Pay(ctx, "order", newIntent(1), transfer))
}
