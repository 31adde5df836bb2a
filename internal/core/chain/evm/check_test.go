package evm_test

import (
	"bytes"
	"encoding/json"
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"pgregory.net/rapid"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
)

const (
	accepted = api.ReasonCode("")
	invalid  = api.ReasonTransactionInvalid
	mismatch = api.ReasonTransactionMismatch
	feeLimit = api.ReasonFeeLimitExceeded
)

type verdictCase struct {
	name        string
	transaction []byte
	expected    api.ReasonCode
	// detail is part of the reason's message.
	detail string
}

func editAuthorization(old, replacement string) []byte {
	if !strings.Contains(standardAuthorization, old) {
		panic(old)
	}
	return []byte(strings.Replace(standardAuthorization, old, replacement, 1))
}

func sortAndIndent(document string) []byte {
	var value any
	if err := json.Unmarshal([]byte(document), &value); err != nil {
		panic(err)
	}
	return append([]byte("\n"), must(json.MarshalIndent(value, "", " "))...)
}

// Logs are replayed through Check, so no verdict in these two tables may ever change.
var authorizationCases = []verdictCase{
	{"standard", []byte(standardAuthorization), accepted, ""},
	{"domain type", editAuthorization(`"types":{`, `"types":{`+domainDefinition), accepted, ""},
	{"other key order and whitespace", sortAndIndent(standardAuthorization), accepted, ""},
	{"lower-case address", editAuthorization(payeeText, strings.ToLower(payeeText)), accepted, ""},
	{"upper-case address", editAuthorization(payeeText[2:], strings.ToUpper(payeeText[2:])), accepted, ""},
	{"hex integer", editAuthorization(`8453`, `"0x2105"`), accepted, ""},
	{"JSON integer", editAuthorization(`"12500000"`, `12500000`), accepted, ""},
	{"escaped key", editAuthorization(`"domain"`, `"\u0064omain"`), accepted, ""},
	{"longest validity", editAuthorization(`1800000600`, `1800003600`), accepted, ""},
	{"shortest validity", editAuthorization(`1800000600`, `1800000001`), accepted, ""},
	{"later start", editAuthorization(`"validAfter":"0"`, `"validAfter":"1800000300"`), accepted, ""},

	{"validity too long", editAuthorization(`1800000600`, `1800003601`), feeLimit, "max_authorization_seconds of 3600"},
	{"validity wraps at 2^64", editAuthorization(`1800000600`, `0x1000000006b49d458`), feeLimit, "validBefore"},
	{"expired", editAuthorization(`1800000600`, `1800000000`), invalid, "has passed"},
	{"empty window", editAuthorization(`"validAfter":"0"`, `"validAfter":"1800000600"`), invalid, "validAfter"},

	{"other chain", editAuthorization(`8453`, `1`), mismatch, "chain ID is 1"},
	{"other token", editAuthorization(tokenText, payeeText), mismatch, "token contract"},
	{"other token name", editAuthorization(`USD Coin`, `USDC`), mismatch, `"USDC"`},
	{"other token version", editAuthorization(`"version":"2"`, `"version":"1"`), mismatch, `version "1"`},
	{"other sender", editAuthorization(walletText, tokenText), mismatch, "message.from"},
	{"other payee", editAuthorization(payeeText, tokenText), mismatch, "pays " + tokenText},
	{"other amount", editAuthorization(`12500000`, `12500001`), mismatch, "12500001"},
	{"amount wraps at 2^64", editAuthorization(`12500000`, `0x10000000000bebc20`), mismatch, "micro-dollars"},

	{"wrong checksum", editAuthorization(payeeText, "0xFB"+payeeText[4:]), invalid, "EIP-55"},
	{"Solana address", editAuthorization(payeeText, strings.Repeat("1", 32)), invalid, "/message/to"},
	{"permit", []byte(strings.ReplaceAll(standardAuthorization, "TransferWithAuthorization", "Permit")), invalid, `"Permit"`},
	{"other primary type", editAuthorization(`"primaryType":"Transfer`, `"primaryType":"Receive`), invalid, "/primaryType"},
	{"other field type", editAuthorization(`"value","type":"uint256"`, `"value","type":"uint64"`), invalid, "uint64"},
	{"further field", editAuthorization(`"bytes32"}`, `"bytes32"},{"name":"memo","type":"string"}`), invalid, "end of the array"},
	{"further type", editAuthorization(`"types":{`, `"types":{"Other":[],`), invalid, "unknown key"},
	{"shorter domain type", editAuthorization(`"types":{`, `"types":{"EIP712Domain":[{"name":"name","type":"string"}],`), invalid, "EIP712Domain"},
	{"salt", editAuthorization(`"chainId"`, `"salt":"0x00","chainId"`), invalid, `unknown key "salt"`},
	{"repeated key", editAuthorization(`"value":"12500000"`, `"value":"1","value":"12500000"`), invalid, "repeated"},
	{"key in another case", editAuthorization(`"to":`, `"To":`), invalid, `"To"`},
	{"missing key", editAuthorization(`"validAfter":"0",`, ``), invalid, `"validAfter" is missing`},
	{"null", editAuthorization(`"validAfter":"0"`, `"validAfter":null`), invalid, "expected an integer"},
	{"fraction", editAuthorization(`"12500000"`, `12500000.0`), invalid, "12500000.0"},
	{"exponent", editAuthorization(`"12500000"`, `125e5`), invalid, "125e5"},
	{"inexact JSON integer", editAuthorization(`"12500000"`, `9007199254740992`), invalid, "2^53"},
	{"sign", editAuthorization(`"12500000"`, `"+12500000"`), invalid, "+12500000"},
	{"leading zero", editAuthorization(`"12500000"`, `"012500000"`), invalid, "012500000"},
	{"empty hex", editAuthorization(`"validAfter":"0"`, `"validAfter":"0x"`), invalid, `"0x"`},
	{"78 digits", editAuthorization(`12500000`, strings.Repeat("9", 78)), invalid, "2^256"},
	{"short nonce", editAuthorization(nonceText, nonceText[:64]), invalid, "64 hex digits"},
	{"decimal nonce", editAuthorization(nonceText, strings.Repeat("1", 66)), invalid, "64 hex digits"},
	{"invalid UTF-8", editAuthorization(`USD Coin`, "\xff"), invalid, "invalid JSON"},
	{"second document", []byte(standardAuthorization + "{}"), invalid, "followed by"},
	{"truncated", []byte(standardAuthorization[:400]), invalid, "invalid JSON"},
	{"too long", []byte(standardAuthorization + strings.Repeat(" ", evm.MaxTransactionSize)), invalid, "4096"},
}

