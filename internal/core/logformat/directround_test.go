package logformat

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

func newDirectRoundCommands() []Command {
	id, sums := RoundID{300, [32]byte{1}}, []Sum{{[]byte("R"), [32]byte{2}}, {[]byte("other"), [32]byte{3}}}
	seal := SealRound{id, []MemberSums{{63, sums}, {0, sums[:1]}}}
	return []Command{
		&OpenRound{id.Hash, 0b10101, MaskSeeds{1, 2}, []RoundMember{{300, 4}, {0, 0}}},
		&CloseRound{id, 1<<63 | 1, 0b111},
		&VoidRound{id, [5]VoidSignature{{VoidApplied, 3, [64]byte{1}}, 4: {VoidCleared, 1 << 63, [64]byte{2}}}},
		&seal,
		&Failure{Payment: 1, SignedMaskShares: SignedMaskShares{Holders: 0b11101, Votes: [5]Sum{2: sums[0]}}},
		&Recovery{Index: 301, CommittedSeals: []api.Hash{}, DroppedSeals: []DroppedSeal{}, Votes: []SealRound{seal}},
	}
}

func TestDirectRoundCommandsNeedEntryVersion6(t *testing.T) {
	for _, command := range newDirectRoundCommands() {
		entry := EncodeEntry(1, encodeCommands([]Command{command}))
		if decoded, err := new(CommandDecoder).DecodeCommands(entry); err != nil || !reflect.DeepEqual(decoded, []Command{command}) {
			t.Errorf("%+v is decoded to %+v with error %v", command, decoded, err)
		}
		entry[0] = byte(EntryVersion5)
		if _, err := new(CommandDecoder).DecodeCommands(entry); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%T in entry version 5: error is %v, expected codec.ErrMalformed", command, err)
		}
	}
}

func TestDirectRoundCommandsBeyondTheirLimitsAreMalformed(t *testing.T) {
	sum := Sum{R: []byte("R")}
	for name, command := range map[string]Command{
		"no member":      &OpenRound{Signers: 7},
		"65 members":     &OpenRound{Signers: 7, Members: make([]RoundMember, MaxRoundSize+1)},
		"sixth operator": &CloseRound{Signers: 1 << 5},
		"unknown level":  &VoidRound{Signatures: [5]VoidSignature{{Level: VoidCleared + 1}}},
		"position 64":    &SealRound{Members: []MemberSums{{MaxRoundSize, []Sum{sum}}}},
		"no sum":         &SealRound{Members: []MemberSums{{}}},
		"zero sum":       &SealRound{Members: []MemberSums{{0, []Sum{{}}}}},
		"six sums":       &SealRound{Members: []MemberSums{{0, slices.Repeat([]Sum{sum}, MaxSumCount+1)}}},
		"long R":         &SealRound{Members: []MemberSums{{0, []Sum{{R: make([]byte, MaxRSize+1)}}}}},
	} {
		if _, err := new(CommandDecoder).DecodeCommands(EncodeEntry(1, encodeCommands([]Command{command}))); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: error is %v, expected codec.ErrMalformed", name, err)
		}
	}
}

func TestDirectMaskDigestCoversTheRoundAndThePositionButNoSum(t *testing.T) {
	derive := func(edit func(*Seal)) [32]byte {
		seal := &Seal{R: []byte("R"), Direct: new(DirectSeal)}
		edit(seal)
		return seal.DeriveMaskDigest()
	}
	digests := make(map[[32]byte]int)
	for i, edit := range []func(*Seal){
		func(*Seal) {},
		func(s *Seal) { s.Direct = nil },
		func(s *Seal) { s.Digest[0] = 1 },
		func(s *Seal) { s.Direct.Round.Hash[0] = 1 },
		func(s *Seal) { s.Direct.Position = 1 },
		func(s *Seal) { s.Keys.KeyBatch = 1 },
		func(s *Seal) { s.Keys.Seeds.Epoch = 1 },
		func(s *Seal) { s.Keys.Seeds.SeedBatch = 1 },
	} {
		if other, found := digests[derive(edit)]; found {
			t.Errorf("edits %d and %d give the same digest", other, i)
		}
		digests[derive(edit)] = i
	}
	if derive(func(s *Seal) { s.R, s.Masked[0] = nil, 1 }) != derive(func(*Seal) {}) {
		t.Error("the digest depends on the sum")
	}
}

func TestFindSignedMembersCountsEachOperatorOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var void VoidRound
		for i := range void.Signatures {
			void.Signatures[i] = VoidSignature{Level: VoidLevel(random.IntN(3)), Members: Members(random.Uint64() | random.Uint64())}
		}
		minLevel, minCount := VoidApplied+VoidLevel(random.IntN(2)), 3+random.IntN(2)
		var expected Members
		for position := range (^Members(0)).All() {
			count := 0
			for _, signature := range void.Signatures {
				if signature.Level >= minLevel && signature.Members.Contains(position) {
					count++
				}
			}
			if count >= minCount {
				expected = expected.With(position)
			}
		}
		if actual := void.FindSignedMembers(minLevel, minCount); actual != expected {
			t.Fatalf("%+v has %b with %d signatures of level %d, expected %b", void, actual, minCount, minLevel, expected)
		}
	}
}
