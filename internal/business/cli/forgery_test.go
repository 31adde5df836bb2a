package cli_test

import (
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/cli/profile"
	"github.com/cuvane/cuvane/internal/business/console"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/devclustertest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// forgery returns the body that replaces that of a node's response. It may change the status and the header.
type forgery func(response *http.Response, body string) string

// startForgingProxy returns the URL and the CA file of a proxy that stands in for every node.
func startForgingProxy(t *testing.T, cluster *devcluster.Cluster, forge *atomic.Pointer[forgery]) (proxyURL, caFile string) {
	return startForgingProxies(t, cluster, forge, 1)
}

// startForgingProxies is startForgingProxy with a proxy for each of the first count nodes. It returns the first one's URL.
func startForgingProxies(t *testing.T, cluster *devcluster.Cluster, forge *atomic.Pointer[forgery], count int) (proxyURL, caFile string) {
	description := cluster.Description()
	var servers []*httptest.Server
	modifyResponse := func(response *http.Response) error {
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		for i, node := range description.Nodes {
			body = bytes.ReplaceAll(body, []byte(node.URL), []byte(servers[i%count].URL))
		}
		if current := forge.Load(); current != nil {
			body = []byte((*current)(response, string(body)))
		}
		response.Header.Del(api.HeaderLeader)
		response.Header.Del("Content-Length")
		response.Body = io.NopCloser(bytes.NewReader(body))
		return err
	}
	for _, node := range description.Nodes[:count] {
		proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(node.URL)))
		proxy.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: must(client.LoadRootCAs(description.CAFile))}}
		proxy.ModifyResponse = modifyResponse
		server := httptest.NewTLSServer(proxy)
		t.Cleanup(server.Close)
		servers = append(servers, server)
	}
	caFile = filepath.Join(t.TempDir(), "ca.pem")
	must(0, os.WriteFile(caFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: servers[0].Certificate().Raw}), 0o600))
	return servers[0].URL, caFile
}

func forgeVerdict(response *http.Response, body string) string {
	const refusal = `"status":"refused","reason":{"code":"canceled","message":"forged"}`
	response.Header.Del(api.HeaderReceipt)
	return strings.ReplaceAll(body, `"status":"signed"`, refusal)
}

// forgeRejection rejects every transaction.
func forgeRejection(response *http.Response, body string) string {
	if response.Request.Method != http.MethodPut {
		return body
	}
	problem := api.NewProblem(api.ProblemTransactionRejected, "forged")
	problem.Reason, problem.Limits = &api.Reason{Code: api.ReasonFeeLimitExceeded, Message: "forged"}, new(api.TransactionLimits)
	response.StatusCode = problem.Status
	return string(must(api.Encode(problem)))
}

// startProxiedBusiness starts a cluster behind a forging proxy, and creates the business acme and the keys admin and agent.
func startProxiedBusiness(t *testing.T) (runCommand commandRunner, forge *atomic.Pointer[forgery], binary string) {
	binary = devclustertest.BuildBinary(t)
	cluster := must(devcluster.Start(t.Context(), devcluster.Options{Directory: t.TempDir(), Binary: binary, ShardCount: 1}))
	t.Cleanup(func() { cluster.Close() })
	forge = new(atomic.Pointer[forgery])
	proxyURL, caFile := startForgingProxy(t, cluster, forge)
	runCommand = newCommandRunner(t, binary)
	runCommand(0, "key generate admin agent")
	runCommand(0, "profile set dev --key admin --business acme", "--url", proxyURL, "--ca-file", caFile,
		"--cluster-id", cluster.Description().ClusterID.String(), "--platform-key", cluster.Description().PlatformKeyFile)
	runCommand(0, "business create acme --admin admin")
	return runCommand, forge, binary
}