var (
	amount       = big.NewInt(int64(transfer.Amount))
	transferData = buildCalldata("a9059cbb", payeeText, amount)
)

var callCases = []verdictCase{
	{"fee at the limit", standardCall, accepted, ""},
	{"fee above the limit", editCall(fieldGasLimit, uint64(100_001)), feeLimit, "max_fee_wei"},
	{"fee wraps at 2^256", editCall(fieldFeeCap, new(big.Int).Lsh(common.Big1, 255)), feeLimit, "max_fee_wei"},
	{"other chain", editCall(fieldChainID, uint64(1)), mismatch, "chain ID is 1"},
	{"other token", editCall(fieldTo, common.HexToAddress(payeeText)), mismatch, "token contract"},
	{"other payee", editCall(fieldData, buildCalldata("a9059cbb", walletText, amount)), mismatch, "pays " + walletText},
	{"amount wraps at 2^64", editCall(fieldData, buildCalldata("a9059cbb", payeeText, new(big.Int).SetBit(amount, 64, 1))), mismatch, "micro-dollars"},
	{"approve", editCall(fieldData, buildCalldata("095ea7b3", payeeText, amount)), invalid, "0x095ea7b3"},
	{"dirty address padding", editCall(fieldData, buildCalldata("a9059cbb", "01"+payeeText[2:], amount)), invalid, "calldata"},
	{"extra calldata", editCall(fieldData, slices.Concat(transferData, []byte{0})), invalid, "69 bytes"},
	{"no calldata", editCall(fieldData, []byte{}), invalid, "0 bytes"},
	{"attached value", editCall(fieldValue, uint64(1)), invalid, "1 wei"},
	{"contract creation", editCall(fieldTo, []byte{}), invalid, "EIP-1559"},
	{"access list", editCall(fieldAccessList, types.AccessList{{}}), invalid, "access list"},
	{"access list is a string", editCall(fieldAccessList, []byte{}), invalid, "EIP-1559"},
	{"priority fee above the cap", editCall(fieldPriorityFee, uint64(1_000_000_001)), invalid, "maxPriorityFeePerGas"},
	{"last nonce", editCall(fieldNonce, uint64(math.MaxUint64)), invalid, "nonce"},
	{"leading zero", editCall(fieldNonce, []byte{0, 7}), invalid, "EIP-1559"},
	{"non-minimal length", editCall(fieldNonce, rlp.RawValue{0x81, 7}), invalid, "EIP-1559"},
	{"trailing byte", slices.Concat(standardCall, []byte{0}), invalid, "EIP-1559"},
	{"signed", must(evm.AttachSignature(standardCall, bytes.Repeat([]byte{1}, evm.SignatureSize))), invalid, "EIP-1559"},
	{"legacy", standardCall[1:], invalid, "starts with byte"},
	{"EIP-7702", slices.Concat([]byte{types.SetCodeTxType}, standardCall[1:]), invalid, "0x04"},
	{"raw hash", common.FromHex(nonceText), invalid, "starts with byte"},
	{"empty", nil, invalid, "0 bytes"},
}

