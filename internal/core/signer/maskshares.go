package signer

import (
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/mask"
	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

// MaskShareBlock is the job of deriving this operator's mask shares of seals that its replica has applied, or of its
// votes, and of sending them in one message.
type MaskShareBlock struct {
	signer    *Signer
	shard     cluster.Shard
	recipient cluster.NodeID
	members   []maskedRound
	// head is the hash after the entry of the seals or the pins, or nil for plain shares.
	head *[32]byte
	// manifest is the one under which the shares are signed, or nil if they are not.
	manifest *cluster.Manifest
}

// maskedRound is one payment's part of a round. It has a seal, or else a pin and a vote.
type maskedRound struct {
	payment logformat.PaymentID
	seal    *logformat.Seal
	pin     *ledger.Pin
	// vote is the sum that this replica has stored. With a seal it is set only for a signed share.
	vote *logformat.Sum
	// seeds is nil if the share is zero, which states that this operator has none.
	seeds  *mask.Seeds
	scheme scheme.ID
}

// PreparePlainShares returns the plain mask shares of those of payments whose one valid seal the replica has applied
// (I3), or nil if there are none. payments has at most peerproto.MaxBlockSize elements.
func (s *ShardSigner) PreparePlainShares(recipient cluster.NodeID, payments []*ledger.Payment, needsSignatures bool) *MaskShareBlock {
	members := make([]maskedRound, 0, len(payments))
	for _, payment := range payments {
		//guard:reject I3 TestMaskShareNeedsTheSealedPhase sim.TestLeaderOpensOnlyTheSealedRound
		if payment.Phase != record.PhaseSealed {
			continue
		}
		seal := payment.Seal
		member := maskedRound{payment: payment.ID, seal: seal, scheme: scheme.GetByChain(payment.Evaluation.Chain)}
		if last := len(members) - 1; last >= 0 && members[last].seal.Keys.Seeds == seal.Keys.Seeds {
			member.seeds = members[last].seeds
		} else {
			member.seeds = s.signer.Keyring.FindSeeds(s.ledger, seal.Keys.Seeds)
		}
		if needsSignatures && seal.Direct != nil {
			//guard:effect I3 sim.TestMovedVotersPreventTheFailureOfAReturnedSignature
			member.vote = s.host.FindVote(payment)
		}
		if member.seeds != nil || needsSignatures && s.ledger.IsRetired(seal.Keys.Seeds.Epoch) {
			members = append(members, member)
		}
	}
	if len(members) == 0 {
		return nil
	}
	block := &MaskShareBlock{signer: s.signer, shard: s.shard, recipient: recipient, members: members}
	if needsSignatures && s.findKeyFile() != nil {
		block.manifest = s.ledger.GetManifest()
	}
	return block
}

// PrepareFastShares is PreparePlainShares for fast shares. head is the hash after the entry that has sealed payments.
func (s *ShardSigner) PrepareFastShares(recipient cluster.NodeID, payments []*ledger.Payment, head [32]byte) *MaskShareBlock {
	block := s.PreparePlainShares(recipient, payments, false)
	if block != nil {
		block.head = &head
	}
	return block
}

// PrepareVoteShares returns the fast shares of the replica's durable votes for sums, or nil. payments is parallel to sums, and
// belongs to one direct round, after whose entry the hash is head. It skips the payments that are no longer open.
func (s *ShardSigner) PrepareVoteShares(recipient cluster.NodeID, payments []*ledger.Payment, sums []logformat.Sum, head [32]byte) *MaskShareBlock {
	members, sums := make([]maskedRound, 0, len(payments)), slices.Clone(sums)
	var seeds *mask.Seeds
	for i, payment := range payments {
		//guard:reject I3 TestVoteShareNeedsAnOpenPin
		if payment.Pin.GetState() != record.PinOpen {
			continue
		}
		if seeds == nil {
			seeds = s.signer.Keyring.FindSeeds(s.ledger, payment.Pin.GetRound().Seeds)
		}
		members = append(members, maskedRound{payment: payment.ID, pin: payment.Pin, vote: &sums[i], seeds: seeds, scheme: scheme.GetByChain(payment.Evaluation.Chain)})
	}
	if seeds == nil {
		return nil
	}
	return &MaskShareBlock{signer: s.signer, shard: s.shard, recipient: recipient, members: members, head: &head}
}

// Release lets a worker derive and send the shares. The coordinator asks again for those that a full queue drops.
func (b *MaskShareBlock) Release() { b.signer.MaskShares.Push(b.recipient.Operator(), b) }

// deriveShare returns the fast share for head, or the plain share if that is nil.
func (m *maskedRound) deriveShare(head *[32]byte) group.Scalar {
	id := m.scheme.GetGroup()
	if m.seal == nil {
		return m.seeds.DeriveFastShare(id, m.pin.DeriveMaskDigest(), nil, new(m.vote.DeriveVoteHead(head)))
	}
	if m.seeds == nil {
		return group.Scalar{}
	}
	digest, nonce := m.seal.DeriveMaskDigest(), m.seal.SelectMaskNonce(m.scheme.GetNoncePoint(m.seal.R))
	if head != nil {
		return m.seeds.DeriveFastShare(id, digest, nonce, head)
	}
	return m.seeds.DeriveShare(id, digest, nonce)
}

func (b *MaskShareBlock) prefetchSeals() {
	for i := range b.members {
		prefetch.Value(b.members[i].seal)
	}
	for i := range b.members {
		prefetch.Slice(b.members[i].seal.R)
	}
}

func (s *Signer) sendMaskShares(blocks []*MaskShareBlock) {
	for _, block := range blocks {
		message := &peerproto.MaskShares{IsFast: block.head != nil, IsVote: block.members[0].seal == nil, Members: make([]peerproto.MaskShare, len(block.members))}
		if !message.IsVote {
			block.prefetchSeals()
		}
		for i := range block.members {
			member, share := &block.members[i], &message.Members[i]
			if share.Payment, share.Share = member.payment, member.deriveShare(block.head); block.manifest == nil {
				continue
			}
			var vote logformat.Sum
			if share.Sum = member.vote; member.vote != nil {
				vote = *member.vote
			}
			identity := s.config.KeyFiles.FindKeyFile(block.manifest).Identity
			share.Signature = new(logformat.SignMaskShareAndVote(block.manifest, identity, member.seal, share.Share, vote))
		}
		s.config.Network.Send(block.recipient, block.shard, message)
	}
}
