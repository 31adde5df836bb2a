package e2e

import (
	"os"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/keyfile"
)

func TestKeyFileFromBeforeTheCeremonyNamesBothRemedies(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.check(f.Stop(1))
	path := must(config.Load(f.nodes[0].ConfigFile)).KeyFile
	keys := must(keyfile.Load(path, ""))
	keys.ClusterID, keys.Seeds = cluster.ID{}, nil
	f.check(os.Remove(path))
	f.check(keyfile.Create(path, "", keys))
	f.runCommand(1, "operator init` first; if the cluster exists, restore", "node", "--config", f.nodes[0].ConfigFile)
}
