package cli_test

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gagliardetto/solana-go"
	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/devclustertest"
	"github.com/cuvane/cuvane/internal/testing/clocktest"
)

const solanaPayee = "9xQeWvG816bUx9EPjHmaT23yvVM2ZWbrrpZb9PusVFin"

type commandRunner func(exitCode int, line string, arguments ...string) string

// newCommandRunner returns a function that runs binary with new profiles, checks its exit code and returns its output.
func newCommandRunner(t *testing.T, binary string) commandRunner {
	t.Setenv("CUVANE_CONFIG_DIR", t.TempDir())
	return func(exitCode int, line string, arguments ...string) string {
		t.Helper()
		command := exec.CommandContext(t.Context(), binary, append(strings.Fields(line), arguments...)...)
		output, _ := command.CombinedOutput()
		if command.ProcessState.ExitCode() != exitCode {
			t.Fatalf("cuvane %s: %s, expected exit status %d: %s", line, command.ProcessState, exitCode, output)
		}
		return string(output)
	}
}

// An agent pays over MCP on both test networks, and an admin then checks what settled.
func TestMCPAndSettlementOnTestnet(t *testing.T) {
	binary, directory := devclustertest.BuildBinary(t), t.TempDir()
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{Directory: directory, Binary: binary, ShardCount: 1, IsTestnet: true})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	t.Setenv("CUVANE_BASE_RPC_URL", "")
	runCommand := newCommandRunner(t, binary)
	clocktest.AvoidMidnight()
	runCommand(0, "key generate admin approver agent")
	runCommand(0, "profile set dev --key admin --business acme --dev", filepath.Join(directory, "dev.json"))
	runCommand(0, "business create acme --admin admin --approver approver")

	for chain, payee := range map[string]string{"solana": solanaPayee, "base": "0x" + strings.Repeat("22", 20)} {
		runCommand(0, "wallet create --agent agent --per-payment-limit 500 --daily-cap 1000 --approval-above 250", chain, "--chain", chain, "--payee", payee)
		session := connectMCP(t, binary, chain)
		newOrder := func(id string, amount any) map[string]any {
			return map[string]any{"request_id": id, "payee": payee, "amount": amount, "wait_seconds": 30}
		}
		expectToolResult(t, session, "pay", newOrder("small", "12.50"), `^error: .*insufficient_funds`)
		expectMatch(t, runCommand(1, "withdraw --yes --amount 1 --to", payee, chain, "unfunded"), "is authorized.*insufficient_funds")
		runCommand(0, "wallet fund", chain, "600")
		for range 2 {
			expectToolResult(t, session, "pay", newOrder("small", 12.5), `"settlement":"settled"`)
		}
		expectToolResult(t, session, "pay", newOrder("small", "13"), `^error: .*request_id_conflict`)
		expectToolResult(t, session, "pay", newOrder("number", 0.1+1e-9), `^error: .*amount`)
		expectToolResult(t, session, "pay", newOrder("excessive", "501"), `^error: .*per_payment_limit_exceeded`)
		expectToolResult(t, session, "pay", newOrder("large", "300"), `"status":"pending_approval"`)
		runCommand(0, "approve --key approver --yes --amount 300 --to", payee, chain, "large")
		expectToolResult(t, session, "get_payment", map[string]any{"request_id": "large", "wait_seconds": 86400}, `"status":"approved"`)
		expectToolResult(t, session, "pay", newOrder("large", "300"), `"settlement":"settled"`)
		expectToolResult(t, session, "get_payment", map[string]any{"request_id": "large"}, `If pay, and not fetch_paid, began`)
		expectToolResult(t, session, "get_budget", nil, `"remaining":"687.500000"`)
	}

	runCommand(0, "pay solana direct --key agent --amount 1 --to", solanaPayee)
	export := runCommand(0, "export")
	expectMatch(t, export, `(?m),base,small,signed,.*,0x\w{40},,0x\w{64},\d{4}-.*Z,,$`)
	transactionID := expectMatch(t, export, `(?m),solana,direct,signed,.*,\w{32,44},(\w{64,88}),,,,$`)[1]
	expectMatch(t, runCommand(0, "export --key approver"), ",,"+transactionID+",,")

	wallet := solana.MPK(expectMatch(t, runCommand(0, "wallet show solana --json"), `"address": ?"(\w+)"`)[1])
	tokenAccount, _, _ := solana.FindAssociatedTokenAddress(wallet, solana.MPK("4zMMC9srt5Ri5X14GAgXhaHii3GnPAEERYPJgZJDncDU"))
	rpcURL := startTestnetRPC(t, transactionID, tokenAccount)
	runCommand(0, "pay solana unsent --key agent --amount 1 --to", solanaPayee)
	// A payment with another fee payer cannot be found without the messages.
	expectMatch(t, runCommand(5, "settlement --solana-rpc-url", rpcURL+"?without-messages", "--base-rpc-url", rpcURL), `,solana,large,.*,unknown,,getTransaction`)
	output := runCommand(0, "settlement --solana-rpc-url", rpcURL, "--base-rpc-url", rpcURL)
	for _, pattern := range []string{`,solana,direct,.*,settled,` + transactionID, `,solana,unsent,.*,expired,`, `,base,large,.*,expired,`, `,base,excessive,.*,unsigned,`} {
		expectMatch(t, output, pattern)
	}
	expectMatch(t, runCommand(5, "settlement --solana-rpc-url", rpcURL), `,base,large,.*,unknown,,no RPC URL`)
	runCommand(0, "settlement solana --key agent --request-id direct --solana-rpc-url", rpcURL)
	runCommand(7, "settlement --key approver --solana-rpc-url", rpcURL)

	order := map[string]any{"request_id": "over-rpc", "payee": solanaPayee, "amount": "1"}
	for _, genesisHash := range []string{"5eykt4UsFv8P8NJdTREpY1vzqKqZKvdpKuc147dw2N9d", "4uhcVJyU9pJkvQyS88uRDiswHXSCkY3zQawwpjk2NsNY"} {
		runCommand(0, "profile set dev --solana-rpc-url", rpcURL+"/"+genesisHash)
		expectMatch(t, runCommand(1, "pay solana over-rpc --key agent --amount 1 --to", solanaPayee), "another network")
		expectToolResult(t, connectMCP(t, binary, "solana"), "pay", order, `^error: .*another network`)
	}
	runCommand(0, "profile set dev --solana-rpc-url", rpcURL)
	order["amount"] = "2" // This is a conflict unless the request ID is unused.
	expectToolResult(t, connectMCP(t, binary, "solana"), "pay", order, `^\{.*It was submitted`)
}

