package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/keybatch"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
	"github.com/cuvane/cuvane/internal/crypto/dkg/dkgtest"
)

// dealBadShares creates key batch 2, in which operator 2 deals operator 5 bad shares. It returns the
// command with the complaint.
func (f *fixture) dealBadShares() []byte {
	f.call(admin1, "POST", "/wallets", newCreation(newWalletPolicy(), "x"))
	parameters := f.FindKeySummary(2).Batch
	bad := dkg.Dealing{Dealer: 2, Data: must(dkgtest.DealBadShares(rand.NewChaCha8([32]byte{}), parameters, 2, cluster.NewOperatorSet(5)))}
	f.apply(f.signKeyMessage(2, 2, logformat.KeyDealing, bad.Data))
	f.sendKeyMessages(2, logformat.KeyDealing, 1, 3)
	complaint := must(dkg.Complain(parameters, bad, 5, [32]byte(newOperator(5).private.Seed())))
	return f.signKeyMessage(2, 5, logformat.KeyComplaint, append([]byte{2}, complaint...))
}

func TestComplaintStartsADealingAttemptWithoutTheDealer(t *testing.T) {
	f := newFixture(t)
	complaint := f.dealBadShares()
	staleAcceptance, staleConfirmation := f.signKeyMessage(2, 1, logformat.KeyAcceptance, nil), f.signKeyMessage(2, 2, logformat.KeyConfirmation, nil)
	f.sendKeyMessages(2, logformat.KeyAcceptance, 1, 2, 3)
	f.sendKeyMessages(2, logformat.KeyTimeout, 1, 2, 4) // Operator 4 has not accepted, so its timeout does not count.
	f.apply(staleConfirmation)
	for _, data := range [][]byte{{}, {0}, {4}, {1}, append([]byte{1}, make([]byte, 128)...)} {
		f.apply(f.signKeyMessage(2, 5, logformat.KeyComplaint, data))
		expectEqual(t, "batches changed by a complaint without a proof", len(f.batches), 0)
	}

	f.apply(complaint)
	expectEqual(t, "unconfirmed batches of the dealer", must(f.ListUnconfirmedBatches(2, 0, 10)), []logformat.KeyBatchID{2})
	f.sendKeyMessages(2, logformat.KeyDealing, 2, 1, 3, 4)
	f.apply(slices.Concat(complaint, staleAcceptance, staleConfirmation))
	expectEqual(t, "batches changed by messages of the first dealing attempt", len(f.batches), 0)
	stored := f.mirror.FindKeySummary(2)
	expectEqual(t, "stored batch", stored, f.FindKeySummary(2))
	expectEqual(t, "dealings", stored.Dealings, []dkg.Dealing{{Dealer: 1}, {Dealer: 3}, {Dealer: 4}})
	expectEqual(t, "verdicts and confirmations", stored.Accepted|stored.TimedOut|stored.Confirmed, 0)
}

func TestComplaintDoesNotDiscardFinalKeys(t *testing.T) {
	for _, kind := range []logformat.KeyMessageKind{logformat.KeyTimeout, logformat.KeyConfirmation} {
		f := newFixture(t)
		complaint := f.dealBadShares()
		f.sendKeyMessages(2, logformat.KeyAcceptance, 1, 2, 3)
		f.sendKeyMessages(2, kind, 1, 2, 3)
		f.apply(complaint)
		expectEqual(t, "batches changed by a late complaint", len(f.batches), 0)
	}
}

func TestNewKeyMessagesNeedEntryVersion2(t *testing.T) {
	f := newFixture(t)
	commands := slices.Concat(f.dealBadShares(), f.signKeyMessage(2, 1, logformat.KeyAcceptance, nil))
	f.call(admin1, "POST", "/wallets", newCreation(newWalletPolicy(), "y"))
	commands = append(commands, f.signKeyMessage(3, 1, logformat.KeyDealing, nil)...)
	for _, command := range must(new(logformat.CommandDecoder).DecodeCommands(logformat.EncodeEntry(f.now, commands))) {
		message := command.(*logformat.KeyMessage)
		batch := f.FindKeySummary(message.Batch)
		for _, version := range []logformat.EntryVersion{logformat.EntryVersion1, logformat.EntryVersion2} {
			next := batch.Apply(&keybatch.Environment{
				Manifest: f.store.Manifest, ClusterID: f.store.ClusterID, Chain: f.store.Chains[batch.Chain], Version: version,
				LoadDealings: func() []dkg.Dealing { return f.store.LoadDealings(batch) },
			}, message)
			expectEqual(t, "message is accepted", next != nil, version == logformat.EntryVersion2)
		}
	}
}

