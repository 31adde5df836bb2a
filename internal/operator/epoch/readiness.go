package epoch

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/operator/health"
)

const walletCheckTimeout = time.Minute

// checkCluster returns an error unless every shard could switch to successor, and reshare every wallet.
func (o *ApproveOptions) checkCluster(ctx context.Context, keyring *config.Keyring, successor *cluster.Manifest, output io.Writer) error {
	report, err := o.collectReport(ctx, successor.PredecessorHash)
	if err != nil {
		return err
	}
	ownURLs, err := checkNodes(report, keyring.Store.GetOperator(), successor)
	if err != nil {
		return err
	}
	if !o.AbandonsUnconfirmed {
		departing := successor.SelectDepartingOperators(keyring.Credentials.Manifests.GetNewest())
		if err := report.CheckDepartingHistoryKnown(successor.SelectSlots(cluster.SlotRotated, cluster.SlotCarried), departing); err != nil {
			return err
		}
	}
	caller := newNodeCaller(&o.Client, keyring.Credentials.Identity, walletCheckTimeout)
	defer caller.CloseIdleConnections()
	var all api.EndangeredWallets
	for shard, nodeURL := range ownURLs {
		if report.IsLost(shard) {
			continue
		}
		var found api.EndangeredWallets
		target := fmt.Sprintf("%s?shard=%d&departing=%d", api.EndangeredWalletsPath, shard, max(o.Replaced, o.Vacated))
		if err := caller.callNode(ctx, "GET", nodeURL, target, nil, &found); err != nil {
			return fmt.Errorf("check the wallets of shard %d: %w", shard, err)
		}
		all.Count, all.UnconfirmedCount, all.SealCount = all.Count+found.Count, all.UnconfirmedCount+found.UnconfirmedCount, all.SealCount+found.SealCount
		all.Wallets = append(all.Wallets, found.Wallets...)
	}
	return o.checkWallets(&all, output)
}

func (o *ApproveOptions) checkWallets(endangered *api.EndangeredWallets, output io.Writer) error {
	if endangered.Count > 0 {
		fmt.Fprintf(output, "Fewer than three continuing operators have confirmed their shares of:\n%s\n", strings.Join(endangered.Wallets, "\n"))
	}
	if endangered.SealCount > 0 {
		fmt.Fprintf(output, "Fewer than three continuing operators can open the seals of %d payments.\n", endangered.SealCount)
	}
	return ledger.CheckEpochLoss(endangered, o.AbandonsUnconfirmed)
}

// checkNodes returns, for each shard, the URL of operator's node with its voter.
func checkNodes(report *health.Report, operator cluster.Operator, successor *cluster.Manifest) (ownURLs []string, _ error) {
	ownURLs = make([]string, report.ShardCount)
	voters := make([]cluster.OperatorSet, report.ShardCount)
	var signers peers.SignerSet
	for _, node := range report.Nodes {
		isOwn := node.Operator == int(operator)
		if isOwn {
			if err := checkOwnNode(&node, successor); err != nil {
				return nil, err
			}
		}
		for _, replica := range node.ListVoters(report.ShardCount) {
			signers.AddBans(cluster.Operator(node.Operator), node.ListBannedOperators())
			if replica.Epoch == successor.Epoch-1 {
				if voters[replica.Shard] = voters[replica.Shard].With(cluster.Operator(node.Operator)); isOwn {
					ownURLs[replica.Shard] = node.URL
				}
			}
		}
	}
	for shard, operators := range voters {
		if shard > 0 && report.IsLost(shard) { // Shard 0 selects the successor.
			continue
		}
		//guard:reject K7 TestApprovalNeedsThreeContinuingVotersInTheCurrentEpoch
		if continuing := operators & successor.SelectSlots(cluster.SlotRotated, cluster.SlotCarried); continuing.Len() < cluster.Threshold || ownURLs[shard] == "" {
			return nil, explainMissingVoters(report, fmt.Errorf(
				"in shard %d, operators %v have a caught-up voter in key epoch %d: expected three that continue, and operator %d; see `cuvane status`",
				shard, operators.ListNumbers(), successor.Epoch-1, operator))
		}
		// A shard that cannot sign loses nothing, and may need the epoch to replace a banned operator.
		before, after := signers, signers
		before.Available, after.Available = operators, operators&successor.SelectSlots(cluster.SlotRotated, cluster.SlotCarried)
		if before.CanSign() && !after.CanSign() {
			return nil, explainMissingVoters(report, fmt.Errorf("in shard %d, bans keep the continuing operators %v from signing: "+
				"start another operator, or replace the banned one first; see `cuvane status`", shard, after.Available.ListNumbers()))
		}
	}
	return ownURLs, report.CheckHistoryKept(successor.SelectSlots(cluster.SlotRotated, cluster.SlotCarried))
}

func checkOwnNode(node *health.Node, successor *cluster.Manifest) error {
	if node.Status == nil {
		return fmt.Errorf("this operator's node %s is unreachable: %s", node.GetName(), node.Error)
	}
	key := api.Key(successor.Operators[node.Operator-1].IdentityKey)
	if successor.Slots[node.Operator-1] == cluster.SlotRotated && !slices.Contains(node.Status.IdentityKeys, key) {
		return fmt.Errorf("node %s has not loaded the new key %s: copy its file beside that node's key_file, see the node's log, and repeat", node.GetName(), key)
	}
	for _, replica := range node.Status.Replicas {
		if selected := replica.SelectedManifest; replica.Epoch == successor.Epoch-1 && selected != (api.Hash{}) && selected != successor.ComputeHash() {
			return fmt.Errorf("the cluster has already selected manifest %s for key epoch %d: see `cuvane status`", selected, successor.Epoch)
		}
	}
	return nil
}
