package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"go/build"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestPackageImportsNothingFromThisModule(t *testing.T) {
	module := strings.TrimSpace(string(must(exec.Command("go", "list", "-m").Output())))
	self := must(build.ImportDir(".", 0))
	for _, path := range slices.Concat(self.Imports, self.TestImports, self.XTestImports) {
		if strings.HasPrefix(path, module) {
			t.Errorf("the package imports %s", path)
		}
	}
}

func TestSchedulesAreWellFormed(t *testing.T) {
	for _, entry := range must(os.ReadDir("schedules")) {
		loaded, _, err := loadSchedule(filepath.Join("schedules", entry.Name()))
		if err != nil {
			t.Fatal(err)
		}
		marks, previous := "", 0.0
		for _, s := range loaded.Steps {
			if s.At < previous || s.At >= float64(loaded.Seconds) {
				t.Errorf("%s: step %+v is out of order or after the traffic", entry.Name(), s)
			}
			marks, previous = marks+s.Outage, s.At
		}
		if strings.ReplaceAll(marks, "startend", "") != "" {
			t.Errorf("%s: the outage marks %q do not alternate", entry.Name(), marks)
		}
	}
}

func TestClientHedgesRetriesAndRecordsLateAnswers(t *testing.T) {
	var requestCount atomic.Int32
	release := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		switch requestCount.Add(1) {
		case 1:
			<-release
			w.WriteHeader(http.StatusConflict)
		case 2:
			w.WriteHeader(http.StatusTooManyRequests)
		case 3:
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		_, _ = w.Write([]byte("{}"))
	}))
	defer server.Close()
	var output bytes.Buffer
	c := &client{transport: &http.Transport{}, links: newLinks(2, 1), output: recordWriter{buffer: bufio.NewWriter(&output)}, header: header{
		Start: time.Now(), Plan: plan{RetryDelayMillis: 1}, Manifest: manifest{ShardCount: 1}, Nodes: []node{{1, server.URL}, {2, server.URL}},
	}}
	c.routing.Store(&clusterInfo{Leaders: []int{-1}})
	c.startingCalls = make(chan struct{}, 1)

	answer := c.sendSigned(call{Kind: getBusiness, Business: "acme"})
	close(release)
	c.unwritten.Wait()
	must(0, c.output.buffer.Flush())

	var line recordLine
	must(0, json.Unmarshal(output.Bytes(), &line))
	var statuses []int
	for _, a := range line.Call.Attempts {
		statuses = append(statuses, a.Status)
	}
	slices.Sort(statuses)
	if expected := []int{200, 409, 429, 503}; answer.Status != 200 || !slices.Equal(statuses, expected) {
		t.Errorf("got answer %d and attempts %v, expected 200 and %v", answer.Status, statuses, expected)
	}
}

func TestClientRecordsARedirectWithoutFollowingIt(t *testing.T) {
	server := httptest.NewServer(http.RedirectHandler("/other", http.StatusTemporaryRedirect))
	defer server.Close()
	c := &client{transport: &http.Transport{}, header: header{Nodes: []node{{1, server.URL}}}}
	var result attempt
	err := c.exchangeMessages(&call{Kind: getBusiness, Business: "acme"}, &result)
	if result.Status != http.StatusTemporaryRedirect {
		t.Errorf("got status %d and error %v, expected 307", result.Status, err)
	}
}

func TestDevelopmentClusterKeepsItsPromises(t *testing.T) {
	if testing.Short() {
		t.Skip("the test builds and starts a cluster")
	}
	directory := t.TempDir()
	if output, err := exec.Command("go", "build", "-o", directory, "../../../cmd/cuvane").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	cluster := exec.Command(filepath.Join(directory, "cuvane"), "dev", "--dir", filepath.Join(directory, "dev"), "--shards", "2")
	cluster.Stderr = t.Output()
	must(0, cluster.Start())
	defer func() {
		_ = cluster.Process.Signal(os.Interrupt)
		_ = cluster.Wait()
	}()
	clusterFile := filepath.Join(directory, "dev", "dev.json")
	for deadline := time.Now().Add(2 * time.Minute); readJSONFile(clusterFile, &struct{}{}) != nil; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("cuvane dev did not write %s", clusterFile)
		}
	}

	t.Run("payments only", func(t *testing.T) { checkShortRun(t, clusterFile, header{Seed: 2}, true) })
	t.Run("all operations", func(t *testing.T) { checkShortRun(t, clusterFile, header{Seed: 1}, false) })
	t.Run("multiplexed", func(t *testing.T) { checkShortRun(t, clusterFile, header{Seed: 3, Multiplexed: true}, false) })
}

func checkShortRun(t *testing.T, clusterFile string, run header, isPaymentsOnly bool) {
	run.Start = time.Now().Add(time.Second)
	var err error
	if run.Schedule, run.Plan, err = loadSchedule("testdata/schedule.json"); err != nil {
		t.Fatal(err)
	}
	run.Plan.Traffic = slices.DeleteFunc(run.Plan.Traffic, func(s stream) bool { return isPaymentsOnly && s.Operation != "pay" })
	var output bytes.Buffer
	if err := recordRun(clusterFile, run, &output); err != nil {
		t.Fatal(err)
	}
	if _, err := readRecord(bytes.NewReader(output.Bytes()[:bytes.LastIndex(output.Bytes(), []byte(`{"statuses"`))])); err == nil {
		t.Error("readRecord accepted a record without its last line")
	}
	recorded := must(readRecord(&output))
	// On a slow machine, freezes can rightly refuse all other payments, but none reaches the business of a last_cent.
	for chain := range run.Plan.WalletCounts {
		if !isPaymentsOnly && !slices.ContainsFunc(recorded.calls, func(c *call) bool {
			return strings.Contains(c.Business, "last_cent") && bytes.Contains(c.Body, []byte(`"chain":"`+chain))
		}) {
			t.Errorf("seed %d starts no last_cent on %s", run.Seed, chain)
		}
	}
	violations := must(checkRecord(recorded, nil)).Violations
	delete(violations, "P5.slow") // Latency on a shared test machine says nothing about the product.
	if len(violations) > 0 {
		t.Errorf("unexpected violations: %s", encodeJSON(violations))
	}
}
