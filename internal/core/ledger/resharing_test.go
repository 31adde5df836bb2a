package ledger

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
	"github.com/cuvane/cuvane/internal/crypto/dkg/dkgtest"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

const firstThree cluster.OperatorSet = 0b00111

// epochFixture acts for all operators of the key epoch in force. Batch 1 has the wallet "w", and batch 2 has "x" and "y".
type epochFixture struct {
	*fixture
	current *clustertest.Epoch
}

func newEpochFixture(t *testing.T) *epochFixture {
	f := &epochFixture{newFixture(t), newFirstEpoch()}
	f.createWallets(newWalletPolicy(), "x", "y")
	f.sendMessages(1, logformat.KeyConfirmation, 4, 5)
	f.sendMessages(2, logformat.KeyConfirmation, 4, 5)
	return f
}

func (f *epochFixture) startEpoch(states string) {
	f.current = draftSuccessor(f.current, states)
	f.switchTo(f.current)
}

// startEpochWithSeeds returns the seed batch, which all have accepted.
func (f *epochFixture) startEpochWithSeeds(states string) logformat.KeyBatchID {
	f.startEpoch(states)
	return f.completeBatch(f.startSeeds(), 1, 2, 3, 4, 5)
}

func (f *epochFixture) startBatch(command []byte) logformat.KeyBatchID {
	f.t.Helper()
	id := f.meta.LastKeyBatch + 1
	f.apply(command)
	expectEqual(f.t, "last batch", f.meta.LastKeyBatch, id)
	return id
}

func (f *epochFixture) startSeeds() logformat.KeyBatchID {
	return f.startBatch(logformat.AppendDealSeeds(nil, logformat.DealSeeds{Dealers: firstThree}))
}

// encodeReshare takes the IDs of each origin and its source.
func encodeReshare(dealers cluster.OperatorSet, ids ...logformat.KeyBatchID) []byte {
	command := &logformat.Reshare{Dealers: dealers}
	for pair := range slices.Chunk(ids, 2) {
		command.Sources = append(command.Sources, logformat.ResharingSource{Origin: pair[0], Batch: pair[1]})
	}
	return logformat.AppendReshare(nil, command)
}

func (f *epochFixture) startResharing(ids ...logformat.KeyBatchID) logformat.KeyBatchID {
	f.t.Helper()
	return f.startBatch(encodeReshare(firstThree, ids...))
}

func (f *epochFixture) completeBatch(id logformat.KeyBatchID, acceptors ...cluster.Operator) logformat.KeyBatchID {
	for dealer := range firstThree.All() {
		f.apply(f.signDealing(id, dealer, 0))
	}
	f.sendMessages(id, logformat.KeyAcceptance, acceptors...)
	return id
}

func (f *epochFixture) signMessage(batch *KeyBatch, operator cluster.Operator, kind logformat.KeyMessageKind, data []byte) []byte {
	return logformat.AppendKeyMessage(nil, batch.SignMessage(f.current.Manifest, 0, f.current.Identities[operator-1], operator, kind, data))
}

func (f *epochFixture) sendMessages(id logformat.KeyBatchID, kind logformat.KeyMessageKind, operators ...cluster.Operator) {
	for _, operator := range operators {
		f.apply(f.signMessage(f.FindKeySummary(id), operator, kind, nil))
	}
}

func (f *epochFixture) getDecryptionKey(batch *KeyBatch, operator cluster.Operator) [32]byte {
	e := f.current
	for e.Manifest.Epoch > batch.KeyEpoch {
		e = e.Predecessor
	}
	return [32]byte(e.Identities[operator-1].Seed())
}

func (f *epochFixture) openShares(id logformat.KeyBatchID, operator cluster.Operator) []group.Scalar {
	batch := must(cmp.Or(f.mirror, f.Ledger).GetKeyBatch(id))
	return must(dkg.OpenShares(batch.Batch, batch.Dealings, operator, f.getDecryptionKey(batch, operator)))
}

