package mockchain

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/cuvane/cuvane/api"
)

const dynamicFeeType = 2

var (
	baseMainnet      = newBaseNetwork(big.NewInt(8453), common.HexToAddress("0x833589fCD6eDb6E08f4c7C32D4f71b54bdA02913"), "USD Coin")
	baseSepolia      = newBaseNetwork(big.NewInt(84532), common.HexToAddress("0x036CbD53842c5426634e7929541eC2318f3dCF7e"), "USDC")
	transferSelector = crypto.Keccak256([]byte("transfer(address,uint256)"))[:4]
	// Like the token contract, the mock chain hashes with its own types and domain, whatever a message claims.
	authorizationTypeHash = crypto.Keccak256([]byte(
		"TransferWithAuthorization(address from,address to,uint256 value,uint256 validAfter,uint256 validBefore,bytes32 nonce)"))
)

// baseNetwork is USDC on one Base chain. It accepts each nonce of a wallet once, in any order.
type baseNetwork struct {
	chainID         *big.Int
	token           common.Address
	tokenName       string
	domainSeparator []byte
}

func newBaseNetwork(chainID *big.Int, token common.Address, tokenName string) baseNetwork {
	return baseNetwork{chainID, token, tokenName, crypto.Keccak256(
		crypto.Keccak256([]byte("EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)")),
		crypto.Keccak256([]byte(tokenName)), crypto.Keccak256([]byte("2")), encodeWord(chainID), encodeWord(token.Big()))}
}

func encodeWord(value *big.Int) []byte { return common.BigToHash(value).Bytes() }

func convertBaseAddress(address common.Address) api.Address {
	return api.Address{Chain: api.ChainBase, Bytes: [32]byte(common.RightPadBytes(address[:], 32))}
}

func (baseNetwork) findAccount(owner api.Address) (api.Address, error) { return owner, nil }

func (n baseNetwork) verifySignature(wallet api.Address, message, signature []byte) bool {
	decoded, err := n.decodeMessage(message)
	if err != nil {
		return false
	}
	signer, err := recoverSigner(decoded.hash, signature)
	return err == nil && signer == wallet
}

// recoverSigner requires a low s and a recovery ID of 0 or 1.
func recoverSigner(hash common.Hash, signature []byte) (api.Address, error) {
	if len(signature) != crypto.SignatureLength ||
		!crypto.ValidateSignatureValues(signature[64], new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:64]), true) {
		return api.Address{}, errors.New("signature is not r, a low s and a recovery ID of 0 or 1")
	}
	key, err := crypto.SigToPub(hash[:], signature)
	if err != nil {
		return api.Address{}, err
	}
	return convertBaseAddress(crypto.PubkeyToAddress(*key)), nil
}

// baseMessage is either format. An EIP-1559 transaction has no sender: its signature determines one.
type baseMessage struct {
	hash                    common.Hash
	sender                  *common.Address
	payee                   common.Address
	amount                  *big.Int
	nonce                   string
	authorizationNonce      common.Hash
	validAfter, validBefore *big.Int
}

func (n baseNetwork) decodeTransfer(message, signature []byte) (transfer, error) {
	decoded, err := n.decodeMessage(message)
	if err != nil {
		return transfer{}, err
	}
	var wallet api.Address
	switch now := big.NewInt(time.Now().Unix()); {
	case !decoded.amount.IsUint64():
		return transfer{}, fmt.Errorf("amount %s exceeds 64 bits", decoded.amount)
	case decoded.sender == nil:
		wallet, _ = recoverSigner(decoded.hash, signature) // verifySignature reports the failure
	case now.Cmp(decoded.validAfter) <= 0:
		return transfer{}, fmt.Errorf("authorization is not yet valid: validAfter is %s, and the Unix time is %s", decoded.validAfter, now)
	case now.Cmp(decoded.validBefore) >= 0:
		return transfer{}, fmt.Errorf("authorization is expired: validBefore is %s, and the Unix time is %s", decoded.validBefore, now)
	default:
		wallet = convertBaseAddress(*decoded.sender)
	}
	return transfer{
		wallet: wallet, source: wallet, destination: convertBaseAddress(decoded.payee), amount: api.Amount(decoded.amount.Uint64()),
		id: crypto.Keccak256Hash(wallet.Bytes[:], decoded.hash[:]), nonce: decoded.nonce, base: &decoded,
	}, nil
}

func (n baseNetwork) decodeMessage(message []byte) (baseMessage, error) {
	if len(message) > 0 && message[0] == dynamicFeeType {
		return n.decodeTransaction(message)
	}
	var typedData struct {
		Message struct {
			From, To                       common.Address
			Value, ValidAfter, ValidBefore math.HexOrDecimal256
			Nonce                          common.Hash
		}
	}
	if err := json.Unmarshal(message, &typedData); err != nil {
		return baseMessage{}, fmt.Errorf("decode typed data: %w", err)
	}
	m := &typedData.Message
	amount, validAfter, validBefore := (*big.Int)(&m.Value), (*big.Int)(&m.ValidAfter), (*big.Int)(&m.ValidBefore)
	structHash := crypto.Keccak256(authorizationTypeHash,
		encodeWord(m.From.Big()), encodeWord(m.To.Big()), encodeWord(amount), encodeWord(validAfter), encodeWord(validBefore), m.Nonce[:])
	return baseMessage{
		hash: crypto.Keccak256Hash([]byte{0x19, 0x01}, n.domainSeparator, structHash), sender: &m.From, payee: m.To, amount: amount,
		nonce: formatAuthorizationNonce(m.Nonce), authorizationNonce: m.Nonce, validAfter: validAfter, validBefore: validBefore,
	}, nil
}

func formatAuthorizationNonce(nonce common.Hash) string { return "authorization nonce " + nonce.Hex() }

func formatAccountNonce(nonce *big.Int) string { return "account nonce " + nonce.String() }

func (n baseNetwork) decodeTransaction(message []byte) (baseMessage, error) {
	var call struct {
		ChainID, Nonce, PriorityFee, FeeCap, GasLimit *big.Int
		To                                            common.Address
		Value                                         *big.Int
		Data                                          []byte
		AccessList                                    rlp.RawValue
	}
	switch err := rlp.DecodeBytes(message[1:], &call); {
	case err != nil:
		return baseMessage{}, fmt.Errorf("decode transaction: %w", err)
	case call.ChainID.Cmp(n.chainID) != 0:
		return baseMessage{}, fmt.Errorf("chain ID is %s, expected %d", call.ChainID, n.chainID)
	case call.To != n.token || call.Value.Sign() != 0 || len(call.Data) != 68 || !bytes.HasPrefix(call.Data, transferSelector):
		return baseMessage{}, fmt.Errorf("transaction sends %s wei and calldata %#.36x to %s, expected only a USDC transfer", call.Value, call.Data, call.To)
	}
	return baseMessage{
		hash: crypto.Keccak256Hash(message), payee: common.BytesToAddress(call.Data[4:36]), amount: new(big.Int).SetBytes(call.Data[36:]),
		nonce: formatAccountNonce(call.Nonce),
	}, nil
}
