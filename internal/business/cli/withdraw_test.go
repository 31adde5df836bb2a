package cli_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	bin "github.com/gagliardetto/binary"
	"github.com/gagliardetto/solana-go"
	"github.com/gagliardetto/solana-go/programs/token"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/devclustertest"
)

const baseBalance, l1Fee = 100_000_000_000_000_000, 1_500_000_000

// startBaseRPC serves a chain whose transaction count is zero. overrides maps a method to its result, or to a function of its parameters.
func startBaseRPC(t *testing.T, overrides map[string]any) string {
	results := map[string]any{
		"eth_chainId": "0x2105", "eth_getTransactionCount": "0x0", "eth_gasPrice": "0x100", "eth_maxPriorityFeePerGas": "0x1", "eth_getCode": "0x60",
		"eth_getBalance": hexutil.Uint64(baseBalance), "eth_call": fmt.Sprintf("0x%064x", 1), "eth_sendRawTransaction": "0x01",
	}
	maps.Copy(results, overrides)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var call struct {
			Method string
			Params json.RawMessage
		}
		_ = json.NewDecoder(request.Body).Decode(&call)
		result := results[call.Method]
		if computeResult, isFunction := result.(func(string) any); isFunction {
			result = computeResult(string(call.Params))
		}
		if strings.Contains(string(call.Params), "0x420000000000000000000000000000000000000F") {
			result = fmt.Sprintf("0x%064x", l1Fee)
		}
		_ = json.NewEncoder(response).Encode(map[string]any{"jsonrpc": "2.0", "id": 1, "result": result})
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestWithdrawSignsOnlyWhatCanExecute(t *testing.T) {
	binary, directory := devclustertest.BuildBinary(t), t.TempDir()
	cluster := must(devcluster.Start(t.Context(), devcluster.Options{Directory: directory, Binary: binary, ShardCount: 1}))
	defer cluster.Close()
	runCommand, payee := newCommandRunner(t, binary), "0x"+strings.Repeat("22", 20)
	runCommand(0, "key generate admin agent")
	runCommand(0, "profile set dev --key admin --business acme --dev", filepath.Join(directory, "dev.json"))
	runCommand(0, "business create acme --admin admin")
	runCommand(0, "wallet create base --chain base --agent agent --per-payment-limit 5 --daily-cap 10 --payee", payee)
	runCommand(0, "wallet create solana --agent agent --per-payment-limit 5 --daily-cap 10 --payee", solanaPayee)
	withdraw := func(exitCode int, arguments string, overrides map[string]any) string {
		t.Helper()
		return runCommand(exitCode, "withdraw base "+arguments, "--yes", "--to", payee, "--rpc-url", startBaseRPC(t, overrides))
	}
	getTransaction := func(requestID string) *types.Transaction {
		payment, transaction := new(api.Payment), new(types.Transaction)
		must(0, json.Unmarshal([]byte(runCommand(0, "show --json base", requestID)), payment))
		return must(transaction, transaction.UnmarshalBinary(must(client.EncodeBaseTransaction(payment))))
	}

	devnetURL := startBaseRPC(t, map[string]any{"getGenesisHash": "EtWTRABZaYq6iMfeYKouRu166VU2xqa1wcaWoxPkrZBG"})
	expectMatch(t, runCommand(1, "withdraw solana exit --yes --amount 1 --to", solanaPayee, "--rpc-url", devnetURL), "another network")

	tokenFlags := " --units 5 --asset 0x" + strings.Repeat("71", 20)
	for cause, overrides := range map[string]map[string]any{
		"simulation failed": {"eth_call": nil},
		"expected true":     {"eth_call": fmt.Sprintf("0x%064x", 0)},
		"has no contract":   {"eth_call": "0x", "eth_getCode": "0x"},
		"the wallet has 1 ": {"eth_getBalance": "0x1"},
		"the maximum fee":   {"eth_gasPrice": hexutil.Uint64(1e9)},
	} {
		expectMatch(t, withdraw(1, "first"+tokenFlags, overrides), cause+".*need a new request ID")
	}
	withdraw(0, "first"+tokenFlags, map[string]any{"eth_call": "0x"})
	failedCheck := map[string]any{"eth_chainId": nil}
	expectMatch(t, withdraw(11, "first"+tokenFlags, failedCheck), "is signed, but sending it failed.*eth_chainId")
	withdraw(0, "first --sign-only"+tokenFlags, failedCheck)
	expectMatch(t, withdraw(1, "second"+tokenFlags, failedCheck), "eth_chainId")

	expectMatch(t, withdraw(1, "second"+tokenFlags, nil), "duplicate_transaction")
	withdraw(0, "second"+tokenFlags, map[string]any{"eth_getTransactionByHash": struct{}{}, "eth_getTransactionCount": func(parameters string) any {
		return hexutil.Uint64(strings.Count(parameters, "latest")) // The pending count lags.
	}})
	if nonce := getTransaction("second").Nonce(); nonce != 1 {
		t.Errorf("the nonce is %d although the server has the first transaction, expected 1", nonce)
	}

	withdraw(0, "all --asset ETH --all", map[string]any{"eth_gasPrice": hexutil.Uint64(5e8)})
	if cost := getTransaction("all").Cost().Uint64() + l1Fee; cost > baseBalance {
		t.Errorf("the transaction needs %d wei, expected at most %d", cost, uint64(baseBalance))
	}

	// A pending transaction halves the balance, and enters a block at the second poll.
	var pollCount atomic.Uint64
	withdraw(0, "rest --asset ETH --all", map[string]any{
		"eth_getBalance": func(string) any { return hexutil.Uint64(baseBalance / min(max(pollCount.Load(), 1), 2)) },
		"eth_getTransactionCount": func(parameters string) any {
			if strings.Contains(parameters, "latest") && pollCount.Add(1) == 1 {
				return "0x8"
			}
			return "0x9"
		},
	})
	if cost := getTransaction("rest").Cost().Uint64(); cost > baseBalance/2 {
		t.Errorf("the transaction needs %d wei, expected at most the %d that the pending one leaves", cost, uint64(baseBalance/2))
	}

	// A withdrawal of 1 of 3 USDC is unknown at the first poll, processed at the second and confirmed at the third.
	pollCount.Store(0)
	solanaURL := startBaseRPC(t, map[string]any{
		"getGenesisHash": solanaPayee, "getLatestBlockhash": json.RawMessage(`{"value":{"blockhash":"` + solanaPayee + `"}}`),
		"simulateTransaction": json.RawMessage(`{"value":{}}`), "sendTransaction": "sent",
		"getSignatureStatuses": func(string) any {
			statuses := []string{"null", `{"confirmationStatus":"processed"}`, `{"confirmationStatus":"confirmed"}`}
			return json.RawMessage(`{"value":[` + statuses[min(pollCount.Add(1), 3)-1] + `]}`)
		},
		"getAccountInfo": func(parameters string) any {
			if strings.Contains(parameters, solanaPayee) {
				return json.RawMessage(`{"value":null}`)
			}
			account := token.Account{Owner: solana.MustPublicKeyFromBase58(solanaPayee), Amount: (3 - min(pollCount.Load()/3, 1)) * 1e6, State: token.Initialized}
			return map[string]any{"value": map[string]any{"owner": solana.TokenProgramID, "data": []any{must(bin.MarshalBin(account)), "base64"}}}
		},
	})
	runCommand(0, "withdraw solana part --yes --amount 1 --to", solanaPayee, "--rpc-url", solanaURL)
	for i := range 100 { // Later payments must not hide the withdrawal.
		runCommand(0, fmt.Sprintf("pay solana order-%d --key agent --amount 0.01 --to", i), solanaPayee)
	}
	expectMatch(t, runCommand(0, "withdraw solana rest --yes --all --json --to", solanaPayee, "--rpc-url", solanaURL), `"amount":"2.000000"`)

	changeID := expectMatch(t, runCommand(0, "events --json"), `"id":"(\w+)","kind":"withdrawal"`)[1]
	expectMatch(t, runCommand(0, "change sign --yes", changeID), "The withdrawal is already signed")
}
