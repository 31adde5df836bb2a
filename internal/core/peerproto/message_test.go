package peerproto

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"reflect"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/crypto/frost"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

// listSampleMessages returns messages of every kind, with distinct values in their encoded fields.
func listSampleMessages() []Message {
	data := []byte("data")
	round, sum := logformat.RoundID{Index: 300, Hash: [32]byte{1}}, logformat.Sum{R: data, Masked: group.Scalar{2}}
	return []Message{
		&NodeStatus{
			WallTime: -1, SteadyTime: 7, SentAt: 2, Echo: 3, QuorumRoundTrip: 4, Latency: 6, QueueDelay: 14, WriteDelay: 10, BusyPercent: 11, Capacity: 5, Delay: 12, LoadDelay: 13, SlowLinks: []cluster.NodeID{cluster.NewNodeID(2, 1)}, IsStopping: true, Banned: 0b1010, BanEpoch: 8, LowCorrelationPools: []LowCorrelationPool{{Node: 0x302, Level: 9, CountBits: 9}},
			Responsive: []cluster.NodeID{0x101, 0x502}, LostShards: []cluster.Shard{2, 4}, FirstKeyEpoch: 3, ReadySuccessors: []api.Hash{{1}, {2}},
			Shards: []ShardStatus{{Shard: 1, Term: 2, Leader: 0x301, IsCaughtUp: true, IsDamaged: true, IsIdle: true, IsMissingHistory: true, AbsentSegments: 1 << 63, Load: 4, Applied: 5, BaseIndex: 3, WalletCount: 6, VoterNumbers: [5]uint8{1, 2, 3, 4, 5}}},
		},
		&NonceRequest{Count: 300, Total: 600},
		&Commitments{FirstID: 1 << 40, Total: 600, Commitments: []frost.Commitment{{1}, {2}}},
		&ReplicaMessage{Data: data},
		&ECDSAMessage{Data: data},
		&SignRequest{Index: 2, Round: 3, Signers: 0b10101, Members: []RoundMember{{Payment: 1}}, Parameters: data},
		&SignRequest{
			Index: 2, Round: 3, Signers: 0b10101, Seeds: logformat.MaskSeeds{Epoch: 5, SeedBatch: 6},
			Members: []RoundMember{{Tag: RequestTag{1}, KeyBatch: 7}, {Payment: 8}}, NonceIDs: []uint64{1 << 40, 4}, Parameters: data,
		},
		&SignReply{Round: 2, IsEarly: true, Members: []MemberReply{
			{Verdict: VerdictApprove, Digest: [32]byte{3}, R: data, Masked: group.Scalar{4}},
			{Verdict: VerdictObject, Digest: [32]byte{3}, Objection: "objection", Signature: &[64]byte{4}},
			{Verdict: VerdictAbstain},
			{Verdict: VerdictFail, Digest: [32]byte{3}},
		}},
		&SignRequest{Index: 2, Round: 3, IsDirect: true, Signers: 0b10101, Members: []RoundMember{{Tag: RequestTag{1}}}},
		&SignReply{Round: 2, RoundID: round, Members: []MemberReply{{Verdict: VerdictAbstain}}},
		&MaskShares{IsFast: true, IsVote: true, Members: []MaskShare{{Payment: 1, Share: group.Scalar{2}}}},
		&MaskShares{Members: []MaskShare{{Payment: 1, Signature: &[64]byte{3}, Sum: &sum}}},
		&NodeHeartbeat{},
		&VoteQuery{Round: round},
		&VoteQuery{Round: round, Number: 300, Head: SignedHead{Operator: 1, Index: 2}, Certificate: Certificate{{Operator: 1}, {Operator: 2}, {Operator: 3}}},
		&VoteReport{Round: round, Query: 300, IsRetired: true, MayHaveVoted: 1 << 63},
		&VoteReport{
			Round: round, MayHaveVoted: 0b10, MissingSigners: 0b100,
			Sums:    []logformat.MemberSums{{Position: 1, Sums: []logformat.Sum{sum}}, {Position: 63, Sums: []logformat.Sum{sum, sum}}},
			Applied: logformat.VoidSignature{Level: logformat.VoidApplied, Members: 0b101, Signature: [64]byte{6}},
			Cleared: logformat.VoidSignature{Level: logformat.VoidCleared, Members: 0b100, Signature: [64]byte{7}},
		},
		&EpochProposal{Data: []byte{1}},
		&EpochAttestations{Statement: logformat.SwitchStatement{Shard: 1, Index: 2}, Attesters: 1, Signatures: [5][64]byte{{3}}},
		&Objection{Index: 1, Abort: logformat.Abort{Payment: 2, Digest: [32]byte{3}, Objector: 4, Message: "objection", Signature: [64]byte{5}}},
		&CancelRequest{Index: 2, Round: 3},
		&ObjectionNotice{Round: 300},
		&RecordPreview{Records: logformat.RecordBlock{{Payment: 300, Signature: make([]byte, 32), OmitsR: true}, {Payment: 2, Signature: make([]byte, 65)}}},
		&OpenRequest{Payments: []logformat.PaymentID{300, 1}, NeedsSignatures: true},
		&MaskShares{IsFast: true, Members: []MaskShare{{Payment: 1, Share: group.Scalar{2}}, {Payment: 4, Share: group.Scalar{5}, Signature: &[64]byte{3}}}},
		&KeyProposal{logformat.KeyMessage{Kind: logformat.KeyRepair, Batch: 2, Operator: 3, Data: data, Signature: [64]byte{4}}},
		&Heads{Head: SignedHead{Operator: 1}, IsBlocked: true, Votes: data},
		&Heads{Head: SignedHead{Operator: 1, RecoveryIndex: 2, RecoveryTime: 3}},
		&Heads{
			Head:        SignedHead{Operator: 1, RecoveryIndex: 2, Index: 3, Hash: [32]byte{4}, Signature: [64]byte{5}},
			Certificate: Certificate{{Operator: 1, Index: 6}, {Operator: 2, Index: 7}, {Operator: 3, Index: 8}}, Query: 9, Answer: 10, NeedsHeads: true,
		},
		&ForwardedDealing{Batch: 1, Context: [32]byte{2}, Group: group.Secp256k1, KeyCount: 4, Dealer: 5, Data: data},
		&DealingComplaint{KeyProposal{logformat.KeyMessage{Kind: logformat.KeyComplaint, Batch: 2, Operator: 3, Data: data, Signature: [64]byte{4}}}},
		&MoveRequest{},
		&ReceiptRequest{Index: 1, Level: "applied", Keys: []VerdictKey{{Business: "b", Wallet: "w", RequestID: "r"}, {Acknowledgement: [32]byte{2}}}},
		&ReceiptReply{Root: [32]byte{1}, Level: "cleared", Epoch: 3, Signature: [64]byte{2}},
		&CheckpointRequest{After: 1, OmitsLog: true},
		&CertificateRequest{Index: 300},
		&CertificateSignature{Index: 300, Signature: [64]byte{1}},
		&CheckpointCertificate{Offer: CheckpointOffer{Index: 1, Membership: data}, Signers: 0b101, Signatures: [cluster.OperatorCount][64]byte{{1}, {}, {3}}},
		&LogRequest{Index: 1},
		&LogReply{Index: 1, Payloads: [][]byte{data, data}},
		&CheckpointOffer{Index: 1, Term: 2, BaseIndex: 7, BaseTerm: 8, Membership: data, Size: 3, ChunkCount: 6, Digest: [32]byte{4}, IsSigned: true, Signature: [64]byte{5}},
		&ChunkRequest{Index: 1, Number: 2, IsRenewal: true},
		&Chunk{Index: 1, Number: 2, Data: data, IsIndexPart: true, NextDigest: [32]byte{3}, IsMissing: true},
		&SegmentRequest{ID: 1, Kind: 2, Number: 3, Root: [32]byte{4}, PageCount: 7, Size: 8, Part: 9, Offset: 5, Length: 6},
		&SegmentReply{ID: 1, Data: data},
	}
}

