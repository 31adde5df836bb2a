package cli_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/devclustertest"
)

// The RPC server gives one blockhash, so the command must build nothing more while the payment waits.
func TestPayExitCodeStatesItsEffect(t *testing.T) {
	binary := devclustertest.BuildBinary(t)
	cluster := must(devcluster.Start(t.Context(), devcluster.Options{Directory: t.TempDir(), Binary: binary, ShardCount: 1}))
	defer cluster.Close()
	var forge atomic.Pointer[forgery]
	proxyURL, caFile := startForgingProxy(t, cluster, &forge)
	var remainingRPCCount atomic.Int32
	rpcServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body := must(io.ReadAll(request.Body))
		if bytes.Contains(body, []byte("getLatestBlockhash")) && remainingRPCCount.Add(-1) < 0 {
			http.Error(writer, "injected", http.StatusBadRequest)
			return
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		serveSolanaRPC(writer, request)
	}))
	defer rpcServer.Close()

	runCommand := newCommandRunner(t, binary)
	runCommand(0, "key generate admin approver agent")
	runCommand(0, "profile set dev --key admin --business acme", "--url", proxyURL, "--ca-file", caFile, "--solana-rpc-url", rpcServer.URL,
		"--cluster-id", cluster.Description().ClusterID.String(), "--platform-key", cluster.Description().PlatformKeyFile)
	runCommand(0, "business create acme --admin admin --approver approver")
	runCommand(0, "wallet create travel --agent agent --per-payment-limit 5 --daily-cap 10 --approval-above 1 --payee", solanaPayee)

	const pay = "pay travel order --key agent --amount 2 --to " + solanaPayee
	remainingRPCCount.Store(1)
	runCommand(4, pay+" --wait 1s")
}

// `change sign` reads the withdrawal's payment after it has sent its vote.
func TestFailedReadAfterAVoteIsAnUnknownOutcome(t *testing.T) {
	binary, directory := devclustertest.BuildBinary(t), t.TempDir()
	cluster := must(devcluster.Start(t.Context(), devcluster.Options{Directory: directory, Binary: binary, ShardCount: 1}))
	defer cluster.Close()
	var forge atomic.Pointer[forgery]
	proxyURL, caFile := startForgingProxy(t, cluster, &forge)
	runCommand := newCommandRunner(t, binary)
	runCommand(0, "key generate admin agent")
	runCommand(0, "profile set dev --key admin --business acme --dev", filepath.Join(directory, "dev.json"))
	runCommand(0, "profile set dev", "--url", proxyURL, "--ca-file", caFile)
	runCommand(0, "business create acme --admin admin")
	runCommand(0, "wallet create travel --agent agent --per-payment-limit 5 --daily-cap 10")
	runCommand(0, "withdraw travel exit --amount 1 --yes --sign-only --to", solanaPayee)
	changeID := regexp.MustCompile(`"id":"(\w+)"`).FindStringSubmatch(runCommand(0, "policy history --json"))[1]

	// The problem's code has exit code 9. Its status is final, so that the test need not wait for a timeout.
	forge.Store(new(forgery(func(response *http.Response, body string) string {
		if !strings.HasSuffix(response.Request.URL.Path, "/payments/exit") {
			return body
		}
		response.StatusCode = http.StatusBadRequest
		return string(must(api.Encode(api.Problem{Status: response.StatusCode, Code: api.ProblemUnavailable, Detail: "injected"})))
	})))
	runCommand(9, "show travel exit")
	runCommand(5, "change sign --yes", changeID)
}

// The command cannot tell a freeze from before its start from one that was sent while its read waited.
func TestWithdrawalAdoptsNoFreezeFromALateRead(t *testing.T) {
	binary, directory := devclustertest.BuildBinary(t), t.TempDir()
	cluster := must(devcluster.Start(t.Context(), devcluster.Options{Directory: directory, Binary: binary, ShardCount: 1}))
	defer cluster.Close()
	var forge atomic.Pointer[forgery]
	proxyURL, caFile := startForgingProxy(t, cluster, &forge)
	runCommand := newCommandRunner(t, binary)
	runCommand(0, "key generate admin agent")
	runCommand(0, "profile set dev --key admin --business acme --dev", filepath.Join(directory, "dev.json"))
	runCommand(0, "profile set dev", "--url", proxyURL, "--ca-file", caFile)
	runCommand(0, "business create acme --admin admin")
	runCommand(0, "wallet create travel --agent agent --per-payment-limit 5 --daily-cap 10")
	runWithLateRead := func(expectedCode int, command string) {
		delayRead := sync.OnceFunc(func() { time.Sleep(client.FreezeCountTimeout) })
		forge.Store(new(forgery(func(response *http.Response, body string) string {
			if strings.HasSuffix(response.Request.URL.Path, "/wallets/travel") {
				delayRead()
			}
			return body
		})))
		runCommand(expectedCode, command)
	}
	const withdraw = "withdraw travel --amount 1 --yes --sign-only --to " + solanaPayee
	runWithLateRead(0, withdraw+" first")
	runCommand(0, "freeze travel")
	runWithLateRead(6, withdraw+" second")

	// A timely read does adopt the freeze. A busy machine can delay any read, so a command that took that long is repeated.
	forge.Store(nil)
	const maxAttemptCount = 20
	for attempt := 1; ; attempt++ {
		startTime := time.Now()
		output, err := exec.CommandContext(t.Context(), binary, strings.Fields(fmt.Sprint(withdraw, " timely-", attempt))...).CombinedOutput()
		if err == nil {
			break
		}
		if duration := time.Since(startTime); duration < client.FreezeCountTimeout || attempt == maxAttemptCount {
			t.Fatalf("attempt %d without a delay ended after %v with %v, expected a signed withdrawal: %s", attempt, duration, err, output)
		}
	}
}

