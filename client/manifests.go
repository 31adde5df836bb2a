package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

var (
	// ErrClusterMismatch matches the error for a node whose first manifest does not have Config.ClusterID.
	ErrClusterMismatch = cluster.ErrClusterMismatch
	// ErrManifestMissing matches the error for a node whose chain of manifests lacks Config.ManifestHash.
	ErrManifestMissing = errors.New("the node's chain lacks the pinned manifest")
	// ErrManifestConflict matches the error for two valid chains of which neither extends the other. Set
	// Config.ManifestHash to the hash that the operators confirm.
	ErrManifestConflict = cluster.ErrManifestConflict
)

// maxDescriptionSize bounds what one node can make every client decode. It allows for about 1,000 key epochs.
const maxDescriptionSize = 4 << 20

// manifestTracker holds the longest chain that a session has seen. It is only ever extended.
type manifestTracker struct {
	pinnedHash api.Hash
	chain      atomic.Pointer[cluster.ManifestChain]
	// mutex serializes the updates of chain.
	mutex sync.Mutex
	// pendingReads has each node whose chain followEpoch is reading.
	pendingReads sync.Map
}

func (t *manifestTracker) mergeChain(offered *cluster.ManifestChain) (err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	merged, lacksPin := offered, t.pinnedHash != api.Hash{} && !offered.ContainsManifest(t.pinnedHash)
	known := t.chain.Load()
	if known != nil {
		//guard:effect K2 TestClientKeepsItsNewestManifest
		merged, err = known.Merge(offered)
	}
	// The pin decides a conflict. A prefix of the known chain only shows that its node lags.
	if lacksPin && (known == nil || err != nil) {
		//guard:effect K2 TestConnectRequiresPinnedManifest
		err = fmt.Errorf("%w %s: it ends with manifest %s of epoch %d", ErrManifestMissing, t.pinnedHash, offered.GetNewestHash(), offered.GetNewest().Epoch)
	}
	if err == nil {
		t.chain.Store(merged)
	}
	return err
}

// GetManifestHash returns the hash of the newest manifest that c has verified. Store it, and pass it to the
// next [Connect] as Config.ManifestHash. It equals the cluster ID until the operators change their keys.
func (c *Client) GetManifestHash() api.Hash { return c.manifests.chain.Load().GetNewestHash() }

// adoptChain verifies the chain in a node's description, and extends the session's with it.
func (c *Client) adoptChain(description *api.Cluster) error {
	description.ClusterID = c.clusterID
	offered, err := cluster.VerifyDescription(description)
	if err != nil {
		return err
	}
	return c.manifests.mergeChain(offered)
}

func newClusterCall() *call {
	return &call{method: http.MethodGet, target: "/v1/cluster", isPublic: true, responseSizeLimit: maxDescriptionSize}
}

// readChain makes one attempt to adopt the chain of one node.
func (c *Client) readChain(target *node) error {
	_, err := c.readDescription(c.background, target)
	return err
}

// readDescription is readChain, and also returns the node's answer.
func (c *Client) readDescription(ctx context.Context, target *node) (*api.Cluster, error) {
	answer, err := c.send(ctx, target, requestCopy{call: newClusterCall()})
	if err != nil {
		return nil, err
	}
	description := new(api.Cluster)
	if err := answer.decode(description); err != nil {
		return nil, err
	}
	if err := c.adoptChain(description); err != nil {
		return nil, err
	}
	return description, nil
}

// compareChains reads the chains of several nodes, so that two operators cannot hide an epoch. It returns once
// three are valid, all reads have ended, or timeout has passed. Later answers still extend the session's chain.
// The error is a conflict or that of ctx.
func (c *Client) compareChains(ctx context.Context, timeout time.Duration) error {
	nodes := c.router.selectComparedNodes()
	results, deadline := make(chan error, len(nodes)), time.After(timeout)
	for _, compared := range nodes {
		go func() { results <- c.readChain(compared) }()
	}
	for endedCount, validCount := 0, 0; endedCount < len(nodes) && validCount < cluster.Threshold; endedCount++ {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-deadline:
			return nil
		case err := <-results:
			//guard:reject K2 TestConnectRejectsCompetingSuccessors
			if errors.Is(err, ErrManifestConflict) {
				return err
			}
			if err == nil {
				validCount++
			}
		}
	}
	return nil
}

// followEpoch reads a node's chain in the background if err says that its answer named a later epoch. The call
// goes on to other nodes meanwhile, so an invented epoch cannot stall it.
func (c *Client) followEpoch(target *node, err error) {
	if !errors.Is(err, cluster.ErrUnknownEpoch) {
		return
	}
	if _, isPending := c.manifests.pendingReads.LoadOrStore(target, nil); !isPending {
		go func() {
			defer c.manifests.pendingReads.Delete(target)
			_ = c.readChain(target) // The node's next answer repeats a failed read.
		}()
	}
}
