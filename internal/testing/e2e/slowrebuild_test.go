package e2e

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/testing/bench/faults"
)

// enlargeState adds about 300 KB to the state of shard 0 for each business.
func (f *fixture) enlargeState(businessCount int) {
	for number := range businessCount {
		payees := slices.Repeat([]api.Address{payee}, api.MaxPayees)
		for i := range payees {
			must(rand.Read(payees[i].Bytes[:]))
		}
		business, policy := f.findBusinessID(fmt.Sprint("large-", number, "-"), 0), api.BusinessPolicy{Version: 1, Admins: []api.Key{f.adminKey.Public()}, AdminQuorum: 1}
		must(f.platform.CreateNewBusiness(f.Context(), business, policy))
		policy.Version, policy.PayeeLists = 2, map[string][]api.Address{"large": payees}
		must(f.admin.PutBusiness(f.Context(), business, policy))
	}
}

// Node 5 receives one chunk of 1 MiB in each round trip of 500 ms, while the others archive all that is a second old.
func TestRebuildOutlastsTheRetentionOfTheLog(t *testing.T) {
	network := faults.NewNetwork()
	t.Cleanup(network.Close)
	f := startFixture(t, devcluster.Options{EditConfig: func(id cluster.NodeID, settings *config.Node) {
		enableArchiving(id, settings)
		settings.MinFreePercent = 100
		for i, peer := range settings.Peers {
			settings.Peers[i].Address, settings.Peers[i].IsPinned = must(network.AddProxy(id, peer.GetID(), peer.Address)), true
		}
	}})
	f.enlargeState(64)
	f.waitUntilArchived()
	rebuilt, stopLoad := f.nodes[4], f.startLoad()
	f.wipeNode(5)
	network.SetDelay(rebuilt.GetID(), 500*time.Millisecond)
	f.check(f.Restart(5))

	pattern := regexp.MustCompile(`installed a checkpoint.* shard=0 index=(\d+)`)
	listInstallations := func() [][]string {
		return pattern.FindAllStringSubmatch(string(must(os.ReadFile(rebuilt.LogFile))), -1)
	}
	f.waitUntil("node 5 has installed the checkpoint of shard 0", func() bool { return len(listInstallations()) > 0 })
	checkpointIndex := must(strconv.ParseFloat(listInstallations()[0][1], 64))
	for index := 1; index <= 4; index++ {
		if archivedIndex := f.scrapeMetrics(index)["cuvane_shard_archived_index"].GetMetric()[0].GetGauge().GetValue(); archivedIndex <= checkpointIndex {
			t.Fatalf("node %d has archived up to index %v, expected more than the checkpoint's %v", index, archivedIndex, checkpointIndex)
		}
	}
	network.SetDelay(rebuilt.GetID(), 0)
	f.waitForStatus(5, "is ready", func(status *api.NodeStatus) bool { return status.IsReady })
	stopLoad()
	if copies := must(filepath.Glob(filepath.Join(rebuilt.DataDir, "set-aside-*"))); len(listInstallations()) != 1 || len(copies) != 0 {
		t.Errorf("node 5 has installed %v and kept the copies %v, expected one checkpoint and no copy", listInstallations(), copies)
	}
	f.checkWithOnly(3, 4, 5)
}

func TestThreeOperatorsCatchUpFromArchivesOnLowDisks(t *testing.T) {
	f := startArchivingFixture(t, 100)
	f.check(f.Kill(5))
	f.payMany(2 * shardCount)
	f.waitForLogs("cuvane_shard_archived_index", 4)
	f.check(f.Kill(1))
	f.check(f.Kill(2))
	f.startNodes(5)
	f.payMany(shardCount)
	f.checkPayments()
}