// signDealing deals wrong shares to victims. Each of edits changes the constant terms of a resharing.
func (f *epochFixture) signDealing(id logformat.KeyBatchID, dealer cluster.Operator, victims cluster.OperatorSet, edits ...func([]group.FieldElement)) []byte {
	batch := f.FindKeySummary(id)
	var shares []group.Scalar
	var constantTerms []group.FieldElement
	for _, member := range batch.Members {
		shares = append(shares, f.openShares(member.Source.Batch, dealer)[member.Source.Index:][:member.KeyCount]...)
	}
	if shares != nil && batch.Dealers.Contains(dealer) {
		constantTerms = must(dkg.WeightShares(batch.Batch, batch.Dealers, dealer, shares))
	}
	for _, edit := range edits {
		edit(constantTerms)
	}
	random := rand.NewChaCha8(sha256.Sum256(append([]byte{byte(dealer)}, batch.Batch.Context[:]...)))
	return f.signMessage(batch, dealer, logformat.KeyDealing, must(dkgtest.DealBadShares(random, batch.Batch, dealer, victims, constantTerms...)))
}

// signComplaint accuses operator 2.
func (f *epochFixture) signComplaint(id logformat.KeyBatchID, victim cluster.Operator) []byte {
	const dealer = 2
	batch := must(f.GetKeyBatch(id))
	proof := must(dkg.Complain(batch.Batch, batch.Dealings[batch.FindDealing(dealer)], victim, f.getDecryptionKey(batch, victim)))
	return f.signMessage(batch, victim, logformat.KeyComplaint, append([]byte{byte(dealer)}, proof...))
}

func (f *epochFixture) expectRetained(origin logformat.KeyBatchID, expected ...logformat.KeyBatchID) {
	f.t.Helper()
	var ids []logformat.KeyBatchID
	for _, batch := range f.mirror.ListRetainedBatches(f.mirror.FindKeySummary(origin)) {
		if ids = append(ids, batch.ID); batch.IsFinal() {
			f.openShares(batch.ID, 1)
		}
	}
	expectEqual(f.t, "retained batches", ids, expected)
}

func (f *epochFixture) expectNoEffect(commands map[string][]byte) {
	f.t.Helper()
	for name, command := range commands {
		f.apply(command)
		expectEqual(f.t, "batches changed by "+name, len(f.batches), 0)
	}
}

func nameKeys(epoch api.KeyEpoch, seedBatch, keyBatch logformat.KeyBatchID) logformat.SigningKeys {
	return logformat.SigningKeys{Seeds: logformat.MaskSeeds{Epoch: epoch, SeedBatch: seedBatch}, KeyBatch: keyBatch}
}

func (f *epochFixture) expectSelection(available cluster.OperatorSet, expected logformat.SigningKeys, expectedHolders cluster.OperatorSet) {
	f.t.Helper()
	keys, holders := f.SelectKeys(state.KeyRef{Batch: 1}, Availability{Operators: available})
	expectEqual(f.t, "selected keys and holders", []any{keys, holders}, []any{expected, expectedHolders})
}

// expectProof verifies a wallet's address in the epoch in force.
func (f *epochFixture) expectProof(id string, signers cluster.OperatorSet) *api.Wallet {
	f.t.Helper()
	w := f.getWallet(id)
	statement := api.AppendWalletsStatement(nil, api.Hash(f.store.ClusterID), w.Proof.ComputeRoot(api.HashWalletLeaf("acme", id, w.Address)))
	expectEqual(f.t, "epoch of the proof", w.Proof.Epoch, f.current.Manifest.Epoch)
	expectEqual(f.t, "signers of the proof", f.current.Manifest.FindSigners(statement, w.Proof.Signatures), signers)
	return w
}

