package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/keyfile/keyfiletest"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// testClient describes a connection that a test makes by hand. newTestClient returns a valid one.
type testClient struct {
	config Config
	hello  hello
}

func newTestClient() testClient {
	self := NodeInfo{ID: dialerID, PeerAddress: "127.0.0.1:1", APIURL: "https://client.example"}
	identity := testKeys[dialerID.Operator()-1].Identity
	return testClient{
		config: Config{Credentials: newCredentials(identity), Protocol: "test/1"},
		hello: hello{
			ClusterID: testManifest.ComputeClusterID(), From: signAnnouncement(testManifest.ComputeClusterID(), newCredentials(identity), self, 1),
			To: acceptorID, Purpose: purposeLink, Lane: LaneBulk, ManifestHash: testManifest.ComputeHash(),
		},
	}
}

// connect returns the client's end after it has sent its hello, and the server's end.
func (c testClient) connect(t *testing.T) (client *tls.Conn, server net.Conn) {
	t.Helper()
	listener := listen(t)
	tlsConfig, configError := newTLSConfig(c.config.Credentials.Identity, c.config.Protocol)
	payload, encodeError := json.Marshal(c.hello)
	tcp, dialError := net.Dial("tcp", listener.Addr().String())
	if err := errors.Join(configError, encodeError, dialError); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { tcp.Close() })
	server, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	client = tls.Client(tcp, tlsConfig)
	go func() { _, _ = client.Write(appendFrame(nil, frameHello, payload)) }()
	return client, server
}

func TestHandshakeRejectsMismatches(t *testing.T) {
	t.Parallel()
	node := startNode(t, acceptorID, nil)
	_, otherKeys := keyfiletest.NewCluster(2)
	for expected, edit := range map[string]func(*testClient){
		"no identity key":      func(c *testClient) { c.config.Credentials.Identity = otherKeys[1].Identity },
		"application protocol": func(c *testClient) { c.config.Protocol = "test/2" },
		"has the manifest":     func(c *testClient) { c.hello.ClusterID[0] ^= 1 },
		"claims to be node":    func(c *testClient) { c.config.Credentials.Identity = testKeys[2].Identity },
		"dialed node 1.2":      func(c *testClient) { c.hello.To++ },
		"requested lane 3":     func(c *testClient) { c.hello.Lane = laneCount },
		"invalid signature":    func(c *testClient) { c.hello.From.Node++ },
		"node ID 2.200":        func(c *testClient) { c.hello.From.Node = cluster.NewNodeID(2, 200) },
		"expected at most":     func(c *testClient) { c.hello.From.APIURL = strings.Repeat("a", maxControlSize) },
		"has this node's ID": func(c *testClient) {
			c.config.Credentials.Identity, c.hello.From.Node = testKeys[0].Identity, acceptorID
		},
	} {
		client := newTestClient()
		edit(&client)
		_, server := client.connect(t)
		if _, _, err := node.answerPeer(server); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
	if nodes := node.ListNodes(); len(nodes) != 1 {
		t.Errorf("rejected handshakes added nodes: %v", nodes)
	}
	_, server := newTestClient().connect(t)
	if _, _, err := node.answerPeer(server); err != nil {
		t.Errorf("valid handshake: %v", err)
	}
}

func TestDialerRejectsOtherNodeAtAddress(t *testing.T) {
	t.Parallel()
	other := startNode(t, cluster.NewNodeID(3, 1), nil)
	dialer := startNode(t, dialerID, func(config *Config) { config.Peers[acceptorID] = PeerAddress{Address: other.config.Self.PeerAddress} })
	if _, err := dialer.dialOnce(t.Context(), acceptorID, hello{Purpose: purposeIntroduction}); err == nil || !strings.Contains(err.Error(), "node 3.1 answered") {
		t.Errorf("error = %v, expected one that names node 3.1", err)
	}
}

func TestInvalidFrameClosesLink(t *testing.T) {
	t.Parallel()
	node := startNode(t, acceptorID, nil)
	forged := newTestClient().hello.From
	forged.Node = cluster.NewNodeID(3, 1)
	forgedPayload, _ := json.Marshal(forged)
	for expected, frame := range map[string][]byte{
		"expected at most":     {byte(frameMessages), 0xff, 0xff, 0xff, 0xff},
		"unexpected frame":     appendFrame(nil, 99, nil),
		"malformed message":    appendFrame(nil, frameMessages, []byte{5, 1}),
		"invalid announcement": appendFrame(nil, frameAnnouncement, []byte("{")),
		"invalid signature":    appendFrame(nil, frameAnnouncement, forgedPayload),
	} {
		client, server := newTestClient().connect(t)
		c, request, err := node.answerPeer(server)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := client.Write(frame); err != nil {
			t.Fatal(err)
		}
		node.runLink(c, request.From.Node, request.Lane)
		err = getCloseReason(node, request)
		if !strings.Contains(err.Error(), expected) {
			t.Errorf("link ended with %v, expected %q", err, expected)
		}
	}
}

func getCloseReason(node *testNode, request hello) error {
	return context.Cause(node.getPeer(request.From.Node).lanes[request.Lane].latest.Load().ctx)
}

func TestUnauthenticatedInputIsBounded(t *testing.T) {
	t.Parallel()
	node := startNode(t, acceptorID, nil)
	client, server := net.Pipe()
	defer client.Close()
	go func() {
		// TLS records that begin a ClientHello of 65,000 bytes.
		record := append([]byte{22, 3, 1, 0x10, 0, 1, 0, 0xfd, 0xe8}, make([]byte, 0x1000-4)...)
		for {
			if _, err := client.Write(record); err != nil {
				return
			}
		}
	}()
	if _, _, err := node.answerPeer(server); !errors.Is(err, errHandshakeTooLarge) {
		t.Errorf("error = %v, expected %v", err, errHandshakeTooLarge)
	}
}

func TestSilentClientIsDisconnected(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	client, err := net.Dial("tcp", startNode(t, acceptorID, nil).config.Self.PeerAddress)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	_ = client.SetDeadline(time.Now().Add(testTimeout))
	if _, err := io.ReadAll(client); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the connection stayed open")
	}
}

