package logformat

import (
	"crypto/ed25519"
	"encoding/binary"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// VoidLevel says what an operator has checked before it signed a Void.
type VoidLevel uint8

// The levels of a VoidSignature.
const (
	// VoidUnsigned marks the absence of a signature.
	VoidUnsigned VoidLevel = iota
	// VoidApplied says that the signer has applied CloseRound, and has no vote.
	VoidApplied
	// VoidCleared says that it has also passed the fork check, and found that no two others may have voted.
	VoidCleared
)

// VoidSignature is one operator's statement that it never releases a fast share for Members of a direct round.
type VoidSignature struct {
	Level     VoidLevel
	Members   Members
	Signature [64]byte
}

// VoidSubject is the round that a VoidSignature is about.
type VoidSubject struct {
	ClusterID cluster.ID
	Shard     cluster.Shard
	Round     RoundID
}

func (s *VoidSignature) makeStatement(subject VoidSubject) []byte {
	statement := append(append(make([]byte, 0, 128), "cuvane-void-v1\n"...), subject.ClusterID[:]...)
	statement = subject.Round.Append(binary.BigEndian.AppendUint16(statement, uint16(subject.Shard)))
	return s.Members.Append(append(statement, byte(s.Level)))
}

// SignVoid returns an operator's signature of the Void of members.
func SignVoid(manifest *cluster.Manifest, identity ed25519.PrivateKey, subject VoidSubject, level VoidLevel, members Members) VoidSignature {
	s := VoidSignature{Level: level, Members: members}
	s.Signature = manifest.SignStatement(identity, s.makeStatement(subject))
	return s
}

// IsAuthentic reports whether s is the result of operator's SignVoid.
func (s *VoidSignature) IsAuthentic(manifest *cluster.Manifest, operator cluster.Operator, subject VoidSubject) bool {
	return s.Level != VoidUnsigned && manifest.VerifyStatement(operator, s.makeStatement(subject), s.Signature)
}

// Append appends the encoding of s, which is one byte for VoidUnsigned.
func (s *VoidSignature) Append(data []byte) []byte {
	if data = append(data, byte(s.Level)); s.Level == VoidUnsigned {
		return data
	}
	return append(s.Members.Append(data), s.Signature[:]...)
}

// ReadVoidSignature reads what VoidSignature.Append wrote.
func ReadVoidSignature(d *codec.Decoder) (s VoidSignature) {
	if s.Level = VoidLevel(d.ReadUint8()); s.Level > VoidCleared {
		d.Fail("void signature has an unknown level")
	} else if s.Level != VoidUnsigned {
		s.Members = ReadMembers(d)
		d.ReadFixed(s.Signature[:])
	}
	return s
}

// VoidRound decides closed members of a direct round without its signature. A member with four authentic signatures loses its
// pin. One with three of the level VoidCleared becomes voided.
type VoidRound struct {
	Round RoundID
	// Signatures holds operator i's at index i-1.
	Signatures [cluster.OperatorCount]VoidSignature
}

// FindSignedMembers returns the members that at least minCount signatures of at least minLevel cover. It verifies none.
func (v *VoidRound) FindSignedMembers(minLevel VoidLevel, minCount int) Members {
	// atLeast[n] holds the members that n or more of the signatures so far cover.
	atLeast := [cluster.OperatorCount + 1]Members{^Members(0)}
	for _, signature := range &v.Signatures {
		for n := cluster.OperatorCount; n > 0 && signature.Level >= minLevel; n-- {
			atLeast[n] |= atLeast[n-1] & signature.Members
		}
	}
	return atLeast[minCount]
}

// AppendVoidRound appends the command for void.
func AppendVoidRound(commands []byte, void *VoidRound) []byte {
	commands = void.Round.Append(append(commands, tagVoidRound))
	for i := range void.Signatures {
		commands = void.Signatures[i].Append(commands)
	}
	return commands
}

func readVoidRound(d *codec.Decoder) *VoidRound {
	void := &VoidRound{Round: ReadRoundID(d)}
	for i := range void.Signatures {
		void.Signatures[i] = ReadVoidSignature(d)
	}
	return void
}
