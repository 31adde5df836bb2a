package mockchain

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"

	bin "github.com/gagliardetto/binary"
	"github.com/gagliardetto/solana-go"
	"github.com/gagliardetto/solana-go/programs/token"

	"github.com/cuvane/cuvane/api"
)

const usdcDecimals = 6

var (
	solanaMainnet = solanaNetwork{solana.MustPublicKeyFromBase58("EPjFWdd5AufqSSqeM2qN1xzybapC8G4wEGGkZwyTDt1v")}
	solanaDevnet  = solanaNetwork{solana.MustPublicKeyFromBase58("4zMMC9srt5Ri5X14GAgXhaHii3GnPAEERYPJgZJDncDU")}
	// neutralPrograms move no USDC, so their instructions are skipped.
	neutralPrograms = solana.PublicKeySlice{
		solana.ComputeBudget, solana.SPLAssociatedTokenAccountProgramID, solana.MemoProgramID,
		solana.MustPublicKeyFromBase58("Memo1UhkJRfHyvLMcVucJwxXeuD728EqVDDwQDxFMNo"),
		solana.MustPublicKeyFromBase58("Memo4c2pN8afCj432Lb7RMVKi9PbQnnW7ewFFaV3oAH"),
	}
)

// solanaNetwork knows the associated USDC accounts, each of which exists from the start.
type solanaNetwork struct{ mint solana.PublicKey }

func convertKey(key solana.PublicKey) api.Address {
	return api.Address{Chain: api.ChainSolana, Bytes: key}
}

func (n solanaNetwork) findAccount(owner api.Address) (api.Address, error) {
	account, _, err := solana.FindAssociatedTokenAddress(owner.Bytes, n.mint)
	return convertKey(account), err
}

func (solanaNetwork) verifySignature(wallet api.Address, message, signature []byte) bool {
	return ed25519.Verify(wallet.Bytes[:], message, signature)
}

func (n solanaNetwork) decodeTransfer(encoding, _ []byte) (transfer, error) {
	var message solana.Message
	decoder := bin.NewBinDecoder(encoding)
	if err := message.UnmarshalWithDecoder(decoder); err != nil {
		return transfer{}, fmt.Errorf("decode message: %w", err)
	}
	if decoder.HasRemaining() {
		return transfer{}, fmt.Errorf("message has %d trailing bytes, expected none", decoder.Remaining())
	}
	if err := message.Sanitize(); err != nil {
		return transfer{}, fmt.Errorf("sanitize message: %w", err)
	}
	if hasBlockhashExpired(message.RecentBlockhash) {
		return transfer{}, fmt.Errorf("blockhash %s has expired", message.RecentBlockhash)
	}
	var transfers []transfer
	for i, instruction := range message.Instructions {
		program := message.AccountKeys[instruction.ProgramIDIndex]
		if neutralPrograms.Contains(program) {
			continue
		}
		if program != solana.TokenProgramID {
			return transfer{}, fmt.Errorf("instruction %d calls the unsupported program %s", i, program)
		}
		accounts, err := instruction.ResolveInstructionAccounts(&message)
		var decoded transfer
		if err == nil {
			decoded, err = n.decodeTokenInstruction(accounts, instruction.Data)
		}
		if err != nil {
			return transfer{}, fmt.Errorf("instruction %d: %w", i, err)
		}
		transfers = append(transfers, decoded)
	}
	if len(transfers) != 1 {
		return transfer{}, fmt.Errorf("message has %d transfers, expected 1", len(transfers))
	}
	transfers[0].id = sha256.Sum256(encoding)
	return transfers[0], nil
}

func (n solanaNetwork) decodeTokenInstruction(accounts []*solana.AccountMeta, data []byte) (transfer, error) {
	if len(data) == 0 || data[0] != token.Instruction_Transfer && data[0] != token.Instruction_TransferChecked {
		return transfer{}, fmt.Errorf("token instruction %#.16x is not a transfer", data)
	}
	instruction, err := token.DecodeInstruction(accounts, data)
	if err != nil {
		return transfer{}, err
	}
	var source, destination, owner *solana.AccountMeta
	var amount uint64
	switch call := instruction.Impl.(type) {
	case *token.Transfer:
		if len(accounts) < 3 {
			return transfer{}, fmt.Errorf("transfer has %d accounts, expected at least 3", len(accounts))
		}
		source, destination, owner, amount = call.GetSourceAccount(), call.GetDestinationAccount(), call.GetOwnerAccount(), *call.Amount
	case *token.TransferChecked:
		if len(accounts) < 4 || call.GetMintAccount().PublicKey != n.mint || *call.Decimals != usdcDecimals {
			return transfer{}, fmt.Errorf("checked transfer has %d accounts and %d decimals, expected 4 accounts, the USDC mint and 6 decimals", len(accounts), *call.Decimals)
		}
		source, destination, owner, amount = call.GetSourceAccount(), call.GetDestinationAccount(), call.GetOwnerAccount(), *call.Amount
	}
	decoded := transfer{
		wallet: convertKey(owner.PublicKey), source: convertKey(source.PublicKey), destination: convertKey(destination.PublicKey), amount: api.Amount(amount),
	}
	ownedAccount, err := n.findAccount(decoded.wallet)
	switch {
	case err != nil:
		return transfer{}, err
	case decoded.source != ownedAccount:
		return transfer{}, fmt.Errorf("source is %s, expected %s, the USDC account of %s", decoded.source, ownedAccount, decoded.wallet)
	case !owner.IsSigner || !source.IsWritable || !destination.IsWritable:
		return transfer{}, fmt.Errorf("owner %s must sign, and the source and the destination must be writable", decoded.wallet)
	}
	return decoded, nil
}
