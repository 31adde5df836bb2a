package chainrpc

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/gagliardetto/solana-go"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	solanachain "github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newSignedPayment(id api.Chain) *api.Payment {
	transfer := chain.Transfer{Wallet: api.Address{Chain: id, Bytes: [32]byte{1}}, Payee: api.Address{Chain: id, Bytes: [32]byte{2}}, Amount: 1}
	payment := &api.Payment{Intent: api.Intent{Payee: transfer.Payee}, Signature: bytes.Repeat([]byte{1}, 65)}
	if id == api.ChainBase {
		payment.Transaction = must(evm.New(cluster.NewDefaultBaseSettings()).BuildTransaction(transfer, evm.TransactionOptions{GasLimit: 100_000, MaxFeePerGas: 1}))
	} else {
		payment.Transaction, payment.Signature = must(solanachain.BuildTransfer(transfer, solanachain.BuildOptions{})), payment.Signature[:64]
	}
	return payment
}

func TestRepeatedSubmissionReportsTheEarlierOne(t *testing.T) {
	for _, test := range []struct {
		chain    api.Chain
		results  map[string]string
		expected string
	}{
		{api.ChainSolana, map[string]string{"getSignatureStatuses": `{"value":[{"err":null}]}`}, "<nil>"},
		{api.ChainSolana, map[string]string{"getSignatureStatuses": `{"value":[{"err":"AccountInUse"}]}`}, "failed on the chain"},
		{api.ChainSolana, map[string]string{"getSignatureStatuses": `{"value":[null]}`}, "rejected"},
		{api.ChainSolana, nil, "sendTransaction"},
		{api.ChainBase, map[string]string{"eth_getTransactionByHash": "{}", "eth_getTransactionReceipt": `{"status":"0x1"}`}, "<nil>"},
		{api.ChainBase, map[string]string{"eth_getTransactionByHash": "{}", "eth_getTransactionReceipt": "null"}, "<nil>"},
		{api.ChainBase, map[string]string{"eth_getTransactionByHash": "{}", "eth_getTransactionReceipt": `{"status":"0x0"}`}, "failed on the chain"},
		{api.ChainBase, map[string]string{"eth_getTransactionByHash": "null"}, "eth_sendRawTransaction"},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			var call struct{ Method string }
			_ = json.NewDecoder(request.Body).Decode(&call)
			if result, ok := test.results[call.Method]; ok {
				fmt.Fprintf(response, `{"result":%s}`, result)
			} else {
				fmt.Fprint(response, `{"error":{"code":-32002,"message":"rejected"}}`)
			}
		}))
		if err := New(server.URL).SendPayment(t.Context(), newSignedPayment(test.chain)); !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("SendPayment() = %v with %v, expected %q", err, test.results, test.expected)
		}
		server.Close()
	}
}

func TestEveryAcceptedSolanaMessageIsSentInItsLayout(t *testing.T) {
	signature, v1Count := solana.Signature{7}, 0
	for line := range bytes.Lines(must(os.ReadFile("../../core/chain/solana/testdata/cases.jsonl"))) {
		var vector struct {
			Name, Expect string
			Message      []byte
		}
		if must(0, json.Unmarshal(line, &vector)); vector.Expect != "accept" {
			continue
		}
		message := vector.Message
		expected := slices.Concat([]byte{1}, signature[:], message)
		if signerCount := message[message[0]>>7]; signerCount > 1 {
			expected = nil
		} else if message[0] == 0x81 {
			expected = slices.Concat(message, signature[:])
			v1Count++
		}
		if encoded, err := encodeSolanaTransaction(message, signature[:]); encoded != base64.StdEncoding.EncodeToString(expected) || (err != nil) != (expected == nil) {
			t.Errorf("%s: encodeSolanaTransaction() = %s, %v, expected %x", vector.Name, encoded, err, expected)
		}
	}
	if v1Count == 0 {
		t.Error("the corpus has no accepted v1 message with one signer")
	}
}
