package settlement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
	solanachain "github.com/cuvane/cuvane/internal/core/chain/solana"
)

func TestGapInTheHistoryDoesNotProveExpiry(t *testing.T) {
	for _, feePayer := range []api.Address{{}, {Chain: api.ChainSolana, Bytes: [32]byte{9}}} {
		for _, laterRoundCount := range []int{0, 1} {
			t.Run(fmt.Sprint(feePayer.Bytes[0], "/", laterRoundCount), func(t *testing.T) {
				options := solanachain.BuildOptions{FeePayer: feePayer}
				m, payment := newMockSolana(solanaTransfer.Wallet), newPayment(solanaTransfer, must(solanachain.BuildTransfer(solanaTransfer, options)), 64)
				m.executeSimilarTransfers(options)
				m.executeMessage(payment.Transaction, 1, nil)
				for range laterRoundCount {
					m.executeSimilarTransfers(options)
				}
				account := m.methods["getAccountInfo"].(func([]any) any)(nil)
				m.methods["getAccountInfo"], m.history = account, slices.Delete(m.history, 3*laterRoundCount, 3*laterRoundCount+1)
				expectOutcome(t, must(NewChecker(t.Context(), manifest, startServer(t, m.methods), "", nil)), payment, solanaTransfer.Wallet, Unknown)
			})
		}
	}
}

func TestGapWhoseTransfersSumToZeroDoesNotProveExpiry(t *testing.T) {
	options := solanachain.BuildOptions{FeePayer: api.Address{Chain: api.ChainSolana, Bytes: [32]byte{9}}}
	m, payment := newMockSolana(solanaTransfer.Wallet), newPayment(solanaTransfer, must(solanachain.BuildTransfer(solanaTransfer, options)), 64)
	m.executeSimilarTransfers(options)
	// The server lacks the blocks of a deposit and of the payment that spent it, so its history and the balance are as before.
	history := slices.Clone(m.history)
	m.executeMessage(payment.Transaction, 1, nil)
	m.history, m.missingSlots = history, slotRange{signedAt + 3, signedAt + 4}
	expectOutcome(t, must(NewChecker(t.Context(), manifest, startServer(t, m.methods), "", nil)), payment, solanaTransfer.Wallet, Unknown)
}
