package e2e

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/dev/devcluster"
)

func TestKilledCommandHasStoredTheRecoveryTime(t *testing.T) {
	f, all := startFixture(t, devcluster.Options{}), []int{1, 2, 3, 4, 5}
	f.waitUntilApplied()
	for _, index := range all {
		f.check(f.Stop(index))
		f.check(os.Remove(f.nodes[index-1].AnchorFile))
	}
	approvals := f.approveRecovery("continue from the log", all...)
	for _, index := range all {
		f.runRecoveryStep(0, "", "apply", index, approvals...)
	}
	f.startNodes(all...)
	keyFile := f.getPath("admin.pem")
	f.check(f.adminKey.Save(keyFile))
	f.runCommand(0, "", "profile", "set", "test", "--dev", f.getPath("dev.json"))

	command := exec.CommandContext(t.Context(), f.binary, "events", "--follow", "--json", "--profile", "test", "--key", keyFile, "--business", f.businesses[0])
	command.Env = append(os.Environ(), "CUVANE_CONFIG_DIR="+f.getPath("cli"))
	output := bufio.NewReader(must(command.StdoutPipe()))
	f.check(command.Start())
	must(output.ReadString('\n'))
	f.check(command.Process.Kill())
	_ = command.Wait()
	if profile := string(must(os.ReadFile(f.getPath("cli/profiles/test.json")))); !strings.Contains(profile, "recovery_times") {
		t.Errorf("the profile has no recovery_times: %s", profile)
	}
}