func TestSourceStaysUntilFiveOperatorsAccept(t *testing.T) {
	f := newEpochFixture(t)
	f.createWallets(newWalletPolicy(), "three-holders")
	address := f.getWallet("y").Address
	seeds := f.startEpochWithSeeds("rrrcn")
	expectEqual(t, "unconfirmed operators", f.getWallet("y").UnconfirmedOperators, []int{5})
	id := f.completeBatch(f.startResharing(1, 1, 2, 2, 3, 3), 1, 2, 5)
	expectEqual(t, "unconfirmed operators after three acceptances", f.getWallet("y").UnconfirmedOperators, []int{5})
	f.expectProof("three-holders", 0b10011)
	f.expectSelection(cluster.AllOperators, logformat.SigningKeys{}, 0b01111)
	f.expectSelection(0b10011, nameKeys(1, seeds, id), 0b10011)
	f.sendMessages(id, logformat.KeyAcceptance, 3)
	expectEqual(t, "address", f.expectProof("y", 0b10111).Address, address)
	f.expectSelection(cluster.AllOperators, nameKeys(1, seeds, id), 0b10111)
	f.expectRetained(2, 2, id)
	f.expectRetained(3, 3, id)
	f.sendMessages(id, logformat.KeyAcceptance, 4)
	f.expectRetained(2, id)
	expectEqual(t, "address", f.expectProof("y", cluster.AllOperators).Address, address)
	expectEqual(t, "unconfirmed batches", must(f.ListUnconfirmedBatches(5, 0, 10)), nil)
	_, isStored := f.store.Get(f.store.MakeDealingKey(2, 1))
	expectEqual(t, "a removed dealing is stored", isStored, false)
	neighbor := api.HashWalletLeaf("acme", "w", f.getWallet("w").Address)
	expectEqual(t, "a proof shows another wallet's leaf", slices.Contains(f.getWallet("x").Proof.Path, neighbor), false)
}

func TestWrongConstantTermNamesItsDealer(t *testing.T) {
	f := newEpochFixture(t)
	f.startEpochWithSeeds("rrrrr")
	for dealer := range firstThree.All() {
		id := f.startResharing(1, 1, 2, 2)
		f.apply(f.signDealing(id, dealer, 0, func(terms []group.FieldElement) { terms[dealer-1] = terms[dealer-1].Add(terms[0]) }))
		batch := f.mirror.FindKeySummary(f.completeBatch(id, 1, 2, 3, 4, 5))
		expectEqual(t, "accused dealers and acceptors", []cluster.OperatorSet{batch.Excluded, batch.Confirmed}, []cluster.OperatorSet{cluster.NewOperatorSet(dealer), 0})
		f.expectRetained(2, 2, id)
	}
}

func TestLateComplaintCausesAnotherResharing(t *testing.T) {
	f := newEpochFixture(t)
	f.startEpochWithSeeds("rrrrr")
	first := f.startResharing(1, 1)
	f.apply(f.signDealing(first, 2, cluster.NewOperatorSet(5)))
	f.completeBatch(first, 1, 2, 3)
	f.expectNoEffect(map[string][]byte{"a resharing before the complaint": encodeReshare(firstThree, 1, 1)})
	complaint := f.signComplaint(first, 5)
	f.apply(complaint)
	f.expectNoEffect(map[string][]byte{
		"a second complaint": complaint, "the complainant's acceptance": f.signMessage(f.FindKeySummary(first), 5, logformat.KeyAcceptance, nil),
	})
	second := f.completeBatch(f.startResharing(1, first), 1, 3, 4)
	f.sendMessages(first, logformat.KeyAcceptance, 4)
	f.expectRetained(1, 1, first, second)
	f.sendMessages(second, logformat.KeyAcceptance, 2)
	f.expectRetained(1, 1, second)
}

func TestResharingStaysWhileAnOriginRetainsIt(t *testing.T) {
	f := newEpochFixture(t)
	f.startEpochWithSeeds("rrrrr")
	merged := f.completeBatch(f.startResharing(1, 1, 2, 2), 1, 2, 3, 4, 5)
	f.startEpochWithSeeds("rrrrr")
	f.expectRetained(1, f.completeBatch(f.startResharing(1, merged), 1, 2, 3, 4, 5))
	f.expectRetained(2, merged)
	f.expectRetained(2, f.completeBatch(f.startResharing(2, merged), 1, 2, 3, 4, 5))
	expectEqual(t, "dealings of the removed batch", must(f.mirror.GetKeyBatch(merged)).Dealings, nil)
	expectEqual(t, "oldest epoch", f.GetEpochStatus().OldestEpoch, 2)
}

