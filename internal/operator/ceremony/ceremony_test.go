package ceremony

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/ports"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/keyfile"
	"github.com/cuvane/cuvane/internal/node/keyfile/keyfiletest"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

type testOperator struct {
	Options
	bootstrapCount atomic.Int32
}

// newOperators writes the files of five operators, each of which has only the address of operator 1.
func newOperators(t *testing.T) []*testOperator {
	t.Helper()
	manifest, keys := keyfiletest.NewCluster(1)
	var reservations ports.Reservations
	t.Cleanup(reservations.Release)
	var operators []*testOperator
	for _, operatorKeys := range keys {
		address, err := reservations.ReserveFreeAddress()
		if err != nil {
			t.Fatal(err)
		}
		directory := t.TempDir()
		node := &config.Node{
			NodeNumber: 1, ManifestFile: filepath.Join(directory, "manifest.json"), KeyFile: filepath.Join(directory, "operator.key"),
			PeerListen: address, PeerAddress: address, APIURL: "https://node.example",
		}
		if len(operators) > 0 {
			node.Peers = []config.Peer{{Operator: 1, Node: 1, Address: operators[0].Node.PeerAddress}}
		}
		if err := errors.Join(os.WriteFile(node.ManifestFile, manifest.Encode(), 0o644), keyfile.Create(node.KeyFile, "", operatorKeys)); err != nil {
			t.Fatal(err)
		}
		operator := &testOperator{Options: Options{Node: node, Logger: slog.New(slog.DiscardHandler)}}
		operator.Bootstrap = func(*config.Node) error {
			operator.bootstrapCount.Add(1)
			return nil
		}
		operators = append(operators, operator)
	}
	return operators
}

func (o *testOperator) run(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := Run(ctx, o.Options)
	return err
}

func startOperators(t *testing.T, operators []*testOperator) *errgroup.Group {
	var group errgroup.Group
	for _, operator := range operators {
		group.Go(func() error { return operator.run(t.Context(), time.Minute) })
	}
	return &group
}

// checkCreated checks that there are ten distinct seeds, each known to exactly its three holders.
func checkCreated(t *testing.T, operators []*testOperator) {
	t.Helper()
	actualHolders, expectedHolders := make(map[[32]byte]cluster.OperatorSet), make(map[[32]byte]cluster.OperatorSet)
	for i, operator := range operators {
		_, keys, err := operator.Node.LoadCredentials()
		if err != nil || keys.PendingSeeds != nil || operator.bootstrapCount.Load() != 1 {
			t.Fatalf("operator %d: error = %v, bootstrap count = %d", i+1, err, operator.bootstrapCount.Load())
		}
		for holders, seed := range keys.Seeds {
			actualHolders[seed], expectedHolders[seed] = actualHolders[seed].With(keys.Operator), holders
		}
	}
	for seed, holders := range actualHolders {
		if holders != expectedHolders[seed] {
			t.Errorf("operators %05b hold the seed of %05b", holders, expectedHolders[seed])
		}
	}
	if len(actualHolders) != 10 {
		t.Errorf("seed count = %d, expected 10", len(actualHolders))
	}
}

func TestClusterIsCreatedOnlyOnce(t *testing.T) {
	operators := newOperators(t)
	backup, err := os.ReadFile(operators[0].Node.KeyFile)
	if err := errors.Join(err, startOperators(t, operators).Wait()); err != nil {
		t.Fatal(err)
	}
	checkCreated(t, operators)

	first := operators[0]
	for _, first.SkipPeers = range []bool{false, true} {
		if err := first.run(t.Context(), time.Minute); !errors.Is(err, ErrAlreadyCreated) {
			t.Errorf("second run: error = %v", err)
		}
	}
	if err := os.WriteFile(first.Node.KeyFile, backup, 0o600); err != nil {
		t.Fatal(err)
	}
	for _, first.SkipPeers = range []bool{false, true} {
		if err := first.run(t.Context(), 100*time.Millisecond); err == nil {
			t.Error("a key file from before the ceremony completed it alone")
		}
	}
	if count := first.bootstrapCount.Load(); count != 1 {
		t.Errorf("bootstrap count = %d", count)
	}
}

func TestInterruptedRunCanBeRepeated(t *testing.T) {
	slowtest.SkipIfShort(t)
	operators := newOperators(t)
	others := startOperators(t, operators[:3])
	// Operator 4 has sent its contributions, but cannot finish without operator 5.
	if err := operators[3].run(t.Context(), time.Second); err == nil || !strings.Contains(err.Error(), "5]") {
		t.Errorf("error = %v, expected one that names operator 5", err)
	}
	if err := errors.Join(startOperators(t, operators[3:]).Wait(), others.Wait()); err != nil {
		t.Fatal(err)
	}
	checkCreated(t, operators)
}

func TestFailedBootstrapCanBeRepeated(t *testing.T) {
	operators := newOperators(t)
	others, last := startOperators(t, operators[:4]), operators[4]
	bootstrap, errDiskFull := last.Bootstrap, errors.New("disk is full")
	last.Bootstrap = func(*config.Node) error { return errDiskFull }
	if err := last.run(t.Context(), time.Minute); !errors.Is(err, errDiskFull) {
		t.Fatalf("error = %v", err)
	}
	if _, keys, err := last.Node.LoadCredentials(); err != nil || keys.Seeds != nil || keys.PendingSeeds != nil {
		t.Fatalf("the seeds are stored before the bootstrap: error = %v", err)
	}
	last.Bootstrap = bootstrap
	if err := errors.Join(last.run(t.Context(), time.Minute), others.Wait()); err != nil {
		t.Fatal(err)
	}
	checkCreated(t, operators)
}

// A run that misses the last report leaves such a key file, and so does a backup made during the run.
func TestPendingSeedsAreCompletedWithoutAnotherBootstrap(t *testing.T) {
	operators := newOperators(t)
	if err := startOperators(t, operators).Wait(); err != nil {
		t.Fatal(err)
	}
	last := operators[4]
	_, keys, err := last.Node.LoadCredentials()
	if err != nil {
		t.Fatal(err)
	}
	keys.Seeds, keys.PendingSeeds = nil, keys.Seeds
	if err := errors.Join(os.Remove(last.Node.KeyFile), keyfile.Create(last.Node.KeyFile, "", keys)); err != nil {
		t.Fatal(err)
	}
	if err := last.run(t.Context(), 100*time.Millisecond); err == nil || !strings.Contains(err.Error(), "--skip-peers") {
		t.Fatalf("error = %v, expected one that names --skip-peers", err)
	}
	last.SkipPeers = true
	if err := last.run(t.Context(), time.Minute); err != nil {
		t.Fatal(err)
	}
	checkCreated(t, operators)
}
