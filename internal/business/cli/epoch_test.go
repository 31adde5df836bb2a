package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/audit"
	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/devclustertest"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/keyfile"
)

func TestProfilePinsNewestManifest(t *testing.T) {
	binary, directory := devclustertest.BuildBinary(t), t.TempDir()
	options := devcluster.Options{Directory: directory, Binary: binary, ShardCount: 1}
	cluster := must(devcluster.Start(t.Context(), options))
	defer func() { cluster.Close() }()
	description := cluster.Description()
	first := &clustertest.Epoch{PlatformKey: []byte(must(client.LoadKey(description.PlatformKeyFile)))}
	var nodes []*config.Node
	for i, node := range description.Nodes {
		nodes = append(nodes, must(config.Load(node.ConfigFile)))
		manifest, keys, err := nodes[i].LoadCredentials()
		first.Manifest, first.Identities[i] = manifest, must(keys, err).Identity
	}
	runCommand := newCommandRunner(t, binary)
	expectNoPin := func() {
		t.Helper()
		if output := runCommand(0, "profile list --json"); strings.Contains(output, "manifest_hash") {
			t.Errorf("the profile is %s, expected no manifest_hash", output)
		}
	}
	runCommand(0, "key generate admin")
	runCommand(0, "profile set dev --key admin --business acme --dev", filepath.Join(directory, "dev.json"))
	runCommand(0, "business create acme --admin admin")
	expectNoPin()

	second, competitor := first.DraftSuccessor("rrrrr"), first.DraftSuccessor("rrrcc")
	cluster.Close()
	for i, settings := range nodes {
		_, keys, err := settings.LoadCredentials()
		rotated := &keyfile.Keys{Operator: must(keys, err).Operator, Identity: second.Identities[i], DecryptionKey: [32]byte(second.Identities[i].Seed())}
		second.Manifest.Operators[i] = rotated.DerivePublicKeys("rotated")
		must(0, keyfile.Create(settings.KeyFile+".2", "", rotated))
	}
	must(0, nodes[0].SaveManifestChain(second.BuildChain()))
	cluster = must(devcluster.Start(t.Context(), options))
	runCommand(0, "wallet list")
	expectMatch(t, runCommand(0, "profile list --json"), fmt.Sprintf(`"manifest_hash":"%s"`, second.Manifest.ComputeHash()))

	runCommand(0, "profile set dev --manifest-hash", competitor.Manifest.ComputeHash().String())
	expectMatch(t, runCommand(9, "wallet list"), "lacks the pinned manifest.*--manifest-hash")
	runCommand(0, "profile set dev --manifest-hash", second.Manifest.ComputeHash().String())
	runCommand(0, "wallet list")
	runCommand(0, "profile set dev --manifest-hash", "")
	expectNoPin()
	runCommand(0, "wallet list")
	runCommand(0, "profile set dev --cluster-id", api.Hash{1}.String())
	expectNoPin()
}

// Competing successors have the same cluster ID, so only the manifest's hash identifies an export's signers.
func TestAuditVerifyPrintsHashOfLaterManifest(t *testing.T) {
	first, directory := clustertest.NewFirstEpoch(), t.TempDir()
	second, clusterID := first.DraftSuccessor("rrrcn"), first.Manifest.ComputeHash()
	head := api.AuditHead{Hash: record.StartEventChain(first.Manifest.ComputeClusterID(), "acme")}
	exportPath, manifestPath := filepath.Join(directory, "history.jsonl"), filepath.Join(directory, "manifest.json")
	must(0, os.WriteFile(exportPath, must(api.Encode(audit.Header{
		Format: "cuvane-audit-v3", ClusterID: clusterID, Business: "acme", Head: head, Chain: new(second.EncodeChain()),
		Attestations: second.SignStatement(api.AppendAuditStatement(nil, clusterID, "acme", head), 1, 2, 3),
	})), 0o600))
	runCommand := newCommandRunner(t, devclustertest.BuildBinary(t))
	for _, pinned := range []*clustertest.Epoch{first, second} {
		must(0, os.WriteFile(manifestPath, pinned.Manifest.Encode(), 0o600))
		expectMatch(t, runCommand(0, "audit verify --manifest", manifestPath, exportPath), second.Manifest.ComputeHash().String()+".*Confirm that hash")
	}
}