func TestFalseAndReplayedAcceptancesHaveNoEffect(t *testing.T) {
	f, fork := newEpochFixture(t), newEpochFixture(t)
	f.startEpochWithSeeds("rrrcn")
	fork.startEpochWithSeeds("rrrcn")
	fork.apply(nil)
	id := f.startResharing(1, 1)
	fork.completeBatch(fork.startResharing(1, 1))
	f.apply(f.signDealing(id, 1, 0))
	f.expectNoEffect(map[string][]byte{
		"an acceptance before the dealings": f.signMessage(f.FindKeySummary(id), 4, logformat.KeyAcceptance, nil),
		"the dealing of another operator":   f.signDealing(id, 4, 0),
		"the dealing of a fork":             fork.signDealing(id, 2, 0),
	})
	f.apply(f.signDealing(id, 2, cluster.NewOperatorSet(1, 3)))
	f.completeBatch(id, 1)
	f.apply(f.signComplaint(id, 3))
	batch, previous := f.FindKeySummary(id), f.current.Predecessor
	otherDealings, otherRoot := *batch, *batch
	otherDealings.DealingsHash[0] ^= 1
	otherRoot.Root[0] ^= 1
	signWith := func(manifest *cluster.Manifest, operator cluster.Operator) []byte {
		return logformat.AppendKeyMessage(nil, batch.SignMessage(manifest, 0, previous.Identities[operator-1], operator, logformat.KeyAcceptance, nil))
	}
	f.expectNoEffect(map[string][]byte{
		"a second acceptance":                  f.signMessage(batch, 1, logformat.KeyAcceptance, nil),
		"an acceptor's complaint":              f.signComplaint(id, 1),
		"a complainant's acceptance":           f.signMessage(batch, 3, logformat.KeyAcceptance, nil),
		"a complaint without a proof":          f.signMessage(batch, 4, logformat.KeyComplaint, []byte{2}),
		"an acceptance of other dealings":      f.signMessage(&otherDealings, 4, logformat.KeyAcceptance, nil),
		"an acceptance of other addresses":     f.signMessage(&otherRoot, 4, logformat.KeyAcceptance, nil),
		"an acceptance on a fork":              fork.signMessage(fork.FindKeySummary(id), 4, logformat.KeyAcceptance, nil),
		"a confirmation":                       f.signMessage(batch, 4, logformat.KeyConfirmation, nil),
		"the departed operator's acceptance":   signWith(f.current.Manifest, 5),
		"a carried key under the old manifest": signWith(previous.Manifest, 4),
	})
}

func TestInvalidReshareHasNoEffect(t *testing.T) {
	f, basePolicy := newEpochFixture(t), newWalletPolicy()
	f.mirror, f.store.Chains = nil, map[api.Chain]chain.Chain{api.ChainSolana: solana.New(), api.ChainBase: evm.New(testManifest.Base)}
	basePolicy.Payees = []api.Address{{Chain: api.ChainBase, Bytes: [32]byte{1}}}
	f.createWallets(newWalletPolicy(), listIDs("full", dkg.MaxKeys)...)
	f.createWallets(basePolicy, "base")
	f.call(admin1, "POST", "/wallets", newCreation(newWalletPolicy(), "unfinished"))
	f.expectNoEffect(map[string][]byte{"a resharing in epoch 0": encodeReshare(firstThree, 1, 1)})
	f.startEpoch("rrrrr")
	seeds := f.completeBatch(f.startSeeds(), 1, 2)
	f.expectNoEffect(map[string][]byte{"a resharing without seeds": encodeReshare(firstThree, 1, 1)})
	f.sendMessages(seeds, logformat.KeyAcceptance, 3)
	unaccepted := f.completeBatch(f.startResharing(1, 1), 1, 2)
	f.startEpochWithSeeds("rrrrr")
	f.completeBatch(f.startResharing(2, 2))
	f.expectNoEffect(map[string][]byte{
		"two dealers":                  encodeReshare(0b00011, 1, 1),
		"an unknown origin":            encodeReshare(firstThree, 99, 99),
		"seeds as the origin":          encodeReshare(firstThree, seeds, seeds),
		"an unfinished origin":         encodeReshare(firstThree, 5, 5),
		"another origin's source":      encodeReshare(firstThree, 1, 2),
		"a source that is not final":   encodeReshare(firstThree, 1, unaccepted),
		"an origin that is dealt":      encodeReshare(firstThree, 2, 2),
		"a repeated origin":            encodeReshare(firstThree, 1, 1, 1, 1),
		"more keys than a batch holds": encodeReshare(firstThree, 1, 1, 3, 3),
		"two curves":                   encodeReshare(firstThree, 1, 1, 4, 4),
	})
}

