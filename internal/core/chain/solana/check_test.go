package solana

import (
	"bytes"
	"encoding/json"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
)

var _ chain.Chain = New()

var (
	testTransfer = chain.Transfer{
		Wallet: api.Address{Chain: api.ChainSolana, Bytes: mustParseKey("7D4MQRRLH58EidSpnA7nwEfsXVfSfDSXvLrV5ynRXajF")},
		Payee:  api.Address{Chain: api.ChainSolana, Bytes: mustParseKey("BkrccJRuheE6Jcp3mnVNjvoPZzm64bvvnxo4g6pv5baV")},
		Amount: 12_340_000,
	}
	defaultLimits = chain.Limits{MaxFeeLamports: 100_000}
)

type testCase struct {
	Name, Expect   string
	Wallet         api.Address
	Message        []byte
	MaxFeeLamports uint64 `json:"max_fee_lamports"`
	Intent         struct {
		Payee  api.Address
		Amount string
	}
}

func (c testCase) parseTransfer() (chain.Transfer, error) {
	amount, err := api.ParseAmount(c.Intent.Amount)
	return chain.Transfer{Wallet: c.Wallet, Payee: c.Intent.Payee, Amount: amount}, err
}

func loadCases(t testing.TB) (cases []testCase) {
	data, err := os.ReadFile("testdata/cases.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	for line := range bytes.Lines(data) {
		loaded := testCase{MaxFeeLamports: defaultLimits.MaxFeeLamports}
		if err := json.Unmarshal(line, &loaded); err != nil {
			t.Fatal(err)
		}
		cases = append(cases, loaded)
	}
	return cases
}

func TestCorpus(t *testing.T) {
	expectedReasons := map[string]string{
		"x402_other_payee":          "transaction_mismatch: instruction 2: destination is ",
		"one_unit_less":             "transaction_mismatch: instruction 0: amount is 12.339999, expected 12.340000",
		"rent_one_over_limit":       "fee_limit_exceeded: the wallet would pay 2044280 lamports (signatures 5000, priority fee 0, rent 2039280)",
		"v1_fee_sum_overflows_u64":  "fee_limit_exceeded: the wallet would pay more than 18446744073709551615 lamports",
		"v0_1233_bytes":             "transaction_invalid: transaction has 1233 bytes with its signatures, expected at most 1232",
		"lookup_table_unused":       "transaction_invalid: message uses 1 address lookup tables, expected none",
		"data_length_overflows_u16": "transaction_invalid: the data length at offset ",
	}
	for _, c := range loadCases(t) {
		t.Run(c.Name, func(t *testing.T) {
			transfer, err := c.parseTransfer()
			if err != nil {
				if c.Expect == "accept" {
					t.Fatal(err)
				}
				return
			}
			result, reason := New().Check(c.Message, transfer, chain.Limits{MaxFeeLamports: c.MaxFeeLamports})
			if c.Expect == "accept" {
				if reason != nil || !bytes.Equal(result.Payload, c.Message) {
					t.Fatalf("Check returned %x and %v, expected the message", result.Payload, reason)
				}
				return
			}
			if reason == nil || result.Payload != nil {
				t.Fatal("Check accepted the message, expected a refusal")
			}
			actual := string(reason.Code) + ": " + reason.Message
			if t.Log(actual); !strings.HasPrefix(actual, expectedReasons[c.Name]) {
				t.Errorf("reason is %q, expected the prefix %q", actual, expectedReasons[c.Name])
			}
		})
	}
}