func TestMessagesRoundTrip(t *testing.T) {
	const expectedShard = 300
	hasSample := map[messageKind]bool{}
	for _, expected := range listSampleMessages() {
		hasSample[expected.getKind()] = true
		encoded := AppendMessage(nil, expectedShard, expected)
		if shard, decoded, err := DecodeMessage(encoded); err != nil || shard != expectedShard || !reflect.DeepEqual(decoded, expected) {
			t.Errorf("%T decoded as %+v for shard %d with error %v, expected %+v", expected, decoded, shard, err, expected)
		}
		for size := range len(encoded) + 2 {
			if _, _, err := DecodeMessage(append(encoded, 0)[:size]); size != len(encoded) && !errors.Is(err, codec.ErrMalformed) {
				t.Errorf("%T resized from %d to %d bytes gave error %v, expected codec.ErrMalformed", expected, len(encoded), size, err)
			}
		}
	}
	for kind := range messageKind(255) {
		if message := newMessage(kind); message != nil && !hasSample[kind] {
			t.Errorf("listSampleMessages has no %T", message)
		}
	}
}

func TestBlocksHaveOneToMaxBlockSizeMembers(t *testing.T) {
	for count, isValid := range map[int]bool{0: false, 1: true, MaxBlockSize: true, MaxBlockSize + 1: false} {
		for _, message := range []Message{
			&SignRequest{Signers: 0b111, Members: make([]RoundMember, count)}, &SignReply{Members: make([]MemberReply, count)},
			&OpenRequest{Payments: make([]logformat.PaymentID, count)}, &MaskShares{Members: make([]MaskShare, count)},
		} {
			if _, _, err := DecodeMessage(AppendMessage(nil, 0, message)); (err == nil) != isValid {
				t.Errorf("a %T with %d members gave error %v", message, count, err)
			}
		}
	}
}

