package server_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/node/server"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// rawConnections holds connections on which a test reads nothing.
type rawConnections []net.Conn

func (r *rawConnections) dial(f *fixture) net.Conn {
	connection := must(tls.Dial("tcp", strings.TrimPrefix(f.entry.URL, "https://"), &tls.Config{RootCAs: f.RootCAs}))
	*r = append(*r, connection.NetConn())
	return connection
}

func (r *rawConnections) closeAll() {
	for _, connection := range *r {
		_ = connection.Close()
	}
}

func TestUnsignedBodiesAreBoundedAndSpareAuthenticatedConnections(t *testing.T) {
	f := newSerialFixture(t, 0)
	var connections rawConnections
	defer connections.closeAll()
	sendIncompleteBody := func(size int) {
		must(fmt.Fprintf(connections.dial(f), "PUT %s HTTP/1.1\r\nHost: node\r\nCuvane-Key: %s\r\nCuvane-Timestamp: %d\r\nCuvane-Signature: %0128d\r\n"+
			"Content-Length: %d\r\n\r\n%s", businessPath, listPublicKeys(admin)[0], time.Now().UnixMilli(), 0, api.MaxBodySize, make([]byte, size)))
	}
	sendIncompleteBody(10_000) // An announced size costs nothing.
	for count := 1; f.entry.Server.GetLargeBodyBytes() < server.MemoryShare; count++ {
		sendIncompleteBody(1 << 20 * 3 / 4)
		waitUntil(t, "the body is charged", func() bool {
			charged := f.entry.Server.GetLargeBodyBytes()
			return charged == count*(1<<20-api.MaxPaymentBodySize) || charged >= server.MemoryShare
		})
	}
	largePolicy := string(must(api.Encode(newWalletPolicy(2)))) + largePadding
	f.expect(200, admin, "PUT", walletPath+"/policy", largePolicy)

	f.httpClient.CloseIdleConnections()
	f.expect(429, admin, "PUT", walletPath+"/policy", largePolicy, "too many large bodies")
	expectWithHash := func(status int, key ed25519.PrivateKey, signedBody, hashedBody string) {
		f.httpClient.CloseIdleConnections()
		request := f.newRequest(nil, "PUT", walletPath+"/policy", largePolicy)
		f.sign(request, key, time.Now(), signedBody)
		request.Header.Set(api.HeaderBodyHash, fmt.Sprintf("%x", sha256.Sum256([]byte(hashedBody))))
		f.expectAnswer(status, request)
	}
	expectWithHash(429, unauthorized, largePolicy, largePolicy)
	expectWithHash(429, admin, "other", largePolicy)
	expectWithHash(401, admin, "other", "other")
	expectWithHash(200, admin, largePolicy, largePolicy)
	f.httpClient.CloseIdleConnections()
	f.pay(200, "order", api.Dollar)
	connections.closeAll()
	waitUntil(t, "the memory is released", func() bool { return f.entry.Server.GetLargeBodyBytes() == 0 })
}

func putLargeBusinessPolicy(f *fixture, payeeCount int) {
	policy := newBusinessPolicy(2)
	policy.PayeeLists = map[string][]api.Address{}
	for i := range payeeCount {
		policy.PayeeLists["vendors"] = append(policy.PayeeLists["vendors"], api.Address{Chain: api.ChainSolana, Bytes: [32]byte{9, byte(i), byte(i >> 8)}})
	}
	// f.send would take seconds to check the largest policy against the specification.
	response, err := f.httpClient.Do(f.newRequest(admin, "PUT", businessPath, policy))
	if err != nil {
		f.t.Fatal(err)
	}
	if _ = response.Body.Close(); response.StatusCode != 200 {
		f.t.Fatalf("the large policy got status %d", response.StatusCode)
	}
}

func TestUnreadResponsesAreBounded(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newSerialFixture(t, 0)
	putLargeBusinessPolicy(f, api.MaxListedPayees)
	var connections rawConnections
	defer connections.closeAll()
	const target = businessPath + "/audit/records"
	waitUntil(t, "the business has used its share", func() bool {
		_ = f.newRequest(admin, "GET", target, nil).Write(connections.dial(f))
		time.Sleep(100 * time.Millisecond)
		return f.entry.Server.GetUnreadResponseBytes() >= server.MemoryShare
	})
	waitUntil(t, "a large response is refused", func() bool {
		return strings.Contains(f.expect(429, admin, "GET", target, nil).body, "unread responses")
	})
	f.pay(200, "order", api.Dollar)
	connections.closeAll()
	waitUntil(t, "the memory is released", func() bool { return f.entry.Server.GetUnreadResponseBytes() == 0 })
}

func TestBackloggedLinkTakesOnlySmallMessages(t *testing.T) {
	f := newFixture(t, 1)
	putLargeBusinessPolicy(f, 1000)
	f.expect(200, admin, "GET", businessPath, nil)
	for _, node := range f.Nodes {
		node.QueuedBytes.Store(1 << 30)
	}
	f.expect(429, admin, "GET", businessPath, nil)
	f.expect(429, admin, "PUT", walletPath+"/policy", string(must(api.Encode(newWalletPolicy(2))))+largePadding)
	f.pay(200, "order", api.Dollar)
}
