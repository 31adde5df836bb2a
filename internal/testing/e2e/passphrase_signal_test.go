package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cuvane/cuvane/internal/dev/devcluster"
)

func TestSignalEndsAStartThatWaitsForThePassphraseCommand(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.check(f.Stop(1))
	configFile, marker := f.nodes[0].ConfigFile, filepath.Join(t.TempDir(), "started")
	setting := `passphrase_command = ["sh", "-c", "touch $0; exec sleep 3600", "` + marker + "\"]\n"
	f.check(os.WriteFile(configFile, append([]byte(setting), must(os.ReadFile(configFile))...), 0o600))
	var output strings.Builder
	process := exec.CommandContext(t.Context(), f.binary, "node", "--config", configFile)
	process.Stderr = &output
	f.check(process.Start())
	f.waitUntil("the command runs", func() bool {
		_, err := os.Stat(marker)
		return err == nil
	})
	f.check(process.Process.Signal(syscall.SIGTERM))
	if _ = process.Wait(); !strings.Contains(output.String(), "terminated signal received") {
		t.Errorf("the output is %q, expected the signal as the cause", output.String())
	}
}