func TestInvalidDealSeedsHasNoEffect(t *testing.T) {
	f, command := newEpochFixture(t), logformat.AppendDealSeeds(nil, logformat.DealSeeds{Dealers: firstThree})
	f.expectNoEffect(map[string][]byte{"seeds in epoch 0": command})
	f.startEpoch("rrrrr")
	f.expectNoEffect(map[string][]byte{"two dealers": logformat.AppendDealSeeds(nil, logformat.DealSeeds{Dealers: 0b100011})})
	id := f.completeBatch(f.startBatch(logformat.AppendDealSeeds(nil, logformat.DealSeeds{Dealers: cluster.AllOperators})))
	f.expectNoEffect(map[string][]byte{"seeds that are dealt": command, "a fourth dealing": f.signDealing(id, 4, 0)})
}

func TestRemovedSeedBatchStillOpens(t *testing.T) {
	f := newEpochFixture(t)
	f.startEpoch("rrrrr")
	first := f.startSeeds()
	f.apply(f.signDealing(first, 2, cluster.NewOperatorSet(5)))
	expected := f.openShares(f.completeBatch(first, 1, 2, 3, 4), 1)
	f.apply(f.signComplaint(first, 5))
	second := f.completeBatch(f.startSeeds(), 1, 3, 4)
	expectEqual(t, "retained seed batches", f.mirror.epoch.SeedBatches, []logformat.KeyBatchID{first, second})
	f.sendMessages(second, logformat.KeyAcceptance, 5) // The dealer withholds its acceptance.
	expectEqual(t, "retained seed batches", f.mirror.epoch.SeedBatches, []logformat.KeyBatchID{second})
	expectEqual(t, "shares of the removed batch", f.openShares(first, 1), expected)
}

func TestRetirementNeedsFiveHoldersOfTheSeedsAndOfEveryWallet(t *testing.T) {
	for lastIndex := range 3 {
		f := newEpochFixture(t)
		f.startEpoch("rrrrn")
		ids := []logformat.KeyBatchID{f.completeBatch(f.startSeeds(), 1, 2, 3, 4)}
		ids = append(ids, f.completeBatch(f.startResharing(1, 1), 1, 2, 3, 4), f.completeBatch(f.startResharing(2, 2), 1, 2, 3, 4))
		for i := range ids {
			expectEqual(t, "oldest epoch", f.mirror.GetEpochStatus().OldestEpoch, 0)
			f.sendMessages(ids[(lastIndex+1+i)%len(ids)], logformat.KeyAcceptance, 5)
		}
		expectEqual(t, "oldest epoch", f.mirror.GetEpochStatus().OldestEpoch, 1)
	}
}

func TestEpochStartsBeforeThePreviousOneRetires(t *testing.T) {
	f := newEpochFixture(t)
	seeds := f.startEpochWithSeeds("rrrrn")
	id := f.completeBatch(f.startResharing(1, 1), 1, 2, 3, 4, 5)
	f.startResharing(2, 2)
	latestSeeds := f.startEpochWithSeeds("rrrnc")
	f.expectSelection(cluster.AllOperators, nameKeys(1, seeds, id), 0b10111)
	expectEqual(t, "unconfirmed operators", f.getWallet("x").UnconfirmedOperators, []int{4, 5})
	f.expectRetained(2, f.completeBatch(f.startResharing(2, 2, 1, id), 1, 2, 3, 4, 5))
	expectEqual(t, "oldest epoch", f.mirror.GetEpochStatus().OldestEpoch, 2)
	expectEqual(t, "retained seed batches", f.mirror.epoch.SeedBatches, []logformat.KeyBatchID{latestSeeds})
}

func TestBatchOfAnEarlierEpochTakesNoMessage(t *testing.T) {
	f := newEpochFixture(t)
	f.createWallets(newWalletPolicy(), "three-holders")
	f.apply(f.signKeyMessage(3, 4, logformat.KeyRepairRequest, []byte{byte(firstThree)}))
	f.startEpoch("rrrcn")
	f.expectNoEffect(map[string][]byte{
		"a confirmation":   f.signMessage(f.FindKeySummary(3), 4, logformat.KeyConfirmation, nil),
		"a repair request": f.signMessage(f.FindKeySummary(3), 5, logformat.KeyRepairRequest, []byte{byte(firstThree)}),
		"a contribution":   f.signMessage(f.FindKeySummary(3), 1, logformat.KeyRepair, []byte{4, 0}),
	})
}