func TestCheckVerdicts(t *testing.T) {
	for _, c := range slices.Concat(authorizationCases, callCases) {
		result, reason := base.Check(c.transaction, transfer, limits)
		switch {
		case c.expected == accepted && reason != nil:
			t.Errorf("%s: refused with %+v", c.name, reason)
		case c.expected == accepted && !bytes.Equal(result.Payload, must(hashWithGeth(c.transaction))):
			t.Errorf("%s: payload is %x, which is not go-ethereum's hash", c.name, result.Payload)
		case c.expected != accepted && (reason == nil || reason.Code != c.expected || !strings.Contains(reason.Message, c.detail)):
			t.Errorf("%s: reason is %+v, expected %s with %q", c.name, reason, c.expected, c.detail)
		}
	}
}

// The ledger finds duplicates by their payload.
func TestSpellingsOfOneAuthorizationShareAPayload(t *testing.T) {
	expected := must(base.DerivePayload([]byte(standardAuthorization)))
	for _, c := range authorizationCases[:8] {
		if result, _ := base.Check(c.transaction, transfer, limits); !bytes.Equal(result.Payload, expected) {
			t.Errorf("%s: payload is %x, expected %x", c.name, result.Payload, expected)
		}
	}
}

func drawTransfer(t *rapid.T) chain.Transfer {
	drawAddress := func(label string) api.Address {
		address, value := api.Address{Chain: api.ChainBase}, rapid.Make[[20]byte]().Draw(t, label)
		copy(address.Bytes[:], value[:])
		return address
	}
	return chain.Transfer{Wallet: drawAddress("wallet"), Payee: drawAddress("payee"), Amount: api.Amount(rapid.Uint64Min(1).Draw(t, "amount"))}
}

func TestBuiltTransactionsAreAcceptedAndMatchGeth(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		transfer, feeCap := drawTransfer(t), rapid.Uint64Range(1, 1_000_000_000).Draw(t, "feeCap")
		transfer.Payee.Bytes[19] |= 1 // The zero address cannot be paid.
		authorization := must(base.BuildAuthorization(transfer, evm.AuthorizationOptions{
			ValidAfter: rapid.Uint64Max(now-1).Draw(t, "validAfter"), ValidBefore: rapid.Uint64Range(now+1, now+3600).Draw(t, "validBefore"),
			Nonce: rapid.Make[[32]byte]().Draw(t, "nonce"),
		}))
		call := must(base.BuildTransaction(transfer, evm.TransactionOptions{
			Nonce: rapid.Uint64Max(math.MaxUint64-1).Draw(t, "accountNonce"), GasLimit: rapid.Uint64Range(35_000, 100_000).Draw(t, "gasLimit"),
			MaxFeePerGas: feeCap, MaxPriorityFeePerGas: rapid.Uint64Max(feeCap).Draw(t, "priorityFee"),
		}))
		for _, transaction := range [][]byte{authorization, call} {
			result, reason := base.Check(transaction, transfer, limits)
			if reason != nil || !bytes.Equal(result.Payload, must(hashWithGeth(transaction))) {
				t.Fatalf("%q has payload %x and reason %+v", transaction, result.Payload, reason)
			}
			if compact := base.Compact(nil, transaction, transfer, requestID); len(compact) > 48 {
				t.Fatalf("%q has a compact form of %d bytes", transaction, len(compact))
			}
		}
	})
}

