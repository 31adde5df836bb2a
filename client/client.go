// Package client is the Go SDK for a Cuvane cluster.
//
// A [Client] signs each request, sends it to the node that leads the business's shard, and retries
// and hedges it on other nodes. It accepts a wallet's address only with three operators'
// signatures, and a [Wallet] accepts a payment's signature only if it verifies under that address.
//
// A Client keeps a connection only to the leaders of its businesses. It connects to the other nodes for half a second
// in each minute of use, to compare their manifests, and for 10 s after a retry. After 32 retries without an answer
// from a shard, it makes only one every 100 ms for each kind of call, so an outage adds little load.
//
// A [Wallet] lets Solana bytes be signed for 10 s, or for 50 slots if the RPC server or relay measures those as
// shorter. That leaves two thirds of a blockhash's lifetime to send them. On Base it is 35 s, and until 2 s before an
// authorization ends. With a relay it is at most 8 s. After that it calls the builder again, and Solana bytes that are
// still the same give an [*InvalidTransactionError], also in a later call of the process. The TypeScript and Python
// SDKs do the same.
//
// An error from a call that changes state is one of these:
//
//   - [ErrOutcomeUnknown]: the call may have taken effect. Repeat it with the same arguments.
//   - [*RefusedError]: the payment is final and has no signature.
//   - [*InvalidTransactionError]: the cluster rejected the bytes. Correct them and keep the request ID.
//   - [*FailedError]: the payment is final, and an operator may hold its signature. Treat it as paid.
//   - [*PendingChangeError]: an admin change waits for more admins.
//   - [*QuotaError]: a quota stopped the call, and nothing was recorded. Repeat it later.
//   - [*api.Problem]: the cluster rejected the call, and nothing changed.
//   - Any other error: the arguments are invalid, and nothing was sent.
package client

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/crypto/eddsa"
	"github.com/cuvane/cuvane/internal/lib/retry"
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
	// ClusterID pins the cluster. It is the hash of the first manifest, whose operators certify the next one.
	ClusterID api.Hash
	// ManifestHash is an earlier result of [Client.GetManifestHash], or zero. The client accepts only that manifest
	// and its successors, so operators' keys from before it are useless to an attacker.
	ManifestHash api.Hash
	// RecoveryTimes is an earlier result of [Client.GetRecoveryTimes], or nil.
	RecoveryTimes map[int]uint64
	// OnRecovery, if set, should store its argument as the next RecoveryTimes. The client calls it once for each recovery that it
	// verifies, one call at a time, and uses no answer of the recovered log before it returns. It must not call the cluster.
	OnRecovery func(recoveryTimes map[int]uint64) `json:"-"`
	// RootCAs verifies the nodes' TLS certificates; nil selects the system's roots.
	RootCAs *x509.CertPool
	// Key signs requests. It may be nil if each caller uses [Client.WithKey].
	Key PrivateKey
	// Signer replaces Key, as in [Client.WithSigner].
	Signer crypto.Signer `json:"-"`
	// HedgeDelay is how long a node that holds a call may be silent before the call also goes to another; 400 ms by default.
	HedgeDelay time.Duration
	// Timeout bounds one call with all its retries; 30 s by default. A long poll adds its wait.
	Timeout time.Duration
}

// Client calls one cluster with one key. It is safe for concurrent use.
type Client struct {
	*session
	publicKey api.Key
	// signCall is a closure, so formatting a Client cannot print the private key.
	signCall                   func(request *call, now time.Time) (credentials, error)
	includesPendingChanges     bool
	allowsUnconfirmedAddresses bool
	isPasskey                  bool
	baseHash                   api.Hash
	freezeCount                *uint64
	isFreezeCountPinned        bool
	freezeCallKey              PrivateKey
}

