package logformat

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

// MaskSeeds names the seeds that masks are derived from. The zero value names those of the first epoch's key files.
type MaskSeeds struct {
	Epoch     api.KeyEpoch
	SeedBatch KeyBatchID
}

// Append appends the encoding of s.
func (s MaskSeeds) Append(data []byte) []byte {
	return codec.AppendUvarints(data, uint64(s.Epoch), uint64(s.SeedBatch))
}

// ReadMaskSeeds reads what MaskSeeds.Append wrote.
func ReadMaskSeeds(d *codec.Decoder) MaskSeeds {
	epoch := d.ReadUvarint()
	if epoch > math.MaxUint32 {
		d.Fail("key epoch exceeds 32 bits")
	}
	return MaskSeeds{api.KeyEpoch(epoch), KeyBatchID(d.ReadUvarint())}
}

// SigningKeys names the secrets that a round uses for one payment (K4).
type SigningKeys struct {
	Seeds MaskSeeds
	// KeyBatch is zero for the batch that generated the wallet's key.
	KeyBatch KeyBatchID
}

// Append appends the encoding of k.
func (k SigningKeys) Append(data []byte) []byte {
	return binary.AppendUvarint(k.Seeds.Append(data), uint64(k.KeyBatch))
}

// ReadSigningKeys reads what SigningKeys.Append wrote.
func ReadSigningKeys(d *codec.Decoder) SigningKeys {
	return SigningKeys{ReadMaskSeeds(d), KeyBatchID(d.ReadUvarint())}
}

// DeriveMaskDigest returns the digest argument of package mask for a round with k. For the zero value of k it is
// approvalDigest itself, as in the seals of entry versions 1 to 3.
func (k SigningKeys) DeriveMaskDigest(approvalDigest [32]byte) [32]byte {
	if k == (SigningKeys{}) {
		return approvalDigest
	}
	input := append(make([]byte, 0, 96), "cuvane-mask-digest-v1\n"...)
	return sha256.Sum256(k.Append(append(input, approvalDigest[:]...)))
}

// Seal chooses one signing round as the payment's only signature. It is a no-op unless Digest is
// that of the payment's current evaluation and the payment is not sealed yet.
type Seal struct {
	Payment PaymentID
	Digest  [32]byte
	// HasDigestPrefix says that the log holds only the first digestPrefixSize bytes of Digest. A ledger's seals have all of it.
	HasDigestPrefix bool
	Signers         cluster.OperatorSet
	Keys            SigningKeys
	// R is the round's public nonce data: R for FROST, and R and u for ECDSA.
	R []byte
	// Masked is the sum of the signers' masked shares.
	Masked group.Scalar
	// Direct is nil unless the ledger has made the seal from a direct round.
	Direct *DirectSeal
}

// digestPrefixSize lets a ledger tell that a seal is stale. No promise depends on it, because mask shares are derived from the
// ledger's own digest: shares for another one open to no signature, like any other wrong sum.
const digestPrefixSize = 8

// getLoggedDigest returns the part of s.Digest that the log holds.
func (s *Seal) getLoggedDigest() []byte {
	if s.HasDigestPrefix {
		return s.Digest[:digestPrefixSize]
	}
	return s.Digest[:]
}

// NamesDigest reports whether s is for the evaluation with digest.
func (s *Seal) NamesDigest(digest *[32]byte) bool {
	return bytes.HasPrefix(digest[:], s.getLoggedDigest())
}

// DeriveMaskDigest returns the digest argument of package mask for the round of s.
func (s *Seal) DeriveMaskDigest() [32]byte {
	if s.Direct != nil {
		return s.Keys.DeriveDirectMaskDigest(&s.Digest, &s.Direct.Round.Hash, s.Direct.Position)
	}
	return s.Keys.DeriveMaskDigest(s.Digest)
}

// Record makes a sealed payment final, or an undecided one if OmitsR is not set. From EntryVersion3 on, it is a no-op unless it
// has a valid signature.
type Record struct {
	Payment PaymentID
	// Signature is nil if the payment failed. If OmitsR is set, the seal's R precedes it.
	Signature []byte
	OmitsR    bool
	// Faulty holds the signers of a failed payment whose shares were bad.
	Faulty cluster.OperatorSet
}

// NewRecord returns the record of an opened seal, without the part of signature that seal has.
func NewRecord(seal *Seal, signature []byte) Record {
	if size := len(seal.R); len(signature) > size && string(signature[:size]) == string(seal.R) {
		return Record{Payment: seal.Payment, Signature: signature[size:], OmitsR: true}
	}
	return Record{Payment: seal.Payment, Signature: signature}
}

