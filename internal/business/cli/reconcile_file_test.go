package cli

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
)

const lostPaymentLine = `{"wallet": "w", "request_id": "order", "payee": "0x000000000000000000000000000000000000dEaD", "amount": "12.5"}`

func TestLostPaymentsAreReadInEachLayout(t *testing.T) {
	for layout, expectedCount := range map[string]int{"": 0, "[]": 0, "@": 1, "@\r\n\r\n@\r\n": 2, "[\n@,\n@\n]\n": 2, "[@]\n[@]": 2} {
		payments, _, err := parseLostPayments("acme", []byte(strings.ReplaceAll(layout, "@", lostPaymentLine)), new([]sentLine))
		if err != nil || len(payments) != expectedCount {
			t.Errorf("layout %q gives %d payments and error %v, expected %d", layout, len(payments), err, expectedCount)
		}
	}
}

func TestEmptyFileIsNoListOfLostPayments(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lost.jsonl")
	if err := os.WriteFile(path, []byte("\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, _, err := readLostPayments("acme", []string{path}, new([]sentLine)); !strings.Contains(fmt.Sprint(err), "is empty") {
		t.Errorf("readLostPayments = %v, expected an error about the empty file", err)
	}
}

func TestInvalidLostPaymentNamesItsLine(t *testing.T) {
	for line, expected := range map[string]string{
		strings.Replace(lostPaymentLine, `"12.5"`, `12.5`, 1):                   "line 3: amount: expected a string",
		strings.Replace(lostPaymentLine, `"amount"`, `"total"`, 1):              `line 3: unknown key "total"`,
		strings.Replace(lostPaymentLine, `"order"`, `"an order"`, 1):            "line 3: request_id",
		strings.Replace(lostPaymentLine, `}`, `, "transaction_id": "0x12"}`, 1): "line 3: transaction_id",
		"w,order,12.5":        "line 3: expected a JSON object",
		"[" + lostPaymentLine: "line 3: expected a JSON object",
		lostPaymentLine[:20]:  "line 3: expected a JSON object",
	} {
		if _, _, err := parseLostPayments("acme", []byte(lostPaymentLine+"\n\n"+line), new([]sentLine)); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%s gives error %v, expected %q", line, err, expected)
		}
	}
}

func TestDroppedPaymentsFileGivesThePlansSeals(t *testing.T) {
	for _, isWithdrawal := range []bool{false, true} {
		sealed := ledger.SealedPayment{
			Business: "acme", Wallet: "w", RequestID: "order", SealID: api.Hash{1}, PayloadHash: api.Hash{2}, Fee: 5, IsWithdrawal: isWithdrawal,
			Intent: api.Intent{Asset: api.AssetUSDC, Payee: api.Address{Chain: api.ChainSolana}, Amount: 7},
		}
		line, _ := json.Marshal(sealed)
		seal := sealed.MakeDroppedSeal()
		expected := []api.LostPayment{{
			Wallet: "w", RequestID: "order", Payee: seal.Payee, Amount: seal.Amount, Fee: seal.Fee, TransactionID: seal.ID[:], PayloadHash: api.Hash{2}, IsDropped: true,
		}}
		if payments, _, err := parseLostPayments("acme", line, new([]sentLine)); err != nil || !reflect.DeepEqual(payments, expected) {
			t.Errorf("%s gives %+v and error %v, expected %+v", line, payments, err, expected)
		}
		if payments, otherCount, err := parseLostPayments("other", line, new([]sentLine)); err != nil || len(payments) != 0 || otherCount != 1 {
			t.Errorf("another business gets %+v, %d other lines and error %v, expected only 1 other line", payments, otherCount, err)
		}
	}
}

func TestTransactionOfALineGivesItsPayloadHash(t *testing.T) {
	base := evm.New(cluster.NewDefaultBaseSettings())
	for _, chainID := range []api.Chain{api.ChainSolana, api.ChainBase} {
		transfer := chain.Transfer{Wallet: api.Address{Chain: chainID, Bytes: [32]byte{1}}, Payee: api.Address{Chain: chainID, Bytes: [32]byte{2}}, Amount: 1_000_000}
		transaction, err := solana.BuildTransfer(transfer, solana.BuildOptions{})
		payload := transaction
		if chainID == api.ChainBase {
			transaction, _ = base.BuildAuthorization(transfer, evm.AuthorizationOptions{ValidBefore: 1})
			payload, err = base.DerivePayload(transaction)
		}
		if err != nil {
			t.Fatal(err)
		}
		parseLine := func(data []byte) ([]api.LostPayment, int, error) {
			return parseLostPayments("acme", fmt.Appendf(nil, `{"wallet": "w", "request_id": "order", "payee": "%s", "amount": "1", "transaction": %q}`,
				transfer.Payee, base64.StdEncoding.EncodeToString(data)), new([]sentLine))
		}
		if payments, _, err := parseLine(transaction); err != nil || payments[0].PayloadHash != sha256.Sum256(payload) {
			t.Errorf("%s: the payments are %+v with error %v, expected the hash of payload %x", chainID, payments, err, payload)
		}
		if _, _, err := parseLine(transaction[1:]); !strings.Contains(fmt.Sprint(err), "expected the unsigned bytes") {
			t.Errorf("%s: the error is %v, expected one about the transaction", chainID, err)
		}
	}
}

