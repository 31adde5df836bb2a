package settlement

import (
	"fmt"
	"math/rand/v2"
	"testing"

	solanachain "github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestMissingBlockOfABusyWalletDoesNotProveExpiry(t *testing.T) {
	payment := newPayment(solanaTransfer, must(solanachain.BuildTransfer(solanaTransfer, solanachain.BuildOptions{})), 64)
	for missingSlots, expected := range map[slotRange]Outcome{{}: Expired, {signedAt + 1, signedAt + 1}: Unknown} {
		m := newMockSolana(solanaTransfer.Wallet)
		for index := range 2 * maxBalanceCheckCount {
			m.history = append(m.history, object{"signature": fmt.Sprint(index), "blockTime": signedAt + 1000 - 3*index})
		}
		m.missingSlots = missingSlots
		expectOutcome(t, must(NewChecker(t.Context(), manifest, startServer(t, m.methods), "", nil)), payment, solanaTransfer.Wallet, expected)
	}
}

func TestOnlyMissingBlocksNearAPaymentPreventExpiry(t *testing.T) {
	slowtest.SkipIfShort(t)
	payment := newPayment(solanaTransfer, must(solanachain.BuildTransfer(solanaTransfer, solanachain.BuildOptions{})), 64)
	const firstRelevantSlot, lastRelevantSlot = signedAt - 3600, signedAt + 300 + maxBlockhashAge
	random := rand.New(rand.NewPCG(1, 2))
	for range 25 {
		length, distance := 1+random.Uint64N(1<<random.IntN(16)), 2*spanSlotCount+random.Uint64N(20_000)
		relevantSlot := firstRelevantSlot + random.Uint64N(lastRelevantSlot-firstRelevantSlot)
		for missingSlots, expected := range map[slotRange]Outcome{
			{relevantSlot, relevantSlot + length}:                                 Unknown,
			{relevantSlot - length, relevantSlot}:                                 Unknown,
			{relevantSlot, finalizedAt + 1}:                                       Unknown,
			{firstRelevantSlot - distance - length, firstRelevantSlot - distance}: Expired,
			{lastRelevantSlot + distance, lastRelevantSlot + distance + length}:   Expired,
		} {
			t.Run(fmt.Sprint(missingSlots), func(t *testing.T) {
				m := newMockSolana(solanaTransfer.Wallet)
				m.missingSlots = missingSlots
				expectOutcome(t, must(NewChecker(t.Context(), manifest, startServer(t, m.methods), "", nil)), payment, solanaTransfer.Wallet, expected)
			})
		}
	}
}
