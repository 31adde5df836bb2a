package node

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/node/transport"
)

func TestMalformedMessageIsLoggedOnceForEachConnection(t *testing.T) {
	var log strings.Builder
	handler := linkHandler{&Node{logger: slog.New(slog.NewTextHandler(&log, nil))}}
	status := peerproto.AppendMessage(nil, 0, &peerproto.NodeStatus{})
	truncated := status[:len(status)-1] // as from a release whose status lacks a field
	for _, connectionID := range []uint64{1, 1, 2, 1, 2} {
		handler.HandleMessages(transport.Link{Peer: cluster.NewNodeID(2, 1), ConnectionID: connectionID}, [][]byte{truncated, truncated})
	}
	if count := strings.Count(log.String(), `cannot be decoded" peer=2.1`); count != 2 {
		t.Errorf("two connections gave %d warnings, expected 2:\n%s", count, &log)
	}
}
