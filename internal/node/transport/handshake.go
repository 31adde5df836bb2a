package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/rawsocket"
)

// protocolPrefix versions the frames, hellos and announcements. It starts the ALPN protocol name.
const protocolPrefix = "cuvane/1/"

// purpose says what a connection is for.
type purpose string

const (
	purposeLink purpose = "link"
	// purposeIntroduction delivers the dialer's announcement and asks to be dialed back.
	purposeIntroduction purpose = "introduction"
)

// hello follows the TLS handshake, first from the dialer and then from the acceptor. TLS proves the
// operator and the protocol version; the hello binds the cluster, both nodes and the lane.
type hello struct {
	ClusterID cluster.ID     `json:"cluster_id"`
	From      announcement   `json:"from"`
	To        cluster.NodeID `json:"to"`
	Purpose   purpose        `json:"purpose"`
	Lane      Lane           `json:"lane"`
	Instance  instanceID     `json:"instance"`
	// NewestEpoch and ManifestHash name the newest manifest that the sender has activated. From.KeyEpoch is that of its key.
	NewestEpoch  api.KeyEpoch `json:"newest_epoch"`
	ManifestHash api.Hash     `json:"manifest_hash"`
	// IsRefusedAsObsolete says, in a reply, that the dialer's key has no right to that lane any more.
	IsRefusedAsObsolete bool `json:"refused_as_obsolete,omitzero"`
	// IsRefusedAsDuplicate says, in a reply, that another process is connected with the dialer's node ID.
	IsRefusedAsDuplicate bool `json:"refused_as_duplicate,omitzero"`
}

// connection is a TLS connection together with the socket below it.
type connection struct {
	tls    *tls.Conn
	socket *socket
	// epoch is this node's at the start of the handshake, which sets the other fields.
	epoch        *epochState
	peerEpoch    api.KeyEpoch
	peerInstance instanceID
}

// newTLSConfig returns the configuration for both roles. A certificate only carries the identity
// key: the manifest pins that key, so names, issuers and validity periods are irrelevant.
func newTLSConfig(identity ed25519.PrivateKey, messageProtocol string) (*tls.Config, error) {
	template := &x509.Certificate{}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, identity.Public(), identity)
	if err != nil {
		return nil, err
	}
	protocol := protocolPrefix + messageProtocol
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: identity}},
		NextProtos:                  []string{protocol},
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true, // acceptHello checks the key, which may be of a key epoch that this node has yet to learn.
		VerifyConnection: func(state tls.ConnectionState) error {
			if state.NegotiatedProtocol != protocol {
				return fmt.Errorf("peer's protocol is %q: expected %q", state.NegotiatedProtocol, protocol)
			}
			return nil
		},
	}, nil
}

func identifyOperator(manifest *cluster.Manifest, state tls.ConnectionState) (cluster.Operator, error) {
	if len(state.PeerCertificates) > 0 {
		if key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok {
			if operator, ok := manifest.FindOperator([32]byte(key)); ok {
				return operator, nil
			}
		}
	}
	return 0, errors.New("peer's certificate has no identity key of the manifest")
}

// runHandshake wraps tcp with tls.Client or tls.Server and calls exchange, all within the limits of
// a handshake. It closes tcp on failure.
func (t *Transport) runHandshake(
	ctx context.Context, tcp net.Conn, wrap func(net.Conn, *tls.Config) *tls.Conn, exchange func(connection) error,
) (connection, error) {
	c := connection{socket: &socket{Conn: rawsocket.Wrap(tcp), handshakeBudget: maxHandshakeSize}, epoch: t.epoch.Load()}
	c.tls = wrap(c.socket, c.epoch.tls)
	stopClosing := context.AfterFunc(ctx, func() { tcp.Close() })
	runStep := func(step func() error) error {
		if err := tcp.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
			return err
		}
		return step()
	}
	err := runStep(c.tls.Handshake)
	if err == nil {
		err = runStep(func() error { return exchange(c) })
	}
	if !stopClosing() {
		err = ctx.Err()
	}
	if err == nil {
		err = tcp.SetDeadline(time.Time{})
	}
	if err != nil {
		tcp.Close()
		return connection{}, err
	}
	c.socket.isAuthenticated = true
	return c, nil
}

// greetPeer runs the dialer's side of the handshake. request holds the purpose and the lane.
func (t *Transport) greetPeer(ctx context.Context, tcp net.Conn, peer cluster.NodeID, request hello) (connection, error) {
	var reply hello
	c, err := t.runHandshake(ctx, tcp, tls.Client, func(c connection) (err error) {
		if err := t.writeHello(c, peer, request); err != nil {
			return err
		}
		if reply, err = readHello(c.tls); err != nil {
			return err
		}
		if reply.From.Node != peer || reply.Purpose != request.Purpose || reply.Lane != request.Lane {
			return fmt.Errorf("node %s answered for %.20q on lane %d: expected node %s", reply.From.Node, reply.Purpose, reply.Lane, peer)
		}
		if err := t.acceptHello(c, reply); err != nil || reply.From.KeyEpoch == c.epoch.getNewestEpoch() {
			return err
		}
		return fmt.Errorf("node %s: %w", peer, errObsoleteKey)
	})
	if err != nil && ctx.Err() == nil {
		t.directory.recordFailure(peer)
		t.problems.report(peer, "peer handshake failed", err, "address", tcp.RemoteAddr().String())
	}
	c.peerInstance, c.peerEpoch = reply.Instance, reply.From.KeyEpoch
	return c, err
}