func TestForgedAnswersAreNoVerdicts(t *testing.T) {
	binary := devclustertest.BuildBinary(t)
	cluster := must(devcluster.Start(t.Context(), devcluster.Options{Directory: t.TempDir(), Binary: binary, ShardCount: 1}))
	defer cluster.Close()
	var forge atomic.Pointer[forgery]
	proxyURL, caFile := startForgingProxy(t, cluster, &forge)
	rpcServer := httptest.NewServer(http.HandlerFunc(serveSolanaRPC))
	defer rpcServer.Close()

	const pay = "pay travel order --key agent --amount 1 --to " + solanaPayee
	runCommand := newCommandRunner(t, binary)
	runCommand(0, "key generate admin approver agent")
	runCommand(0, "profile set dev --key admin --business acme", "--url", proxyURL, "--ca-file", caFile, "--solana-rpc-url", rpcServer.URL,
		"--cluster-id", cluster.Description().ClusterID.String(), "--platform-key", cluster.Description().PlatformKeyFile)
	runCommand(0, "business create acme --admin admin --approver approver")
	runCommand(0, "wallet create travel --agent agent --per-payment-limit 5 --daily-cap 10 --payee", solanaPayee)
	runCommand(0, pay)

	forge.Store(new(forgery(forgeRejection)))
	expectMatch(t, runCommand(1, pay+" --compute-unit-limit 50000"), "forged.*same ID")

	forge.Store(new(forgery(forgeVerdict)))
	consoleAnswer := make(chan string, 1)
	go func() { consoleAnswer <- rejectInConsole(t) }()
	defer func() { expectMatch(t, <-consoleAnswer, `"code":"outcome_unknown"`) }()
	for _, line := range []string{pay, "freeze travel"} {
		expectMatch(t, runCommand(5, line+" --timeout 3s"), "no valid receipt")
	}
}

func TestEditsOfAForgedPolicyHaveNoEffect(t *testing.T) {
	binary := devclustertest.BuildBinary(t)
	cluster := must(devcluster.Start(t.Context(), devcluster.Options{Directory: t.TempDir(), Binary: binary, ShardCount: 1}))
	defer cluster.Close()
	var forge atomic.Pointer[forgery]
	proxyURL, caFile := startForgingProxy(t, cluster, &forge)
	runCommand, path := newCommandRunner(t, binary), filepath.Join(t.TempDir(), "policy.yaml")
	applyEdit := func(exitCode int, wallet, oldText, newText string) string {
		must(0, os.WriteFile(path, []byte(strings.Replace(runCommand(0, "policy show "+wallet), oldText, newText, 1)), 0o600))
		return runCommand(exitCode, "policy apply "+wallet, "--file", path)
	}
	expectRejection := func(sendEdit func() string) {
		forge.Store(new(forgery(func(response *http.Response, body string) string {
			if response.Request.Method != http.MethodGet {
				return body
			}
			return strings.ReplaceAll(body, `"daily_cap":"10.000000"`, `"daily_cap":"9000.000000"`)
		})))
		defer forge.Store(nil)
		expectMatch(t, sendEdit(), "is not that of the policy in force")
	}
	runCommand(0, "key generate admin second agent")
	runCommand(0, "profile set dev --key admin --business acme", "--url", proxyURL, "--ca-file", caFile,
		"--cluster-id", cluster.Description().ClusterID.String(), "--platform-key", cluster.Description().PlatformKeyFile)
	runCommand(0, "business create acme --admin admin --admin second")
	runCommand(0, "wallet create travel --agent agent --per-payment-limit 5 --daily-cap 10 --payee", solanaPayee)
	expectRejection(func() string { return applyEdit(6, "travel", `"5.00"`, `"6.00"`) })

	freezeID := findFreezeID(runCommand(0, "freeze travel --json"))
	expectRejection(func() string { return runCommand(6, "unfreeze travel --yes --freeze-id", freezeID) })
	runCommand(0, "unfreeze travel --yes --freeze-id", freezeID)

	runCommand(0, "business confirm-key --key second")
	applyEdit(0, "", "admin_quorum: 1", "admin_quorum: 2")
	applyEdit(4, "travel", `"10.00"`, `"9000.00"`)
	var change api.Change
	must(0, api.Decode([]byte(runCommand(0, "change list --json")), &change))
	expectRejection(func() string { return runCommand(6, "change sign --key second --yes", change.ID.String()) })
	runCommand(0, "change sign --key second --yes", change.ID.String())
}

// rejectInConsole returns the console's answer to the approver's rejection of payment "order".
func rejectInConsole(t *testing.T) string {
	store := must(profile.OpenStore())
	approver := must(must(store.Load("dev")).Connect(t.Context(), must(store.OpenSigner(new(profile.Profile), "approver")), 0, nil))
	defer approver.Close()
	server := must(console.Listen(t.Context(), console.Config{Client: approver, Business: "acme"}))
	go func() { _ = server.Serve(t.Context()) }()
	body := `{"decision":"reject","intent":{"asset":"USDC","amount":"1","payee":"` + solanaPayee + `"}}`
	request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, server.GetURL()+"/api/wallets/travel/payments/order/approvals?deadline=9000000000000", strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+server.GetToken())
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	return string(must(io.ReadAll(response.Body)))
}
