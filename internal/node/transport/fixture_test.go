package transport

import (
	"bytes"
	"crypto/ed25519"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/node/keyfile/keyfiletest"
)

const testTimeout = 30 * time.Second

var (
	testManifest, testKeys = keyfiletest.NewCluster(1)

	// dialerID dials its links to acceptorID.
	acceptorID = cluster.NewNodeID(1, 1)
	dialerID   = cluster.NewNodeID(2, 1)
)

// testNode is a Transport whose handler records its events and checks their order.
type testNode struct {
	*Transport
	tb testing.TB
	// identities holds the node's keys of later epochs.
	identities                 sync.Map
	needsDeparted, hasConflict atomic.Bool

	activation sync.Mutex

	mutex sync.Mutex
	// openLinks maps a Link with a zero ConnectionID to the connection ID of the open connection.
	openLinks map[Link]uint64
	messages  map[Link][][]byte
}

func newCredentials(identity ed25519.PrivateKey) *secrets.Credentials {
	manifests := (&clustertest.Epoch{Manifest: testManifest}).BuildChain()
	return &secrets.Credentials{Manifests: manifests, Manifest: manifests.GetFirst(), Identity: identity}
}

func listen(tb testing.TB) net.Listener {
	tb.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { listener.Close() })
	return listener
}

// startNode starts a node that has the given peers in its configuration.
func startNode(tb testing.TB, id cluster.NodeID, edit func(*Config), peers ...*testNode) *testNode {
	tb.Helper()
	node := &testNode{tb: tb, openLinks: make(map[Link]uint64), messages: make(map[Link][][]byte)}
	listener := listen(tb)
	config := Config{
		Credentials: newCredentials(testKeys[id.Operator()-1].Identity),
		Epochs:      node,
		Self:        NodeInfo{ID: id, PeerAddress: listener.Addr().String(), APIURL: "https://node" + id.String() + ".example"},
		Protocol:    "test/1",
		Listener:    listener,
		Peers:       make(map[cluster.NodeID]PeerAddress),
		Handler:     node,
		Logger:      slog.New(slog.DiscardHandler),
	}
	for _, peer := range peers {
		config.Peers[peer.config.Self.ID] = PeerAddress{Address: peer.config.Self.PeerAddress}
	}
	if edit != nil {
		edit(&config)
	}
	var err error
	node.activation.Lock()
	defer node.activation.Unlock()
	if node.Transport, err = Start(config); err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(node.Close)
	return node
}

func (n *testNode) HandleConnect(link Link) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	key := Link{Peer: link.Peer, Lane: link.Lane, KeyEpoch: link.KeyEpoch}
	if connectionID := n.openLinks[key]; connectionID != 0 {
		n.tb.Errorf("%+v connected while connection ID %d was open", link, connectionID)
	}
	n.openLinks[key] = link.ConnectionID
}

func (n *testNode) HandleDisconnect(link Link) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.openLinks, n.checkOpen(link))
}

func (n *testNode) HandleMessages(link Link, messages [][]byte) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	key := n.checkOpen(link)
	for _, message := range messages {
		n.messages[key] = append(n.messages[key], bytes.Clone(message))
	}
}

func (n *testNode) checkOpen(link Link) Link {
	key := Link{Peer: link.Peer, Lane: link.Lane, KeyEpoch: link.KeyEpoch}
	if connectionID := n.openLinks[key]; connectionID != link.ConnectionID {
		n.tb.Errorf("event of %+v while connection ID %d is open", link, connectionID)
	}
	return key
}

// getConnectionID returns 0 if the lane is not connected.
func (n *testNode) getConnectionID(peer cluster.NodeID, lane Lane) uint64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.openLinks[Link{Peer: peer, Lane: lane}]
}

func (n *testNode) waitForLinks(count int) {
	n.tb.Helper()
	waitUntil(n.tb, "the expected number of links is open", func() bool {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		return len(n.openLinks) == count
	})
}

func (n *testNode) waitForMessages(peer cluster.NodeID, lane Lane, count int) (messages [][]byte) {
	n.tb.Helper()
	waitUntil(n.tb, "all messages have arrived", func() bool {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		messages = n.messages[Link{Peer: peer, Lane: lane}]
		return len(messages) >= count
	})
	return messages
}

func startPair(tb testing.TB, editAcceptor func(*Config)) (acceptor, dialer *testNode) {
	tb.Helper()
	acceptor = startNode(tb, acceptorID, editAcceptor)
	dialer = startNode(tb, dialerID, nil, acceptor)
	dialer.waitForLinks(laneCount)
	waitUntil(tb, "the acceptor has all links", func() bool { return len(*acceptor.links.Load()) == laneCount })
	if editAcceptor == nil {
		acceptor.waitForLinks(laneCount)
	}
	return acceptor, dialer
}

func waitUntil(tb testing.TB, description string, condition func() bool) {
	tb.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			tb.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// proxy forwards TCP connections, or discards their data in both directions while isSilent is set.
type proxy struct {
	address  string
	isSilent atomic.Bool
}

func startProxy(tb testing.TB, target string) *proxy {
	listener := listen(tb)
	p := &proxy{address: listener.Addr().String()}
	forward := func(destination, source net.Conn) {
		_, _ = io.Copy(proxyWriter{p, destination}, source)
		if source.Close(); !p.isSilent.Load() {
			destination.Close()
		}
	}
	go acceptAndForward(listener, target, func(client, server net.Conn) {
		go forward(client, server)
		forward(server, client)
	})
	return p
}

// acceptAndForward runs forward for each connection of listener, with a new connection to target.
func acceptAndForward(listener net.Listener, target string, forward func(client, server net.Conn)) {
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		server, err := net.Dial("tcp", target)
		if err != nil {
			client.Close()
			continue
		}
		go forward(client, server)
	}
}

type proxyWriter struct {
	proxy       *proxy
	destination io.Writer
}

func (w proxyWriter) Write(data []byte) (int, error) {
	if w.proxy.isSilent.Load() {
		return len(data), nil
	}
	return w.destination.Write(data)
}

// messageHandler is a Handler that has only HandleMessages.
type messageHandler func([][]byte)

func (messageHandler) HandleConnect(Link)    {}
func (messageHandler) HandleDisconnect(Link) {}
func (h messageHandler) HandleMessages(_ Link, messages [][]byte) {
	h(messages)
}
