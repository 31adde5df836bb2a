package e2e

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node"
	"github.com/cuvane/cuvane/internal/node/config"
)

// data_dir is first an empty mount point, and then another node's volume.
func TestOfflineCommandsKeepTheAnchorOfUnmountedData(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.stopNodes(1, 2, 3)
	approvals := f.approveRecovery("continue from the log of node", 1)
	own, volume := f.nodes[0], f.getPath("volume")
	anchor := must(os.ReadFile(own.AnchorFile))
	applyWithCopy := append([]string{"--copy-from", f.nodes[2].DataDir}, approvals...)
	expectRefusals := func(cause string) {
		f.runCommand(1, cause, "operator", "vouch", "--config", own.ConfigFile)
		f.runRecoveryStep(1, cause, "inspect", 1, "--output", f.getPath("unused.json"))
		f.runRecoveryStep(1, cause, "apply", 1, approvals...)
		f.runRecoveryStep(1, cause, "apply", 1, applyWithCopy...)
		if err := node.Bootstrap(must(config.Load(own.ConfigFile))); err == nil || !bytes.Equal(must(os.ReadFile(own.AnchorFile)), anchor) {
			t.Fatalf("Bootstrap = %v, expected an error and an unchanged anchor", err)
		}
		f.check(os.RemoveAll(own.DataDir))
	}
	f.check(os.Rename(own.DataDir, volume))
	expectRefusals("mount its volume")
	f.check(os.Rename(f.nodes[1].DataDir, own.DataDir))
	expectRefusals("but the anchor has")

	// A backup has no anchor, and must get none before it is mounted.
	f.check(os.Remove(own.AnchorFile))
	f.runRecoveryStep(0, "with 0 logs", "inspect", 1, "--output", f.getPath("report.json"))
	f.runRecoveryStep(1, "has no log of it", "apply", 1, approvals...)
	f.check(errors.Join(os.RemoveAll(own.DataDir), os.Rename(volume, own.DataDir)))
	f.runRecoveryStep(0, "with 4 logs", "inspect", 1, "--output", f.getPath("report.json"))
}
