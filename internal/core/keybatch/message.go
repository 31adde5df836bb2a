package keybatch

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
)

// maxContributionSize bounds a repair contribution, which holds one scalar for each key.
const maxContributionSize = 256 + 64*dkg.MaxKeys

// Environment holds what Apply needs beyond the batch itself.
type Environment struct {
	Manifest  *cluster.Manifest
	ClusterID cluster.ID
	Shard     cluster.Shard
	Chain     chain.Chain
	// Version selects the rules.
	Version logformat.EntryVersion
	// LoadDealings returns the batch's Dealings with their Data.
	LoadDealings func() []dkg.Dealing
	// LoadSourceKey returns a key of another batch. That of a removed batch has no dealings.
	LoadSourceKey func(KeyRef) dkg.SourceKey
}

// SignMessage returns operator's message for this batch. By kind, data is:
//
//   - logformat.KeyDealing: the result of dkg.Deal;
//   - logformat.KeyComplaint: one byte, the dealer, and then the result of dkg.Complain;
//   - logformat.KeyAcceptance, logformat.KeyTimeout, logformat.KeyConfirmation and logformat.KeyMissingShare: nil;
//   - logformat.KeyRepairRequest: the result of EncodeRepairRequest;
//   - logformat.KeyRepair: one byte, the target, and then the result of dkg.ContributeRepair.
//
// A message is bound to the dealing attempt, and a repair message to the target's attempt, as k has them.
// The acceptance of a resharing gets a signature of the addresses as its data.
func (k *State) SignMessage(
	manifest *cluster.Manifest, shard cluster.Shard, identity ed25519.PrivateKey,
	operator cluster.Operator, kind logformat.KeyMessageKind, data []byte,
) logformat.KeyMessage {
	message := logformat.KeyMessage{Kind: kind, Batch: k.ID, Operator: operator, Data: data}
	clusterID := manifest.ComputeClusterID()
	if kind == logformat.KeyAcceptance && k.Batch.Purpose == dkg.PurposeResharing {
		message.Data = new(manifest.SignStatement(identity, k.makeAddressStatement(clusterID)))[:]
	}
	message.Signature = manifest.SignStatement(identity, k.makeStatement(clusterID, shard, &message))
	return message
}

func (k *State) makeAddressStatement(clusterID cluster.ID) []byte {
	return api.AppendWalletsStatement(nil, api.Hash(clusterID), k.Root)
}

func (k *State) makeStatement(clusterID cluster.ID, shard cluster.Shard, message *logformat.KeyMessage) []byte {
	var repair *Repair
	content := message.Data
	switch {
	case message.Kind == logformat.KeyConfirmation:
		return k.makeAddressStatement(clusterID)
	case message.Kind == logformat.KeyAcceptance && !k.IsGeneration():
		//guard:effect K6 ledger.TestFalseAndReplayedAcceptancesHaveNoEffect
		content = slices.Concat(k.DealingsHash[:], content)
	case message.Kind == logformat.KeyAcceptance || message.Kind == logformat.KeyTimeout:
		content = k.Root[:]
	case message.Kind == logformat.KeyRepairRequest:
		repair = k.GetRepair(message.Operator)
	case message.Kind == logformat.KeyRepair && len(message.Data) > 0:
		repair = k.GetRepair(cluster.Operator(message.Data[0]))
	}
	var attempt uint64
	if repair != nil {
		attempt = repair.Attempt
	}
	statement := binary.BigEndian.AppendUint16(append([]byte("cuvane-key-message-v1\n"), clusterID[:]...), uint16(shard))
	statement = append(append(statement, k.Batch.Context[:]...), byte(message.Kind), byte(message.Operator))
	return append(binary.BigEndian.AppendUint64(statement, attempt), content...)
}

