package keybatch

import (
	"encoding/binary"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
)

// Append appends the stored form of k, which has neither its ID nor the Data of its dealings.
func (k *State) Append(data []byte) []byte {
	data = append(codec.AppendBytes(binary.AppendUvarint(data, k.DealingAttempt), k.Business), byte(k.Chain), byte(k.Confirmed))
	data = binary.AppendUvarint(append(data, k.Batch.Context[:]...), uint64(len(k.Wallets)))
	for _, id := range k.Wallets {
		data = codec.AppendBytes(data, id)
	}
	data = binary.AppendUvarint(data, uint64(len(k.Dealings)))
	for _, dealing := range k.Dealings {
		data = append(data, byte(dealing.Dealer))
	}
	data = binary.AppendUvarint(data, uint64(len(k.PublicKeys)))
	for i, publicKey := range k.PublicKeys {
		data = append(codec.AppendBytes(data, publicKey), k.tree[0][i][:]...)
	}
	for operator := range k.Confirmed.All() {
		data = append(data, k.confirmations[operator-1][:]...)
	}
	for _, repair := range k.repairs {
		data = append(binary.AppendUvarint(data, repair.Attempt), byte(repair.Helpers))
		for _, contribution := range repair.Contributions {
			data = codec.AppendBytes(data, contribution)
		}
	}
	hasEpochFields := k.KeyEpoch > 0 || len(k.Resharings) > 0 || k.IsRemoved
	if k.CreationVersion.Has(rule.KeyAcceptances) || k.Accepted|k.Excluded != 0 || hasEpochFields {
		data = append(data, byte(k.CreationVersion), byte(k.Accepted), byte(k.TimedOut), byte(k.Excluded))
	}
	if hasEpochFields {
		data = k.appendEpochFields(data)
	}
	return data
}

func (k *State) appendEpochFields(data []byte) []byte {
	data = codec.AppendUvarints(codec.AppendBool(append(data, byte(k.Batch.Purpose)), k.IsRemoved), uint64(k.KeyEpoch))
	if k.IsGeneration() {
		for _, resharing := range k.Resharings {
			data = codec.AppendUvarints(data, uint64(resharing.Batch), uint64(resharing.Index))
		}
		return data
	}
	data = codec.AppendBool(data, k.MayAbandonSource)
	data = append(append(data, byte(k.Dealers), byte(k.Complainants), byte(k.ReferenceCount)), k.DealingsHash[:]...)
	for _, m := range k.Members {
		data = codec.AppendUvarints(data, uint64(m.Origin), uint64(m.Source.Batch), uint64(m.Source.Index), uint64(m.KeyCount))
	}
	return data
}

func (k *State) readEpochFields(d *codec.Decoder) {
	readKeyRef := func() KeyRef { return KeyRef{logformat.KeyBatchID(d.ReadUvarint()), int(d.ReadUint8())} }
	k.Batch.Purpose, k.IsRemoved, k.KeyEpoch = dkg.Purpose(d.ReadUint8()), d.ReadBool(), api.KeyEpoch(d.ReadUvarint())
	if k.IsGeneration() {
		for d.Len() > 0 {
			k.Resharings = append(k.Resharings, readKeyRef())
		}
		return
	}
	k.MayAbandonSource = d.ReadBool()
	k.Dealers, k.Complainants, k.ReferenceCount = cluster.OperatorSet(d.ReadUint8()), cluster.OperatorSet(d.ReadUint8()), int(d.ReadUint8())
	for d.ReadFixed(k.DealingsHash[:]); d.Len() > 0; {
		k.Members = append(k.Members, Member{logformat.KeyBatchID(d.ReadUvarint()), readKeyRef(), int(d.ReadUint8())})
	}
}

// Read inverts Append. Of k.Batch, it sets only the purpose and the context.
func (k *State) Read(d *codec.Decoder) {
	k.DealingAttempt, k.Business = d.ReadUvarint(), d.ReadString()
	k.Chain, k.Confirmed = api.Chain(d.ReadUint8()), cluster.OperatorSet(d.ReadUint8())
	d.ReadFixed(k.Batch.Context[:])
	for range d.ReadCount(1) {
		k.Wallets = append(k.Wallets, d.ReadString())
	}
	for range d.ReadCount(1) {
		k.Dealings = append(k.Dealings, dkg.Dealing{Dealer: cluster.Operator(d.ReadUint8())})
	}
	if leaves := make([]api.Hash, d.ReadCount(len(api.Hash{}))); len(leaves) > 0 {
		for i := range leaves {
			k.PublicKeys = append(k.PublicKeys, d.ReadBytes())
			d.ReadFixed(leaves[i][:])
		}
		k.joinLists()
		k.buildTree(leaves)
	}
	for operator := range k.Confirmed.All() {
		d.ReadFixed(k.confirmations[operator-1][:])
	}
	for i := range k.repairs {
		repair := &k.repairs[i]
		repair.Attempt, repair.Helpers = d.ReadUvarint(), cluster.OperatorSet(d.ReadUint8())
		for rank := range repair.Contributions {
			repair.Contributions[rank] = d.ReadBytes()
		}
	}
	if k.CreationVersion = logformat.EntryVersion1; d.Len() > 0 {
		k.CreationVersion, k.Accepted = logformat.EntryVersion(d.ReadUint8()), cluster.OperatorSet(d.ReadUint8())
		k.TimedOut, k.Excluded = cluster.OperatorSet(d.ReadUint8()), cluster.OperatorSet(d.ReadUint8())
	}
	if d.Len() > 0 {
		k.readEpochFields(d)
	}
}
