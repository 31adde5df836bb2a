package mockchain_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"

	"filippo.io/edwards25519"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/mockchain"
	"github.com/cuvane/cuvane/internal/dev/mockchain/chainapi"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// signWithNonce returns a valid signature that differs for each nonce, as FROST's signatures do.
func signWithNonce(key ed25519.PrivateKey, message []byte, nonce byte) []byte {
	hashToScalar := func(parts ...[]byte) *edwards25519.Scalar {
		hash := sha512.Sum512(slices.Concat(parts...))
		return must(edwards25519.NewScalar().SetUniformBytes(hash[:]))
	}
	expanded := sha512.Sum512(key.Seed())
	secret, r := must(edwards25519.NewScalar().SetBytesWithClamping(expanded[:32])), hashToScalar([]byte{nonce})
	commitment := new(edwards25519.Point).ScalarBaseMult(r).Bytes()
	return append(commitment, r.MultiplyAdd(hashToScalar(commitment, key[32:], message), secret, r).Bytes()...)
}

func TestTransferExecutesOnce(t *testing.T) {
	server := httptest.NewServer(mockchain.NewHandler(mockchain.New()))
	defer server.Close()
	client, ctx := chainapi.NewClient(server.URL), t.Context()
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	transfer := chain.Transfer{
		Wallet: api.Address{Chain: api.ChainSolana, Bytes: [32]byte(key[32:])},
		Payee:  api.Address{Chain: api.ChainSolana, Bytes: [32]byte{1}},
		Amount: 3 * api.Dollar,
	}
	message := must(solana.BuildTransfer(transfer, solana.BuildOptions{Blockhash: must(client.GetBlockhash(ctx)), Memo: "order-17"}))
	first, second := signWithNonce(key, message, 1), signWithNonce(key, message, 2)

	for i, step := range []struct {
		funding                     api.Amount
		message, signature          []byte
		expected                    chainapi.Status
		walletBalance, payeeBalance api.Amount
	}{
		{2, message, first, chainapi.StatusRejected, 2, 0},
		{0, message, second, chainapi.StatusSecondSignature, 2, 0},
		{8, message, first[:63], chainapi.StatusBadSignature, 10, 0},
		{0, message, signWithNonce(key, nil, 1), chainapi.StatusBadSignature, 10, 0},
		{0, message[:100], first, chainapi.StatusRejected, 10, 0},
		{0, message, first, chainapi.StatusExecuted, 7, 3},
		{0, message, first, chainapi.StatusDuplicate, 7, 3},
		{0, message, second, chainapi.StatusSecondSignature, 7, 3},
	} {
		if err := client.Fund(ctx, transfer.Wallet, step.funding*api.Dollar); err != nil {
			t.Fatal(err)
		}
		receipt := must(client.Submit(ctx, chainapi.SignedTransaction{Message: step.message, Signature: step.signature}))
		walletBalance, payeeBalance := must(client.GetBalance(ctx, transfer.Wallet)), must(client.GetBalance(ctx, transfer.Payee))
		if receipt.Status != step.expected || walletBalance != step.walletBalance*api.Dollar || payeeBalance != step.payeeBalance*api.Dollar {
			t.Fatalf("step %d has receipt %+v and balances %s and %s, expected %s, %d and %d",
				i, receipt, walletBalance, payeeBalance, step.expected, step.walletBalance, step.payeeBalance)
		}
	}
	if listed := must(client.ListViolations(ctx)); listed.Count != 4 || !bytes.Equal(listed.Violations[3].Signature, second) {
		t.Errorf("violations are %+v, expected 4 that end with the second signature", listed)
	}
	if err := client.Fund(ctx, transfer.Wallet, ^api.Amount(0)); err == nil || !strings.Contains(err.Error(), "overflows the balance 7.000000") {
		t.Errorf("funding with the maximum amount returned %v, expected an overflow", err)
	}
}

func TestTokenAccountBalanceFollowsDeposits(t *testing.T) {
	mock, owner := mockchain.New(), api.Address{Chain: api.ChainSolana, Bytes: [32]byte{1}}
	account := api.Address{Chain: api.ChainSolana, Bytes: solana.NewForNetwork(cluster.SolanaMainnet).DeriveAssetAccount(owner, nil)}
	body := `{"jsonrpc": "2.0", "id": 1, "method": "getTokenAccountBalance", "params": ["` + account.String() + `", {"commitment": "confirmed"}]}`
	for _, expected := range []string{`"amount":"0"`, `"amount":"1000001"`} {
		recorder := httptest.NewRecorder()
		mockchain.NewHandler(mock).ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/solana", strings.NewReader(body)))
		if !strings.Contains(recorder.Body.String(), expected) {
			t.Errorf("the answer is %s, expected %s", recorder.Body, expected)
		}
		must(mock.Fund(owner, api.Dollar+1))
	}
}

func TestBadRequests(t *testing.T) {
	for body, expected := range map[string]string{
		`{"address": "nonsense"}`: "must be 32 bytes in base58",
		`{"amount_usd": "1"}`:     "amount_usd",
		`{}`:                      "expected solana",
		`{"address": "` + strings.Repeat("1", 20_000): "too large",
	} {
		recorder := httptest.NewRecorder()
		mockchain.NewHandler(mockchain.New()).ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/v1/fund", strings.NewReader(body)))
		if recorder.Code != http.StatusBadRequest || !strings.Contains(recorder.Body.String(), expected) {
			t.Errorf("body %.40s got %d %s, expected 400 with %q", body, recorder.Code, recorder.Body, expected)
		}
	}
}

// FuzzAgreesWithSigner checks that the third-party parser finds the same wallet and amount in every
// message that a signer accepts.
func FuzzAgreesWithSigner(f *testing.F) {
	for line := range bytes.Lines(must(os.ReadFile("../../core/chain/solana/testdata/cases.jsonl"))) {
		var c struct {
			Wallet  api.Address
			Message []byte
			Intent  struct {
				Payee  api.Address
				Amount string
			}
		}
		if err := json.Unmarshal(line, &c); err != nil {
			f.Fatal(err)
		}
		amount, _ := api.ParseAmount(c.Intent.Amount)
		f.Add(c.Message, c.Wallet.String(), c.Intent.Payee.String(), uint64(amount))
	}
	f.Fuzz(func(t *testing.T, message []byte, wallet, payee string, amount uint64) {
		transfer := chain.Transfer{Amount: api.Amount(amount)}
		transfer.Wallet, _ = api.ParseAddress(wallet)
		transfer.Payee, _ = api.ParseAddress(payee)
		receipt := mockchain.New().Submit(chainapi.SignedTransaction{Message: message})
		_, reason := solana.New().Check(message, transfer, chain.Limits{MaxFeeLamports: 1 << 63})
		if reason == nil && (receipt.Status != chainapi.StatusBadSignature || receipt.Wallet != transfer.Wallet || receipt.Amount != transfer.Amount) {
			t.Errorf("receipt for an unsigned message is %+v, expected a bad signature for %+v", receipt, transfer)
		}
	})
}