// The members of a block take effect independently and in order, as if each were a command.
type (
	// SealBlock holds one or more seals of one round, which therefore have equal Signers, Keys.Seeds and HasDigestPrefix.
	SealBlock []Seal
	// RecordBlock holds one or more records, without Faulty.
	RecordBlock []Record
)

// AppendPaymentID appends id as its difference from *previous, which it then sets to id.
func AppendPaymentID(data []byte, previous *PaymentID, id PaymentID) []byte {
	data, *previous = binary.AppendVarint(data, int64(id-*previous)), id
	return data
}

// ReadPaymentID reads what AppendPaymentID wrote.
func ReadPaymentID(d *codec.Decoder, previous *PaymentID) PaymentID {
	*previous += PaymentID(d.ReadVarint())
	return *previous
}

func readMemberCount(d *codec.Decoder, minMemberSize int) int {
	count := d.ReadCount(minMemberSize)
	if count == 0 {
		d.Fail("block has no member")
	}
	return count
}

// AppendSealBlock appends the command for block.
func AppendSealBlock(commands []byte, block SealBlock) []byte {
	tag := byte(tagSealBlock)
	if block[0].HasDigestPrefix {
		tag = tagShortSealBlock
	}
	commands = block[0].Keys.Seeds.Append(append(commands, tag, byte(block[0].Signers)))
	commands = binary.AppendUvarint(commands, uint64(len(block)))
	var previous PaymentID
	for i := range block {
		seal := &block[i]
		commands = binary.AppendUvarint(AppendPaymentID(commands, &previous, seal.Payment), uint64(seal.Keys.KeyBatch))
		commands = append(codec.AppendBytes(append(commands, seal.getLoggedDigest()...), seal.R), seal.Masked[:]...)
	}
	return commands
}

func (c *CommandDecoder) readSealBlock(d *codec.Decoder, hasDigestPrefix bool) SealBlock {
	signers, seeds := cluster.OperatorSet(d.ReadUint8()), ReadMaskSeeds(d)
	block := extendList(&c.seals, readMemberCount(d, len((&Seal{HasDigestPrefix: hasDigestPrefix}).getLoggedDigest())+len(Seal{}.Masked)))
	var previous PaymentID
	for i := range block {
		seal := &block[i]
		seal.Payment, seal.Signers, seal.Keys = ReadPaymentID(d, &previous), signers, SigningKeys{seeds, KeyBatchID(d.ReadUvarint())}
		seal.HasDigestPrefix = hasDigestPrefix
		d.ReadFixed(seal.getLoggedDigest())
		seal.R = d.ReadBytes()
		d.ReadFixed(seal.Masked[:])
	}
	return block
}

// minRecordedSize is the length of the shortest Record.Signature that can be valid: an Ed25519 signature without its R.
const minRecordedSize = 32

// AppendRecordBlock appends the command for block.
func AppendRecordBlock(commands []byte, block RecordBlock) []byte {
	return block.Append(append(commands, tagRecordBlock))
}

// Append appends the encoding of block, without a command header.
func (block RecordBlock) Append(commands []byte) []byte {
	commands = binary.AppendUvarint(commands, uint64(len(block)))
	var previous PaymentID
	for i := range block {
		record := &block[i]
		commands = codec.AppendBool(codec.AppendBytes(AppendPaymentID(commands, &previous, record.Payment), record.Signature), record.OmitsR)
	}
	return commands
}

func (c *CommandDecoder) readRecordBlock(d *codec.Decoder) RecordBlock {
	return RecordBlock(extendList(&c.records, readMemberCount(d, minRecordedSize))).read(d)
}

// ReadRecordBlock reads what RecordBlock.Append wrote.
func ReadRecordBlock(d *codec.Decoder) RecordBlock {
	return make(RecordBlock, readMemberCount(d, minRecordedSize)).read(d)
}

func (block RecordBlock) read(d *codec.Decoder) RecordBlock {
	var previous PaymentID
	for i := range block {
		block[i] = Record{Payment: ReadPaymentID(d, &previous), Signature: d.ReadBytes(), OmitsR: d.ReadBool()}
		if len(block[i].Signature) < minRecordedSize {
			d.Fail("recorded signature is shorter than 32 bytes")
		}
	}
	return block
}

// extendList appends count zero values to *list, and returns them.
func extendList[Member any](list *[]Member, count int) []Member {
	*list = append(*list, make([]Member, count)...)
	return (*list)[len(*list)-count:]
}

// appendMembers appends a pointer to each member of block.
func appendMembers[Member any](commands []Command, block []Member) []Command {
	for i := range block {
		commands = append(commands, &block[i])
	}
	return commands
}
