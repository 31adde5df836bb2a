package logformat

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math"
	"math/bits"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

// The commands of this file and of void.go belong to rule.DirectRounds. Package vote states their rules.

const (
	// MaxRoundSize bounds the members of a direct round.
	MaxRoundSize = 64
	// MaxRSize bounds Seal.R and Sum.R.
	MaxRSize = 128
	// MaxSumCount bounds the sums that one payment is sealed with.
	MaxSumCount = cluster.OperatorCount
)

func readDirectRoundCommand(d *codec.Decoder, tag uint8) Command {
	switch tag {
	case tagOpenRound:
		return readOpenRound(d)
	case tagCloseRound:
		return readCloseRound(d)
	case tagVoidRound:
		return readVoidRound(d)
	case tagSealRound:
		return new(ReadSealRound(d))
	case tagFailureWithVotes:
		return readFailure(d, true)
	}
	return readRecovery(d, true)
}

// RoundID identifies a direct round within its shard.
type RoundID struct {
	// Index is that of the entry with the round's OpenRound.
	Index uint64
	Hash  [32]byte
}

// Append appends the encoding of id.
func (id RoundID) Append(data []byte) []byte {
	return append(binary.AppendUvarint(data, id.Index), id.Hash[:]...)
}

// ReadRoundID reads what RoundID.Append wrote.
func ReadRoundID(d *codec.Decoder) (id RoundID) {
	id.Index = d.ReadUvarint()
	d.ReadFixed(id.Hash[:])
	return id
}

// Position is a member's index in its round, below MaxRoundSize.
type Position uint8

// ReadPosition reads one byte. It returns zero after an error.
func ReadPosition(d *codec.Decoder) Position {
	position := d.ReadUint8()
	if position >= MaxRoundSize {
		d.Fail("position exceeds 63")
		return 0
	}
	return Position(position)
}

// Members is a set of positions.
type Members uint64

// With returns m with position.
func (m Members) With(position Position) Members { return m | 1<<position }

// Without returns m without position.
func (m Members) Without(position Position) Members { return m &^ (1 << position) }

// Contains reports whether position is in m.
func (m Members) Contains(position Position) bool { return m&(1<<position) != 0 }

// Len returns the number of positions in m.
func (m Members) Len() int { return bits.OnesCount64(uint64(m)) }

// All yields the positions of m in ascending order.
func (m Members) All() iter.Seq[Position] {
	return func(yield func(Position) bool) {
		for rest := uint64(m); rest != 0; rest &= rest - 1 {
			if !yield(Position(bits.TrailingZeros64(rest))) {
				return
			}
		}
	}
}

// Append appends the encoding of m.
func (m Members) Append(data []byte) []byte { return binary.AppendUvarint(data, uint64(m)) }

// ReadMembers reads what Members.Append wrote.
func ReadMembers(d *codec.Decoder) Members { return Members(d.ReadUvarint()) }

// Sum is what the three masked shares of one member add up to. Its fields are those of a Seal. The zero value means none.
type Sum struct {
	R      []byte
	Masked group.Scalar
}

// IsZero reports whether s is no sum.
func (s Sum) IsZero() bool { return len(s.R) == 0 }

// Equal reports whether s and other are the same sum.
func (s Sum) Equal(other Sum) bool { return s.Masked == other.Masked && bytes.Equal(s.R, other.R) }

// Append appends the encoding of s, which is one byte if s.IsZero.
func (s Sum) Append(data []byte) []byte {
	if data = codec.AppendBytes(data, s.R); s.IsZero() {
		return data
	}
	return append(data, s.Masked[:]...)
}

// ReadOptionalSum reads what Sum.Append wrote. R is the result of d.ReadBytes.
func ReadOptionalSum(d *codec.Decoder) (s Sum) {
	if s.R = d.ReadBytes(); len(s.R) > MaxRSize {
		d.Fail("sum has an R of more than 128 bytes")
	} else if !s.IsZero() {
		d.ReadFixed(s.Masked[:])
	}
	return s
}

// ReadSum is ReadOptionalSum for a sum that must not be zero.
func ReadSum(d *codec.Decoder) Sum {
	s := ReadOptionalSum(d)
	if s.IsZero() {
		d.Fail("sum has no R")
	}
	return s
}

// AppendSums appends a list of at most MaxSumCount sums that are not zero.
func AppendSums(data []byte, sums []Sum) []byte {
	data = append(data, byte(len(sums)))
	for _, sum := range sums {
		data = sum.Append(data)
	}
	return data
}

// ReadSums reads what AppendSums wrote.
func ReadSums(d *codec.Decoder) (sums []Sum) {
	count := d.ReadUint8()
	if count > MaxSumCount {
		d.Fail("member has more than 5 sums")
		return nil
	}
	for range count {
		sums = append(sums, ReadSum(d))
	}
	return sums
}

// DeriveVoteHead returns the head argument of package mask for the fast share of a vote for s. head is the log's hash
// after the entry that opened the round.
func (s Sum) DeriveVoteHead(head *[32]byte) [32]byte {
	return sha256.Sum256(s.Append(append(append(make([]byte, 0, 256), "cuvane-vote-head-v1\n"...), head[:]...)))
}

// DeriveDirectMaskDigest returns the digest argument of package mask for one member of a direct round with k. The argument r
// is then empty: roundHash and position determine each honest signer's nonce.
func (k SigningKeys) DeriveDirectMaskDigest(approvalDigest, roundHash *[32]byte, position Position) [32]byte {
	input := k.Append(append(make([]byte, 0, 128), "cuvane-direct-mask-v1\n"...))
	input = append(append(input, approvalDigest[:]...), roundHash[:]...)
	//guard:effect I3 sim.TestMaskOfADirectRoundOpensOnePosition
	input = append(input, byte(position))
	return sha256.Sum256(input)
}

