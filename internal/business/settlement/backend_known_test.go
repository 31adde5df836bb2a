package settlement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
	solanachain "github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// One backend lacks the blocks of a deposit and of the payment that spent it, and another lists all blocks.
func TestBlocksOfAnotherBackendDoNotProveExpiry(t *testing.T) {
	options := solanachain.BuildOptions{FeePayer: api.Address{Chain: api.ChainSolana, Bytes: [32]byte{9}}}
	m, payment := newMockSolana(solanaTransfer.Wallet), newPayment(solanaTransfer, must(solanachain.BuildTransfer(solanaTransfer, options)), 64)
	m.executeSimilarTransfers(options)
	history := slices.Clone(m.history)
	m.executeMessage(payment.Transaction, 1, nil)
	m.history = history
	checker := must(NewChecker(t.Context(), manifest, startServer(t, m.methods), "", nil))
	var violation error
	if result := must(checker.CheckTransfer(t.Context(), must(DecodeTransfer(payment, solanaTransfer.Wallet)))); result.Outcome == Expired {
		violation = fmt.Errorf("an executed payment has the result %+v", result)
	}
	knownbug.ExpectFailure(t, violation)
}
