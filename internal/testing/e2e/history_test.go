package e2e

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage/objectstore"
)

// fillSegment gives shard more than a segment of events, in a new business. It returns a function that appends a log entry.
func (f *fixture) fillSegment(shard cluster.Shard) (appendEntry func()) {
	manifest, source := must(config.LoadManifest(f.getPath("manifest.json"))), rand.NewChaCha8([32]byte{})
	business := "padding"
	for manifest.LocateShard(business) != shard {
		business += "x"
	}
	policy := api.BusinessPolicy{Version: 1, Admins: []api.Key{f.adminKey.Public()}, AdminQuorum: 1}
	must(f.platform.CreateNewBusiness(f.Context(), business, policy))
	editPolicy := func(payees []api.Address) {
		policy.Version, policy.PayeeLists = policy.Version+1, map[string][]api.Address{"padding": payees}
		must(f.admin.PutBusiness(f.Context(), business, policy))
	}
	for range 1 + history.StandardLimits.SegmentSize/(api.MaxPayees*len(payee.Bytes)) {
		payees := slices.Repeat([]api.Address{payee}, api.MaxPayees)
		for i := range payees {
			must(source.Read(payees[i].Bytes[:]))
		}
		editPolicy(payees)
	}
	return func() { editPolicy([]api.Address{payee}) }
}

// listSegments returns a node's object store and its segments. The store also holds the applied approvals of recoveries.
func (f *fixture) listSegments(index int) (store objectstore.Store, names []string) {
	store = must(objectstore.Open(must(config.Load(f.nodes[index-1].ConfigFile)).GetHistoryURL()))
	f.check(store.List(f.Context(), "", func(name string, _ int64) error {
		if filepath.Ext(name) == ".segment" {
			names = append(names, name)
		}
		return nil
	}))
	slices.Sort(names)
	return store, names
}

// waitForSegments advances log time until all nodes have stored the same segments.
func (f *fixture) waitForSegments(appendEntry func()) {
	deadline := time.Now().Add(2*history.StandardLimits.MinAge + waitTimeout)
	for index := 1; index <= len(f.nodes); {
		_, expected := f.listSegments(1)
		if _, actual := f.listSegments(index); len(actual) > 0 && slices.Equal(actual, expected) {
			index++
			continue
		}
		if time.Now().After(deadline) {
			f.Fatalf("node %d lacks the segments %v", index, expected)
		}
		appendEntry()
		time.Sleep(time.Second)
	}
}

// checkLossOfSegments deletes the segments of one node, and all data of another. Both must get their segments back.
func (f *fixture) checkLossOfSegments(checkAnswers func()) {
	store, names := f.listSegments(2)
	for _, name := range names {
		f.check(store.Delete(f.Context(), name))
	}
	f.check(f.Stop(2))
	f.runCommand(1, "segments are missing or damaged", "operator", "verify", "--config", f.nodes[1].ConfigFile)
	f.wipeNode(3)
	f.startNodes(2, 3)
	checkAnswers()
	f.waitForSegments(func() {})
	f.runCommand(0, "", "operator", "verify", "--config", f.nodes[1].ConfigFile)
}

// The clusters wait for history.Limits.MinAge together.
func TestStoredClustersMoveTheirHistoryToSegments(t *testing.T) {
	t.Parallel()
	var checks []func()
	for _, path := range must(filepath.Glob("testdata/*.zip")) {
		f := restoreCluster(t, path)
		var wallets []storedWallet
		f.check(json.Unmarshal(must(os.ReadFile(f.getPath(answersName))), &wallets))
		f.liftStoredFreezes(wallets)
		f.businesses[0] = wallets[0].Business
		appendEntry := f.fillSegment(must(config.LoadManifest(f.getPath("manifest.json"))).LocateShard(wallets[0].Business))
		expected := must(api.Encode(f.readBusiness(wallets[0].Business)))
		checks = append(checks, func() {
			t.Log("checking", path)
			f.waitForSegments(appendEntry)
			f.check(f.Kill(1)) // It has not flushed the eviction.
			f.startNodes(1)
			if actual := must(api.Encode(f.readBusiness(wallets[0].Business))); !slices.Equal(actual, expected) {
				f.Errorf("the business is %s, expected %s", actual, expected)
			}
			f.checkLossOfSegments(func() {
				for _, stored := range wallets {
					f.checkStoredWallet(stored, "new")
				}
				f.runCommand(0, "The export is valid", f.formatAuditArguments("verify", f.exportHistory(0))...)
			})
		})
	}
	for _, check := range checks {
		check()
	}
}
