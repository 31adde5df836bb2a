package logformat

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// ProposeEpoch selects the successor of the manifest in force. Only the first certificate has an effect,
// and the first valid proposal before it (K2).
type ProposeEpoch struct {
	// Data is an encoded cluster.Certificate. In shard 0 it may be an encoded cluster.Candidate instead.
	Data []byte
}

// SwitchStatement is what a continuing operator attests, after its fork check of the entry with a shard's ProposeEpoch.
type SwitchStatement struct {
	Shard         cluster.Shard
	SuccessorHash api.Hash
	// Index is that of the entry, and HeadHash the stored prefix of the hash after it.
	Index    uint64
	HeadHash [24]byte
}

// Append appends the encoding of s.
func (s *SwitchStatement) Append(data []byte) []byte {
	data = append(binary.BigEndian.AppendUint16(data, uint16(s.Shard)), s.SuccessorHash[:]...)
	return append(binary.AppendUvarint(data, s.Index), s.HeadHash[:]...)
}

// Read inverts Append.
func (s *SwitchStatement) Read(d *codec.Decoder) {
	s.Shard = cluster.Shard(d.ReadUint8())<<8 | cluster.Shard(d.ReadUint8())
	d.ReadFixed(s.SuccessorHash[:])
	s.Index = d.ReadUvarint()
	d.ReadFixed(s.HeadHash[:])
}

// makeSignedBytes needs no cluster ID, because the successor's hash covers it.
func (s *SwitchStatement) makeSignedBytes() []byte {
	return s.Append([]byte("cuvane-epoch-switch-v1\n"))
}

// Sign returns an attestation of s by an identity key of predecessor.
func (s *SwitchStatement) Sign(predecessor *cluster.Manifest, identity ed25519.PrivateKey) [64]byte {
	return predecessor.SignStatement(identity, s.makeSignedBytes())
}

// Verify reports whether signature is the result of operator's Sign.
func (s *SwitchStatement) Verify(predecessor *cluster.Manifest, operator cluster.Operator, signature [64]byte) bool {
	return predecessor.VerifyStatement(operator, s.makeSignedBytes(), signature)
}

// SwitchEpoch puts the selected successor in force in one shard.
type SwitchEpoch struct {
	// Certificate is the successor's encoded cluster.Certificate.
	Certificate []byte
	Statement   SwitchStatement
	// Signatures holds, at index i-1, the result of Statement.Sign by each operator i in Attesters.
	Attesters  cluster.OperatorSet
	Signatures [cluster.OperatorCount][64]byte
}

// Verify makes all checks of s that need no log, and returns manifests with the successor added.
func (s *SwitchEpoch) Verify(manifests *cluster.ManifestChain, shard cluster.Shard) (*cluster.ManifestChain, error) {
	extended, err := manifests.Extend(s.Certificate)
	if err != nil {
		return nil, err
	}
	//guard:reject K2 ledger.TestSwitchNeedsThreeContinuingAttestationsOfTheSelection only=SuccessorHash
	if s.Statement.Shard != shard || s.Statement.SuccessorHash != extended.GetNewestHash() {
		return nil, fmt.Errorf("the switch is of shard %d to manifest %s: expected shard %d and manifest %s",
			s.Statement.Shard, s.Statement.SuccessorHash, shard, extended.GetNewestHash())
	}
	predecessor, attesterCount := manifests.GetNewest(), 0
	continuing := extended.GetContinuingOperators(predecessor.Epoch)
	for operator := range s.Attesters.All() {
		//guard:require K3 ledger.TestSwitchNeedsThreeContinuingAttestationsOfTheSelection
		if continuing.Contains(operator) && s.Statement.Verify(predecessor, operator, s.Signatures[operator-1]) {
			attesterCount++
		}
	}
	//guard:reject K3 ledger.TestSwitchNeedsThreeContinuingAttestationsOfTheSelection
	if attesterCount < cluster.Threshold {
		return nil, fmt.Errorf("%d continuing operators attested the switch: expected at least %d", attesterCount, cluster.Threshold)
	}
	return extended, nil
}

// AppendProposeEpoch appends the command for proposal.
func AppendProposeEpoch(commands []byte, proposal ProposeEpoch) []byte {
	return codec.AppendBytes(append(commands, tagProposeEpoch), proposal.Data)
}

// AppendSwitchEpoch appends the command for s.
func AppendSwitchEpoch(commands []byte, s *SwitchEpoch) []byte {
	commands = append(s.Statement.Append(codec.AppendBytes(append(commands, tagSwitchEpoch), s.Certificate)), byte(s.Attesters))
	for operator := range s.Attesters.All() {
		commands = append(commands, s.Signatures[operator-1][:]...)
	}
	return commands
}