func TestUnexecutableTransfersAreRefused(t *testing.T) {
	formerLimits, toZero, toToken := limits, transfer, transfer
	formerLimits.AllowsUnexecutable, toZero.Payee.Bytes, toToken.Payee = true, [32]byte{}, must(api.ParseAddress(tokenText))
	buildCall := func(gasLimit, maxFeePerGas uint64) []byte {
		return must(base.BuildTransaction(transfer, evm.TransactionOptions{GasLimit: gasLimit, MaxFeePerGas: maxFeePerGas}))
	}
	for _, c := range []struct {
		expectedMessage string
		transfer        chain.Transfer
		transaction     []byte
	}{
		{"gas limit is 21000", transfer, buildCall(21_000, 1)},
		{"gas limit is 30000", transfer, buildCall(30_000, 1)},
		{"maxFeePerGas is 0", transfer, buildCall(100_000, 0)},
		{"no second lies", transfer, must(base.BuildAuthorization(transfer, evm.AuthorizationOptions{ValidAfter: now + 9, ValidBefore: now + 10}))},
		{"cannot receive", toZero, must(base.BuildTransaction(toZero, standardOptions))},
		{"cannot receive", toToken, must(base.BuildAuthorization(toToken, evm.AuthorizationOptions{ValidBefore: now + 10}))},
	} {
		_, reason := base.Check(c.transaction, c.transfer, limits)
		if reason == nil || reason.Code != api.ReasonTransactionInvalid || !strings.Contains(reason.Message, c.expectedMessage) {
			t.Errorf("reason is %v, expected transaction_invalid with %q", reason, c.expectedMessage)
		}
		if _, reason := base.Check(c.transaction, c.transfer, formerLimits); reason != nil {
			t.Errorf("the rules of entry version 1 give %v, expected no reason", reason)
		}
	}
}

func TestCheckReturnsFeeAndValidity(t *testing.T) {
	if result, _ := base.Check(standardCall, transfer, limits); result.Fee != 1e14 || result.ValidUntil != 0 {
		t.Errorf("a call gives %+v, expected only a fee of 10^14", result)
	}
	if result, _ := base.Check([]byte(standardAuthorization), transfer, limits); result.Fee != 0 || result.ValidUntil != 1_800_000_600_000 {
		t.Errorf("an authorization gives %+v, expected only its validBefore in milliseconds", result)
	}
}

func TestBuildersRejectBadInput(t *testing.T) {
	foreign := transfer
	foreign.Payee.Chain = api.ChainSolana
	if _, err := base.BuildAuthorization(foreign, evm.AuthorizationOptions{}); err == nil {
		t.Error("BuildAuthorization accepted a Solana payee")
	}
	if _, err := base.BuildTransaction(transfer, evm.TransactionOptions{MaxPriorityFeePerGas: 1}); err == nil {
		t.Error("BuildTransaction accepted a priority fee above the fee cap")
	}
	if _, err := evm.AttachSignature([]byte(standardAuthorization), make([]byte, evm.SignatureSize)); err == nil {
		t.Error("AttachSignature accepted typed data")
	}
}

// FuzzCheck requires that go-ethereum gives whatever Check accepts the same hash and the same meaning.
func FuzzCheck(f *testing.F) {
	for _, c := range slices.Concat(authorizationCases, callCases) {
		f.Add(c.transaction)
	}
	f.Fuzz(func(t *testing.T, transaction []byte) {
		result, reason := base.Check(transaction, transfer, limits)
		if reason != nil {
			return
		}
		if !bytes.Equal(result.Payload, must(hashWithGeth(transaction))) || !bytes.Equal(result.Payload, must(base.DerivePayload(transaction))) {
			t.Fatalf("payload %x differs from go-ethereum's hash or from DerivePayload's", result.Payload)
		}
		if transaction[0] == types.DynamicFeeTxType {
			decoded := must(decodeWithGeth(transaction))
			if *decoded.To() != settings.Token || !bytes.Equal(decoded.Data(), transferData) || decoded.Cost().Cmp(new(big.Int).SetUint64(limits.MaxFeeWei)) > 0 {
				t.Fatalf("accepted a call of %s with data %x that costs %s wei", decoded.To(), decoded.Data(), decoded.Cost())
			}
		}
	})
}

func BenchmarkCheck(b *testing.B) {
	for name, transaction := range map[string][]byte{"authorization": []byte(standardAuthorization), "call": standardCall} {
		compact := base.Compact(nil, transaction, transfer, requestID)
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				base.Check(must(base.Expand(compact, transfer, requestID)), transfer, limits)
			}
		})
	}
}

func TestTransactionIDIsGoEthereumsHash(t *testing.T) {
	signature := make([]byte, evm.SignatureSize)
	if actual, expected := base.DeriveTransactionID(standardCall, signature), must(decodeWithGeth(standardCall)).Hash(); !bytes.Equal(actual, expected[:]) {
		t.Errorf("DeriveTransactionID = %s, expected %s", actual, expected)
	}
	if id := base.DeriveTransactionID([]byte(standardAuthorization), signature); id != nil {
		t.Errorf("an authorization has transaction ID %s, expected none", id)
	}
}