func TestKeyGenerationInFlightAtTheSwitch(t *testing.T) {
	const final, interrupted = 3, 4
	f := newEpochFixture(t)
	f.call(admin1, "POST", "/wallets", newCreation(newWalletPolicy(), "final"))
	f.call(admin1, "POST", "/wallets", newCreation(newWalletPolicy(), "interrupted"))
	f.sendMessages(f.completeBatch(final, 1, 2, 3, 4, 5), logformat.KeyConfirmation, 1, 2)
	f.completeBatch(interrupted, 1, 2, 3, 4)
	finalKey, discardedKey := f.FindKeySummary(final).PublicKeys[0], f.FindKeySummary(interrupted).PublicKeys[0]
	lateAcceptance := f.signKeyMessage(interrupted, 5, logformat.KeyAcceptance, nil)
	f.startEpochWithSeeds("rrrrc")
	f.expectNoEffect(map[string][]byte{"an acceptance from before the switch": lateAcceptance})

	f.completeBatch(f.startResharing(1, 1, 2, 2, final, final), 1, 2, 3, 4, 5)
	expectEqual(t, "final key", f.expectProof("final", cluster.AllOperators).Address.Bytes[:], finalKey)
	f.call(admin1, "POST", "/wallets", newCreation(newWalletPolicy(), "later"))
	for _, id := range []logformat.KeyBatchID{f.meta.LastKeyBatch, interrupted} {
		expectEqual(t, "oldest epoch", f.GetEpochStatus().OldestEpoch, 0)
		f.sendMessages(f.completeBatch(id, 1, 2, 3, 4, 5), logformat.KeyConfirmation, 1, 2, 3, 4, 5)
		f.openShares(id, 1)
	}
	expectEqual(t, "the discarded key is in use", bytes.Equal(f.expectProof("interrupted", cluster.AllOperators).Address.Bytes[:], discardedKey), false)
	expectEqual(t, "oldest epoch", f.GetEpochStatus().OldestEpoch, 1)
}

// The cold copy stands for a replica that has evicted the batch and not yet flushed its final keys.
func TestLoaderReturnsNoKeyThatCanBeDiscarded(t *testing.T) {
	f := newEpochFixture(t)
	f.call(admin1, "POST", "/wallets", newCreation(newWalletPolicy(), "new"))
	id := f.completeBatch(f.meta.LastKeyBatch, 1, 2, 3, 4)
	stale, _ := f.openColdCopy()
	expectEqual(t, "the batch before the last acceptance", stale.store.Loader.FindFinalKeyBatch(id), nil)
	f.sendMessages(id, logformat.KeyAcceptance, 5)
	current, _ := f.openColdCopy()
	expectEqual(t, "final keys", current.store.Loader.FindFinalKeyBatch(id).PublicKeys, f.FindKeySummary(id).PublicKeys)
}

func TestSealNamesARetainedKeyBatchAndSeedBatchOfOneEpoch(t *testing.T) {
	f := newEpochFixture(t)
	expectSeal := func(name string, keys logformat.SigningKeys, expected bool) {
		t.Helper()
		p := f.expect(f.reserve(name, 1), "signing").Open
		seal := newSeal(p)
		seal.Keys = keys
		f.apply(logformat.AppendSealBlock(nil, []logformat.Seal{seal}))
		expectEqual(t, "payment "+name+" is sealed", p.Phase == record.PhaseSealed, expected)
	}
	f.startEpoch("rrrrr")
	seeds := f.startSeeds()
	f.apply(f.signDealing(seeds, 2, cluster.NewOperatorSet(5)))
	f.apply(f.signComplaint(f.completeBatch(seeds, 1, 2, 3), 5))
	laterSeeds := f.completeBatch(f.startSeeds(), 1, 2)
	id, other := f.completeBatch(f.startResharing(1, 1), 1, 2), f.completeBatch(f.startResharing(2, 2), 1, 2, 3)
	expectSeal("unaccepted-keys", nameKeys(1, seeds, id), false)
	f.sendMessages(id, logformat.KeyAcceptance, 3)
	expectSeal("old", nameKeys(0, 0, 0), true)
	expectSeal("new", nameKeys(1, seeds, id), true)
	expectSeal("old-seeds", nameKeys(0, 0, id), false)
	expectSeal("old-keys", nameKeys(1, seeds, 0), false)
	expectSeal("key-file-seeds", nameKeys(1, 0, id), false)
	expectSeal("unaccepted-seeds", nameKeys(1, laterSeeds, id), false)
	expectSeal("other-wallets-keys", nameKeys(1, seeds, other), false)
	f.sendMessages(laterSeeds, logformat.KeyAcceptance, 3)
	f.sendMessages(id, logformat.KeyAcceptance, 4, 5)
	expectSeal("removed-seeds", nameKeys(1, seeds, id), false)
	expectSeal("removed-keys", nameKeys(0, 0, 0), false)
	expectSeal("next-epochs-seeds", nameKeys(1, f.startEpochWithSeeds("rrrrr"), id), false)
}

