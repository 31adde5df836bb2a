package epoch

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/config"
)

const (
	proposalInterval   = 250 * time.Millisecond
	proposalTimeout    = 5 * time.Second
	certificateTimeout = time.Minute
)

// StartOptions holds the arguments of Start.
type StartOptions struct {
	// Client lacks its ClusterID, which the approvals name. Without URLs, the approvals must have attestations.
	Client        client.Config
	ApprovalFiles []string
	// PlatformKey is nil if four operators approve instead.
	PlatformKey     ed25519.PrivateKey
	OutputDirectory string
}

// Start submits the approved proposal, waits for its certificate, and writes the chain and the new manifest. It can be repeated.
func Start(ctx context.Context, options StartOptions, output io.Writer) error {
	approvals, err := readApprovals(options.ApprovalFiles)
	if err != nil {
		return err
	}
	successor := approvals[0].Manifest
	chainPath, result := filepath.Join(options.OutputDirectory, config.ChainFileName), "The epoch has started. `cuvane status` shows its progress."
	var manifests *cluster.ManifestChain
	if len(options.Client.URLs) == 0 {
		result = "The epoch is certified. Put chain.json beside the key_file of every node, and then recover the cluster."
		manifests, err = options.certifyOffline(approvals, time.Now().UnixMilli())
	} else {
		manifests, err = options.certifyOnline(ctx, approvals, chainPath)
	}
	if err != nil {
		return err
	}
	printManifest(output, successor)
	manifestPath := filepath.Join(options.OutputDirectory, fmt.Sprintf("manifest-epoch-%d.json", successor.Epoch))
	if err := errors.Join(config.WriteChainFile(chainPath, manifests), config.WriteFileDurably(manifestPath, successor.Encode(), 0o644)); err != nil {
		return fmt.Errorf("the epoch has started, so repeat the command to write its files: %w", err)
	}
	fmt.Fprintf(output, "%s\nWrote %s, for a newcomer and for backups, and %s, for auditors.\n", result, chainPath, manifestPath)
	return nil
}

// certifyOnline has shard 0 select the approved proposal, and returns the chain with its certificate.
func (o *StartOptions) certifyOnline(ctx context.Context, approvals []*approval, chainPath string) (*cluster.ManifestChain, error) {
	successor := approvals[0].Manifest
	o.Client.ClusterID = api.Hash(successor.FirstHash)
	c, err := client.Connect(ctx, o.Client)
	if err != nil {
		return nil, fmt.Errorf("connect to cluster %s, which %s names: %w", successor.FirstHash, o.ApprovalFiles[0], err)
	}
	defer c.Close()
	description, err := c.SurveyCluster(ctx)
	if err != nil {
		return nil, err
	}
	manifests, err := cluster.VerifyDescription(description)
	if err != nil || manifests.ContainsManifest(successor.ComputeHash()) {
		return manifests, err
	}
	proposal, err := o.combineApprovals(manifests, approvals, time.Now().UnixMilli())
	if err != nil {
		return nil, err
	}
	if err := config.WriteChainFile(chainPath, manifests); err != nil { // An unusable path fails before anything has changed.
		return nil, err
	}
	return submitProposal(ctx, newNodeCaller(&o.Client, nil, proposalTimeout), description, proposal)
}

func readApprovals(paths []string) (approvals []*approval, _ error) {
	for _, path := range paths {
		approval, err := readFile(path, parseApproval)
		if err != nil {
			return nil, err
		}
		for i, other := range approvals {
			if a, b := other.Manifest, approval.Manifest; a.ComputeHash() != b.ComputeHash() {
				return nil, fmt.Errorf("%s approves manifest %s of key epoch %d, but %s approves %s of epoch %d: all must pass the same files and options to `approve`",
					paths[i], a.ComputeHash(), a.Epoch, path, b.ComputeHash(), b.Epoch)
			}
			if other.Approvals[0].Key == approval.Approvals[0].Key {
				return nil, fmt.Errorf("%s and %s are approvals by the same operator", paths[i], path)
			}
		}
		approvals = append(approvals, approval)
	}
	return approvals, nil
}

