package epoch

import (
	"errors"
	"fmt"
	"io"
	"log/slog"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/node"
	"github.com/cuvane/cuvane/internal/node/storage"
)

// offlinePart is what an approval needs to give a certificate without a running shard 0. A recovery then takes place in the new epoch.
type offlinePart struct {
	Chain cluster.EncodedChain `json:"chain"`
	// Attestation is a result of cluster.SignAttestation.
	Attestation [64]byte `json:"attestation"`
}

// checkStoppedNode is checkCluster for the replicas of one stopped node.
func (o *ApproveOptions) checkStoppedNode(successor *cluster.Manifest, output io.Writer) error {
	var endangered api.EndangeredWallets
	shardCount := 0
	err := node.VisitLedgers(o.Node, slog.New(slog.DiscardHandler), func(_ cluster.Shard, state *ledger.Ledger, segments *history.State) error {
		if epoch := state.GetManifest().Epoch; epoch+1 != successor.Epoch {
			return fmt.Errorf("it is in key epoch %d, expected %d: recover the cluster first", epoch, successor.Epoch-1)
		}
		if selected, statement := state.GetSelectedSuccessor(); selected != nil && statement.SuccessorHash != successor.ComputeHash() {
			return fmt.Errorf("it has selected manifest %s, which this operator may have attested: approve that one", statement.SuccessorHash)
		}
		if successor.RemovesOperatorOf(state.GetManifest()) && !successor.AbandonsUnconfirmed {
			if err := segments.CheckSegmentsStored(); err != nil {
				return fmt.Errorf("%w, and the departing operator may have the last copy: copy the objects to history_url from another operator, "+
					"or have all approvers accept the loss with --abandon-unconfirmed", err)
			}
		}
		shardCount++
		continuing := successor.SelectSlots(cluster.SlotRotated, cluster.SlotCarried)
		next, err := state.AddEndangeredWallets(&endangered, continuing, 0)
		for next != 0 && err == nil {
			next, err = state.AddEndangeredWallets(&endangered, continuing, next)
		}
		return err
	})
	switch {
	case errors.Is(err, storage.ErrNoStore):
		fmt.Fprintf(output, "data_dir = %q holds no replica, so nothing was checked. If its volume is only unmounted, mount it and repeat this. "+
			"Otherwise send the approval only if the command gives this manifest hash to the operators that have data.\n", o.Node.DataDir)
	case err != nil:
		return fmt.Errorf("--offline needs the data of the stopped node: %w", err)
	case shardCount < successor.ShardCount:
		fmt.Fprintf(output, "This node has %d of %d shards. Send the approval only if the command succeeds on the operator's other nodes too.\n", shardCount, successor.ShardCount)
	}
	return o.checkWallets(&endangered, output)
}

// certifyOffline returns the chain with the certificate that the attestations in approvals give.
func (o *StartOptions) certifyOffline(approvals []*approval, now int64) (*cluster.ManifestChain, error) {
	for i, approval := range approvals {
		if approval.offline == nil {
			return nil, fmt.Errorf("%s was not written by `approve --offline`, so --url must name a running node", o.ApprovalFiles[i])
		}
	}
	manifests, err := approvals[0].offline.Chain.Verify(approvals[0].Manifest.FirstHash)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", o.ApprovalFiles[0], err)
	}
	proposal, err := o.combineApprovals(manifests, approvals, now)
	if err != nil {
		return nil, err
	}
	certificate := cluster.Certificate{Proposal: *proposal}
	for _, approval := range approvals {
		if operator, isOperator := manifests.GetNewest().FindOperator(approval.Approvals[0].Key); isOperator {
			certificate.Attesters, certificate.Attestations[operator-1] = certificate.Attesters.With(operator), approval.offline.Attestation
		}
	}
	return manifests.Extend(certificate.Encode())
}
