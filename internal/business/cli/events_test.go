package cli_test

import (
	"bufio"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/devclustertest"
)

func TestEventsEndsWhileEventsArrive(t *testing.T) {
	runCommand, forge, binary := startProxiedBusiness(t)
	const createWallet = "wallet create --agent agent --per-payment-limit 5 --daily-cap 10 "
	runCommand(0, createWallet+"early")

	// Each page has one event, and another is recorded before the next page.
	const maxPageCount = 5
	var pageCount atomic.Int32
	forge.Store(new(forgery(func(response *http.Response, body string) string {
		var page api.Page[api.Event]
		if !strings.HasSuffix(response.Request.URL.Path, "/events") || api.Decode([]byte(body), &page) != nil || len(page.Items) == 0 {
			return body
		}
		if count := pageCount.Add(1); count <= maxPageCount {
			if output, err := exec.CommandContext(t.Context(), binary, strings.Fields(fmt.Sprint(createWallet, "late-", count))...).CombinedOutput(); err != nil {
				t.Errorf("create a wallet: %v: %s", err, output)
			}
		}
		page.Items, page.NextCursor = page.Items[:1], fmt.Sprint(page.Items[0].Sequence)
		return string(must(api.Encode(page)))
	})))
	cursorFile := filepath.Join(t.TempDir(), "cursor")
	readEvents := func() string {
		output := must(os.Create(filepath.Join(t.TempDir(), "events")))
		command := exec.CommandContext(t.Context(), binary, "events", "--cursor-file", cursorFile)
		command.Stdout = output
		must(0, errors.Join(command.Run(), output.Close()))
		return string(must(os.ReadFile(output.Name())))
	}
	expectMatch(t, runCommand(1, "events --cursor-file", cursorFile), "still in the pipe")
	if output := readEvents(); !strings.Contains(output, "early") || strings.Contains(output, "late-") {
		t.Errorf("got\n%sexpected only the events before the command's start", output)
	}
	forge.Store(nil)
	expectMatch(t, readEvents(), `^3 .*late-1\n`)
}

func TestEventsFollowStartsDuringAnOutage(t *testing.T) {
	binary, directory := devclustertest.BuildBinary(t), t.TempDir()
	cluster := must(devcluster.Start(t.Context(), devcluster.Options{Directory: directory, Binary: binary, ShardCount: 1}))
	defer cluster.Close()
	runCommand := newCommandRunner(t, binary)
	runCommand(0, "key generate admin")
	runCommand(0, "profile set dev --key admin --business acme --dev", filepath.Join(directory, "dev.json"))
	runCommand(0, "business create acme --admin admin")
	must(0, errors.Join(cluster.Stop(1), cluster.Stop(2), cluster.Stop(3), cluster.Stop(4), cluster.Stop(5)))
	runCommand(9, "events --timeout 1s")

	command := exec.CommandContext(t.Context(), binary, "events", "--follow", "--json", "--timeout", "2s")
	output, messages := bufio.NewReader(must(command.StdoutPipe())), bufio.NewReader(must(command.StderrPipe()))
	must(0, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	expectMatch(t, must(messages.ReadString('\n')), "the stream starts once it answers")
	must(0, errors.Join(cluster.Restart(1), cluster.Restart(2), cluster.Restart(3), cluster.Restart(4), cluster.Restart(5)))
	expectMatch(t, must(output.ReadString('\n')), `"sequence":1,`)
}
