package client_test

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

const mainnetGenesisHash = "5eykt4UsFv8P8NJdTREpY1vzqKqZKvdpKuc147dw2N9d"

// startSolanaServer gives the payee's own address payeeAccount, and every other address tokenAccount.
func startSolanaServer(t *testing.T, genesisHash string, payeeAccount, tokenAccount any) client.SolanaTransfer {
	const methodNotFoundCode = -32601
	return startSolanaServerWithHealth(t, genesisHash, payeeAccount, tokenAccount, methodNotFoundCode)
}

func startSolanaServerWithHealth(t *testing.T, genesisHash string, payeeAccount, tokenAccount any, healthErrorCode int) client.SolanaTransfer {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var call struct {
			Method string `json:"method"`
			Params []any  `json:"params"`
		}
		must(0, json.UnmarshalRead(request.Body, &call))
		if call.Method == "getHealth" {
			must(0, json.MarshalWrite(writer, map[string]any{"error": map[string]any{"code": healthErrorCode}}))
			return
		}
		account := tokenAccount
		if len(call.Params) > 0 && call.Params[0] == payee.String() {
			account = payeeAccount
		}
		must(0, json.MarshalWrite(writer, map[string]any{"result": map[string]any{
			"getGenesisHash": genesisHash, "getAccountInfo": map[string]any{"value": account},
			"getLatestBlockhash": map[string]any{"value": map[string]any{"blockhash": api.Address{Chain: api.ChainSolana, Bytes: staleBlockhash}}},
		}[call.Method]}))
	}))
	t.Cleanup(server.Close)
	return client.SolanaTransfer{RPCURL: server.URL + "/secret"}
}

func newTokenAccount(owner [32]byte) any {
	return map[string]any{"owner": "TokenkegQfeZyiNwAJbNbGKPFXCWuBvf9Ss623VQ5DA", "data": []any{slices.Concat(make([]byte, 32), owner[:]), "base64"}}
}

func TestBuilderPaysOnlyAnAccountThatThePayeeOwns(t *testing.T) {
	f := newFixture(t)
	reassigned := startSolanaServer(t, mainnetGenesisHash, nil, newTokenAccount([32]byte{9}))
	for _, builder := range []client.SolanaTransfer{reassigned, startSolanaServer(t, mainnetGenesisHash, newTokenAccount([32]byte{9}), nil)} {
		if _, err := f.wallet.Pay(t.Context(), "order", newIntent(2), builder); !errors.Is(err, client.ErrPayeeIsNoOwner) {
			t.Errorf("Pay = %v, expected ErrPayeeIsNoOwner", err)
		}
	}
	systemAccount := map[string]any{"owner": strings.Repeat("1", 32), "data": []string{"", "base64"}}
	for requestID, tokenAccount := range map[string]any{"order": newTokenAccount(payee.Bytes), "absent": nil, "only-sol": systemAccount} {
		signed := must(f.wallet.Pay(t.Context(), requestID, newIntent(1), startSolanaServer(t, mainnetGenesisHash, systemAccount, tokenAccount)))
		retried := must(f.wallet.Pay(t.Context(), requestID, newIntent(1), reassigned))
		if !bytes.Contains(signed.Transaction, staleBlockhash[:]) || !bytes.Equal(retried.Signature, signed.Signature) {
			t.Errorf("payment %q lacks the server's blockhash, or its retry has another signature", requestID)
		}
	}
}

func TestRetryReturnsTheSignedPaymentDespiteAnUnhealthyServer(t *testing.T) {
	f := newFixture(t)
	unhealthy := startSolanaServerWithHealth(t, mainnetGenesisHash, nil, nil, -32005)
	if _, err := f.wallet.Pay(t.Context(), "order", newIntent(1), unhealthy); err == nil || !strings.Contains(err.Error(), "unhealthy") {
		t.Fatalf("Pay = %v, expected an error with \"unhealthy\"", err)
	}
	signed := must(f.wallet.Pay(t.Context(), "order", newIntent(1), startSolanaServer(t, mainnetGenesisHash, nil, nil)))
	if retried, err := f.wallet.Pay(t.Context(), "order", newIntent(1), unhealthy); err != nil || !bytes.Equal(retried.Signature, signed.Signature) {
		t.Errorf("the retry returns %+v and %v, expected the signed payment", retried, err)
	}
	if _, err := f.wallet.Pay(t.Context(), "order", newIntent(2), unhealthy); err == nil {
		t.Error("a retry with another amount succeeds, expected an error")
	}
}

func TestBuilderRejectsAnUnusableServer(t *testing.T) {
	for expected, builder := range map[string]client.SolanaTransfer{
		"another network": startSolanaServer(t, "EtWTRABZaYq6iMfeYKouRu166VU2xqa1wcaWoxPkrZBG", nil, nil),
		"getAccountInfo":  startSolanaServer(t, mainnetGenesisHash, nil, "no account"),
		"unhealthy":       startSolanaServerWithHealth(t, mainnetGenesisHash, nil, nil, -32005),
		"protocol scheme": {RPCURL: "host/secret"},
	} {
		_, err := builder.BuildTransaction(t.Context(), api.Address{Chain: api.ChainSolana, Bytes: [32]byte{1}}, "order", newIntent(1))
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "secret") {
			t.Errorf("BuildTransaction = %v, expected an error with %q and without the URL", err, expected)
		}
	}
}
