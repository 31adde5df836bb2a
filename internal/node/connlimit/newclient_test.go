package connlimit

import (
	"log/slog"
	"net"
	"testing"

	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// Until its first signed call, a client's connection looks like those of callers without a key.
func TestKeylessConnectionsDisplaceNoNewClient(t *testing.T) {
	const maxConnections = 3
	listener := must(Listen("127.0.0.1:0", maxConnections, slog.New(slog.DiscardHandler)))
	defer listener.Close()
	var accepted []net.Conn
	for range 1 + maxConnections {
		client := must(net.Dial("tcp", listener.Addr().String()))
		t.Cleanup(func() { _ = client.Close() })
		accepted = append(accepted, must(listener.Accept()))
	}
	_, err := accepted[0].Write([]byte{1})
	knownbug.ExpectFailure(t, err)
}
