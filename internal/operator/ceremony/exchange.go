package ceremony

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/connlimit"
	"github.com/cuvane/cuvane/internal/node/transport"
)

const (
	// protocol differs from that of a node, so a running cluster never takes part in a ceremony.
	protocol         = "ceremony/1"
	progressInterval = 10 * time.Second
)

// exchange runs an agreement over the network, between node 1 of each operator.
type exchange struct {
	agreement *agreement
	// storeSeeds makes the confirmed seeds and the first voters durable.
	storeSeeds func(map[cluster.OperatorSet][32]byte) error
	logger     *slog.Logger

	events   chan event
	finished chan struct{}
	// sentCounts holds the number of messages sent on the current connection to each operator.
	sentCounts [cluster.OperatorCount + 1]int
}

// event is a new connection if messages is nil.
type event struct {
	link     transport.Link
	messages [][]byte
}

// run returns once every operator has stored its seeds. Until then it serves the peers, which may
// be restarted any number of times.
func (e *exchange) run(ctx context.Context, node *config.Node, manifest *cluster.Manifest) error {
	descriptors, err := connlimit.ReadBudget()
	if err != nil {
		return err
	}
	listener, err := connlimit.Listen(node.PeerListen, descriptors.PeerConnections, e.logger)
	if err != nil {
		return fmt.Errorf("peer_listen = %q: %w", node.PeerListen, err)
	}
	defer listener.Close()
	e.events, e.finished = make(chan event), make(chan struct{})
	keys := e.agreement.keys
	manifests, err := cluster.NewManifestChain(manifest)
	if err != nil {
		return err
	}
	peers, err := transport.Start(transport.Config{
		Credentials: &secrets.Credentials{Manifests: manifests, Manifest: manifest, Identity: keys.Identity},
		Epochs:      firstEpochOnly{},
		Self:        transport.NodeInfo{ID: cluster.NewNodeID(keys.Operator, 1), PeerAddress: node.PeerAddress, APIURL: node.APIURL},
		Protocol:    protocol,
		Listener:    listener,
		Peers:       node.GetPeerAddresses(),
		Handler:     e,
		Logger:      e.logger,
	})
	if err != nil {
		return err
	}
	defer peers.Close()
	defer close(e.finished)

	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for e.agreement.listAwaited() != 0 {
		select {
		case event := <-e.events:
			if err := e.handleEvent(event, peers); err != nil {
				return err
			}
		case <-ticker.C:
			e.logger.Info("waiting for `cuvane operator init`", "operators", e.formatAwaited(), "seeds_stored", e.agreement.isStored)
		case <-ctx.Done():
			return fmt.Errorf("interrupted while waiting for operators %s: %w", e.formatAwaited(), ctx.Err())
		}
	}
	return nil
}

func (e *exchange) formatAwaited() string {
	return fmt.Sprintf("%d", slices.Collect(e.agreement.listAwaited().All()))
}

func (e *exchange) handleEvent(event event, peers *transport.Transport) error {
	a, sender := e.agreement, event.link.Peer.Operator()
	if event.messages == nil {
		e.sentCounts[sender] = 0
	}
	for _, message := range event.messages {
		if err := a.receive(sender, message); err != nil {
			return err
		}
	}
	// The confirmations go out before the check, so that the peers see a mismatch too.
	e.sendNewMessages(peers)
	if err := a.checkConfirmations(); err != nil {
		return err
	}
	if !a.isStored && a.seeds != nil && a.listMissing(kindConfirmations) == 0 {
		if err := e.storeSeeds(a.seeds); err != nil {
			return err
		}
		a.isStored = true
		e.sendNewMessages(peers)
	}
	return nil
}

// sendNewMessages may fail to reach a peer. Its next connection gets all messages again.
func (e *exchange) sendNewMessages(peers *transport.Transport) {
	for peer := range e.agreement.peers.All() {
		messages := e.agreement.listMessages(peer)
		for _, message := range messages[e.sentCounts[peer]:] {
			peers.Send(cluster.NewNodeID(peer, 1), transport.LaneConsensus, message)
		}
		e.sentCounts[peer] = len(messages)
	}
	peers.Flush()
}

// HandleConnect implements transport.Handler.
func (e *exchange) HandleConnect(link transport.Link) { e.HandleMessages(link, nil) }

// HandleDisconnect implements transport.Handler.
func (e *exchange) HandleDisconnect(transport.Link) {}

// HandleMessages implements transport.Handler.
func (e *exchange) HandleMessages(link transport.Link, messages [][]byte) {
	if link.Lane != transport.LaneConsensus || link.Peer.Number() != 1 || !e.agreement.peers.Contains(link.Peer.Operator()) {
		return
	}
	var copies [][]byte
	for _, message := range messages {
		copies = append(copies, bytes.Clone(message))
	}
	select {
	case e.events <- event{link, copies}:
	case <-e.finished:
	}
}

// firstEpochOnly implements transport.Epochs for a cluster that does not exist yet.
type firstEpochOnly struct{}

func (firstEpochOnly) Activate(*cluster.ManifestChain) {}
func (firstEpochOnly) NeedsDeparted() bool             { return false }
