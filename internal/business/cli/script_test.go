package cli_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/devclustertest"
	"github.com/cuvane/cuvane/internal/dev/devcluster/ports"
	"github.com/cuvane/cuvane/internal/testing/clocktest"
)

// TestScripts runs testdata/script against one development cluster. Each script has its own
// profiles and keys, and a business with the script's name.
func TestScripts(t *testing.T) {
	binary, directory := devclustertest.BuildBinary(t), t.TempDir()
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{Directory: directory, Binary: binary, ShardCount: 2})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cluster.Close(); err != nil {
			t.Error(err)
		}
	})
	rpcServer := httptest.NewServer(http.HandlerFunc(serveSolanaRPC))
	t.Cleanup(rpcServer.Close)
	var reservations ports.Reservations
	t.Cleanup(reservations.Release)
	closedAddress, err := reservations.ReserveFreeAddress()
	if err != nil {
		t.Fatal(err)
	}

	clocktest.AvoidMidnight()
	testscript.Run(t, testscript.Params{
		Dir: "testdata/script", RequireExplicitExec: true,
		Setup: func(env *testscript.Env) error {
			env.Setenv("PATH", filepath.Dir(binary)+string(os.PathListSeparator)+env.Getenv("PATH"))
			env.Setenv("CUVANE_CONFIG_DIR", filepath.Join(env.WorkDir, "config"))
			env.Setenv("DEV", filepath.Join(directory, "dev.json"))
			env.Setenv("MANIFEST", cluster.Description().ManifestFile)
			env.Setenv("RPC_URL", rpcServer.URL)
			env.Setenv("CLOSED_URL", "https://"+closedAddress)
			env.Setenv("PAYEE", "9xQeWvG816bUx9EPjHmaT23yvVM2ZWbrrpZb9PusVFin")
			env.Setenv("OTHER_PAYEE", "4Nd1mBQtrMJVYVfKf2PJy9NZUZdTAsp7D4xWLs4gDB4T")
			env.Setenv("HOSTILE_TEXT", "=1+1\x1b[2J\u202e\u009b\nx")
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"expect-exit": expectExit, "capture": captureOutput, "replace": replaceText, "create-business": createBusiness,
			"wait-for-text": waitForText,
		},
	})
}

// serveSolanaRPC is a local validator that answers getLatestBlockhash with 32 bytes of 0xff.
func serveSolanaRPC(response http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	if strings.Contains(string(body), `"getGenesisHash"`) {
		fmt.Fprint(response, `{"jsonrpc":"2.0","id":1,"result":"4vJ9JU1bJJE96FWSJKvHsmmFADCg4gpZQff4P3bkLKi"}`)
		return
	}
	if strings.Contains(string(body), `"getAccountInfo"`) {
		fmt.Fprint(response, `{"jsonrpc":"2.0","id":1,"result":{"context":{"slot":1},"value":null}}`)
		return
	}
	if request.URL.RawQuery != "" || !strings.Contains(string(body), `"getLatestBlockhash"`) {
		http.Error(response, "forbidden", http.StatusForbidden)
		return
	}
	fmt.Fprint(response, `{"jsonrpc":"2.0","id":1,"result":{"context":{"slot":1},`+
		`"value":{"blockhash":"JEKNVnkbo3jma5nREBBJCDoXFVeKkD56V3xKrvRmWxFG","lastValidBlockHeight":151}}}`)
}

// expectExit implements: expect-exit CODE PROGRAM ARGUMENTS...
func expectExit(script *testscript.TestScript, _ bool, arguments []string) {
	err := script.Exec(arguments[1], arguments[2:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || strconv.Itoa(exit.ExitCode()) != arguments[0] {
		script.Fatalf("the command returned %v, expected exit status %s", err, arguments[0])
	}
}

// captureOutput implements: capture VARIABLE PATTERN. It stores the first group's match in stdout.
func captureOutput(script *testscript.TestScript, _ bool, arguments []string) {
	match := regexp.MustCompile(arguments[1]).FindStringSubmatch(script.ReadFile("stdout"))
	if match == nil {
		script.Fatalf("stdout does not match %q", arguments[1])
	}
	script.Setenv(arguments[0], match[1])
}

// replaceText implements: replace FILE OLD NEW.
func replaceText(script *testscript.TestScript, _ bool, arguments []string) {
	text := script.ReadFile(arguments[0])
	if !strings.Contains(text, arguments[1]) {
		script.Fatalf("%s does not contain %q", arguments[0], arguments[1])
	}
	script.Check(os.WriteFile(script.MkAbs(arguments[0]), []byte(strings.Replace(text, arguments[1], arguments[2], 1)), 0o600))
}

// waitForText implements: wait-for-text FILE TEXT.
func waitForText(script *testscript.TestScript, _ bool, arguments []string) {
	for deadline := time.Now().Add(time.Minute); !strings.Contains(script.ReadFile(arguments[0]), arguments[1]); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			script.Fatalf("%s does not contain %q", arguments[0], arguments[1])
		}
	}
}

// createBusiness implements: create-business. It makes the keys admin, approver and agent, a
// profile, a business and its wallet "purchasing".
func createBusiness(script *testscript.TestScript, _ bool, _ []string) {
	for _, arguments := range [][]string{
		{"key", "generate", "admin", "approver", "agent"},
		{"profile", "set", "dev", "--dev", script.Getenv("DEV"), "--key", "admin", "--business", script.Name()},
		{"business", "create", script.Name(), "--admin", "admin", "--approver", "approver"},
		{
			"wallet", "create", "purchasing", "--agent", "agent", "--payee", script.Getenv("PAYEE"),
			"--per-payment-limit", "500", "--daily-cap", "1000", "--approval-above", "250",
		},
	} {
		script.Check(script.Exec("cuvane", arguments...))
	}
}