func FuzzLostPayments(f *testing.F) {
	f.Add("[" + strings.Replace(lostPaymentLine, `}`, `, "fee": 1, "transaction_id": "`+strings.Repeat("1", 64)+`"}`, 1) + "]" + lostPaymentLine)
	f.Fuzz(func(t *testing.T, text string) {
		payments, _, err := parseLostPayments("acme", []byte(text), new([]sentLine))
		if err != nil {
			return
		}
		encoded, _ := api.Encode(payments)
		if decoded, _, err := parseLostPayments("acme", encoded, new([]sentLine)); err != nil || !reflect.DeepEqual(decoded, payments) {
			t.Errorf("%s gives %+v and error %v, expected %+v", encoded, decoded, err, payments)
		}
	})
}

// buildLostTransactions returns each kind of transaction that pays 12.50 to its chain's address with the first byte 2.
func buildLostTransactions(t testing.TB) map[api.Chain][][]byte {
	newTransfer := func(chainID api.Chain) chain.Transfer {
		return chain.Transfer{Wallet: api.Address{Chain: chainID, Bytes: [32]byte{1}}, Payee: api.Address{Chain: chainID, Bytes: [32]byte{2}}, Amount: 12_500_000}
	}
	requireBuilt := func(transaction []byte, err error) []byte {
		if err != nil {
			t.Fatal(err)
		}
		return transaction
	}
	base, onSolana, onBase := evm.New(cluster.NewDefaultBaseSettings()), newTransfer(api.ChainSolana), newTransfer(api.ChainBase)
	return map[api.Chain][][]byte{
		api.ChainSolana: {
			requireBuilt(solana.BuildTransfer(onSolana, solana.BuildOptions{})),
			requireBuilt(solana.BuildTransfer(onSolana, solana.BuildOptions{Network: cluster.SolanaDevnet, CreatePayeeAccount: true})),
		},
		api.ChainBase: {
			requireBuilt(base.BuildAuthorization(onBase, evm.AuthorizationOptions{ValidBefore: 1})),
			requireBuilt(base.BuildTransaction(onBase, evm.TransactionOptions{})),
		},
	}
}

func parseLineWithTransaction(payee api.Address, amount string, transaction []byte) error {
	_, _, err := parseLostPayments("acme", fmt.Appendf(nil, `{"wallet": "w", "request_id": "order", "payee": "%s", "amount": %q, "transaction": %q}`,
		payee, amount, base64.StdEncoding.EncodeToString(transaction)), new([]sentLine))
	return err
}

func TestLineMustHaveThePayeeAndAmountOfItsTransaction(t *testing.T) {
	for chainID, transactions := range buildLostTransactions(t) {
		for index, transaction := range transactions {
			for _, test := range []struct {
				payee            byte
				amount, expected string
			}{
				{2, "12.50", "<nil>"}, {2, "0", "<nil>"}, {3, "0", "<nil>"}, {2, "12.49", "amount is 12.49"}, {2, "125", "pays 12.5"}, {3, "12.50", "payee"},
			} {
				err := parseLineWithTransaction(api.Address{Chain: chainID, Bytes: [32]byte{test.payee}}, test.amount, transaction)
				if !strings.Contains(fmt.Sprint(err), test.expected) {
					t.Errorf("%s transaction %d with %+v gives error %v", chainID, index, test, err)
				}
			}
		}
	}
}

func FuzzTransactionOfALine(f *testing.F) {
	for chainID, transactions := range buildLostTransactions(f) {
		for _, transaction := range transactions {
			f.Add(chainID == api.ChainBase, transaction)
		}
	}
	f.Fuzz(func(t *testing.T, isBase bool, transaction []byte) {
		payee := api.Address{Chain: map[bool]api.Chain{false: api.ChainSolana, true: api.ChainBase}[isBase], Bytes: [32]byte{2}}
		if parseLineWithTransaction(payee, "12.50", transaction) == nil && parseLineWithTransaction(payee, "12.49", transaction) == nil {
			t.Errorf("transaction %x is accepted with two amounts, expected at most one", transaction)
		}
	})
}
