package cli_test

import (
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/devclustertest"
)

func TestDenialCommandsStateTheirEffect(t *testing.T) {
	binary, directory := devclustertest.BuildBinary(t), t.TempDir()
	nodes := must(devcluster.Start(t.Context(), devcluster.Options{Directory: directory, Binary: binary, ShardCount: 2, IsTestnet: true}))
	defer nodes.Close()
	var forge atomic.Pointer[forgery]
	proxyURL, caFile := startForgingProxy(t, nodes, &forge)
	runCommand := newCommandRunner(t, binary)
	runCommand(0, "profile set dev --dev", filepath.Join(directory, "dev.json"))
	runCommand(0, "profile set dev", "--url", proxyURL, "--ca-file", caFile)

	// Shard 1 answers no call. The status is final, so that the test need not wait for a timeout.
	failShard := new(forgery(func(response *http.Response, body string) string {
		if !strings.HasPrefix(response.Request.URL.Path, "/v1/shards/1/") {
			return body
		}
		response.StatusCode = http.StatusBadRequest
		return string(must(api.Encode(api.Problem{Status: response.StatusCode, Code: api.ProblemUnavailable, Detail: "injected"})))
	}))
	forge.Store(failShard)
	runCommand(5, "platform deny-payees set", solanaPayee)
	forge.Store(nil)
	expectMatch(t, runCommand(0, "platform deny-payees list --json"), solanaPayee+`"\],"incomplete_shards":\[1\]`)

	account := api.Address{Chain: api.ChainSolana, Bytes: solana.NewForNetwork(cluster.SolanaDevnet).DeriveAccount(must(api.ParseAddress(solanaPayee)))}.String()
	runCommand(0, "platform deny-payees set", solanaPayee, account)
	for _, payee := range []string{solanaPayee, account} {
		expectMatch(t, runCommand(1, "platform deny-payees remove", payee), account+" is the USDC account of "+solanaPayee)
	}

	// Only shard 1 keeps the owner. Its rejection must precede the removal on shard 0, which would give exit code 5.
	forge.Store(failShard)
	runCommand(5, "platform deny-payees set --yes", account)
	forge.Store(nil)
	expectMatch(t, runCommand(1, "platform deny-payees remove", account), "pass both")
	runCommand(0, "platform deny-payees remove", solanaPayee, account)
}
