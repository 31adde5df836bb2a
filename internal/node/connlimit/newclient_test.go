package connlimit

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

const (
	mockConnectionLimit = 200
	clientAddress       = "192.0.2.1"
)

type mockSocket struct {
	net.Conn
	address string
}

func (s mockSocket) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(s.address)} }

func (mockSocket) Close() error { return nil }

// mockPort accepts one socket from nextAddress at each call.
type mockPort struct {
	net.Listener
	bounded     *boundedListener
	nextAddress string
}

func newMockPort() *mockPort {
	p := new(mockPort)
	p.bounded = newBoundedListener(p, mockConnectionLimit, slog.New(slog.DiscardHandler))
	return p
}

func (p *mockPort) Accept() (net.Conn, error) { return mockSocket{address: p.nextAddress}, nil }

func (p *mockPort) openConnection(address string, sendsHello bool) *connection {
	p.nextAddress = address
	c := must(p.bounded.Accept()).(*connection)
	if sendsHello {
		config := new(tls.Config)
		LimitHandshakes(config)
		must(config.GetConfigForClient(&tls.ClientHelloInfo{Conn: c}))
		c.releaseHandshakeSlot()
	}
	return c
}

func (c *connection) isOpen() bool { return c.element != nil }

func TestKeylessConnectionsDisplaceNoNewClient(t *testing.T) {
	for name, flood := range map[string]struct {
		getAddress func(index int) string
		sendsHello bool
	}{
		"handshakes from 20 hosts":           {func(index int) string { return fmt.Sprint("198.51.100.", index%20) }, true},
		"handshakes from one IPv6 network":   {func(index int) string { return fmt.Sprintf("2001:db8::%x", index) }, true},
		"no bytes from the client's address": {func(int) string { return clientAddress }, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := newMockPort()
			for range mockConnectionLimit * 7 / 8 {
				MarkAuthenticated(p.openConnection(clientAddress, true))
			}
			for index := range mockConnectionLimit {
				p.openConnection(flood.getAddress(index), flood.sendsHello)
			}
			client := p.openConnection(clientAddress, true)
			for index := 0; index < 5*mockConnectionLimit && time.Since(client.acceptedAt) < firstCallTimeout; index++ {
				p.openConnection(flood.getAddress(index), flood.sendsHello)
			}
			if !client.isOpen() {
				t.Errorf("%s: the client's connection was closed before firstCallTimeout", name)
			}
		})
	}
}

func TestNewConnectionsOfOneHostDisplaceOldOnesOfManyHosts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newMockPort()
		for index := range mockConnectionLimit {
			p.openConnection(fmt.Sprint("198.51.100.", index), false)
		}
		time.Sleep(firstCallTimeout)
		first := p.openConnection(clientAddress, true)
		for range mockConnectionLimit - 1 {
			p.openConnection(clientAddress, true)
		}
		if !first.isOpen() {
			t.Error("the client's first connection was closed while older ones were open")
		}
	})
}

func TestGroupsMatchTheUnauthenticatedConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, random := newMockPort(), rand.New(rand.NewPCG(1, 0))
		var connections []*connection
		for step := range 10 * mockConnectionLimit {
			connections = append(connections, p.openConnection(fmt.Sprint("198.51.100.", random.IntN(1+random.IntN(40))), random.IntN(8) == 0))
			switch c := connections[random.IntN(len(connections))]; random.IntN(4) {
			case 0:
				MarkAuthenticated(c)
			case 1:
				_ = c.Close()
			}
			sizes, maxSize, preHandshakeCount := make(map[groupKey]int), 0, 0
			for _, c := range connections {
				if key := (groupKey{getHostPrefix(c.RemoteAddr()), c.hasCostHandshake.Load()}); c.isOpen() && !IsAuthenticated(c) {
					sizes[key]++
					maxSize = max(maxSize, sizes[key])
					if !key.hasHandshake {
						preHandshakeCount++
					}
				}
			}
			if count := p.bounded.preHandshake.Len(); count != preHandshakeCount {
				t.Fatalf("step %d: preHandshake has %d connections, expected %d", step, count, preHandshakeCount)
			}
			if groups := &p.bounded.groups; len(groups.byKey) != len(sizes) || maxSize > 0 && groups.getLargest().connections.Len() != maxSize {
				t.Fatalf("step %d: the listener has %d groups, expected %d of which the largest has %d connections", step, len(groups.byKey), len(sizes), maxSize)
			}
		}
	})
}

