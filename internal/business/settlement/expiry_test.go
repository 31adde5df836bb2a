package settlement

import (
	"errors"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	solanachain "github.com/cuvane/cuvane/internal/core/chain/solana"
)

func TestExpiryNeedsAFinalizedBlock(t *testing.T) {
	onSolana := newPayment(solanaTransfer, must(solanachain.BuildTransfer(solanaTransfer, solanachain.BuildOptions{})), 64)
	onBase := newPayment(baseTransfer, must(evm.New(manifest.Base).BuildAuthorization(baseTransfer, evm.AuthorizationOptions{ValidBefore: signedAt + 600})), 65)
	lost := &api.Payment{Status: api.StatusRefused, IsBeforeRecovery: true, Intent: onBase.Intent, DecidedAt: time.Unix(signedAt, 0)}
	for _, test := range []struct {
		payment                   *api.Payment
		age                       int64
		isBlockhashValid, expires bool
	}{
		{onSolana, 299, false, false}, {onSolana, 300, false, true}, {onSolana, 9999, true, false},
		{onBase, 599, false, false}, {onBase, 600, false, true}, {lost, 3600, false, false}, {lost, 3601, false, true},
	} {
		rpc := chainrpc.New(startServer(t, methods{
			"getSlot": 50, "getBlockTime": signedAt + test.age, "isBlockhashValid": newValidity(50, test.isBlockhashValid),
			"eth_getBlockByNumber": object{"number": hexutil.Uint64(50), "timestamp": hexutil.Uint64(signedAt + test.age)},
		}))
		block, err := FindExpiryBlock(t.Context(), rpc, test.payment.Intent.Payee.Chain, test.payment)
		if test.expires && (err != nil || block != 50) || !test.expires && !errors.Is(err, ErrMayExecute) {
			t.Errorf("%+v: the block is %d and the error %v", test, block, err)
		}
	}
}
