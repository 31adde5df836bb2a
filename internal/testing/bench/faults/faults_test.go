package faults

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

var firstNode, secondNode = cluster.NewNodeID(1, 1), cluster.NewNodeID(2, 1)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// connectNodes returns both ends of a connection from firstNode to secondNode.
func connectNodes(t *testing.T) (network *Network, first, second net.Conn) {
	return connectEnds(t, firstNode, Link{})
}

// connectEnds returns both ends of a connection to secondNode.
func connectEnds(t *testing.T, from cluster.NodeID, link Link) (network *Network, first, second net.Conn) {
	network = NewNetwork()
	network.SetLink(from, secondNode, link)
	t.Cleanup(network.Close)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	first = must(net.Dial("tcp", must(network.AddProxy(from, secondNode, listener.Addr().String()))))
	second = must(listener.Accept())
	t.Cleanup(func() { _, _ = first.Close(), second.Close() })
	return network, first, second
}

// exhaustedListener fails its first Accept.
type exhaustedListener struct {
	net.Listener
	hasFailed bool
}

func (l *exhaustedListener) Accept() (net.Conn, error) {
	if !l.hasFailed {
		l.hasFailed = true
		return nil, syscall.EMFILE
	}
	return l.Listener.Accept()
}

func TestProxySurvivesAcceptError(t *testing.T) {
	network := NewNetwork()
	defer network.Close()
	proxy, target := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	defer target.Close()
	network.startProxy(&exhaustedListener{Listener: proxy}, firstNode, secondNode, target.Addr().String())
	source := must(net.Dial("tcp", proxy.Addr().String()))
	defer source.Close()
	_ = target.(*net.TCPListener).SetDeadline(time.Now().Add(30 * time.Second))
	accepted, err := target.Accept()
	if err != nil {
		t.Fatalf("the proxy forwarded no connection: %v", err)
	}
	_ = accepted.Close()
}

func requireSilence(t *testing.T, conn net.Conn) {
	t.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	if size, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes with error %v, expected nothing", size, err)
	}
	_ = conn.SetReadDeadline(time.Time{})
}

func TestPartitionIsSilentUntilItHeals(t *testing.T) {
	network, first, second := connectNodes(t)
	network.Partition([]cluster.NodeID{secondNode})
	must(first.Write([]byte("request")))
	_ = first.Close()
	requireSilence(t, second)
	network.Partition([]cluster.NodeID{firstNode, secondNode})
	if data := string(must(io.ReadAll(second))); data != "request" {
		t.Errorf("received %q, expected the request", data)
	}
}

func TestCutRouteLeavesTheOtherDirection(t *testing.T) {
	network, first, second := connectNodes(t)
	network.CutRoutes(func(from, _ cluster.NodeID) bool { return from == secondNode })
	must(second.Write([]byte("a")))
	must(first.Write([]byte("b")))
	must(io.ReadFull(second, make([]byte, 1)))
	requireSilence(t, first)
}

func TestPacketLossDelaysButKeepsTheData(t *testing.T) {
	network, first, second := connectNodes(t)
	network.SetLossRate(firstNode, 0.05)
	start, data := time.Now(), make([]byte, 500*packetSize)
	go func() { _, _ = first.Write(data) }()
	must(io.ReadFull(second, make([]byte, len(data))))
	if duration := time.Since(start); duration < retransmissionTimeout {
		t.Errorf("the transfer took %v, expected a retransmission", duration)
	}
}

func TestDelayAppliesToWhatANodeSends(t *testing.T) {
	network, first, second := connectNodes(t)
	network.SetDelay(secondNode, time.Hour)
	must(second.Write([]byte("a")))
	must(first.Write([]byte("b")))
	must(io.ReadFull(second, make([]byte, 1)))
	requireSilence(t, first)
}

func TestSnapshotIgnoresLaterWrites(t *testing.T) {
	source, snapshot := t.TempDir(), filepath.Join(t.TempDir(), "snapshot")
	writeFile := func(name, content string) {
		path := filepath.Join(source, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	writeFile("state/1.sst", "table")
	writeFile("log/segment", "old")
	if err := replaceDirectory(snapshot, source); err != nil {
		t.Fatal(err)
	}
	writeFile("log/segment", "new")
	writeFile("log/later", "new")
	if err := errors.Join(os.Remove(filepath.Join(source, "state/1.sst")), replaceDirectory(source, snapshot)); err != nil {
		t.Fatal(err)
	}
	for name, expected := range map[string]string{"state/1.sst": "table", "log/segment": "old", "log/later": ""} {
		if content, _ := os.ReadFile(filepath.Join(source, name)); string(content) != expected {
			t.Errorf("%s holds %q, expected %q", name, content, expected)
		}
	}
}

func TestClockFollowsItsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "clock")
	synctest.Test(t, func(t *testing.T) {
		now := WatchClock(t.Context(), path)
		for _, expected := range []time.Duration{time.Hour, -time.Minute, 0} {
			if err := writeClockOffset(path, expected); err != nil {
				t.Fatal(err)
			}
			time.Sleep(2 * clockPollInterval)
			if offset := now().Sub(time.Now().Round(0)); offset != expected {
				t.Errorf("offset = %s, expected %s", offset, expected)
			}
		}
	})
}

// measureOutage runs a scenario in simulated time, and returns its outages in whole seconds.
func measureOutage(t *testing.T, areFaultsExternal bool, play func(a *Availability, isReady *atomic.Bool)) (total time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		var isReady atomic.Bool
		isReady.Store(true)
		a := NewAvailability([]cluster.Operator{1, 2, 3, 4, 5}, func(int) error {
			if !isReady.Load() {
				return errors.New("not ready")
			}
			return nil
		})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go a.Watch(ctx, areFaultsExternal)
		time.Sleep(time.Second)
		play(a, &isReady)
		time.Sleep(time.Minute)
		for _, outage := range a.ListOutages() {
			total += outage.End.Sub(outage.Start)
		}
	})
	return total.Round(time.Second)
}

func TestAvailability(t *testing.T) {
	reportUnready := func(_ *Availability, isReady *atomic.Bool) {
		isReady.Store(false)
		time.Sleep(5 * time.Second)
		isReady.Store(true)
	}
	for _, test := range []struct {
		name              string
		areFaultsExternal bool
		expected          time.Duration
		play              func(*Availability, *atomic.Bool)
	}{
		{"two nodes down", false, 0, func(a *Availability, _ *atomic.Bool) { a.setFault(1, true); a.setFault(2, true) }},
		{"a third node until it is ready", false, 8 * time.Second, func(a *Availability, isReady *atomic.Bool) {
			for node := 1; node <= 3; node++ {
				a.setFault(node, true)
			}
			time.Sleep(3 * time.Second)
			a.setFault(3, false)
			reportUnready(a, isReady)
		}},
		{"a partition with a quorum", false, 0, func(a *Availability, _ *atomic.Bool) { a.setPartition(func(node int) bool { return node <= 3 }) }},
		{"a partition without a quorum", false, 4 * time.Second, func(a *Availability, _ *atomic.Bool) {
			a.setFault(5, true)
			a.setPartition(func(node int) bool { return node <= 2 })
			time.Sleep(4 * time.Second)
			a.setPartition(func(int) bool { return false })
		}},
		{"unready without a fault", false, 0, reportUnready},
		{"unready with external faults", true, 5 * time.Second, reportUnready},
	} {
		if outage := measureOutage(t, test.areFaultsExternal, test.play); outage != test.expected {
			t.Errorf("%s: outage = %s, expected %s", test.name, outage, test.expected)
		}
	}
}
