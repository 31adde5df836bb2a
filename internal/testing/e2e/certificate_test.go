package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage/certificates"
)

const certifiedText, uncertifiedText = "verified the entries after its certificate", "verifying all history"

func TestBackupAndRecoveryStartFromCertificates(t *testing.T) {
	f, all := startFixture(t, devcluster.Options{EditConfig: func(id cluster.NodeID, settings *config.Node) {
		enableArchiving(id, settings)
		settings.CertificateInterval = "1s"
	}}), []int{1, 2, 3, 4, 5}
	f.payMany(20)
	f.checkPayments()
	f.waitUntilArchived()
	runBackup := func(flag string) string {
		return f.runCommand(0, importableBackupText, "operator", "backup", "--config", f.nodes[4].ConfigFile, f.getPath("backups"), flag)
	}
	isCertified := func() bool { return strings.Count(runBackup("--verify"), certifiedText) == shardCount }
	// The short retention can remove the entries of a change of leader before the next certificate.
	for isStopped := false; !isStopped; {
		f.waitUntil("each shard of a backup is verified from its certificate", isCertified)
		f.check(f.Stop(5))
		if isStopped = isCertified(); !isStopped {
			f.startNodes(5)
		}
	}
	if output := runBackup("--verify-all"); strings.Contains(output, certifiedText) || strings.Contains(output, "a sample") {
		t.Errorf("--verify-all printed %q, expected no use of a certificate or an earlier backup", output)
	}
	if output := runBackup("--verify"); !strings.Contains(output, "a sample") {
		t.Errorf("--verify printed %q, expected it to skip the previous backup's files", output)
	}

	for _, index := range all[:4] {
		f.wipeNode(index)
		f.check(os.Remove(f.nodes[index-1].AnchorFile))
	}
	source, withoutCertificates := f.nodes[4].DataDir, f.getPath("copy")
	approvals := f.approveRecovery("continue from", 5)
	f.runRecoveryStep(0, certifiedText, "apply", 5, approvals...)
	f.check(errors.Join(os.CopyFS(withoutCertificates, os.DirFS(source)), os.RemoveAll(filepath.Join(withoutCertificates, certificates.DirectoryName))))
	f.runRecoveryStep(0, uncertifiedText, "apply", 1, append([]string{"--copy-from", withoutCertificates}, approvals...)...)
	f.runRecoveryStep(0, uncertifiedText, "apply", 2, append([]string{"--verify-all", "--copy-from", source}, approvals...)...)
	for _, index := range []int{3, 4} {
		f.runRecoveryStep(0, certifiedText, "apply", index, append([]string{"--copy-from", source}, approvals...)...)
	}
	f.startNodes(all...)
	f.reconcileBusinesses()
	f.checkPayments()
}