// OpenRound pins the payments that earlier requests of its entry have created. Members that cannot be pinned stay ordinary
// reservations. It is a no-op unless Signers is a quorum, or if its entry has already opened a round with Hash.
type OpenRound struct {
	// Hash covers the other fields and the signers' nonce commitments. Signers check it, and the ledger does not.
	Hash    [32]byte
	Signers cluster.OperatorSet
	Seeds   MaskSeeds
	// Members has from 1 to MaxRoundSize elements, by position.
	Members []RoundMember
}

// RoundMember names one request of an OpenRound's entry. Only the first member that names a request can pin it.
type RoundMember struct {
	// Ordinal is the number of payment requests that precede it in the entry: each CompactPayment, and each SignedCall of
	// the kind PutPayment.
	Ordinal  uint32
	KeyBatch KeyBatchID
}

// AppendOpenRound appends the command for round.
func AppendOpenRound(commands []byte, round *OpenRound) []byte {
	commands = round.Seeds.Append(append(append(append(commands, tagOpenRound), round.Hash[:]...), byte(round.Signers)))
	commands = binary.AppendUvarint(commands, uint64(len(round.Members)))
	for _, member := range round.Members {
		commands = codec.AppendUvarints(commands, uint64(member.Ordinal), uint64(member.KeyBatch))
	}
	return commands
}

func readOpenRound(d *codec.Decoder) *OpenRound {
	round := new(OpenRound)
	d.ReadFixed(round.Hash[:])
	round.Signers, round.Seeds = readOperatorSet(d), ReadMaskSeeds(d)
	round.Members = make([]RoundMember, readRoundSize(d))
	for i := range round.Members {
		ordinal := d.ReadUvarint()
		if ordinal > math.MaxUint32 {
			d.Fail("ordinal exceeds 32 bits")
		}
		round.Members[i] = RoundMember{uint32(ordinal), KeyBatchID(d.ReadUvarint())}
	}
	return round
}

func readRoundSize(d *codec.Decoder) int {
	count := readMemberCount(d, 2)
	if count > MaxRoundSize {
		d.Fail("round has more than 64 members")
		return 0
	}
	return count
}

func readOperatorSet(d *codec.Decoder) cluster.OperatorSet {
	set := cluster.OperatorSet(d.ReadUint8())
	if set&^cluster.AllOperators != 0 {
		d.Fail("set has a member that is no operator")
		return 0
	}
	return set
}

// CloseRound ends the open state of Members, so that their replicas release no further fast share. In any pinned state, Signers
// join the operators that may object to them.
type CloseRound struct {
	Round   RoundID
	Members Members
	// Signers are those of the ordinary round that follows, or none.
	Signers cluster.OperatorSet
}

// AppendCloseRound appends the command for closing.
func AppendCloseRound(commands []byte, closing CloseRound) []byte {
	return append(closing.Members.Append(closing.Round.Append(append(commands, tagCloseRound))), byte(closing.Signers))
}

func readCloseRound(d *codec.Decoder) *CloseRound {
	return &CloseRound{ReadRoundID(d), ReadMembers(d), readOperatorSet(d)}
}

// SealRound seals those of Members that are undecided with the sums of their direct round.
type SealRound struct {
	Round RoundID
	// Members has from 1 to MaxRoundSize elements.
	Members []MemberSums
}

// MemberSums holds from 1 to MaxSumCount candidates for one member's sum. At most one of them opens to a valid signature.
type MemberSums struct {
	Position Position
	Sums     []Sum
}

// AppendSealRound appends the command for round.
func AppendSealRound(commands []byte, round *SealRound) []byte {
	return round.Append(append(commands, tagSealRound))
}

// Append appends the encoding of r, without a command header.
func (r *SealRound) Append(data []byte) []byte {
	data = binary.AppendUvarint(r.Round.Append(data), uint64(len(r.Members)))
	for _, member := range r.Members {
		data = AppendSums(append(data, byte(member.Position)), member.Sums)
	}
	return data
}

// ReadSealRound reads what SealRound.Append wrote.
func ReadSealRound(d *codec.Decoder) SealRound {
	round := SealRound{Round: ReadRoundID(d), Members: make([]MemberSums, readRoundSize(d))}
	for i := range round.Members {
		if round.Members[i] = (MemberSums{ReadPosition(d), ReadSums(d)}); len(round.Members[i].Sums) == 0 {
			d.Fail("member has no sum")
		}
	}
	return round
}

// DirectSeal is what the Seal of a direct round has beyond an ordinary one. No command encodes it: the ledger takes it
// from the pin and a SealRound.
type DirectSeal struct {
	Round    RoundID
	Position Position
	// OtherSums follow the sum in the Seal's own fields.
	OtherSums []Sum
}

// ListSums returns the sums of s, of which an ordinary seal has one.
func (s *Seal) ListSums() []Sum {
	sums := []Sum{{s.R, s.Masked}}
	if s.Direct != nil {
		return append(sums, s.Direct.OtherSums...)
	}
	return sums
}

// SelectMaskNonce returns the argument r of package mask for the round of s. noncePoint is the point in s.R.
func (s *Seal) SelectMaskNonce(noncePoint []byte) []byte {
	if s.Direct != nil {
		return nil
	}
	return noncePoint
}

// Vote is the sum that one replica has stored for one member.
type Vote struct {
	Round    RoundID
	Position Position
	Sum      Sum
}
