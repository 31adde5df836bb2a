package logformat

import (
	"errors"
	"reflect"
	"testing"

	"github.com/cuvane/cuvane/internal/core/codec"
)

func newTestBlocks() (SealBlock, RecordBlock) {
	seeds := MaskSeeds{Epoch: 2, SeedBatch: 300}
	seals := SealBlock{
		{Payment: 1 << 40, Digest: [32]byte{1}, Signers: 7, Keys: SigningKeys{seeds, 5}, R: []byte("R"), Masked: [32]byte{2}},
		{Payment: 3, Digest: [32]byte{3}, Signers: 7, Keys: SigningKeys{seeds, 6}, R: []byte("Q"), Masked: [32]byte{4}},
	}
	return seals, RecordBlock{{Payment: 9, Signature: make([]byte, 32), OmitsR: true}, {Payment: 10, Signature: make([]byte, 65)}}
}

func TestBlocksDecodeToTheirMembersFromEntryVersion4On(t *testing.T) {
	seals, records := newTestBlocks()
	for encoded, expected := range map[string][]Command{
		string(AppendSealBlock(nil, seals)): {&seals[0], &seals[1]}, string(AppendRecordBlock(nil, records)): {&records[0], &records[1]},
	} {
		entry := EncodeEntry(0, []byte(encoded))
		if actual, err := new(CommandDecoder).DecodeCommands(entry); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v with error %v, expected %+v", actual, err, expected)
		}
		entry[0] = byte(EntryVersion3)
		if actual, err := new(CommandDecoder).DecodeCommands(entry); !errors.Is(err, codec.ErrMalformed) || len(actual) > 0 {
			t.Errorf("version 3 gave %d commands and error %v, expected none and codec.ErrMalformed", len(actual), err)
		}
	}
}

func TestMaskDigestCoversTheKeys(t *testing.T) {
	approvalDigest := [32]byte{1}
	if (SigningKeys{}).DeriveMaskDigest(approvalDigest) != approvalDigest {
		t.Error("the first epoch's mask digest differs from the approval digest, so stored seals cannot be opened")
	}
	digests := map[[32]byte]bool{approvalDigest: true}
	for _, keys := range []SigningKeys{{KeyBatch: 1}, {Seeds: MaskSeeds{Epoch: 1}}, {Seeds: MaskSeeds{SeedBatch: 1}}} {
		digests[keys.DeriveMaskDigest(approvalDigest)], digests[keys.DeriveMaskDigest([32]byte{2})] = true, true
	}
	if len(digests) != 7 {
		t.Errorf("7 inputs gave %d distinct mask digests", len(digests))
	}
}
