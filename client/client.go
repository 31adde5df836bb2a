// Package client is the Go SDK for a Cuvane cluster.
//
// A [Client] signs each request, sends it to the node that leads the business's shard, and retries
// and hedges it on other nodes. It accepts a wallet's address only with three operators'
// signatures, and a [Wallet] accepts a payment's signature only if it verifies under that address.
//
// An error from a call that changes state is one of these:
//
//   - [ErrOutcomeUnknown]: the call may have taken effect. Repeat it with the same arguments.
//   - [*RefusedError]: the payment is final and has no signature.
//   - [*InvalidTransactionError]: the cluster would refuse the bytes. Correct them and keep the request ID.
//   - [*FailedError]: the payment is final, and an operator may hold its signature. Treat it as paid.
//   - [*PendingChangeError]: an admin change waits for more admins.
//   - [*QuotaError]: a quota stopped the call, and nothing was recorded. Repeat it later.
//   - [*api.Problem]: the cluster rejected the call, and nothing changed.
//   - Any other error: the arguments are invalid, and nothing was sent.
package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

const (
	defaultHedgeDelay = 400 * time.Millisecond
	defaultTimeout    = 30 * time.Second
	// maxConfigDuration limits HedgeDelay and Timeout, so that their sums and multiples do not overflow.
	maxConfigDuration = 10 * 365 * 24 * time.Hour
)

// Config describes a cluster and the caller.
type Config struct {
	// URLs lists at least one node, as https://host:port. The client learns the others from it.
	URLs []string
	// ClusterID pins the cluster. It is the hash of the manifest, which holds the operators' keys.
	ClusterID api.Hash
	// RootCAs verifies the nodes' TLS certificates; nil selects the system's roots.
	RootCAs *x509.CertPool
	// Key signs requests. It may be nil if each caller uses [Client.WithKey].
	Key PrivateKey
	// HedgeDelay is how long a call waits for one node before it also asks another; 400 ms by default.
	HedgeDelay time.Duration
	// Timeout bounds one call with all its retries; 30 s by default. A long poll adds its wait.
	Timeout time.Duration
}

// Client calls one cluster with one key. It is safe for concurrent use.
type Client struct {
	*session
	publicKey api.Key
	// sign is a closure, so formatting a Client cannot print the private key.
	sign                   func(text []byte) []byte
	includesPendingChanges bool
}

// session is the state that clients with different keys share.
type session struct {
	clusterID              api.Hash
	manifest               *cluster.Manifest
	transport              *transport
	router                 *router
	hedgeDelay, timeout    time.Duration
	blockhashLifetime      time.Duration
	clusterClock           clusterClock
	mayHaveChangedState    atomic.Bool
	eventPages, auditPages pageSizer
	// background is the context of the reads that no caller waits for. refreshedAt is the start of the latest periodic one.
	background     context.Context
	stopBackground context.CancelFunc
	refreshedAt    atomic.Pointer[time.Time]
}

// ErrClusterMismatch matches the error for a node whose manifest does not have Config.ClusterID.
var ErrClusterMismatch = errors.New("cluster ID mismatch")

// Connect fetches the manifest from the first node that answers, and checks it against
// config.ClusterID.
func Connect(ctx context.Context, config Config) (*Client, error) {
	if config.ClusterID == (api.Hash{}) {
		return nil, errors.New("config.ClusterID is zero: get the cluster's ID from its operators")
	}
	if config.HedgeDelay < 0 || config.Timeout < 0 {
		return nil, fmt.Errorf("config.HedgeDelay %v and config.Timeout %v must not be negative", config.HedgeDelay, config.Timeout)
	}
	c, err := newClient(config)
	if err != nil {
		return nil, err
	}
	if _, c.manifest, err = c.fetchCluster(ctx); err != nil {
		c.Close()
		return nil, err
	}
	go c.discoverOperators(c.background)
	return c, nil
}

func newClient(config Config) (*Client, error) {
	nodes, err := newRouter(config.URLs)
	if err != nil {
		return nil, err
	}
	c := &Client{session: &session{
		clusterID:         config.ClusterID,
		transport:         newTransport(config.RootCAs),
		router:            nodes,
		hedgeDelay:        min(cmp.Or(config.HedgeDelay, defaultHedgeDelay), maxConfigDuration),
		timeout:           min(cmp.Or(config.Timeout, defaultTimeout), maxConfigDuration),
		blockhashLifetime: defaultBlockhashLifetime,
	}}
	c.background, c.stopBackground = context.WithCancel(context.Background())
	c.refreshedAt.Store(new(time.Now()))
	return c.WithKey(config.Key), nil
}

// WithKey returns a client that signs with key and shares c's connections.
func (c *Client) WithKey(key PrivateKey) *Client {
	if len(key) != ed25519.PrivateKeySize {
		return &Client{session: c.session}
	}
	sign := func(text []byte) []byte { return ed25519.Sign(ed25519.PrivateKey(key), text) }
	return &Client{session: c.session, publicKey: key.Public(), sign: sign}
}

// PublicKey returns the key that identifies the caller in policies.
func (c *Client) PublicKey() api.Key { return c.publicKey }

// MayHaveChangedState reports whether a call of c, or of a client that shares its connections, has changed
// the cluster's state or may have. A program with several steps needs it to tell whether it changed nothing.
func (c *Client) MayHaveChangedState() bool { return c.mayHaveChangedState.Load() }

// Close closes the idle connections of c and of all clients that share them, and ends their search for nodes.
func (c *Client) Close() {
	c.stopBackground()
	c.transport.closeIdle()
}

// GetCluster returns the cluster's nodes and leaders, and routes later calls by them.
func (c *Client) GetCluster(ctx context.Context) (*api.Cluster, error) {
	description, _, err := c.fetchCluster(ctx)
	return description, err
}

func (c *Client) fetchCluster(ctx context.Context) (description *api.Cluster, manifest *cluster.Manifest, err error) {
	request := &call{method: http.MethodGet, target: "/v1/cluster", isPublic: true}
	description, err = fetch(ctx, c, request, func(description *api.Cluster) (err error) {
		if manifest, err = cluster.ParseManifest(description.Manifest); err != nil {
			return err
		}
		if actual := api.Hash(manifest.ComputeClusterID()); actual != c.clusterID {
			return fmt.Errorf("%w: the node's manifest has cluster ID %s, expected %s", ErrClusterMismatch, actual, c.clusterID)
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	c.router.update(description)
	c.clusterClock.recordTime(description.ClusterTime)
	return description, manifest, nil
}

// GetStatus returns the health report of the node at nodeURL. It makes one attempt.
func (c *Client) GetStatus(ctx context.Context, nodeURL string) (*api.NodeStatus, error) {
	request := &call{method: http.MethodGet, target: "/v1/status", isPublic: true}
	response, err := c.send(ctx, nodeURL, request, nil)
	if err != nil {
		return nil, err
	}
	status := new(api.NodeStatus)
	if err := response.decode(status); err != nil {
		return nil, err
	}
	return status, nil
}

// LoadRootCAs reads PEM certificates for [Config.RootCAs].
func LoadRootCAs(path string) (*x509.CertPool, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("CA file %q holds no PEM certificate", path)
	}
	return pool, nil
}