func connectMCP(t *testing.T, binary, wallet string) *mcp.ClientSession {
	transport := &mcp.CommandTransport{Command: exec.Command(binary, "mcp", wallet, "--key", "agent", "--submit")}
	session, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(t.Context(), transport, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = session.Close() })
	return session
}

// startTestnetRPC serves both test networks as of tomorrow, when only transactionID has executed. A URL's
// path replaces the genesis hash, and its query withholds the messages.
func startTestnetRPC(t *testing.T, transactionID string, tokenAccount solana.PublicKey) string {
	tomorrow := time.Now().Add(24 * time.Hour).Unix()
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var call struct {
			Method string
			Params json.RawMessage
		}
		_ = json.NewDecoder(request.Body).Decode(&call)
		genesisHash := cmp.Or(request.URL.Path[1:], "EtWTRABZaYq6iMfeYKouRu166VU2xqa1wcaWoxPkrZBG")
		results := map[string]string{
			"getGenesisHash": fmt.Sprintf("%q", genesisHash), "getSlot": fmt.Sprint(tomorrow), "getFirstAvailableBlock": "0", "getTransaction": "null",
			"getBlockTime": strings.Trim(string(call.Params), "[]"), "isBlockhashValid": fmt.Sprintf(`{"context":{"slot":%d},"value":false}`, tomorrow),
			"getSignaturesForAddress": fmt.Sprintf(`[{"signature":%q,"err":null},{"signature":"old","err":null,"blockTime":1}]`, transactionID),
			"getAccountInfo":          fmt.Sprintf(`{"context":{"slot":%d},"value":null}`, tomorrow),
			"getSignatureStatuses":    fmt.Sprintf(`{"context":{"slot":%d},"value":[null]}`, tomorrow), "eth_chainId": `"0x14a34"`,
			"getLatestBlockhash":   fmt.Sprintf(`{"value":{"blockhash":%q}}`, solana.Hash{1}),
			"eth_getBlockByNumber": fmt.Sprintf(`{"number":"0x1","timestamp":"%#x"}`, tomorrow), "eth_call": fmt.Sprintf(`"0x%064x"`, 0),
		}
		if strings.Contains(string(call.Params), `"before"`) {
			results[call.Method] = "[]"
		}
		var slots [2]int64
		switch _ = json.Unmarshal(call.Params, &slots); {
		case call.Method == "getBlock":
			results[call.Method] = fmt.Sprintf(`{"blockHeight":%d,"blockTime":%[1]d,"blockhash":%q,"signatures":[],"transactions":[]}`, slots[0], tokenAccount)
		case call.Method == "getBlocks":
			var blocks []string
			for slot := slots[0]; slot <= slots[1]; slot++ {
				blocks = append(blocks, fmt.Sprint(slot))
			}
			results[call.Method] = "[" + strings.Join(blocks, ",") + "]"
		case call.Method == "getTransaction" && request.URL.RawQuery == "":
			// One signature, one key and no instruction.
			empty := slices.Concat([]byte{1}, make([]byte, 64), []byte{1, 0, 0, 1}, make([]byte, 65))
			results[call.Method] = fmt.Sprintf(`{"transaction":[%q,"base64"],"meta":{"postTokenBalances":[{"accountIndex":1,"uiTokenAmount":{"amount":"0"}}],`+
				`"loadedAddresses":{"writable":[%q]}}}`, base64.StdEncoding.EncodeToString(empty), tokenAccount)
		}
		if call.Method == "sendTransaction" {
			var parameters [1]string
			_ = json.Unmarshal(call.Params, &parameters)
			transaction, err := solana.TransactionFromBase64(parameters[0])
			if err == nil && transaction.VerifySignatures() == nil {
				results[call.Method] = fmt.Sprintf("%q", transaction.Signatures[0])
			}
		}
		fmt.Fprintf(response, `{"jsonrpc":"2.0","id":1,"result":%s}`, results[call.Method])
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func expectMatch(t *testing.T, text, pattern string) []string {
	t.Helper()
	match := regexp.MustCompile(pattern).FindStringSubmatch(text)
	if match == nil {
		t.Fatalf("%s\ndoes not match %s", text, pattern)
	}
	return match
}

// expectToolResult matches the result's text, which for a tool error starts with "error: ".
func expectToolResult(t *testing.T, session *mcp.ClientSession, name string, arguments map[string]any, pattern string) {
	t.Helper()
	result, err := session.CallTool(t.Context(), &mcp.CallToolParams{Name: name, Arguments: arguments})
	if err != nil {
		t.Fatal(err)
	}
	text := result.Content[0].(*mcp.TextContent).Text
	if result.IsError {
		text = "error: " + text
	}
	expectMatch(t, text, pattern)
}
