package settlement

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	solanachain "github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

var scannedFeePayers = []api.Address{{}, {Chain: api.ChainSolana, Bytes: [32]byte{9}}}

// One backend lacks the blocks of a deposit and of the payment that spent it, and another lists all blocks.
func TestBlocksOfAnotherBackendDoNotProveExpiry(t *testing.T) {
	slowtest.SkipIfShort(t)
	random := rand.New(rand.NewPCG(1, 2))
	// The second blockhash is older than the blocks that the check lists.
	slotPairs := [][2]int64{{signedAt - 1, signedAt}, {signedAt - 4001, signedAt - 3900}, {signedAt - 1, signedAt + maxBlockhashAge - 1}}
	for range 4 {
		blockhashSlot := signedAt - 1000 + random.Int64N(1300)
		slotPairs = append(slotPairs, [2]int64{blockhashSlot &^ 1, (blockhashSlot + 2 + random.Int64N(150)) &^ 1}) // No even slot is skipped.
	}
	for _, feePayer := range scannedFeePayers {
		for _, slots := range slotPairs {
			t.Run(fmt.Sprint(feePayer.Bytes[0], slots), func(t *testing.T) {
				options := solanachain.BuildOptions{FeePayer: feePayer}
				m, payment := newMockSolana(solanaTransfer.Wallet), newPayment(solanaTransfer, must(solanachain.BuildTransfer(solanaTransfer, options)), 64)
				m.blockhashSlot, m.executionSlot = slots[0], slots[1]
				m.executeSimilarTransfers(options)
				url := startServer(t, m.methods)
				expectOutcome(t, must(NewChecker(t.Context(), manifest, url, "", nil)), payment, solanaTransfer.Wallet, Expired)
				history := slices.Clone(m.history)
				m.executeMessage(payment.Transaction, 1, nil)
				m.history = history
				expectOutcome(t, must(NewChecker(t.Context(), manifest, url, "", nil)), payment, solanaTransfer.Wallet, Unknown)
			})
		}
	}
}

func TestUnreadableBlockDoesNotProveExpiry(t *testing.T) {
	header := object{"blockHeight": 1, "blockhash": solanaTransfer.Payee}
	for _, feePayer := range scannedFeePayers {
		for name, answer := range map[string]any{
			"skipped": errors.New("slot was skipped, or missing in long-term storage"), "null": nil, "only a header": header,
			"undecodable": object{"transactions": []object{{"transaction": []string{"AQ==", "base64"}}}},
		} {
			t.Run(fmt.Sprint(feePayer.Bytes[0], name), func(t *testing.T) {
				m := newMockSolana(solanaTransfer.Wallet)
				m.methods["getBlock"] = func(p []any) any {
					if p[0] == float64(signedAt+100) && p[1].(object)["transactionDetails"] != "none" {
						return answer
					}
					return m.getBlock(p)
				}
				payment := newPayment(solanaTransfer, must(solanachain.BuildTransfer(solanaTransfer, solanachain.BuildOptions{FeePayer: feePayer})), 64)
				expectOutcome(t, must(NewChecker(t.Context(), manifest, startServer(t, m.methods), "", nil)), payment, solanaTransfer.Wallet, Unknown)
			})
		}
	}
}

func TestScanContinuesAfterAFailedCall(t *testing.T) {
	m, payment := newMockSolana(solanaTransfer.Wallet), newPayment(solanaTransfer, must(solanachain.BuildTransfer(solanaTransfer, solanachain.BuildOptions{})), 64)
	const failureInterval = 100
	var callCount atomic.Int64
	m.methods["getBlock"] = func(p []any) any {
		if callCount.Add(1)%failureInterval == 0 {
			return errors.New("internal error")
		}
		return m.getBlock(p)
	}
	rpc, cache, transfer := chainrpc.New(startServer(t, m.methods)), NewBlockCache(), must(DecodeTransfer(payment, solanaTransfer.Wallet))
	for range 4 * maxBlockhashAge / failureInterval {
		if must(must(NewChainChecker(t.Context(), manifest, api.ChainSolana, rpc, cache)).CheckTransfer(t.Context(), transfer)).Outcome == Expired {
			return
		}
	}
	t.Errorf("no check gave expired in %d calls of getBlock", callCount.Load())
}

// A relay takes the time of a delivery as DecidedAt.
func TestLateDeliveryReadsFewBlocks(t *testing.T) {
	m, payment := newMockSolana(solanaTransfer.Wallet), newPayment(solanaTransfer, must(solanachain.BuildTransfer(solanaTransfer, solanachain.BuildOptions{})), 64)
	var callCount atomic.Int64
	m.methods["getBlock"] = func(p []any) any {
		callCount.Add(1)
		return m.getBlock(p)
	}
	transfer := must(DecodeTransfer(payment, solanaTransfer.Wallet))
	transfer.ProbableSignatureTime, payment.DecidedAt = payment.DecidedAt, payment.DecidedAt.Add(12*time.Hour)
	result := must(must(NewChecker(t.Context(), manifest, startServer(t, m.methods), "", nil)).CheckTransfer(t.Context(), transfer))
	if result.Outcome != Expired || callCount.Load() > 2*maxBlockhashAge {
		t.Errorf("the result is %+v after %d calls of getBlock, expected expired after at most %d", result, callCount.Load(), 2*maxBlockhashAge)
	}
}