// Apply returns the state after message, or nil if message is invalid or has no effect. It does not
// keep the data of a dealing, which the caller stores.
func (k *State) Apply(e *Environment, message *logformat.KeyMessage) *State {
	//guard:reject K5 ledger.TestBatchOfAnEarlierEpochTakesNoMessage only=KeyEpoch
	if k.KeyEpoch != e.Manifest.Epoch || k.IsRemoved {
		return nil
	}
	sender, data := message.Operator, message.Data
	//guard:reject I2 only=VerifyStatement ledger.TestUnexpectedKeyMessagesHaveNoEffect
	if !sender.IsValid() || !k.expectsMessage(message, e.Version) ||
		!e.Manifest.VerifyStatement(sender, k.makeStatement(e.ClusterID, e.Shard, message), message.Signature) {
		return nil
	}
	next := new(*k)
	switch message.Kind {
	case logformat.KeyDealing:
		if !next.addDealing(e, dkg.Dealing{Dealer: sender, Data: data}) {
			return nil
		}
	case logformat.KeyComplaint:
		dealer := cluster.Operator(data[0])
		//guard:reject I2 ledger.TestComplaintStartsADealingAttemptWithoutTheDealer
		if dkg.VerifyComplaint(k.Batch, e.LoadDealings()[k.FindDealing(dealer)], sender, data[1:]) != nil {
			return nil
		}
		if k.IsGeneration() {
			return k.startDealingAttempt(k.KeyEpoch, k.Excluded.With(dealer), []byte{byte(dealer)})
		}
		next.Excluded, next.Complainants = k.Excluded.With(dealer), k.Complainants.With(sender)
	case logformat.KeyAcceptance:
		if k.IsGeneration() {
			next.Accepted = k.Accepted.With(sender)
		} else if !next.addAcceptance(e, sender, data) {
			return nil
		}
	case logformat.KeyMissingShare:
		next.Complainants = k.Complainants.With(sender)
	case logformat.KeyTimeout:
		next.TimedOut = k.TimedOut.With(sender)
	case logformat.KeyConfirmation:
		next.Confirmed, next.confirmations[sender-1] = k.Confirmed.With(sender), message.Signature
	case logformat.KeyRepairRequest:
		next.repairs[sender-1] = Repair{Attempt: k.repairs[sender-1].Attempt + 1, Helpers: cluster.OperatorSet(data[0])}
	case logformat.KeyRepair:
		repair := next.GetRepair(cluster.Operator(data[0]))
		repair.Contributions[repair.Helpers.Rank(sender)] = bytes.Clone(data[1:])
	}
	return next
}

// expectsMessage makes the checks that need no cryptography, so that repeats cost nothing.
func (k *State) expectsMessage(message *logformat.KeyMessage, version logformat.EntryVersion) bool {
	if !k.IsGeneration() {
		return k.expectsResharingMessage(message)
	}
	sender, data, hasKeys := message.Operator, message.Data, k.PublicKeys != nil
	//guard:require I2 ledger.TestUnexpectedKeyMessagesHaveNoEffect ledger.TestNewKeyMessagesNeedEntryVersion2
	awaitsVerdicts := version.Has(rule.KeyAcceptances) && hasKeys && !k.IsFinal()
	switch message.Kind {
	case logformat.KeyDealing:
		dealingVersion := byte(dkg.DealingVersion1)
		if version.Has(rule.KeyAcceptances) {
			dealingVersion = dkg.DealingVersion2
		}
		return k.AwaitsDealing(sender) && len(data) > 0 && data[0] == dealingVersion
	case logformat.KeyComplaint:
		return awaitsVerdicts && !k.Accepted.Contains(sender) && len(data) > 0 && k.FindDealing(cluster.Operator(data[0])) >= 0
	case logformat.KeyAcceptance:
		//guard:require I2 ledger.TestUnexpectedKeyMessagesHaveNoEffect
		return awaitsVerdicts && !k.Accepted.Contains(sender) && len(data) == 0
	case logformat.KeyTimeout:
		//guard:require I2 ledger.TestUnexpectedKeyMessagesHaveNoEffect
		return awaitsVerdicts && k.Accepted.Contains(sender) && !k.TimedOut.Contains(sender) && len(data) == 0
	case logformat.KeyConfirmation:
		//guard:require I2 ledger.TestUnexpectedKeyMessagesHaveNoEffect
		return hasKeys && !k.Confirmed.Contains(sender) && len(data) == 0
	case logformat.KeyRepairRequest:
		return len(data) > 0 && k.expectsRepairRequest(sender, data, version)
	case logformat.KeyRepair:
		//guard:reject I2 ledger.TestUnexpectedKeyMessagesHaveNoEffect
		if len(data) < 2 || len(data) > maxContributionSize {
			return false
		}
		repair := k.GetRepair(cluster.Operator(data[0]))
		//guard:require I2 ledger.TestUnexpectedKeyMessagesHaveNoEffect
		return repair != nil && repair.AwaitsHelper(sender)
	default:
		return false
	}
}