// TestRulesOutsideCorpus covers the rules that no case of the corpus isolates.
func TestRulesOutsideCorpus(t *testing.T) {
	wallet := account{testTransfer.Wallet.Bytes, accessSign | accessWrite}
	source, destination := New().deriveTokenAccount(wallet.key), New().deriveTokenAccount(testTransfer.Payee.Bytes)
	transferData := []byte{tagTransfer, 0x20, 0x4b, 0xbc, 0, 0, 0, 0, 0}
	newTransfer := func(sourceAccess, destinationAccess uint8) uncompiledInstruction {
		return uncompiledInstruction{tokenProgram, []account{{source, sourceAccess}, {destination, destinationAccess}, wallet}, transferData}
	}
	newCreate := func(feePayerAccount account, data ...byte) uncompiledInstruction {
		return uncompiledInstruction{associatedTokenProgram, []account{
			feePayerAccount, {key: destination}, {key: testTransfer.Payee.Bytes}, {key: usdcMint}, {key: systemProgram}, {key: tokenProgram},
		}, data}
	}
	newBudget := func(data ...byte) uncompiledInstruction {
		return uncompiledInstruction{computeBudgetProgram, nil, data}
	}
	transfer, sponsor := newTransfer(accessWrite, accessWrite), account{key{1}, accessSign | accessWrite}
	for _, c := range []struct {
		expectedMessage string
		instructions    []uncompiledInstruction
	}{
		{"expected both to be writable", []uncompiledInstruction{newTransfer(0, accessWrite)}},
		{"expected both to be writable", []uncompiledInstruction{newTransfer(accessWrite, 0)}},
		{"2 accounts, expected 9 and at least 3", []uncompiledInstruction{{tokenProgram, transfer.accounts[:2], transferData}}},
		{"token instruction has tag []", []uncompiledInstruction{{tokenProgram, nil, nil}}},
		{"before the transfer", []uncompiledInstruction{transfer, newCreate(sponsor)}},
		{"expected at most one, before", []uncompiledInstruction{newCreate(sponsor), newCreate(sponsor), transfer}},
		{"has data 0x02", []uncompiledInstruction{newCreate(sponsor, 2), transfer}},
		{"expected a writable signer", []uncompiledInstruction{newCreate(account{key{1}, accessSign}), transfer}},
		{"expected a writable signer", []uncompiledInstruction{newCreate(account{key{1}, accessWrite}), transfer}},
		{"has 0 accounts, expected 6 or 7", []uncompiledInstruction{{associatedTokenProgram, nil, nil}, transfer}},
		{"expected valid UTF-8", []uncompiledInstruction{transfer, {memoProgram, nil, []byte{0xff}}}},
		{"heap size is 32769", []uncompiledInstruction{transfer, newBudget(tagHeapSize, 1, 0x80, 0, 0)}},
		{"has tag [0]", []uncompiledInstruction{transfer, newBudget(0, 0, 0, 0, 0)}},
		{"has 2 data bytes, expected 5", []uncompiledInstruction{transfer, newBudget(tagComputeLimit, 0)}},
		{"65 instructions", slices.Repeat([]uncompiledInstruction{{memoProgram, nil, nil}}, 65)},
		// Without a limit, 203,000 units at 2^19 micro-lamports cost 106,430.464 lamports.
		{"priority fee 106431", []uncompiledInstruction{transfer, newBudget(tagComputePrice, 0, 0, 8, 0, 0, 0, 0, 0)}},
	} {
		_, reason := New().Check(compileMessage(wallet, c.instructions, [32]byte{}), testTransfer, defaultLimits)
		if reason == nil || !strings.Contains(reason.Message, c.expectedMessage) {
			t.Errorf("reason is %v, expected one that contains %q", reason, c.expectedMessage)
		}
	}
}

// FuzzCheck checks that an accepted message is accepted for one transfer only, and that no byte can
// be added to it or removed from its end.
func FuzzCheck(f *testing.F) {
	for _, c := range loadCases(f) {
		f.Add(c.Message)
	}
	f.Fuzz(func(t *testing.T, transaction []byte) {
		isAccepted := func(transaction []byte, transfer chain.Transfer) bool {
			accepted, reason := New().Check(transaction, transfer, chain.Limits{MaxFeeLamports: math.MaxUint64})
			if memo := New().DeriveMemo(transaction); reason == nil && string(memo) != string(accepted.Memo) {
				t.Errorf("DeriveMemo returned %q, expected %q", memo, accepted.Memo)
			}
			return reason == nil
		}
		if !isAccepted(transaction, testTransfer) {
			return
		}
		otherWallet, otherPayee, otherAmount := testTransfer, testTransfer, testTransfer
		otherWallet.Wallet.Bytes[0]++
		otherPayee.Payee.Bytes[0]++
		otherAmount.Amount++
		for _, other := range []chain.Transfer{otherWallet, otherPayee, otherAmount} {
			if isAccepted(transaction, other) {
				t.Errorf("message is also accepted for %v", other)
			}
		}
		if isAccepted(transaction[:len(transaction)-1], testTransfer) || isAccepted(append(slices.Clone(transaction), 0), testTransfer) {
			t.Error("message is also accepted with one byte fewer or more")
		}
	})
}
