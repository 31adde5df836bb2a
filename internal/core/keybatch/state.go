// Package keybatch is the replicated state machine that generates the keys of one batch of wallets.
// It holds no secret. Package ledger stores its states, and package keygen sends its messages.
//
//  1. Dealings. The first three valid ones determine the keys.
//  2. Verdicts. Each operator decrypts its shares, and sends an acceptance or a complaint. A valid
//     complaint discards the keys, and a new dealing attempt starts at step 1 without that dealer. An operator
//     that has accepted sends a timeout when it has stopped waiting for the missing verdicts. The keys
//     are final after five acceptances or three timeouts, so two operators cannot end the wait.
//  3. Confirmations. Each operator that has its shares signs the addresses. The wallets can be used
//     after the third signature.
//  4. Repairs. An operator that finds a wrong share in final keys obtains its shares from three others.
//
// An honest operator signs addresses only when they are final. Clients accept an address that three
// operators signed, so an acceptance must not be such a signature: a dishonest node could present a
// discarded address with it. Three confirmations include an honest one, so they too prove finality.
//
// A batch takes messages only during its key epoch. resharing.go has the batches that carry keys into a later one.
package keybatch

import (
	"slices"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/merkle"
)

// State is the key generation of up to dkg.MaxKeys wallets of one business and chain, a resharing or a
// seed batch. It is immutable; a change makes a new value.
type State struct {
	ID       logformat.KeyBatchID
	Batch    dkg.Batch
	KeyEpoch api.KeyEpoch
	Business string
	Chain    api.Chain
	// Wallets holds the ID of the wallet that has each key.
	Wallets []string
	// CreationVersion is the entry version under which the batch was created.
	CreationVersion logformat.EntryVersion
	// DealingAttempt counts the valid complaints, and Excluded holds the dealers that they were about. An excluded
	// operator still receives shares. Each dealing attempt has its own Batch.Context.
	DealingAttempt uint64
	Excluded       cluster.OperatorSet

	// Dealings are the first three valid ones of this dealing attempt, in log order.
	Dealings []dkg.Dealing
	// PublicKeys and Root, that of the Merkle tree over the addresses, are set with the third dealing.
	PublicKeys [][]byte
	Root       [32]byte
	// Accepted holds the operators that verified their shares before the keys were final. TimedOut holds
	// those of them that no longer wait for the others.
	Accepted, TimedOut cluster.OperatorSet
	// Confirmed holds the operators that verified their shares and signed Root.
	Confirmed cluster.OperatorSet

	// Resharings locates the keys of a generated batch in the resharings that its wallets retain, oldest first.
	Resharings []KeyRef
	// IsRemoved says that no round may use this batch any more.
	IsRemoved bool

	// The fields of a resharing or a seed batch. Confirmed holds its acceptors, and Excluded its dealers that were proven wrong.
	// Until it is dealt, Complainants holds the senders of logformat.KeyMissingShare, which it takes only with MayAbandonSource.
	Dealers, Complainants cluster.OperatorSet
	MayAbandonSource      bool
	// DealingsHash covers the dealings so far.
	DealingsHash [32]byte
	Members      []Member
	// ReferenceCount is the number of Members whose origins retain the resharing.
	ReferenceCount int

	tree          merkle.Tree
	confirmations [cluster.OperatorCount][64]byte
	repairs       [cluster.OperatorCount]Repair
}

// FindDealing returns the index in Dealings of dealer's dealing, or -1.
func (k *State) FindDealing(dealer cluster.Operator) int {
	return slices.IndexFunc(k.Dealings, func(d dkg.Dealing) bool { return d.Dealer == dealer })
}

// AwaitsDealing reports whether the batch would take a valid dealing from dealer.
func (k *State) AwaitsDealing(dealer cluster.Operator) bool {
	if !k.IsGeneration() {
		//guard:require K6 ledger.TestFalseAndReplayedAcceptancesHaveNoEffect only=Dealers
		return !k.IsRemoved && !k.IsDealt() && k.Excluded == 0 && k.Dealers.Contains(dealer) && k.FindDealing(dealer) < 0
	}
	//guard:require I2 ledger.TestWalletsNeedThreeValidDealingsAndConfirmations ledger.TestComplaintStartsADealingAttemptWithoutTheDealer
	return k.PublicKeys == nil && !k.Excluded.Contains(dealer) && k.FindDealing(dealer) < 0
}

// IsDealt reports whether the batch has its three dealings.
func (k *State) IsDealt() bool { return len(k.Dealings) == cluster.Threshold }

// IsFinal reports whether no complaint can discard the batch any more.
func (k *State) IsFinal() bool {
	//guard:reject I2 ledger.TestComplaintDoesNotDiscardFinalKeys ledger.TestUnexpectedKeyMessagesHaveNoEffect
	return k.Accepted == cluster.AllOperators || k.TimedOut.Len() >= cluster.Threshold || k.Confirmed.Len() >= cluster.Threshold
}

// AwaitsConfirmations reports whether an operator has accepted its shares but not yet signed the addresses.
func (k *State) AwaitsConfirmations() bool { return k.Accepted&^k.Confirmed != 0 }

// buildTree sets the Merkle tree and its root.
func (k *State) buildTree(leaves []api.Hash) {
	k.tree = merkle.NewTree(leaves)
	k.Root = k.tree.GetRoot()
}

// joinLists moves the items of Wallets to one allocation, and those of PublicKeys to another. The garbage collector
// then has two cache misses for a batch, instead of two for each wallet.
func (k *State) joinLists() {
	ids, keys := strings.Join(k.Wallets, ""), slices.Concat(k.PublicKeys...)
	k.Wallets, k.PublicKeys = slices.Clone(k.Wallets), slices.Clone(k.PublicKeys)
	for i, id := range k.Wallets {
		k.Wallets[i], ids = ids[:len(id)], ids[len(id):]
	}
	for i, key := range k.PublicKeys {
		k.PublicKeys[i], keys = keys[:len(key):len(key)], keys[len(key):]
	}
}

// MakeProof returns the proof of the address of the key at keyIndex.
func (k *State) MakeProof(keyIndex int) api.AddressProof {
	proof := api.AddressProof{Epoch: k.KeyEpoch, Path: k.tree.MakePath(keyIndex)}
	if !k.IsGeneration() {
		proof.Path = slices.Insert(proof.Path, 0, k.deriveSalt(keyIndex))
	}
	for operator := range k.Confirmed.All() {
		signature := api.OperatorSignature{Operator: int(operator), Signature: k.confirmations[operator-1][:]}
		proof.Signatures = append(proof.Signatures, signature)
	}
	return proof
}

// NewBatch returns a batch whose recipients are the operators of manifest.
func NewBatch(manifest *cluster.Manifest, g group.ID, context [32]byte, keyCount int) dkg.Batch {
	batch := dkg.Batch{Group: g, Context: context, KeyCount: keyCount}
	for i := range batch.Recipients {
		batch.Recipients[i] = manifest.Operators[i].EncryptionKey
	}
	return batch
}
