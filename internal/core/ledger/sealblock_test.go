package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestMembersOfABlockTakeEffectIndependently(t *testing.T) {
	f := newFixture(t)
	var seals logformat.SealBlock
	for _, id := range []string{"c", "b", "a"} {
		seals = append(logformat.SealBlock{newSeal(f.reserve(id, 100).Open)}, seals...)
	}
	seals[1].Digest[0]++
	f.apply(logformat.AppendSealBlock(nil, seals))
	f.expectBudget(200, 100)
	f.apply(logformat.AppendRecordBlock(nil, logformat.RecordBlock{newRecord(seals[1]), newRecord(seals[2])}))
	for id, expected := range map[string]string{"a": "signing", "b": "signing", "c": "signed"} {
		f.expect(f.getPayment(id), expected)
	}
}

func TestSealWithUnknownKeysHasNoEffect(t *testing.T) {
	f := newFixture(t)
	seal := newSeal(f.reserve("a", 100).Open)
	for _, seal.Keys = range []logformat.SigningKeys{{KeyBatch: 9}, {Seeds: logformat.MaskSeeds{Epoch: 1}}, {Seeds: logformat.MaskSeeds{SeedBatch: 1}}} {
		f.apply(logformat.AppendSealBlock(nil, logformat.SealBlock{seal}))
		f.expectBudget(0, 100)
	}
}

func TestSealWithADigestPrefixGetsTheLedgersDigest(t *testing.T) {
	f := newFixture(t)
	seal := newSeal(f.reserve("a", 1).Open)
	short := seal
	short.HasDigestPrefix = true
	stale := short
	stale.Digest[7]++
	f.apply(logformat.AppendSealBlock(nil, logformat.SealBlock{stale}))
	expectEqual(t, "the seal after one of another evaluation", f.GetOpenPayment(seal.Payment).Seal, nil)
	f.apply(logformat.AppendSealBlock(nil, logformat.SealBlock{short}))
	expectEqual(t, "the seal", f.GetOpenPayment(seal.Payment).Seal, &seal)
}