func TestRetiredSealFailsOnlyWithTheSharesOfAllContinuingOperators(t *testing.T) {
	f := newEpochFixture(t)
	seal := newSeal(f.reserve("a", 1).Open)
	f.apply(logformat.AppendSeal(nil, seal))
	sendFailure := func(holders cluster.OperatorSet, expected string) {
		t.Helper()
		failure := &logformat.Failure{Payment: seal.Payment}
		failure.Holders, failure.Shares[0][0] = holders, 1 // No four shares with the first one agree.
		for holder := range holders.All() {
			failure.Signatures[holder-1] = logformat.SignMaskShareAndVote(f.current.Manifest, f.current.Identities[holder-1], &seal, failure.Shares[holder-1], logformat.Sum{})
		}
		f.apply(logformat.AppendFailure(nil, failure))
		f.expect(f.getPayment("a"), expected)
	}
	f.startEpochWithSeeds("rrrrn")
	f.apply(logformat.AppendFailure(nil, newFailure(seal, 0)))
	expectEqual(t, "a failure from before the switch counts as forged", f.HasForgedRecord(), false)
	sendFailure(0b01111, "signing")
	f.completeBatch(f.startResharing(1, 1, 2, 2), 1, 2, 3, 4, 5)
	sendFailure(0b10111, "signing")
	sendFailure(0b01111, "seal_lost")
}

func TestAddressLeafNamesOnlyHolders(t *testing.T) {
	f := newEpochFixture(t)
	expectHolders := func(activated *clustertest.Epoch, expected map[string]cluster.OperatorSet) {
		t.Helper()
		manifests := activated.BuildChain()
		for _, id := range []string{"w", "three-holders", "unfinished", "missing"} {
			holders, isReady := expected[id]
			for claimed := range cluster.AllOperators + 2 {
				_, found := f.LookUpAddress(&peerproto.VerdictKey{Business: "acme", Wallet: id, Holders: claimed}, manifests)
				expectEqual(t, fmt.Sprint(id, " has the holders ", claimed.ListNumbers()), found, isReady && claimed&^holders == 0)
			}
		}
	}
	f.createWallets(newWalletPolicy(), "three-holders")
	f.call(admin1, "POST", "/wallets", newCreation(newWalletPolicy(), "unfinished"))
	expectHolders(f.current, map[string]cluster.OperatorSet{"w": cluster.AllOperators, "three-holders": firstThree})
	f.sendMessages(f.completeBatch(f.meta.LastKeyBatch), logformat.KeyConfirmation, 3, 4, 5)
	remaining := map[string]cluster.OperatorSet{"w": 0b01111, "three-holders": firstThree, "unfinished": 0b01100}
	expectHolders(draftSuccessor(f.current, "rrrrn"), remaining) // The node has activated the epoch before the shard's switch.
	f.startEpoch("rrrrn")
	expectHolders(f.current, remaining)
}

func TestWalletsWithoutThreeContinuingHoldersAreListed(t *testing.T) {
	f := newEpochFixture(t)
	f.createWallets(newWalletPolicy(), "three-holders")
	for departing, expected := range map[cluster.Operator]api.EndangeredWallets{3: {Count: 1, UnconfirmedCount: 1, Wallets: []string{"acme/three-holders"}}, 4: {}} {
		var found api.EndangeredWallets
		next, err := f.AddEndangeredWallets(&found, cluster.AllOperators.Without(departing), 0)
		expectEqual(t, "wallets, next batch and error", []any{found, next, err}, []any{expected, logformat.KeyBatchID(0), nil})
	}
}