// Until its first signed call, nothing tells a client's connection from other handshakes of its address.
func TestKeylessHandshakesFromAClientsAddressDoNotDisplaceIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newMockPort()
		for range mockConnectionLimit * 7 / 8 {
			MarkAuthenticated(p.openConnection(clientAddress, true))
		}
		client := p.openConnection(clientAddress, true)
		for time.Since(client.acceptedAt) < firstCallTimeout {
			p.openConnection(clientAddress, true)
		}
		var violation error
		if !client.isOpen() {
			violation = errors.New("the client's connection was closed before firstCallTimeout")
		}
		knownbug.ExpectFailure(t, violation)
	})
}

// An HTTP/1.1 client opens a connection for each waiting call, and the kernel's queue is first in, first out.
func TestHandshakesAtAFullPortDelayNoNewClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, start := newMockPort(), time.Now()
		for range 2 * mockConnectionLimit {
			p.openConnection("198.51.100.1", true)
		}
		var violation error
		if delay := p.openConnection(clientAddress, true).acceptedAt.Sub(start); delay > 2*time.Second {
			violation = fmt.Errorf("the client was accepted after %v, expected at most 2s", delay)
		}
		knownbug.ExpectFailure(t, violation)
	})
}

func TestConnectionsWithoutAHandshakeDisplaceNoClientsOfOneAddress(t *testing.T) {
	for name, testCase := range map[string]struct {
		hostCount, floodCount, clientCount int
		sendsHello                         bool
	}{
		"clients after their handshake": {250, 5 * mockConnectionLimit, 6, true},
		"a burst before its hellos":     {250, mockConnectionLimit / 2, 40, false},
		"a delayed hello":               {20, 5 * mockConnectionLimit, 1, false},
	} {
		runCase := func(t *testing.T) {
			p := newMockPort()
			openFlood := func(count int) {
				for index := range count {
					time.Sleep(time.Millisecond)
					p.openConnection(fmt.Sprint("198.51.100.", index%testCase.hostCount), false)
				}
			}
			openFlood(500)
			clients := make([]*connection, testCase.clientCount)
			for index := range clients {
				clients[index] = p.openConnection(clientAddress, testCase.sendsHello)
			}
			openFlood(testCase.floodCount)
			if index := slices.IndexFunc(clients, func(c *connection) bool { return !c.isOpen() }); index >= 0 {
				t.Errorf("connection %d was closed before firstCallTimeout", index)
			}
		}
		t.Run(name, func(t *testing.T) { synctest.Test(t, runCase) })
	}
}

// Until its hello is read, nothing tells a client's connection from those of its address that send no bytes.
func TestConnectionsFromAClientsAddressDoNotDisplaceItBeforeItsHello(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newMockPort()
		client := p.openConnection(clientAddress, false)
		for range mockConnectionLimit {
			p.openConnection(clientAddress, false)
		}
		var violation error
		if !client.isOpen() {
			violation = errors.New("the client's connection was closed before firstCallTimeout")
		}
		knownbug.ExpectFailure(t, violation)
	})
}

// With more hosts than mockConnectionLimit, no flooding host holds more connections than the client's.
func TestConnectionsFromManyOtherHostsDoNotDisplaceAClientBeforeItsHello(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newMockPort()
		client := p.openConnection(clientAddress, false)
		for index := range 250 {
			p.openConnection(fmt.Sprint("198.51.100.", index), false)
		}
		var violation error
		if !client.isOpen() {
			violation = errors.New("the client's connection was closed before firstCallTimeout")
		}
		knownbug.ExpectFailure(t, violation)
	})
}

// In each case, the largest group consists of one host's handshakes.
func TestHandshakesDoNotExposeDelayedHellosToAFlood(t *testing.T) {
	for name, testCase := range map[string]struct {
		handshakeAddress                   string
		hostCount, floodCount, clientCount int
	}{
		"handshakes of the only flooding host": {"198.51.100.0", 1, 5 * mockConnectionLimit, 1},
		"handshakes of one of five hosts":      {"198.51.100.0", 5, 5 * mockConnectionLimit, 2},
		"handshakes of the clients' address":   {clientAddress, 250, mockConnectionLimit / 8, 10},
	} {
		runCase := func(t *testing.T) {
			p := newMockPort()
			for range mockConnectionLimit * 2 / 3 {
				p.openConnection(testCase.handshakeAddress, true)
			}
			openFlood := func(count int) {
				for index := range count {
					p.openConnection(fmt.Sprint("198.51.100.", index%testCase.hostCount), false)
				}
			}
			openFlood(mockConnectionLimit)
			clients := make([]*connection, testCase.clientCount)
			for index := range clients {
				clients[index] = p.openConnection(clientAddress, false)
			}
			openFlood(testCase.floodCount)
			if index := slices.IndexFunc(clients, func(c *connection) bool { return !c.isOpen() }); index >= 0 {
				t.Errorf("connection %d was closed before firstCallTimeout", index)
			}
		}
		t.Run(name, func(t *testing.T) { synctest.Test(t, runCase) })
	}
}