func TestUnexpectedKeyMessagesHaveNoEffect(t *testing.T) {
	// Batch 1 has three confirmations and a repair, 2 awaits verdicts, 3 has five acceptances, and 4 has no dealing.
	f := newFixture(t)
	for _, id := range []string{"x", "y", "z"} {
		f.call(admin1, "POST", "/wallets", newCreation(newWalletPolicy(), id))
	}
	f.apply(f.signKeyMessage(1, 5, logformat.KeyRepairRequest, []byte{0b111}))
	f.apply(f.signKeyMessage(1, 1, logformat.KeyRepair, []byte{5, 0}))
	f.sendKeyMessages(2, logformat.KeyDealing, 1, 2, 3)
	f.sendKeyMessages(2, logformat.KeyAcceptance, 1, 2)
	f.sendKeyMessages(2, logformat.KeyTimeout, 1)
	f.sendKeyMessages(3, logformat.KeyDealing, 1, 2, 3)
	f.sendKeyMessages(3, logformat.KeyAcceptance, 1, 2, 3, 4, 5)
	encodeUnsigned := func(id logformat.KeyBatchID, operator cluster.Operator) []byte {
		return logformat.AppendKeyMessage(nil, logformat.KeyMessage{Kind: logformat.KeyConfirmation, Batch: id, Operator: operator})
	}
	for name, command := range map[string][]byte{
		"batch 0":                          encodeUnsigned(0, 4),
		"operator 6":                       encodeUnsigned(1, 6),
		"no signature":                     encodeUnsigned(1, 4),
		"invalid dealing":                  f.signKeyMessage(4, 1, logformat.KeyDealing, f.store.LoadDealings(f.FindKeySummary(3))[0].Data),
		"acceptance before the dealings":   f.signKeyMessage(4, 1, logformat.KeyAcceptance, nil),
		"second acceptance":                f.signKeyMessage(2, 1, logformat.KeyAcceptance, nil),
		"acceptance with data":             f.signKeyMessage(2, 3, logformat.KeyAcceptance, []byte{0}),
		"timeout without an acceptance":    f.signKeyMessage(2, 3, logformat.KeyTimeout, nil),
		"second timeout":                   f.signKeyMessage(2, 1, logformat.KeyTimeout, nil),
		"timeout with data":                f.signKeyMessage(2, 2, logformat.KeyTimeout, []byte{0}),
		"timeout for final keys":           f.signKeyMessage(3, 1, logformat.KeyTimeout, nil),
		"confirmation before the dealings": f.signKeyMessage(4, 1, logformat.KeyConfirmation, nil),
		"second confirmation":              f.signKeyMessage(1, 1, logformat.KeyConfirmation, nil),
		"confirmation with data":           f.signKeyMessage(1, 4, logformat.KeyConfirmation, []byte{0}),
		"two helpers":                      f.signKeyMessage(1, 4, logformat.KeyRepairRequest, []byte{0b11}),
		"unconfirmed helper":               f.signKeyMessage(1, 4, logformat.KeyRepairRequest, []byte{0b10011}),
		"target among the helpers":         f.signKeyMessage(1, 1, logformat.KeyRepairRequest, []byte{0b111}),
		"no complete repair to replace":    f.signKeyMessage(1, 5, logformat.KeyRepairRequest, []byte{0b111, 1}),
		"empty contribution":               f.signKeyMessage(1, 2, logformat.KeyRepair, []byte{5}),
		"oversized contribution":           f.signKeyMessage(1, 2, logformat.KeyRepair, []byte{5, 8 << 10: 0}),
		"contribution without a request":   f.signKeyMessage(1, 2, logformat.KeyRepair, []byte{4, 0}),
		"contribution of another operator": f.signKeyMessage(1, 4, logformat.KeyRepair, []byte{5, 0}),
		"second contribution":              f.signKeyMessage(1, 1, logformat.KeyRepair, []byte{5, 1}),
	} {
		f.apply(command)
		expectEqual(t, "batches changed by "+name, len(f.batches), 0)
	}
}
