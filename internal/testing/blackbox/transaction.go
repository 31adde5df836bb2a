package main

// This file builds transactions and verifies their signatures with each chain's own library.

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/signer/core/apitypes"
	"github.com/gagliardetto/solana-go"
	"github.com/gagliardetto/solana-go/programs/token"
)

const authorizationFormat = `{"types":{"TransferWithAuthorization":[{"name":"from","type":"address"},{"name":"to","type":"address"},` +
	`{"name":"value","type":"uint256"},{"name":"validAfter","type":"uint256"},{"name":"validBefore","type":"uint256"},` +
	`{"name":"nonce","type":"bytes32"}]},"primaryType":"TransferWithAuthorization",` +
	`"domain":{"name":%q,"version":%q,"chainId":%d,"verifyingContract":"%s"},` +
	`"message":{"from":"%s","to":"%s","value":"%d","validAfter":"0","validBefore":"%d","nonce":"%s"}}`

var (
	usdcMint      = solana.MustPublicKeyFromBase58("EPjFWdd5AufqSSqeM2qN1xzybapC8G4wEGGkZwyTDt1v")
	tokenAccounts sync.Map // Caches getTokenAccount, which costs more than signing a request.
)

// derivePayee returns the address with the given index in a fixed sequence.
func derivePayee(chain string, index int) string {
	hash := sha256.Sum256(fmt.Append(nil, "payee ", index))
	if chain == chainSolana {
		return solana.PublicKey(hash).String()
	}
	return common.BytesToAddress(hash[:]).Hex()
}

// buildTransaction returns the bytes that make the transfer from the address source. Different
// labels give different bytes. On Base, the label also selects one of the two formats.
func buildTransaction(base baseToken, chain, source string, transfer intent, label string, now time.Time) ([]byte, error) {
	nonce := crypto.Keccak256Hash([]byte("cuvane-nonce-v1\n" + label))
	if chain == chainSolana {
		return buildSolanaMessage(source, transfer, solana.Hash(nonce))
	}
	contract := common.HexToAddress(base.Address)
	if nonce[0]%2 == 0 {
		return fmt.Appendf(nil, authorizationFormat, base.Name, base.Version, base.ChainID, contract.Hex(),
			source, transfer.Payee, transfer.Amount, now.Add(30*time.Minute).Unix(), nonce.Hex()), nil
	}
	data := slices.Concat(crypto.Keccak256([]byte("transfer(address,uint256)"))[:4],
		common.HexToHash(transfer.Payee).Bytes(), common.BigToHash(big.NewInt(int64(transfer.Amount))).Bytes())
	const priorityFee, feeCap, gasLimit, value uint64 = 1_000, 1_000_000, 100_000, 0
	fields, err := rlp.EncodeToBytes([]any{
		base.ChainID, binary.BigEndian.Uint32(nonce[1:]), priorityFee, feeCap, gasLimit, contract, value, data, types.AccessList{},
	})
	return append([]byte{types.DynamicFeeTxType}, fields...), err
}

func buildSolanaMessage(source string, transfer intent, blockhash solana.Hash) ([]byte, error) {
	owner, err := solana.PublicKeyFromBase58(source)
	if err != nil {
		return nil, err
	}
	instruction := token.NewTransferCheckedInstruction(uint64(transfer.Amount), 6, getTokenAccount(owner), usdcMint,
		getTokenAccount(solana.MustPublicKeyFromBase58(transfer.Payee)), owner, nil).Build()
	transaction, err := solana.NewTransaction([]solana.Instruction{instruction}, blockhash, solana.TransactionPayer(owner))
	if err != nil {
		return nil, err
	}
	return transaction.Message.MarshalBinary()
}

func getTokenAccount(owner solana.PublicKey) solana.PublicKey {
	if account, ok := tokenAccounts.Load(owner); ok {
		return account.(solana.PublicKey)
	}
	account, _, _ := solana.FindAssociatedTokenAddress(owner, usdcMint) // It fails with probability 2^-255.
	tokenAccounts.Store(owner, account)
	return account
}

// verifyTransaction reports whether the chain would accept signature as that of address on transaction.
func verifyTransaction(chain, address string, transaction, signature []byte) bool {
	if chain == chainSolana {
		key, err := solana.PublicKeyFromBase58(address)
		return err == nil && ed25519.Verify(key[:], transaction, signature)
	}
	hash, err := hashBaseTransaction(transaction)
	if err != nil {
		return false
	}
	key, err := crypto.SigToPub(hash, signature)
	return err == nil && crypto.PubkeyToAddress(*key) == common.HexToAddress(address) &&
		crypto.ValidateSignatureValues(signature[64], new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:64]), true)
}

func hashBaseTransaction(transaction []byte) ([]byte, error) {
	if len(transaction) > 0 && transaction[0] == types.DynamicFeeTxType {
		return crypto.Keccak256(transaction), nil
	}
	data := apitypes.TypedData{Types: apitypes.Types{"EIP712Domain": {
		{Name: "name", Type: "string"}, {Name: "version", Type: "string"},
		{Name: "chainId", Type: "uint256"}, {Name: "verifyingContract", Type: "address"},
	}}}
	if err := json.Unmarshal(transaction, &data); err != nil {
		return nil, err
	}
	hash, _, err := apitypes.TypedDataAndHash(data)
	return hash, err
}