// combineApprovals returns a proposal that is valid at the Unix time now, in milliseconds.
func (o *StartOptions) combineApprovals(manifests *cluster.ManifestChain, approvals []*approval, now int64) (*cluster.Proposal, error) {
	current, proposal := manifests.GetNewest(), &cluster.Proposal{Manifest: approvals[0].Manifest, Rotations: approvals[0].Rotations}
	if successor := proposal.Manifest; successor.PredecessorHash != manifests.GetNewestHash() {
		return nil, fmt.Errorf("%s is stale: it approves a manifest for key epoch %d, but the cluster has manifest %s of epoch %d",
			o.ApprovalFiles[0], successor.Epoch, manifests.GetNewestHash(), current.Epoch)
	}
	for i, approval := range approvals {
		if !approval.Approvals[0].IsSignatureOf(proposal.Manifest.ComputeHash()) {
			return nil, fmt.Errorf("%s is damaged: its signature is invalid", o.ApprovalFiles[i])
		}
		if err := approval.Approvals[0].CheckTime(now); err != nil {
			return nil, fmt.Errorf("%s: %w; its operator must repeat `approve`", o.ApprovalFiles[i], err)
		}
		proposal.Approvals = append(proposal.Approvals, approval.Approvals[0])
	}
	if o.PlatformKey != nil {
		approval := cluster.SignApproval(proposal.Manifest, o.PlatformKey, now)
		if !slices.Contains(current.PlatformKeys, approval.Key) {
			return nil, fmt.Errorf("--key-file has the key %x, which is no platform key of the current key epoch, %d", approval.Key, current.Epoch)
		}
		proposal.Approvals = append(proposal.Approvals, approval)
	}
	return proposal, manifests.VerifyProposal(proposal, now)
}

// proposalAnswer is one node's answer. manifests is nil unless the node has a certificate for the proposal's epoch.
type proposalAnswer struct {
	node          api.Node
	manifests     *cluster.ManifestChain
	readiness     []byte
	unreadyReason string
	err           error
}

// submitProposal asks all nodes, because any two operators may be down or dishonest.
func submitProposal(ctx context.Context, caller *nodeCaller, description *api.Cluster, proposal *cluster.Proposal) (*cluster.ManifestChain, error) {
	var group sync.WaitGroup
	defer caller.CloseIdleConnections()
	defer group.Wait()
	ctx, cancel := context.WithTimeout(ctx, certificateTimeout)
	defer cancel()
	answers := make(chan proposalAnswer)
	var candidate atomic.Pointer[cluster.Candidate]
	candidate.Store(&cluster.Candidate{Proposal: *proposal})
	for _, node := range description.Nodes {
		group.Go(func() {
			for ; ; time.Sleep(proposalInterval) {
				select {
				case answers <- sendProposal(ctx, caller, description, node, candidate.Load()):
				case <-ctx.Done():
					return
				}
			}
		})
	}
	latest := map[api.Node]proposalAnswer{} // Only the latest answer counts, because a node may have stopped.
	for refusers := cluster.OperatorSet(0); ; {
		select {
		case answer := <-answers:
			if answer.manifests != nil {
				return answer.manifests, nil
			}
			latest[answer.node] = answer
			next := &cluster.Candidate{Proposal: *proposal}
			for node, answer := range latest {
				next.AddReadiness(cluster.Operator(node.Operator), answer.readiness)
			}
			candidate.Store(next)
			if problem, isProblem := errors.AsType[*api.Problem](answer.err); isProblem && problem.Code != api.ProblemUnavailable && problem.Code != api.ProblemOverloaded {
				if refusers = refusers.With(cluster.Operator(answer.node.Operator)); refusers.Len() >= cluster.Threshold {
					return nil, fmt.Errorf("operators %v refuse the proposal: %.500q", refusers.ListNumbers(), problem.Error())
				}
			}
		case <-ctx.Done():
			if err := candidate.Load().VerifyReadiness(); err != nil {
				return nil, fmt.Errorf("the proposal has no certificate: %w; see `cuvane status`, and repeat this command%s",
					err, formatUnreadyReasons(description.Nodes, latest))
			}
			return nil, fmt.Errorf("the proposal has no certificate yet (%w), and may still get one: see `cuvane status`, and repeat this command", ctx.Err())
		}
	}
}

// formatUnreadyReasons returns a line for each of nodes that has given a reason.
func formatUnreadyReasons(nodes []api.Node, answers map[api.Node]proposalAnswer) (lines string) {
	for _, node := range nodes {
		if reason := answers[node].unreadyReason; reason != "" {
			lines += fmt.Sprintf("\nnode %d.%d: %.500q", node.Operator, node.Number, reason)
		}
	}
	return lines
}

func sendProposal(ctx context.Context, caller *nodeCaller, description *api.Cluster, node api.Node, candidate *cluster.Candidate) proposalAnswer {
	var result api.EpochProposalResult
	answer, proposal := proposalAnswer{node: node}, &candidate.Proposal
	body, _ := api.Encode(api.EpochProposal{Proposal: candidate.Encode()}) // Bytes always have an encoding.
	if answer.err = caller.callNode(ctx, "POST", node.URL, api.EpochsPath, body, &result); answer.err != nil {
		return answer
	}
	answer.readiness, answer.unreadyReason = result.Readiness, result.UnreadyReason
	manifests, err := cluster.EncodedChain{Manifest: description.Manifest, Successors: result.Successors}.Verify(proposal.Manifest.FirstHash)
	if err == nil && manifests.ContainsManifest(proposal.Manifest.ComputeHash()) {
		answer.manifests = manifests
	}
	return answer
}
