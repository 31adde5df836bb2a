package faults

import (
	"io"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

func TestLinkDelaysEachDirectionByHalfItsRoundTrip(t *testing.T) {
	const roundTrip = 60 * time.Millisecond
	network, first, second := connectEnds(t, firstNode, Link{RoundTrip: roundTrip})
	for _, ends := range [][2]io.ReadWriter{{first, second}, {second, first}} {
		start := time.Now()
		must(ends[0].Write([]byte("a")))
		must(io.ReadFull(ends[1], make([]byte, 1)))
		if duration := time.Since(start); duration < roundTrip/2 {
			t.Errorf("one direction took %s, expected %s", duration, roundTrip/2)
		}
	}
	deliveryCount := 0
	for _, count := range network.TakeStatistics().Lateness {
		deliveryCount += count
	}
	if deliveryCount != 2 {
		t.Errorf("the statistics have %d deliveries, expected 2", deliveryCount)
	}
}

func TestConnectionsShareTheBandwidthOfOneDirection(t *testing.T) {
	network := NewNetwork()
	defer network.Close()
	network.SetLink(firstNode, secondNode, Link{RoundTrip: time.Hour, BytesPerSecond: 1})
	forward := route{firstNode, secondNode}
	start, arrival := network.scheduleTransfer(forward, 600)
	secondStart, secondArrival := network.scheduleTransfer(forward, 60)
	if arrival.Sub(start) != 40*time.Minute || secondStart.Sub(start) != 10*time.Minute || secondArrival.Sub(start) != 41*time.Minute {
		t.Errorf("the transfers start at %s and %s, and arrive at %s and %s", start, secondStart, arrival, secondArrival)
	}
	if reverseStart, _ := network.scheduleTransfer(route{secondNode, firstNode}, 1); reverseStart.After(time.Now()) {
		t.Errorf("the other direction starts at %s, expected at once", reverseStart)
	}
	if size := network.TakeStatistics().MaxLinkBytes; size != 660 {
		t.Errorf("the busiest link carried %d bytes, expected 660", size)
	}
}

func TestBandwidthLimitSlowsATransfer(t *testing.T) {
	const size, expected = 2 << 20, 200 * time.Millisecond
	_, first, second := connectEnds(t, firstNode, Link{BytesPerSecond: size / expected.Seconds()})
	start := time.Now()
	go func() { _, _ = first.Write(make([]byte, size)) }()
	must(io.ReadFull(second, make([]byte, size)))
	if duration := time.Since(start); duration < expected-time.Millisecond {
		t.Errorf("the transfer took %s, expected %s", duration, expected)
	}
}

func TestFaultsLeaveClientsAlone(t *testing.T) {
	network, client, node := connectEnds(t, Clients, Link{})
	network.Partition([]cluster.NodeID{secondNode})
	network.SetDelay(secondNode, time.Hour)
	_ = client.SetDeadline(time.Now().Add(time.Minute))
	must(node.Write([]byte("a")))
	must(io.ReadFull(client, make([]byte, 1)))
}