// answerPeer runs the acceptor's side of the handshake and returns the dialer's hello.
func (t *Transport) answerPeer(tcp net.Conn) (c connection, request hello, err error) {
	c, err = t.runHandshake(t.ctx, tcp, tls.Server, func(c connection) error {
		if request, err = readHello(c.tls); err != nil {
			return err
		}
		// The reply precedes the checks, so that both operators' logs can name a mismatch.
		reply := hello{Purpose: request.Purpose, Lane: request.Lane, IsRefusedAsDuplicate: t.isDuplicate(request)}
		reply.IsRefusedAsObsolete = !t.acceptsKey(c.epoch, request.From.Node.Operator(), request.From.KeyEpoch, request.Lane)
		if err := t.writeHello(c, request.From.Node, reply); err != nil {
			return err
		}
		if err := t.acceptHello(c, request); err != nil || c.epoch.IsCurrent() {
			return err
		}
		return fmt.Errorf("this node accepts no connection: %w", errObsoleteKey)
	})
	c.peerInstance, c.peerEpoch = request.Instance, request.From.KeyEpoch
	return c, request, err
}

func (t *Transport) writeHello(c connection, to cluster.NodeID, message hello) error {
	message.ClusterID, message.From, message.To = t.clusterID, t.directory.getOwnAnnouncement(), to
	message.Instance, message.NewestEpoch, message.ManifestHash = t.instance, c.epoch.getNewestEpoch(), c.epoch.Manifests.GetNewestHash()
	payload, err := json.Marshal(message)
	if err != nil {
		return err
	}
	_, err = c.tls.Write(appendFrame(nil, frameHello, payload))
	return err
}

func readFrame(reader io.Reader, kind frameKind) ([]byte, error) {
	var header frameHeader
	size, err := header.read(reader)
	if err != nil {
		return nil, err
	}
	if header.getKind() != kind {
		return nil, fmt.Errorf("a frame of the handshake has kind %d: expected %d", header.getKind(), kind)
	}
	payload := make([]byte, size)
	_, err = io.ReadFull(reader, payload)
	return payload, err
}

func readHello(reader io.Reader) (hello, error) {
	payload, err := readFrame(reader, frameHello)
	if err != nil {
		return hello{}, err
	}
	var message hello
	if err := json.Unmarshal(payload, &message); err != nil {
		return hello{}, fmt.Errorf("invalid hello: %w", err)
	}
	return message, nil
}

// acceptHello checks the peer's hello and records its announcement.
func (t *Transport) acceptHello(c connection, message hello) error {
	if err := t.compareChains(c, message); err != nil {
		return err
	}
	manifest, err := c.epoch.Manifests.GetManifest(message.From.KeyEpoch)
	if err != nil {
		return err
	}
	operator, err := identifyOperator(manifest, c.tls.ConnectionState())
	switch self, from := t.config.Self.ID, message.From.Node; {
	case err != nil:
		return err
	case message.ClusterID != t.clusterID:
		return fmt.Errorf("operator %d has the manifest with ID %s: expected %s", operator, message.ClusterID, t.clusterID)
	case from.Operator() != operator:
		return fmt.Errorf("operator %d claims to be node %s", operator, from)
	case from == self:
		return fmt.Errorf("the peer has this node's ID, %s", self)
	case message.To != self:
		return fmt.Errorf("node %s dialed node %s, but this is node %s", from, message.To, self)
	case message.Lane >= laneCount:
		return fmt.Errorf("node %s requested lane %d: expected 0 to %d", from, message.Lane, laneCount-1)
	//guard:reject K3 TestObsoleteKeysCannotConnect
	case !t.acceptsKey(c.epoch, operator, manifest.Epoch, message.Lane):
		return fmt.Errorf("node %s: %w", from, errObsoleteKey)
	case message.IsRefusedAsObsolete:
		return fmt.Errorf("node %s refuses this node: %w", from, errObsoleteKey)
	case !isValidNodeID(from):
		return checkNodeID(from)
	case t.isDuplicate(message):
		t.getPeer(from).instance.recordRefusal()
		return fmt.Errorf("node %s: %w", from, ErrDuplicateNode)
	case message.IsRefusedAsDuplicate:
		t.getPeer(self).instance.recordRefusal()
		return fmt.Errorf("node %s refuses this process as node %s: %w", from, self, ErrDuplicateNode)
	}
	return t.learnNode(message.From)
}