func TestVoteReportIsBounded(t *testing.T) {
	sum := logformat.Sum{R: []byte{1}}
	for name, report := range map[string]*VoteReport{
		"no sum":              {Sums: []logformat.MemberSums{{}}},
		"three sums":          {Sums: []logformat.MemberSums{{Sums: []logformat.Sum{sum, sum, sum}}}},
		"a repeated position": {Sums: []logformat.MemberSums{{Sums: []logformat.Sum{sum}}, {Sums: []logformat.Sum{sum}}}},
		"a lower level":       {Cleared: logformat.VoidSignature{Level: logformat.VoidApplied}},
		"a higher level":      {Applied: logformat.VoidSignature{Level: logformat.VoidCleared}},
	} {
		if _, _, err := DecodeMessage(AppendMessage(nil, 0, report)); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("a report with %s gave error %v, expected codec.ErrMalformed", name, err)
		}
	}
}

// Nodes whose encodings differ under one version connect, and then drop each other's messages.
func TestPeerVersionPinsTheEncodings(t *testing.T) {
	pinnedDigests := map[int]string{2: "2bfdd9d1956ded7b", 3: "2bfdd9d1956ded7b", 4: "081a0a2691d7ef97", 5: "617816e36d8f7937", 6: "617816e36d8f7937", 7: "c1fff84d852c6f04", 8: "1096a823f8ab7f3d", 9: "6387cb1bdffdb060", 10: "2bfe8d060f7c1294", 11: "2273058b25229669", 12: "4a23fa2a6d35fab4"}
	var encoded []byte
	for _, message := range listSampleMessages() {
		encoded = AppendMessage(encoded, 1, message)
	}
	if digest := fmt.Sprintf("%.8x", sha256.Sum256(encoded)); digest != pinnedDigests[Version] {
		t.Errorf("the samples have digest %s, expected %q for Version %d: raise Version and add its digest",
			digest, pinnedDigests[Version], Version)
	}
}

// A leader always writes logformat.CurrentEntryVersion, so it must not connect to a node that cannot apply that version.
func TestPeerVersionPinsTheEntryVersion(t *testing.T) {
	pinnedEntryVersions := map[int]logformat.EntryVersion{7: 1, 8: 2, 9: 3, 10: 4, 11: 5, 12: 6}
	if expected := pinnedEntryVersions[Version]; logformat.CurrentEntryVersion != expected {
		t.Errorf("CurrentEntryVersion is %d, expected %d for Version %d: raise Version and add the pair",
			logformat.CurrentEntryVersion, expected, Version)
	}
}

func FuzzDecodeMessage(f *testing.F) {
	for _, message := range listSampleMessages() {
		f.Add(AppendMessage(nil, 1, message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		shard, message, err := DecodeMessage(data)
		if err != nil {
			return
		}
		if encoded := AppendMessage(nil, shard, message); !bytes.Equal(encoded, data) {
			t.Errorf("%x decoded as %T, which encodes as %x", data, message, encoded)
		}
	})
}