func TestHandshakeLimiter(t *testing.T) {
	limiter := handshakeLimiter{countByHost: make(map[string]int)}
	for host := range maxHandshakes / maxHandshakesPerHost {
		for i := range maxHandshakesPerHost + 1 {
			if actual := limiter.acquire(string(rune('a' + host))); actual != (i < maxHandshakesPerHost) {
				t.Fatalf("handshake %d of host %d: acquire = %t", i, host, actual)
			}
		}
	}
	if limiter.acquire("other") {
		t.Error("acquire exceeded maxHandshakes")
	}
	if limiter.release("a"); !limiter.acquire("other") {
		t.Error("release freed nothing")
	}
}

// delayedConn delivers each write after delay, without blocking later ones.
type delayedConn struct {
	net.Conn
	delay time.Duration
	// previous is closed once the latest write has been delivered.
	previous chan struct{}
}

func (c *delayedConn) Write(data []byte) (int, error) {
	copied, previous, delivered := slices.Clone(data), c.previous, make(chan struct{})
	c.previous = delivered
	time.AfterFunc(c.delay, func() {
		defer close(delivered)
		if previous != nil {
			<-previous
		}
		_, _ = c.Conn.Write(copied)
	})
	return len(data), nil
}

// The handshake has two round trips after TCP's, and the acceptor waits for a third before the first frame.
func TestLinkStartsOverARoundTripAboveASecond(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const roundTrip = 1400 * time.Millisecond
	acceptor := startNode(t, acceptorID, nil)
	listener := listen(t)
	go acceptAndForward(listener, acceptor.config.Self.PeerAddress, func(client, server net.Conn) {
		defer client.Close()
		defer server.Close()
		go func() { _, _ = io.Copy(server, client) }()
		_, _ = io.Copy(&delayedConn{Conn: client, delay: roundTrip}, server)
	})
	dialer := startNode(t, dialerID, func(config *Config) {
		config.Peers[acceptorID] = PeerAddress{Address: listener.Addr().String(), IsPinned: true}
	})
	dialer.waitForLinks(laneCount)
}
