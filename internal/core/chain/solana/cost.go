package solana

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"

	"github.com/cuvane/cuvane/api"
)

const (
	// LamportsPerSignature is the base fee for each signer of a transaction.
	LamportsPerSignature = 5000
	// TokenAccountRent is (128 + 165) bytes at 6,960 lamports, the highest rate there has been.
	TokenAccountRent = 2_039_280

	maxComputeUnits              = 1_400_000
	defaultUnitsPerBudgetSetting = 3000
	defaultUnitsPerInstruction   = 200_000
	microLamportsPerLamport      = 1_000_000
	computeBudgetDataSize        = 5
	computeBudgetPriceDataSize   = 9
)

// A computeBudget holds the settings of a message's compute budget instructions, indexed by tag.
type computeBudget struct {
	isSet        [tagLoadedDataLimit + 1]bool
	values       [tagLoadedDataLimit + 1]uint64
	settingCount int
}

func (b *computeBudget) apply(data []byte) *api.Reason {
	if len(data) == 0 || data[0] < tagHeapSize || data[0] > tagLoadedDataLimit {
		return newInvalidReason("compute budget instruction has tag %v, expected 1 to 4", data[:min(len(data), 1)])
	}
	tag, expectedSize := data[0], computeBudgetDataSize
	if tag == tagComputePrice {
		expectedSize = computeBudgetPriceDataSize
	}
	if len(data) != expectedSize {
		return newInvalidReason("compute budget instruction with tag %d has %d data bytes, expected %d", tag, len(data), expectedSize)
	}
	if b.isSet[tag] {
		return newInvalidReason("found a second compute budget instruction with tag %d, expected at most one", tag)
	}
	var value [8]byte
	copy(value[:], data[1:])
	b.isSet[tag], b.values[tag] = true, binary.LittleEndian.Uint64(value[:])
	b.settingCount++
	if tag == tagHeapSize {
		return checkHeapSize(b.values[tag])
	}
	return nil
}

// computePriorityFee returns the price times the compute limit in lamports, rounded up, and false
// if that exceeds 64 bits.
func (b *computeBudget) computePriorityFee(instructionCount int) (uint64, bool) {
	units := b.values[tagComputeLimit]
	if !b.isSet[tagComputeLimit] {
		units = uint64(b.settingCount*defaultUnitsPerBudgetSetting + (instructionCount-b.settingCount)*defaultUnitsPerInstruction)
	}
	high, low := bits.Mul64(b.values[tagComputePrice], min(units, maxComputeUnits))
	low, carry := bits.Add64(low, microLamportsPerLamport-1, 0)
	if high += carry; high >= microLamportsPerLamport {
		return 0, false
	}
	fee, _ := bits.Div64(high, low, microLamportsPerLamport)
	return fee, true
}

// getPriorityFee returns false if the fee exceeds 64 bits.
func (c *checker) getPriorityFee() (uint64, bool) {
	if c.isV1 {
		return c.priorityFeeV1, true
	}
	return c.budget.computePriorityFee(c.instructionCount)
}

// checkCost bounds and returns the lamports that the wallet can lose. Rent counts even if the account may exist.
func (c *checker) checkCost(maxLamports uint64) (uint64, *api.Reason) {
	var signatureFee, priorityFee, rent uint64
	fits := true
	if c.getKey(0) == c.transfer.Wallet.Bytes {
		signatureFee = uint64(LamportsPerSignature * c.signerCount)
		priorityFee, fits = c.getPriorityFee()
	}
	if c.isRentPaidByWallet {
		rent = TokenAccountRent
	}
	total, carry := bits.Add64(signatureFee+rent, priorityFee, 0)
	var found string
	switch {
	case !fits || carry != 0:
		found = fmt.Sprintf("more than %d lamports", uint64(math.MaxUint64))
	case total > maxLamports:
		found = fmt.Sprintf("%d lamports (signatures %d, priority fee %d, rent %d)", total, signatureFee, priorityFee, rent)
	default:
		return total, nil
	}
	return 0, &api.Reason{
		Code:    api.ReasonFeeLimitExceeded,
		Message: fmt.Sprintf("the wallet would pay %s, expected at most max_fee_lamports, %d", found, maxLamports),
	}
}