func TestRetiredEpochIsNeededUntilItsLastSealIsRecorded(t *testing.T) {
	f := newEpochFixture(t)
	seal := newSeal(f.reserve("a", 1).Open)
	f.apply(logformat.AppendSeal(nil, seal))
	f.reserve("unsealed", 1)
	f.startEpochWithSeeds("rrrrr")
	f.completeBatch(f.startResharing(1, 1, 2, 2), 1, 2, 3, 4, 5)
	expectEqual(t, "retired and needed epochs", []any{f.IsRetired(0), f.FindNeededEpoch()}, []any{true, api.KeyEpoch(0)})
	failure := &logformat.Failure{Payment: seal.Payment, SignedMaskShares: logformat.SignedMaskShares{Holders: cluster.AllOperators}}
	for i, identity := range f.current.Identities {
		failure.Signatures[i] = logformat.SignMaskShareAndVote(f.current.Manifest, identity, &seal, failure.Shares[i], logformat.Sum{})
	}
	f.apply(logformat.AppendFailure(nil, failure))
	expectEqual(t, "needed epoch", f.FindNeededEpoch(), 1)
	f.startEpochWithSeeds("rrrrr")
	expectEqual(t, "needed epoch before the next retirement", f.FindNeededEpoch(), 1)
}

func TestOnlyALostWalletThatNeverHadFiveHoldersIsAbandoned(t *testing.T) {
	f := newEpochFixture(t)
	f.call(admin1, "POST", "/wallets", newCreation(newWalletPolicy(), "lost"))
	f.sendMessages(f.completeBatch(3), logformat.KeyConfirmation, 3, 4, 5)
	reportMissingShares := func(senders []cluster.Operator, ids ...logformat.KeyBatchID) {
		t.Helper()
		f.sendMessages(f.startResharing(ids...), logformat.KeyMissingShare, senders...)
		expectEqual(t, "pending origins", f.mirror.GetEpochStatus().PendingOriginCount, 3)
	}
	f.startEpochWithSeeds("rrrrn")
	reportMissingShares([]cluster.Operator{1, 2, 5}, 3, 3)

	f.current = draftSuccessor(f.current, "rrrrr")
	f.current.Manifest.AbandonsUnconfirmed = true
	f.switchTo(f.current)
	f.completeBatch(f.startSeeds(), 1, 2, 3, 4, 5)
	reportMissingShares([]cluster.Operator{1, 2, 5}, 3, 3, 1, 1)
	reportMissingShares([]cluster.Operator{1, 3, 4, 5}, 3, 3)
	attempt := f.meta.LastKeyBatch
	f.expectNoEffect(map[string][]byte{"a missing share of five holders' wallet": f.signMessage(f.FindKeySummary(f.startResharing(1, 1)), 5, logformat.KeyMissingShare, nil)})
	f.completeBatch(f.startResharing(1, 1, 2, 2), 1, 2, 3, 4, 5)
	f.sendMessages(attempt, logformat.KeyMissingShare, 2)
	f.expectRetained(3)
	expectEqual(t, "oldest epoch", f.mirror.GetEpochStatus().OldestEpoch, 2)
	expectEqual(t, "unconfirmed operators", f.getWallet("lost").UnconfirmedOperators, []int{1, 2, 3, 4, 5})
	if problem := f.expect(f.submit(f.sign(agent1, "PUT", "/wallets/lost/payments/a", f.newPayment("lost", "a", 0, 1))), "invalid_request").Problem; !strings.Contains(problem.Detail, "abandoned") {
		t.Errorf("detail %q lacks the cause", problem.Detail)
	}
	f.expect(f.call(admin1, "PUT", "/wallets/lost/withdrawals/exit", testWithdrawal), "invalid_request")
	_, hasAddress := f.LookUpAddress(&peerproto.VerdictKey{Business: "acme", Wallet: "lost"}, f.GetManifests())
	f.startEpoch("rrrrr")
	expectEqual(t, "the address has a proof, and the next epoch's pending origins", []any{hasAddress, f.GetEpochStatus().PendingOriginCount}, []any{true, uint64(2)})
}
