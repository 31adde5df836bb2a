package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
)

// runAdminCommand runs a command that must succeed, as an admin of business.
func (f *fixture) runAdminCommand(business, expectedText string, arguments ...string) string {
	f.Helper()
	if slices.Equal(arguments, []string{"unfreeze", "--all", "--yes"}) { // --yes needs the ID of the business's current freeze.
		var current api.BusinessPolicy
		f.check(json.Unmarshal([]byte(f.runAdminCommand(business, "", "policy", "show", "--json")), &current))
		if current.FreezeID != nil {
			arguments = append(arguments, "--freeze-id", current.FreezeID.String())
		}
	}
	keyFile := filepath.Join(f.TempDir(), "admin.pem")
	f.check(f.adminKey.Save(keyFile))
	f.runCommand(0, "", "profile", "set", "test", "--dev", f.getPath("dev.json"))
	return f.runCommand(0, expectedText, append(arguments, "--profile", "test", "--key", keyFile, "--business", business)...)
}

// exportHistory returns the path of a new export of the business in shard.
func (f *fixture) exportHistory(shard int) string {
	f.Helper()
	path := filepath.Join(f.TempDir(), "history.jsonl")
	f.runAdminCommand(f.businesses[shard], "Wrote", "audit", "export", "--output", path)
	return path
}

func (f *fixture) formatAuditArguments(command string, arguments ...string) []string {
	return slices.Concat([]string{"audit", command, "--manifest", f.Description().ManifestFile}, arguments)
}

func TestAuditExportUnderLoad(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodesPerOperator: 2})
	basePayee, policy := must(api.ParseAddress("0x000000000000000000000000000000000000dEaD")), f.newWalletPolicy(1)
	policy.Payees = []api.Address{basePayee}
	must(f.admin.CreateWallets(t.Context(), f.businesses[0], []api.NewWallet{{ID: "base", Chain: api.ChainBase, Policy: policy}}))
	baseWallet := must(f.agent.OpenWallet(t.Context(), f.businesses[0], "base"))
	intent := api.Intent{Asset: api.AssetUSDC, Payee: basePayee, Amount: api.Dollar}
	must(baseWallet.Pay(t.Context(), "on-base", intent, f.agent.NewBaseAuthorizationBuilder(time.Minute)))
	f.payMany(2 * shardCount)
	stopLoad := f.startLoad()
	for _, index := range []int{4, 5, 9, 10} {
		f.waitForStatus(index, "holds a voter", holdsVoter)
	}
	for _, index := range []int{5, 10} {
		f.check(f.Kill(index))
	}
	path := f.exportHistory(0)
	stopLoad()

	eventsPath := f.getPath("events.jsonl")
	f.runCommand(0, "The export is valid", f.formatAuditArguments("verify", "--events", eventsPath, path)...)
	events := must(os.ReadFile(eventsPath))
	for number := 1; number <= 2*shardCount; number++ {
		if isListed := bytes.Contains(events, fmt.Appendf(nil, `"order-%d"`, number)); isListed != (number%shardCount == 0) {
			t.Errorf("order-%d is listed: %v; expected only the business's own payments", number, isListed)
		}
	}
	if !bytes.Contains(events, []byte(`"on-base"`)) {
		t.Error("the payment on Base is missing")
	}
	export := must(os.ReadFile(path))
	f.check(os.WriteFile(path, export[:1+bytes.LastIndexByte(export[:len(export)-1], '\n')], 0o600))
	f.runCommand(1, "but the operators signed for", f.formatAuditArguments("verify", "--events", eventsPath+".new", path)...)
	if _, err := os.Stat(eventsPath + ".new"); err == nil {
		t.Error("an invalid export produced an events file")
	}
}

func TestAuditReplayOfArchive(t *testing.T) {
	f := startFixture(t, devcluster.Options{EditConfig: enableArchiving})
	f.payMany(2 * shardCount)
	earlier := f.exportHistory(1)
	f.payMany(shardCount)
	f.checkPayments()
	f.waitUntilArchived()
	f.check(f.Stop(1))
	f.payMany(shardCount)
	later, directory := f.exportHistory(1), f.nodes[0].DataDir+"-archive"

	f.runCommand(0, "Shard 3:", f.formatAuditArguments("replay", directory)...)
	f.runCommand(0, `"sealed_payments":3`, f.formatAuditArguments("replay", "--json", directory)...)
	f.runCommand(0, "the export's first 4 events", f.formatAuditArguments("replay", "--export", earlier, directory)...)
	f.runCommand(1, "only the first 5 of the export's 6 events", f.formatAuditArguments("replay", "--export", later, directory)...)
	f.runCommand(0, "the export's first 5 events, of 6", f.formatAuditArguments("replay", "--accept-prefix", "--export", later, directory)...)
	f.runCommand(1, "holds no archive file", f.formatAuditArguments("replay", t.TempDir())...)

	first := must(filepath.Glob(filepath.Join(directory, "shard-00001-*")))[0]
	data := must(os.ReadFile(first))
	data[len(data)-1] ^= 1
	f.check(os.WriteFile(first, data, 0o600))
	f.runCommand(1, "shard 1: ", f.formatAuditArguments("replay", directory)...)
}

func TestAuditReplayNamesADiscardedStartAndChecksTheOtherShards(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.payMany(2 * shardCount)
	f.waitUntilApplied()
	f.check(f.Stop(1))
	f.damageLogEntry(1, "order-1")
	f.runRecoveryStep(0, "discarding the damaged start", "inspect", 1, "--output", f.getPath("report.json"))
	f.repairStore(1)
	directory, configFile := f.getPath("archive"), f.nodes[0].ConfigFile
	settings := fmt.Appendf(nil, "archive_dir = %q\nlog_retention = \"1s\"\n", directory)
	f.check(os.WriteFile(configFile, append(settings, must(os.ReadFile(configFile))...), 0o600))
	f.startNodes(1)
	f.waitUntil("each shard has an archive", func() bool {
		return !slices.ContainsFunc([]int{0, 1, 2, 3}, func(shard int) bool {
			return must(filepath.Glob(filepath.Join(directory, fmt.Sprintf("shard-%05d-*.archive", shard)))) == nil
		})
	})
	f.check(f.Stop(1))
	for _, expectedText := range []string{"Shard 3:", "shard 1: no archive holds entries 1 to ", "1 of 4 shards: shard 1: "} {
		f.runCommand(1, expectedText, f.formatAuditArguments("replay", directory)...)
	}
}
