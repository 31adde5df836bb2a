package solana

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// BuildOptions configures BuildTransfer. Only Blockhash is required.
type BuildOptions struct {
	Blockhash [blockhashSize]byte
	Network   cluster.SolanaNetwork
	// Memo is added unless it is empty. With the request ID as the memo, two payments of one amount
	// under one blockhash have different bytes, and the log stores the message in 33 bytes.
	Memo string
	// Reference, unless it is zero, is one more read-only account of the transfer, which the Token program ignores.
	Reference [keySize]byte
	// FeePayer pays the fee and any rent, and must also sign. The zero value means the wallet.
	FeePayer api.Address
	// CreatePayeeAccount creates the payee's USDC account unless it exists.
	CreatePayeeAccount bool
	// WalletPaysRent makes the wallet fund that account instead of FeePayer.
	WalletPaysRent bool
	// ComputeUnitLimit and ComputeUnitPrice, in micro-lamports, are set unless they are zero.
	ComputeUnitLimit uint32
	ComputeUnitPrice uint64
}

// BuildTransfer returns a v0 message that makes transfer. Check accepts the
// message if the fee limit allows it.
func BuildTransfer(transfer chain.Transfer, options BuildOptions) ([]byte, error) {
	feePayer := cmp.Or(options.FeePayer, transfer.Wallet)
	if options.FeePayer != (api.Address{}) && feePayer.Chain != api.ChainSolana {
		return nil, fmt.Errorf("fee payer %s is not a Solana address", feePayer)
	}
	s := NewForNetwork(options.Network)
	s.completeTransfer(&transfer)
	feePayerAccount := account{feePayer.Bytes, accessSign | accessWrite}
	destination := account{key(transfer.Destination), accessWrite}

	instructions := make([]uncompiledInstruction, 0, 5)
	if options.ComputeUnitLimit != 0 {
		instructions = append(instructions, uncompiledInstruction{computeBudgetProgram, nil, binary.LittleEndian.AppendUint32([]byte{tagComputeLimit}, options.ComputeUnitLimit)})
	}
	if options.ComputeUnitPrice != 0 {
		instructions = append(instructions, uncompiledInstruction{computeBudgetProgram, nil, binary.LittleEndian.AppendUint64([]byte{tagComputePrice}, options.ComputeUnitPrice)})
	}
	if options.CreatePayeeAccount {
		accounts := []account{feePayerAccount, destination, {key: transfer.Payee.Bytes}, {key: s.getMint(transfer.Asset)}, {key: systemProgram}, {key: tokenProgram}}
		if options.WalletPaysRent {
			accounts[0].key = transfer.Wallet.Bytes
		}
		instructions = append(instructions, uncompiledInstruction{associatedTokenProgram, accounts, []byte{tagCreateIdempotent}})
	}
	transferCall := s.newTransferInstruction(transfer)
	if options.Reference != [keySize]byte{} {
		transferCall.accounts = append(transferCall.accounts, account{key: options.Reference})
	}
	instructions = append(instructions, transferCall)
	if options.Memo != "" {
		instructions = append(instructions, uncompiledInstruction{memoProgram, nil, []byte(options.Memo)})
	}

	encoding := compileMessage(feePayerAccount, instructions, options.Blockhash)
	if _, reason := s.Check(encoding, transfer, chain.Limits{MaxFeeLamports: math.MaxUint64}); reason != nil {
		return nil, fmt.Errorf("build a Solana transfer: %s", reason.Message)
	}
	return encoding, nil
}

// The keys of a message are in descending order of their access bits.
const (
	accessWrite = 1 << iota
	accessSign
)

type account struct {
	key    key
	access uint8
}

// An uncompiledInstruction is an instruction whose keys are not yet replaced by indexes.
type uncompiledInstruction struct {
	program  key
	accounts []account
	data     []byte
}

func findAccount(accounts []account, target key) int {
	return slices.IndexFunc(accounts, func(candidate account) bool { return candidate.key == target })
}

func mergeAccount(accounts []account, added account) []account {
	if index := findAccount(accounts, added.key); index >= 0 {
		accounts[index].access |= added.access
		return accounts
	}
	return append(accounts, added)
}

func compileMessage(feePayer account, instructions []uncompiledInstruction, blockhash [blockhashSize]byte) []byte {
	accounts := append(make([]account, 0, 12), feePayer)
	for _, uncompiledInstruction := range instructions {
		for _, account := range uncompiledInstruction.accounts {
			accounts = mergeAccount(accounts, account)
		}
		accounts = mergeAccount(accounts, account{key: uncompiledInstruction.program})
	}
	slices.SortStableFunc(accounts, func(a, b account) int { return cmp.Compare(b.access, a.access) })
	var countByAccess [4]byte
	for _, account := range accounts {
		countByAccess[account.access]++
	}

	signerCount := countByAccess[accessSign|accessWrite] + countByAccess[accessSign]
	encoding := append(make([]byte, 0, 384), prefixV0, signerCount, countByAccess[accessSign], countByAccess[0], byte(len(accounts)))
	for _, account := range accounts {
		encoding = append(encoding, account.key[:]...)
	}
	encoding = append(append(encoding, blockhash[:]...), byte(len(instructions)))
	for _, uncompiledInstruction := range instructions {
		encoding = append(encoding, byte(findAccount(accounts, uncompiledInstruction.program)), byte(len(uncompiledInstruction.accounts)))
		for _, account := range uncompiledInstruction.accounts {
			encoding = append(encoding, byte(findAccount(accounts, account.key)))
		}
		encoding = append(binary.AppendUvarint(encoding, uint64(len(uncompiledInstruction.data))), uncompiledInstruction.data...)
	}
	const lookupTableCount = 0
	return append(encoding, lookupTableCount)
}
