package solana

import (
	"encoding/binary"
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
)

// The System program's Transfer instruction has a 4-byte tag and 8 bytes of lamports.
const (
	tagSystemTransfer      = 2
	systemTransferDataSize = 12
)

// GetUSDCAddress returns the USDC mint.
func (s *Chain) GetUSDCAddress() api.Address {
	return api.Address{Chain: api.ChainSolana, Bytes: s.mint}
}

// DeriveAssetAccount returns the account in which owner holds asset, or USDC if asset is nil.
func (s *Chain) DeriveAssetAccount(owner api.Address, asset *chain.Asset) chain.Account {
	if asset.IsNative() {
		return owner.Bytes
	}
	return (&Chain{mint: s.getMint(asset)}).DeriveAccount(owner)
}

func (s *Chain) getMint(asset *chain.Asset) key {
	if asset == nil {
		return s.mint
	}
	return asset.Token.Bytes
}

func (c *checker) getAssetName() string {
	switch {
	case c.transfer.Asset == nil:
		return api.AssetUSDC
	case c.transfer.Asset.IsNative():
		return api.AssetSOL
	}
	return "token " + c.mint.String()
}

// formatUnits returns dollars for USDC. The decimals of another token are chain state.
func (c *checker) formatUnits(units uint64) string {
	if c.transfer.Asset == nil {
		return api.Amount(units).String()
	}
	return fmt.Sprint(units, " units")
}

func (c *checker) checkNativeTransfer(instruction *instruction) *api.Reason {
	data, indexes := instruction.data, instruction.accountIndexes
	switch {
	//guard:reject I1 TestNativeWithdrawalIsExactlyOneTransfer
	case len(data) != systemTransferDataSize || binary.LittleEndian.Uint32(data) != tagSystemTransfer || len(indexes) != 2:
		return newMismatchReason("System instruction has data %#.16x and %d accounts, expected a Transfer with 2", data, len(indexes))
	//guard:reject I1 TestNativeWithdrawalIsExactlyOneTransfer
	case c.hasTransfer:
		return newMismatchReason("found a second SOL transfer, expected exactly one")
	}
	c.hasTransfer = true
	expected := []expectedAccount{{"source", "the wallet", c.transfer.Wallet.Bytes}, {"destination", "the payee", c.transfer.Payee.Bytes}}
	//guard:reject I1 chain.TestWithdrawalMatchesOnlyItsOwnTransfer
	if reason := c.checkAccounts(indexes, expected); reason != nil {
		return reason
	}
	switch lamports := binary.LittleEndian.Uint64(data[4:]); {
	//guard:reject I1 chain.TestWithdrawalMatchesOnlyItsOwnTransfer
	case lamports != c.units:
		return newMismatchReason("amount is %d lamports, expected %d", lamports, c.units)
	case !c.isSigner(indexes[0]) || !c.isWritable(indexes[0]) || !c.isWritable(indexes[1]):
		return newInvalidReason("wallet %s does not sign, or it or the payee is read-only", c.transfer.Wallet)
	}
	return nil
}

// newTransferInstruction returns the instruction for a transfer that has its accounts. Only USDC gets
// TransferChecked, because that needs the mint's decimals.
func (s *Chain) newTransferInstruction(transfer chain.Transfer) uncompiledInstruction {
	source, destination := account{key(transfer.Source), accessWrite}, account{key(transfer.Destination), accessWrite}
	authority := account{transfer.Wallet.Bytes, accessSign}
	appendUnits := func(tag ...byte) []byte {
		return binary.LittleEndian.AppendUint64(tag, transfer.GetUnits().Int().Uint64())
	}
	switch {
	case transfer.Asset == nil:
		return uncompiledInstruction{tokenProgram, []account{source, {key: s.mint}, destination, authority}, append(appendUnits(tagTransferChecked), usdcDecimals)}
	case transfer.Asset.IsNative():
		source.access |= accessSign
		return uncompiledInstruction{systemProgram, []account{source, destination}, appendUnits(tagSystemTransfer, 0, 0, 0)}
	}
	return uncompiledInstruction{tokenProgram, []account{source, destination, authority}, appendUnits(tagTransfer)}
}
