package balance

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/mockchain"
)

var mainnet = &cluster.Manifest{Base: cluster.NewDefaultBaseSettings()}

func newOwner(chain api.Chain, index int) api.Address {
	return api.Address{Chain: chain, Bytes: [32]byte{1, byte(index), byte(index >> 8)}}
}

// startReader serves chain. intercept, unless it returns false, has answered the call.
func startReader(t *testing.T, chain *mockchain.Chain, intercept func(response http.ResponseWriter, body string) bool) *Reader {
	handler := mockchain.NewHandler(chain)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if request.Body = io.NopCloser(bytes.NewReader(body)); !intercept(response, string(body)) {
			handler.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(server.Close)
	return NewReader(mainnet, map[api.Chain]string{api.ChainSolana: server.URL + "/solana?key=secret", api.ChainBase: server.URL + "/base?key=secret"})
}

func TestBalancesOfBothChainsAreReadInBatches(t *testing.T) {
	chain := mockchain.New()
	var owners []api.Address
	for i := range 500 {
		owners = append(owners, newOwner(api.Chain(1+i%2), i))
		if _, err := chain.Fund(owners[i], api.Amount(i)); err != nil {
			t.Fatal(err)
		}
	}
	var callCount atomic.Int64
	reader := startReader(t, chain, func(http.ResponseWriter, string) bool { return callCount.Add(1) < 0 })
	for i, read := range reader.FetchBalances(t.Context(), owners) {
		if read.Amount == nil || *read.Amount != api.Amount(i) || read.Block == 0 {
			t.Fatalf("balance %d is %+v", i, read)
		}
	}
	if count := callCount.Load(); count != 8 {
		t.Errorf("the reader made %d calls, expected one check of the network and three batches for each chain", count)
	}
}

func TestUnreadBalanceIsUnknown(t *testing.T) {
	answerReads := func(answer string) func(http.ResponseWriter, string) bool {
		return func(response http.ResponseWriter, body string) bool {
			isRead := strings.Contains(body, "eth_call") || strings.Contains(body, "getMultipleAccounts")
			if isRead {
				_, _ = io.WriteString(response, answer)
			}
			return isRead
		}
	}
	for name, reader := range map[string]*Reader{
		"no reader":       nil,
		"no URL":          NewReader(mainnet, nil),
		"another network": startReader(t, mockchain.NewTestnet(), func(http.ResponseWriter, string) bool { return false }),
		"error":           startReader(t, mockchain.New(), answerReads(`{"jsonrpc":"2.0","id":1,"error":{"code":-32000,"message":"down"}}`)),
		"null":            startReader(t, mockchain.New(), answerReads(`{"jsonrpc":"2.0","id":1,"result":null}`)),
		"no contract":     startReader(t, mockchain.New(), answerReads(`{"jsonrpc":"2.0","id":1,"result":"0x"}`)),
		"no accounts":     startReader(t, mockchain.New(), answerReads(`{"jsonrpc":"2.0","id":1,"result":{"context":{"slot":1},"value":[]}}`)),
		"HTML":            startReader(t, mockchain.New(), answerReads(`<html>`)),
	} {
		for _, read := range reader.FetchBalances(t.Context(), []api.Address{newOwner(api.ChainSolana, 1), newOwner(api.ChainBase, 1), api.WithheldAddress, {}}) {
			if read.Amount != nil || read.IsBelow(1) || read.Error == "" || strings.Contains(read.Error, "secret") {
				t.Errorf("%s: the balance is %+v, expected an unknown one whose error omits the URL", name, read)
			}
		}
	}
}

func TestSolanaWalletWithoutATokenAccountHasZero(t *testing.T) {
	reader := startReader(t, mockchain.New(), func(response http.ResponseWriter, body string) bool {
		isRead := strings.Contains(body, "getMultipleAccounts")
		if isRead { // The second account has only received SOL.
			_, _ = io.WriteString(response, `{"jsonrpc":"2.0","id":1,"result":{"context":{"slot":1},"value":[null,`+
				`{"owner":"11111111111111111111111111111111","data":["","base64"]}]}}`)
		}
		return isRead
	})
	for _, read := range reader.FetchBalances(t.Context(), []api.Address{newOwner(api.ChainSolana, 1), newOwner(api.ChainSolana, 2)}) {
		if !read.IsBelow(1) {
			t.Errorf("the balance is %+v, expected zero", read)
		}
	}
}
