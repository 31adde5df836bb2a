package relay

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

const (
	clusterKey     = "cluster"
	clusterTimeout = 10 * time.Second
)

// authenticateWallet returns the queue of the wallet's chain if the operators have signed its address for its business.
// Only the cluster can sign for such an address.
func (r *Relay) authenticateWallet(ctx context.Context, wallet *api.RelayWallet, requestID string, intent *api.Intent) (*queue, error) {
	err := errors.Join(api.CheckID("business", wallet.Business), api.CheckID("wallet", wallet.ID), api.CheckID("request_id", requestID), intent.Validate())
	if err != nil {
		return nil, api.NewProblem(api.ProblemInvalidRequest, "%v", err)
	}
	if errors.Is(r.manifests.Load().CheckNewestEpoch(wallet.Proof.Epoch), cluster.ErrUnknownEpoch) {
		r.refreshLimit.Do(func() { err = r.refreshManifests(ctx) })
	}
	manifests := r.manifests.Load()
	if epochError := manifests.CheckNewestEpoch(wallet.Proof.Epoch); errors.Is(epochError, cluster.ErrUnknownEpoch) {
		return nil, errors.Join(epochError, err)
	}
	root, chain := wallet.Proof.ComputeRoot(api.HashWalletLeaf(wallet.Business, wallet.ID, wallet.Address)), wallet.Address.Chain
	switch signerCount := r.countSigners(manifests, root, wallet.Proof.Signatures); {
	//guard:reject R1 TestServesOnlyPaymentsThatTheClusterSigned
	case signerCount < cluster.Threshold:
		return nil, api.NewProblem(api.ProblemForbidden, "%d operators of cluster %s signed address %s for wallet %q of business %q, expected %d",
			signerCount, r.settings.ClusterID, wallet.Address, wallet.ID, wallet.Business, cluster.Threshold)
	case r.queues[chain] == nil:
		return nil, api.NewProblem(api.ProblemInvalidRequest, "this relay is not configured for %s", chain)
	case intent.Payee.Chain != chain:
		return nil, api.NewProblem(api.ProblemInvalidRequest, "payee %s is not an address on %s", intent.Payee, chain)
	}
	return r.queues[chain], nil
}

// A proofKey has all inputs of the verification of a wallet's proof.
type proofKey struct {
	manifests  *cluster.ManifestChain
	root       api.Hash
	signatures [sha256.Size]byte
}

// countSigners caches its results, because every poll repeats the proof.
func (r *Relay) countSigners(manifests *cluster.ManifestChain, root api.Hash, signatures []api.OperatorSignature) int {
	var encoding []byte
	for _, signature := range signatures {
		encoding = fmt.Appendf(encoding, "%d:%x,", signature.Operator, signature.Signature)
	}
	key := proofKey{manifests, root, sha256.Sum256(encoding)}
	count, isCached := r.signerCounts.Get(key)
	if !isCached {
		count = manifests.GetNewest().FindSigners(api.AppendWalletsStatement(nil, r.settings.ClusterID, root), signatures).Len()
		r.signerCounts.Add(key, count)
	}
	return count
}

// loadManifests calls the cluster only at the first start, so that deliveries continue during its outage.
func (r *Relay) loadManifests(ctx context.Context) error {
	var stored api.Cluster
	switch isFound, err := r.store.readValue(clusterKey, &stored); {
	case err != nil:
		return err
	case !isFound:
		return r.refreshManifests(ctx)
	case stored.ClusterID != r.settings.ClusterID:
		return fmt.Errorf("data_dir %s belongs to cluster %s, and cluster_id is %s", r.settings.DataDir, stored.ClusterID, r.settings.ClusterID)
	}
	manifests, err := cluster.VerifyDescription(&stored)
	r.manifests.Store(manifests)
	return err
}

// refreshManifests extends the chain of manifests, which holds the operators' current keys.
func (r *Relay) refreshManifests(ctx context.Context) (err error) {
	r.refreshMutex.Lock()
	defer r.refreshMutex.Unlock()
	config := client.Config{URLs: r.settings.URLs, ClusterID: r.settings.ClusterID, Timeout: clusterTimeout}
	if known := r.manifests.Load(); known != nil {
		config.ManifestHash = known.GetNewestHash()
	}
	if r.settings.CAFile != "" {
		if config.RootCAs, err = client.LoadRootCAs(r.settings.CAFile); err != nil {
			return fmt.Errorf("ca_file: %w", err)
		}
	}
	connected, err := client.Connect(ctx, config)
	if err != nil {
		return fmt.Errorf("connect to the cluster: %w", err)
	}
	defer connected.Close()
	description, err := connected.GetCluster(ctx)
	if err != nil {
		return fmt.Errorf("read the cluster's manifests: %w", err)
	}
	manifests, err := cluster.VerifyDescription(description)
	if err == nil {
		r.store.applyChanges(changeSet{clusterKey: description})
		r.manifests.Store(manifests)
	}
	return err
}
