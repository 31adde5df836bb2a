package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/node/keyfile"
)

// epochTimeout bounds the time from a proposal to the switch of all shards, and from there to the retirement.
const epochTimeout = 20 * time.Second

// draftProposal makes the key files of a successor of predecessor, and gives each continuing operator's nodes theirs.
// states has a letter for each slot: r for rotated, c for carried, n for replaced by a newcomer, and v for vacant.
func (w *world) draftProposal(predecessor *cluster.Manifest, states string) *cluster.Proposal {
	c, proposal := w.credentials, &cluster.Proposal{Manifest: predecessor.DraftSuccessor()}
	successor := proposal.Manifest
	for i, letter := range states {
		operator := cluster.Operator(i + 1)
		if letter == 'v' {
			successor.Slots[i], successor.Operators[i] = cluster.SlotVacant, cluster.DeriveVacantKeys(c.clusterID, operator)
		}
		if letter == 'v' || letter == 'c' {
			continue
		}
		keys := must(keyfile.Generate(w.source, operator))
		file := secrets.KeyFile{Identity: keys.Identity, DecryptionKey: keys.DecryptionKey}
		successor.Slots[i], successor.Operators[i] = cluster.SlotReplaced, keys.DerivePublicKeys(fmt.Sprint("Operator ", operator))
		if c.keyFiles[i].AddKeyFile(file); letter == 'r' {
			successor.Slots[i] = cluster.SlotRotated
			proposal.Rotations[i] = cluster.SignRotation(operator, successor.Operators[i], c.keyFiles[i].FindKeyFile(predecessor).Identity, keys.Identity)
			for _, n := range w.listNodes(cluster.NewOperatorSet(operator)) {
				n.keyFiles.AddKeyFile(file)
			}
		}
	}
	proposal.Approvals = []cluster.EpochApproval{cluster.SignApproval(successor, c.platform.private, w.getUnixMilli())}
	for operator := range successor.SelectSlots(cluster.SlotRotated).All() {
		identity := c.keyFiles[operator-1].FindKeyFile(predecessor).Identity
		proposal.Approvals = append(proposal.Approvals, cluster.SignApproval(successor, identity, w.getUnixMilli()))
	}
	return proposal
}

// findNewestChain returns the longest chain that a node has activated.
func (w *world) findNewestChain() *cluster.ManifestChain {
	return slices.MaxFunc(w.nodes, func(a, b *node) int { return cmp.Compare(a.manifests.GetNewest().Epoch, b.manifests.GetNewest().Epoch) }).manifests
}

// submitProposal stands in for `operator epoch start`. It returns at once, and repeats the proposal until a successor
// has a certificate. If that is the proposed one, it then starts the newcomer.
func (w *world) submitProposal(proposal *cluster.Proposal) {
	w.submitCandidate(&cluster.Candidate{Proposal: *proposal})
}

func (w *world) submitCandidate(candidate *cluster.Candidate) {
	submit := func(n *node) {
		if p := n.process; p != nil && p.set != nil {
			p.schedule(0, func() {
				result, _ := p.set.ProposeEpoch(candidate) // The node may lag, or have a wrong clock.
				candidate.AddReadiness(n.id.Operator(), result.Readiness)
			})
		}
	}
	if manifests, successor := w.findNewestChain(), candidate.Proposal.Manifest; manifests.GetNewestHash() == successor.ComputeHash() {
		w.replaceNodes(manifests)
	} else if manifests.GetNewest().Epoch < successor.Epoch {
		for _, n := range w.listNodes(successor.SelectSlots(cluster.SlotRotated, cluster.SlotCarried) &^ candidate.ReadyOperators) {
			submit(n)
		}
		submit(drawItem(w, w.nodes...))
		w.schedule(100*time.Millisecond, func() { w.submitCandidate(candidate) })
	}
}

// replaceNodes moves a departed operator's nodes, which keep running, to departedNodes, and starts a newcomer's node.
func (w *world) replaceNodes(manifests *cluster.ManifestChain) {
	isDeparted := func(n *node) bool { return n.id.Operator() == manifests.GetDepartedOperator() }
	for _, n := range w.nodes {
		if isDeparted(n) {
			w.departedNodes = append(w.departedNodes, n)
			w.monitor.damaged |= w.replaced
		}
	}
	w.nodes = slices.DeleteFunc(slices.Clone(w.nodes), isDeparted)
	for operator := range manifests.GetNewest().SelectSlots(cluster.SlotReplaced).All() {
		w.addNewcomer(operator, manifests)
		w.largeOperators = w.largeOperators.Without(operator)
	}
	slices.SortStableFunc(w.nodes, func(a, b *node) int {
		return cmp.Or(cmp.Compare(a.id.Number(), b.id.Number()), cmp.Compare(a.id, b.id))
	})
}

func (w *world) addNewcomer(operator cluster.Operator, manifests *cluster.ManifestChain) *node {
	n := w.addNode(cluster.NewNodeID(operator, 1))
	n.manifests, n.keyFiles = manifests, secrets.NewStore(operator, *w.credentials.keyFiles[operator-1].FindKeyFile(manifests.GetNewest()))
	n.start()
	return n
}

// startEpoch takes the states of draftProposal, and returns once all shards have switched.
func (w *world) startEpoch(states string) {
	proposal := w.draftProposal(w.findNewestChain().GetNewest(), states)
	w.submitProposal(proposal)
	w.waitForSwitch(proposal.Manifest.Epoch)
	w.runFor(100 * time.Millisecond) // until submitProposal has seen the certificate
}

func (w *world) waitForSwitch(epoch api.KeyEpoch) {
	w.waitUntil(epochTimeout, "all shards have switched", func() bool {
		return !slices.ContainsFunc(w.monitor.references, func(r *reference) bool { return r.ledger.GetManifest().Epoch < epoch })
	})
}

func (w *world) waitForRetirement() {
	w.waitUntil(epochTimeout, "all shards have retired the earlier key epochs", func() bool {
		epoch := w.findNewestChain().GetNewest().Epoch
		return !slices.ContainsFunc(w.monitor.references, func(r *reference) bool { return r.ledger.GetEpochStatus().OldestEpoch < epoch })
	})
}

// findErasableEpoch returns the epoch before which no voter of operator needs a key. Unlike `operator epoch erase`, it asks no other operator.
func (w *world) findErasableEpoch(operator cluster.Operator) api.KeyEpoch {
	epochs := make([]api.KeyEpoch, w.credentials.manifest.ShardCount)
	for _, n := range w.listNodes(cluster.NewOperatorSet(operator)) {
		for id := range epochs {
			if status := n.getStatus(cluster.Shard(id)); status.IsTrusted() {
				epochs[id] = max(epochs[id], status.NeededEpoch)
			}
		}
	}
	return slices.Min(epochs)
}

// eraseKeysWhenAllowed removes, from now on, each key file as soon as findErasableEpoch allows. A node loses it at its next start.
func (w *world) eraseKeysWhenAllowed(epoch api.KeyEpoch) {
	for _, n := range w.nodes {
		if len(n.keyFiles.ListIdentityKeys()) > 1 && n.manifests.GetNewest().Epoch == epoch && w.findErasableEpoch(n.id.Operator()) == epoch {
			n.keyFiles = secrets.NewStore(n.id.Operator(), *n.keyFiles.FindKeyFile(n.manifests.GetNewest()))
			w.coverage["a node erased its old keys"]++
		}
	}
	w.schedule(50*time.Millisecond, func() { w.eraseKeysWhenAllowed(epoch) })
}