func (k *State) expectsRepairRequest(target cluster.Operator, data []byte, version logformat.EntryVersion) bool {
	helpers, expected := cluster.OperatorSet(data[0]), data[:1]
	if version.Has(rule.KeyAcceptances) {
		expected = k.EncodeRepairRequest(target, helpers)
	}
	//guard:require I2 ledger.TestUnexpectedKeyMessagesHaveNoEffect
	return bytes.Equal(data, expected) && helpers.IsQuorum() && helpers&^k.Confirmed == 0 && !helpers.Contains(target)
}

// addDealing reports whether the dealing is valid. The third one determines the keys.
func (k *State) addDealing(e *Environment, dealing dkg.Dealing) bool {
	//guard:reject I2 ledger.TestUnexpectedKeyMessagesHaveNoEffect
	if dkg.VerifyDealing(k.Batch, dealing.Dealer, dealing.Data) != nil {
		return false
	}
	k.Dealings = append(slices.Clip(k.Dealings), dkg.Dealing{Dealer: dealing.Dealer})
	if !k.IsGeneration() {
		k.DealingsHash = sha256.Sum256(slices.Concat(k.DealingsHash[:], dealing.Data))
	}
	switch {
	case !k.IsDealt() || k.Batch.Purpose == dkg.PurposeSeeds:
		return true
	case k.Batch.Purpose == dkg.PurposeResharing:
		k.Complainants = 0
		if k.Excluded = k.findWrongDealers(e, append(e.LoadDealings(), dealing)); k.Excluded != 0 {
			//guard:effect K1 ledger.TestWrongConstantTermNamesItsDealer
			k.Dealings = nil
		}
		return true
	}
	publicKeys, err := dkg.DerivePublicKeys(k.Batch, append(e.LoadDealings(), dealing))
	if err != nil {
		return false
	}
	leaves := make([]api.Hash, len(publicKeys))
	for i, publicKey := range publicKeys {
		address, err := e.Chain.DeriveAddress(publicKey)
		if err != nil {
			return false
		}
		leaves[i] = api.HashWalletLeaf(k.Business, k.Wallets[i], address)
	}
	k.PublicKeys = publicKeys
	k.joinLists()
	k.buildTree(leaves)
	return true
}

// RestartInEpoch returns the state in which a key generation continues that was not final when its key epoch ended. The
// caller sets the new recipients.
func (k *State) RestartInEpoch(manifests *cluster.ManifestChain) *State {
	hash := manifests.GetNewestHash()
	return k.startDealingAttempt(manifests.GetNewest().Epoch, k.Excluded&manifests.GetContinuingOperators(k.KeyEpoch), hash[:])
}

// startDealingAttempt discards the dealings and their keys. The new context, which covers cause, invalidates all earlier messages.
func (k *State) startDealingAttempt(epoch api.KeyEpoch, excluded cluster.OperatorSet, cause []byte) *State {
	next := &State{
		ID: k.ID, Batch: k.Batch, KeyEpoch: epoch, Business: k.Business, Chain: k.Chain, Wallets: k.Wallets, CreationVersion: k.CreationVersion,
		DealingAttempt: k.DealingAttempt + 1, Excluded: excluded,
	}
	next.Batch.Context = sha256.Sum256(slices.Concat([]byte("cuvane-key-epoch-v1\n"), k.Batch.Context[:], cause))
	return next
}