// session is the state that clients with different keys share.
type session struct {
	clusterID              api.Hash
	manifest               *cluster.Manifest // the first one, for the settings that no epoch changes
	manifests              manifestTracker
	recoveryTimes          recoveryTimes
	polls                  pollLimiter
	router                 *router
	hedgeDelay, timeout    time.Duration
	transactionLifetime    time.Duration
	clusterClock           clusterClock
	mayHaveChangedState    atomic.Bool
	eventPages, auditPages pageSizer
	// background is the context of the reads that no caller waits for. refreshedAt is the start of the latest periodic one.
	background     context.Context
	stopBackground context.CancelFunc
	refreshedAt    atomic.Pointer[time.Time]
}

// Connect fetches the chain of manifests from several nodes, and verifies it against config.ClusterID and
// config.ManifestHash. One valid answer suffices if the other nodes are down.
func Connect(ctx context.Context, config Config) (*Client, error) {
	if config.ClusterID == (api.Hash{}) {
		return nil, errors.New("config.ClusterID is zero: get the cluster's ID from its operators")
	}
	if config.HedgeDelay < 0 || config.Timeout < 0 {
		return nil, fmt.Errorf("config.HedgeDelay %v and config.Timeout %v must not be negative", config.HedgeDelay, config.Timeout)
	}
	if config.Key != nil && config.Signer != nil {
		return nil, errors.New("config.Key and config.Signer are both set, expected one")
	}
	c, err := newClient(config)
	if err != nil {
		return nil, err
	}
	defer c.router.postponeClose()()
	if err = c.refreshCluster(ctx); err != nil {
		c.Close()
		return nil, err
	}
	c.manifest = c.manifests.chain.Load().GetFirst()
	go c.discoverOperators(c.background)
	return c, nil
}

func newClient(config Config) (*Client, error) {
	c := &Client{session: &session{
		clusterID:           config.ClusterID,
		hedgeDelay:          min(cmp.Or(config.HedgeDelay, defaultHedgeDelay), maxConfigDuration),
		timeout:             min(cmp.Or(config.Timeout, defaultTimeout), maxConfigDuration),
		transactionLifetime: defaultTransactionLifetime,
	}}
	var err error
	if c.router, err = newRouter(config.URLs, config.RootCAs, retry.NewExecutor(c.hedgeDelay, c.probeNode)); err != nil {
		return nil, err
	}
	c.manifests.pinnedHash, c.recoveryTimes.onRecovery = config.ManifestHash, config.OnRecovery
	for shard, recoveryTime := range config.RecoveryTimes {
		c.recoveryTimes.raiseTime(shard, recoveryTime)
	}
	c.background, c.stopBackground = context.WithCancel(context.Background())
	c.refreshedAt.Store(new(time.Now()))
	if config.Signer != nil {
		return c.WithSigner(config.Signer)
	}
	return c.WithKey(config.Key), nil
}

// WithKey returns a client that signs with key and shares c's connections.
func (c *Client) WithKey(key PrivateKey) *Client {
	if len(key) != ed25519.PrivateKeySize {
		return &Client{session: c.session}
	}
	return c.withSigningFunction(key.Public(), func(text []byte) ([64]byte, error) {
		return eddsa.SignBatch(ed25519.PrivateKey(key), [][]byte{text})[0], nil
	})
}

// WithSigner is WithKey for an Ed25519 key that is held elsewhere, as in an HSM or a KMS. signer gets each whole message, from
// concurrent calls, and must bound its own time. If it fails before a call's first attempt, the call has no effect.
func (c *Client) WithSigner(signer crypto.Signer) (*Client, error) {
	publicKey, isEd25519 := signer.Public().(ed25519.PublicKey)
	if !isEd25519 || len(publicKey) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("the signer's public key is a %T, expected an ed25519.PublicKey of %d bytes", signer.Public(), ed25519.PublicKeySize)
	}
	return c.withSigningFunction(api.Key(publicKey), func(text []byte) ([64]byte, error) {
		signature, err := signer.Sign(rand.Reader, text, crypto.Hash(0))
		if err == nil && !ed25519.Verify(publicKey, text, signature) {
			err = fmt.Errorf("its %d bytes are not an Ed25519 signature by key %s", len(signature), api.Key(publicKey))
		}
		if err != nil {
			// The cause is only text, or else a KMS's timeout would look like the cluster's.
			return [64]byte{}, fmt.Errorf("%w: %s", ErrSigner, err.Error())
		}
		return [64]byte(signature), nil
	}), nil
}

