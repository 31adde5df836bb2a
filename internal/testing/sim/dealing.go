package sim

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/crypto/dkg/dkgtest"
)

// corruptDealings makes the dealings that n sends give victims shares that they cannot decrypt.
func (n *node) corruptDealings(victims cluster.OperatorSet) {
	w := n.world
	var corruptPacket func(*packet) []*packet
	corruptPacket = func(sent *packet) []*packet {
		id, message, err := peerproto.DecodeMessage(sent.data)
		mustSucceed(err)
		proposal, isProposal := message.(*peerproto.KeyProposal)
		if !isProposal || proposal.Kind != logformat.KeyDealing {
			return []*packet{sent}
		}
		batch, sender := w.monitor.references[id].batches[proposal.Batch], n.process
		if batch == nil || w.monitor.references[id].ledger.GetHead().Index < n.getStatus(id).Applied { // No honest replica has begun this dealing attempt yet.
			sender.schedule(w.syncLatency, func() {
				for _, corrupted := range corruptPacket(sent) {
					w.network.send(sender, corrupted)
				}
			})
			return nil
		}
		if batch.IsRemoved || len(batch.Members) > 0 { // A resharing would need the dealer's shares.
			return []*packet{sent}
		}
		proposal.KeyMessage = w.signBadDealing(id, batch, proposal.Operator, victims)
		sent.data = peerproto.AppendMessage(nil, id, proposal)
		return []*packet{sent}
	}
	n.rewrite = corruptPacket
}

// rewriteMessages returns a node.rewrite function that applies edit to each message of type M.
func rewriteMessages[M peerproto.Message](edit func(to cluster.NodeID, id cluster.Shard, message M)) func(*packet) []*packet {
	return func(sent *packet) []*packet {
		id, message, err := peerproto.DecodeMessage(sent.data)
		mustSucceed(err)
		if matched, isMatch := message.(M); isMatch {
			edit(sent.to, id, matched)
			sent.data = peerproto.AppendMessage(nil, id, matched)
		}
		return []*packet{sent}
	}
}

// signBadDealing returns a dealing that passes all public checks, with wrong ciphertexts for victims.
func (w *world) signBadDealing(id cluster.Shard, keys *ledger.KeyBatch, dealer cluster.Operator, victims cluster.OperatorSet) logformat.KeyMessage {
	dealing := must(dkgtest.DealBadShares(w.source, keys.Batch, dealer, victims))
	manifest := must(w.findNewestChain().GetManifest(keys.KeyEpoch))
	return keys.SignMessage(manifest, id, w.credentials.keyFiles[dealer-1].FindKeyFile(manifest).Identity, dealer, logformat.KeyDealing, dealing)
}
