package node

import (
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/config"
)

func TestAppliedEpochTimesAreTheLatestOfTheOwnCluster(t *testing.T) {
	settings := &config.Node{KeyFile: filepath.Join(t.TempDir(), "operator.key"), AnchorFile: filepath.Join(t.TempDir(), "anchor")}
	own, logger := cluster.ID{1}, slog.New(slog.DiscardHandler)
	writeApproval := func(path string, clusterID cluster.ID, plans string) {
		if err := os.WriteFile(path, fmt.Appendf(nil, `{"cluster_id":"%s","plans":[%s]}`, api.Hash(clusterID), plans), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	writeApproval(settings.KeyFile+".applied-1.json", own, `{"shard":0,"time":20}`)
	writeApproval(settings.AnchorFile+".applied-2.json", own, `{"shard":0,"time":10},{"shard":2,"time":11}`)
	writeApproval(settings.KeyFile+".applied-3.json", cluster.ID{2}, `{"shard":1,"time":30}`)
	writeApproval(settings.KeyFile+".approved-4.json", own, `{"shard":0,"time":40}`)
	expected := map[cluster.Shard]uint64{0: 20, 2: 11}
	if actual, err := loadAppliedEpochTimes(settings, own, logger); err != nil || !maps.Equal(actual, expected) {
		t.Errorf("loadAppliedEpochTimes = %v, %v, expected %v", actual, err, expected)
	}
	for _, plans := range []string{"", "{", `{"time":-1}`} {
		path := settings.KeyFile + ".applied-5.json"
		writeApproval(path, own, plans)
		if _, err := loadAppliedEpochTimes(settings, own, logger); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("plans %q gave error %v, expected one with %q", plans, err, path)
		}
	}
}
