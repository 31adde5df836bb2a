package cli_test

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/devclustertest"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

const lostLine = `{"wallet": "travel", "request_id": "lost", "payee": "` + solanaPayee + `", "amount": "9"}`

// forgeEarlierList claims that an earlier release has counted lostLine.
func forgeEarlierList(response *http.Response, body string) string {
	if response.Request.URL.Query().Get("kind") != string(api.ChangeReconciliation) {
		return body
	}
	var line api.LostPayment
	must(0, api.Decode([]byte(lostLine), &line))
	list := &api.Reconciliation{PolicyVersion: 1, Payments: []api.LostPayment{line}}
	return string(must(api.Encode(api.Page[api.Change]{Items: []api.Change{{Kind: api.ChangeReconciliation, Reconciliation: list}}})))
}

// forgeChanges returns a forgery that edits each page of stored changes.
func forgeChanges(edit func([]api.AuditRecord) []api.AuditRecord) *forgery {
	return new(forgery(func(response *http.Response, body string) string {
		if !strings.HasSuffix(response.Request.URL.Path, "/audit/changes") {
			return body
		}
		var page api.AuditChanges
		must(0, api.Decode([]byte(body), &page))
		page.Changes = edit(page.Changes)
		return string(must(api.Encode(page)))
	}))
}

// The proxies stand for a dishonest leader, which answers all reads and cannot forge the other operators' attestations.
func TestForgedHistoryLowersNoOffset(t *testing.T) {
	slowtest.SkipIfShort(t)
	binary := devclustertest.BuildBinary(t)
	cluster := must(devcluster.Start(t.Context(), devcluster.Options{Directory: t.TempDir(), Binary: binary, ShardCount: 1}))
	defer cluster.Close()
	var forge atomic.Pointer[forgery]
	proxyURL, caFile := startForgingProxies(t, cluster, &forge, len(cluster.Description().Nodes))
	runCommand, path := newCommandRunner(t, binary), filepath.Join(t.TempDir(), "lost.jsonl")
	must(0, os.WriteFile(path, []byte(lostLine), 0o600))
	runCommand(0, "key generate admin agent")
	runCommand(0, "profile set dev --key admin --business acme", "--url", proxyURL, "--ca-file", caFile,
		"--cluster-id", cluster.Description().ClusterID.String(), "--platform-key", cluster.Description().PlatformKeyFile)
	runCommand(0, "business create acme --admin admin")
	runCommand(0, "wallet create travel --agent agent --per-payment-limit 10 --daily-cap 10 --payee", solanaPayee)
	runCommand(0, "freeze --all")

	const reconcile = "business reconcile --yes --allow-missing-transactions"
	expectSigned := func(amount string) {
		t.Helper()
		expectMatch(t, runCommand(0, "budget travel --json"), `"signed": ?"`+regexp.QuoteMeta(amount))
	}
	forge.Store(new(forgery(forgeEarlierList)))
	runCommand(0, reconcile+" --trust-one-node", path)
	expectSigned("0.00")
	runCommand(0, reconcile, path)
	expectSigned("9.00")

	// Without the latest list, the first one would seem to be in effect.
	forge.Store(forgeChanges(func(changes []api.AuditRecord) []api.AuditRecord { return changes[1:] }))
	expectMatch(t, runCommand(6, reconcile, path), "could not verify the business's history(?s:.*)the latest change is event")
}
