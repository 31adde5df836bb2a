package cli_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/devclustertest"
)

func TestAddressIsWithheldUntilFourOperatorsConfirmIt(t *testing.T) {
	binary, directory := devclustertest.BuildBinary(t), t.TempDir()
	cluster := must(devcluster.Start(t.Context(), devcluster.Options{Directory: directory, Binary: binary, ShardCount: 1}))
	defer cluster.Close()
	runCommand := newCommandRunner(t, binary)
	runCommand(0, "key generate admin agent")
	runCommand(0, "profile set dev --key admin --business acme --dev", filepath.Join(directory, "dev.json"))
	runCommand(0, "business create acme --admin admin")
	must(0, errors.Join(cluster.Stop(4), cluster.Stop(5)))

	const creation = "wallet create travel --agent agent --per-payment-limit 5 --daily-cap 10 --payee " + solanaPayee
	outputs := map[string]string{"first creation": runCommand(0, creation)}
	for _, command := range []string{creation, "wallet show travel", "wallet list"} {
		outputs[command] = runCommand(0, command) + runCommand(0, command, "--json")
	}
	expectToolResult(t, connectMCP(t, binary, "travel"), "get_budget", nil, `^\{"chain":"solana","unconfirmed_operators":\[4,5\],"budget"`)
	expectMatch(t, runCommand(1, "wallet fund travel 5"), `operators \[4 5\] have not confirmed`)
	runCommand(3, "pay travel order --key agent --amount 6 --to", solanaPayee)
	outputs["export"] = runCommand(0, "export")

	must(0, cluster.Restart(4))
	var wallet string
	for deadline := time.Now().Add(2 * time.Minute); !strings.Contains(wallet, `"address":`) && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		wallet = runCommand(0, "wallet show travel --json")
	}
	address := expectMatch(t, wallet, `"address":"(\w+)"`)[1]
	expectMatch(t, runCommand(0, "wallet list"), address+` \(unconfirmed\)`)
	expectToolResult(t, connectMCP(t, binary, "travel"), "get_budget", nil, address)
	for command, output := range outputs {
		if strings.Contains(output, address) {
			t.Errorf("%s printed address %s with three confirmations: %s", command, address, output)
		}
	}
}