// startPendingUnfreeze starts a cluster behind a forging proxy, with a frozen business whose unfreeze has one of two votes.
func startPendingUnfreeze(t *testing.T) (runCommand commandRunner, forge *atomic.Pointer[forgery], changeID string) {
	binary, directory := devclustertest.BuildBinary(t), t.TempDir()
	cluster := must(devcluster.Start(t.Context(), devcluster.Options{Directory: directory, Binary: binary, ShardCount: 1}))
	t.Cleanup(func() { cluster.Close() })
	forge = new(atomic.Pointer[forgery])
	proxyURL, caFile := startForgingProxy(t, cluster, forge)
	runCommand = newCommandRunner(t, binary)
	runCommand(0, "key generate admin second")
	runCommand(0, "profile set dev --key admin --business acme --dev", filepath.Join(directory, "dev.json"))
	runCommand(0, "profile set dev", "--url", proxyURL, "--ca-file", caFile)
	runCommand(0, "business create acme --admin admin --admin second --admin-quorum 2")
	freezeID := findFreezeID(runCommand(0, "freeze --all --json"))
	changeID = regexp.MustCompile(`"id":\s*"(\w+)"`).FindStringSubmatch(runCommand(4, "unfreeze --all --yes --json --freeze-id", freezeID))[1]
	return runCommand, forge, changeID
}

func findFreezeID(output string) string {
	return regexp.MustCompile(`"freeze_id":\s*"(\w+)"`).FindStringSubmatch(output)[1]
}

func TestCommandDoesNotLiftAFreezeThatIsRepeatedAfterItsStart(t *testing.T) {
	runCommand, forge, changeID := startPendingUnfreeze(t)

	for _, command := range []string{"change sign --yes --key second " + changeID, "unfreeze --all --yes --key second"} {
		var repeatedFreeze sync.Once
		freezeID := findFreezeID(runCommand(0, "policy show --json"))
		forge.Store(new(forgery(func(response *http.Response, body string) string {
			if response.Request.Method == http.MethodGet && strings.HasSuffix(response.Request.URL.Path, "/acme") {
				repeatedFreeze.Do(func() { runCommand(0, "freeze --all") })
			}
			return body
		})))
		runCommand(6, command, "--freeze-id", freezeID)
	}

	sendFreeze := func() string {
		return findFreezeID(runCommand(0, "freeze --all --json"))
	}
	staleID, currentID := sendFreeze(), sendFreeze()
	if output := runCommand(0, "policy show"); strings.Contains(output, "freeze_id") {
		t.Errorf("the policy file has the freeze's ID: %s", output)
	}
	if output := runCommand(6, "unfreeze --all --yes"); !strings.Contains(output, "--freeze-id") || !strings.Contains(output, currentID) {
		t.Errorf("unfreeze printed %s, expected the flag and the ID %s", output, currentID)
	}
	runCommand(6, "unfreeze --all --yes --freeze-id", staleID)
	runCommand(4, "unfreeze --all --yes --freeze-id", currentID)
	runCommand(6, "change sign --yes --key second", changeID)
	runCommand(0, "change sign --yes --key second --freeze-id", currentID, changeID)
}

// A proxy loses the answer to the first copy, and the next one gets the conflict with a later freeze.
func TestUnknownOutcomeOfAnUnfreezeWarnsAgainstARepetition(t *testing.T) {
	runCommand, forge, changeID := startPendingUnfreeze(t)

	expectAdvice := func(command string, hasWarning bool) {
		defer forge.Store(nil)
		forge.Store(new(forgery(func(response *http.Response, body string) string {
			if response.Request.Method != http.MethodPut {
				return body
			}
			problem := api.NewProblem(api.ProblemVersionConflict, "injected")
			problem.IsExecuted = true
			response.StatusCode = problem.Status
			return string(must(api.Encode(problem)))
		})))
		if output := runCommand(5, command); strings.Contains(output, "with --freeze-id") != hasWarning || strings.Contains(output, "unchanged") == hasWarning {
			t.Errorf("cuvane %s printed %s, expected hasWarning to be %t", command, output, hasWarning)
		}
	}
	flags := " --yes --freeze-id " + findFreezeID(runCommand(0, "policy show --json"))
	expectAdvice("change sign "+changeID+flags, true)
	expectAdvice("unfreeze --all"+flags, true)
	runCommand(0, "change sign --key second "+changeID+flags)
	policyFile := filepath.Join(t.TempDir(), "policy.yaml")
	if err := os.WriteFile(policyFile, []byte(runCommand(0, "policy show")+"daily_cap: 5\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	editID := regexp.MustCompile(`"id":\s*"(\w+)"`).FindStringSubmatch(runCommand(4, "policy apply --json -f", policyFile))[1]
	expectAdvice("change sign --yes "+editID, false)
}