// ErrSigner matches the error of a call whose [Config.Signer] has failed.
var ErrSigner = errors.New("the signer failed")

func (c *Client) withSigningFunction(publicKey api.Key, sign func(text []byte) ([64]byte, error)) *Client {
	signCall := func(request *call, now time.Time) (_ credentials, err error) {
		// No two accepted clocks differ by more than twice api.MaxClockSkew, whatever a node says.
		timestamp := max(now.UnixMilli(), min(request.latestTimestamp, now.Add(2*api.MaxClockSkew).UnixMilli())+1)
		signed := credentials{key: publicKey, timestamp: timestamp, bodyHash: sha256.Sum256(request.body)}
		signed.signature, err = sign(c.buildSigningText(request, &signed))
		return signed, err
	}
	return &Client{session: c.session, publicKey: publicKey, signCall: signCall}
}

// PublicKey returns the key that identifies the caller in policies.
func (c *Client) PublicKey() api.Key { return c.publicKey }

// MayHaveChangedState reports whether a call of c, or of a client that shares its connections, has changed
// the cluster's state or may have. A program with several steps needs it to tell whether it changed nothing.
func (c *Client) MayHaveChangedState() bool { return c.mayHaveChangedState.Load() }

// Close closes the idle connections of c and of all clients that share them, and ends their search for nodes.
func (c *Client) Close() {
	c.stopBackground()
	for _, target := range c.router.listNodes() {
		target.closeIdle()
	}
}

// GetCluster returns the cluster's nodes and leaders, and routes later calls by them. The result has the
// longest chain of manifests that c has verified, even if the node that answered has a shorter one.
func (c *Client) GetCluster(ctx context.Context) (*api.Cluster, error) {
	return fetch(ctx, c, newClusterCall(), func(description *api.Cluster) error {
		err := c.adoptChain(description)
		if err == nil || errors.Is(err, ErrManifestMissing) { // A node that lags still leads to the others.
			c.router.update(description)
		}
		if err == nil {
			c.clusterClock.recordTime(description.ClusterTime)
			description.Successors = c.manifests.chain.Load().Encode().Successors
		}
		return err
	})
}

// GetStatus returns the health report of the node at nodeURL. It makes one attempt.
func (c *Client) GetStatus(ctx context.Context, nodeURL string) (*api.NodeStatus, error) {
	target := c.router.findNode(nodeURL)
	if target == nil {
		if target = newNode(nodeURL, c.router.tlsConfig, nil); target == nil {
			return nil, newNodeURLError(nodeURL)
		}
		defer target.closeIdle()
	}
	response, err := c.send(ctx, target, requestCopy{call: &call{method: http.MethodGet, target: "/v1/status", isPublic: true}})
	if err != nil {
		return nil, err
	}
	status := new(api.NodeStatus)
	if err := response.decode(status); err != nil {
		return nil, err
	}
	return status, nil
}

func (c *Client) probeNode(index int) error {
	_, err := c.send(context.Background(), c.router.getNode(index), requestCopy{call: &call{method: http.MethodGet, target: "/healthz", isPublic: true}})
	return err
}

// LoadRootCAs reads PEM certificates for [Config.RootCAs].
func LoadRootCAs(path string) (*x509.CertPool, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(trimByteOrderMark(data)) {
		return nil, fmt.Errorf("CA file %q holds no PEM certificate", path)
	}
	return pool, nil
}