func readSwitchEpoch(d *codec.Decoder) *SwitchEpoch {
	s := &SwitchEpoch{Certificate: d.ReadBytes()}
	s.Statement.Read(d)
	if s.Attesters = cluster.OperatorSet(d.ReadUint8()); s.Attesters&^cluster.AllOperators != 0 {
		d.Fail("switch has an attester that is no operator")
	}
	for operator := range s.Attesters.All() {
		d.ReadFixed(s.Signatures[operator-1][:])
	}
	return s
}

// DealSeeds starts a seed batch in the key epoch in force. The first three dealings by Dealers count.
type DealSeeds struct{ Dealers cluster.OperatorSet }

// Reshare starts a key batch that gives existing keys new shares in the key epoch in force.
type Reshare struct {
	Dealers cluster.OperatorSet
	// Sources is not empty.
	Sources []ResharingSource
}

// ResharingSource names all keys that the batch Origin generated, and the Batch whose shares of them are dealt.
type ResharingSource struct{ Origin, Batch KeyBatchID }

// AppendDealSeeds appends command.
func AppendDealSeeds(commands []byte, command DealSeeds) []byte {
	return append(commands, tagDealSeeds, byte(command.Dealers))
}

// AppendReshare appends command.
func AppendReshare(commands []byte, command *Reshare) []byte {
	commands = binary.AppendUvarint(append(commands, tagReshare, byte(command.Dealers)), uint64(len(command.Sources)))
	for _, source := range command.Sources {
		commands = codec.AppendUvarints(commands, uint64(source.Origin), uint64(source.Batch))
	}
	return commands
}

func readReshare(d *codec.Decoder) *Reshare {
	command := &Reshare{Dealers: cluster.OperatorSet(d.ReadUint8())}
	if command.Sources = make([]ResharingSource, d.ReadCount(2)); len(command.Sources) == 0 {
		d.Fail("resharing has no source")
	}
	for i := range command.Sources {
		command.Sources[i] = ResharingSource{KeyBatchID(d.ReadUvarint()), KeyBatchID(d.ReadUvarint())}
	}
	return command
}

// RecoverEpochs starts the entry of a recovery, and switches the shard to the newest of Successors without attestations.
type RecoverEpochs struct {
	// Index is that of the only entry in which the command is valid.
	Index uint64
	// Successors holds the certificates of all epochs after the first.
	Successors [][]byte
	// Signatures is as in Recovery, under the newest manifest.
	Signatures [cluster.OperatorCount][64]byte
}

// MakeStatement returns the bytes that each of r.Signatures signs. The manifest's hash covers the cluster and Successors.
func (r *RecoverEpochs) MakeStatement(shard cluster.Shard) []byte {
	return codec.AppendUvarints([]byte("cuvane-recovery-epochs-v1\n"), uint64(shard), r.Index)
}

// AppendRecoverEpochs appends the command for r.
func AppendRecoverEpochs(commands []byte, r *RecoverEpochs) []byte {
	commands = codec.AppendUvarints(append(commands, tagRecoverEpochs), r.Index, uint64(len(r.Successors)))
	for _, certificate := range r.Successors {
		commands = codec.AppendBytes(commands, certificate)
	}
	for i := range r.Signatures {
		commands = append(commands, r.Signatures[i][:]...)
	}
	return commands
}

func readRecoverEpochs(d *codec.Decoder) *RecoverEpochs {
	r := &RecoverEpochs{Index: d.ReadUvarint()}
	// A certificate has more than one signature.
	for range d.ReadCount(ed25519.SignatureSize) {
		r.Successors = append(r.Successors, d.ReadBytes())
	}
	for i := range r.Signatures {
		d.ReadFixed(r.Signatures[i][:])
	}
	return r
}

// readKeyEpochCommand reads the fields of a command of rule.KeyEpochs.
func readKeyEpochCommand(d *codec.Decoder, tag uint8) Command {
	switch tag {
	case tagProposeEpoch:
		return &ProposeEpoch{Data: d.ReadBytes()}
	case tagSwitchEpoch:
		return readSwitchEpoch(d)
	case tagRecoverEpochs:
		return readRecoverEpochs(d)
	case tagDealSeeds:
		return &DealSeeds{Dealers: cluster.OperatorSet(d.ReadUint8())}
	default:
		return readReshare(d)
	}
}
