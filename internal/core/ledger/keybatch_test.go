package ledger

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
)

func listIDs(prefix string, count int) (ids []string) {
	for i := range count {
		ids = append(ids, fmt.Sprintf("%s%05d", prefix, i))
	}
	return ids
}

func TestCreationIsAtomicAndRepeatable(t *testing.T) {
	f := newFixture(t)
	f.editWallet(func(p *api.WalletPolicy) { p.DailyCap = 5 })
	for expected, edit := range map[string]func(*api.NewWallet){
		"version_conflict": func(w *api.NewWallet) { w.ID, w.Policy.DailyCap = "w", 5 },
		"invalid_request":  func(w *api.NewWallet) { w.Policy.Payees = []api.Address{{Chain: api.ChainBase}} },
	} {
		creation := newCreation(newWalletPolicy(), "a", "b")
		edit(&creation.Wallets[1])
		f.expect(f.call(admin1, "POST", "/wallets", creation), expected)
		expectEqual(t, "read of wallet a", summarizeError(getError(f.GetWallet(admin1.key, "acme", "a", f.now))), "not_found")
	}
	before := f.getWallet("w")
	f.createWallets(newWalletPolicy(), "a", "w")
	wallets := f.call(admin2, "POST", "/wallets", newCreation(newWalletPolicy(), "a", "w")).Wallets
	expectEqual(t, "wallets", wallets, []api.Wallet{*f.getWallet("a"), *before})
}

func TestWalletsNeedThreeValidDealingsAndConfirmations(t *testing.T) {
	f := newFixture(t)
	creation := f.sign(admin1, "POST", "/wallets", newCreation(newWalletPolicy(), listIDs("x", dkg.MaxKeys+5)...))
	f.submit(creation)
	expectEqual(t, "unconfirmed batches", must(f.ListUnconfirmedBatches(1, 0, 10)), []logformat.KeyBatchID{2, 3})
	expectEqual(t, "unconfirmed batches", must(f.ListUnconfirmedBatches(5, 1, 1)), []logformat.KeyBatchID{2})
	forged := f.signKeyMessage(3, 2, logformat.KeyDealing, nil)
	forged[len(forged)-40] ^= 1
	f.apply(append(f.signKeyMessage(3, 1, logformat.KeyDealing, []byte("garbage")), forged...))
	f.sendKeyMessages(3, logformat.KeyConfirmation, 1, 2, 3)
	expectEqual(t, "changed batches", len(f.batches), 0)

	for id := logformat.KeyBatchID(2); id <= 3; id++ {
		f.sendKeyMessages(id, logformat.KeyDealing, 5, 5, 2, 4, 1)
		expectEqual(t, "accepted dealings", len(f.batches), 3)
		expectEqual(t, "reported batch", f.batches[2], f.mirror.FindKeySummary(id))
		f.sendKeyMessages(id, logformat.KeyConfirmation, 2, 2, 4)
		expectEqual(t, "AwaitsKeys", f.submit(creation).AwaitsKeys, true)
		f.expect(f.call(agent1, "PUT", "/wallets/x00064/payments/a", f.newPayment("w", "a", 0, 1)), "unavailable")
		f.sendKeyMessages(id, logformat.KeyConfirmation, 5)
	}
	wallets := f.submit(creation).Wallets
	expectEqual(t, "wallet count", len(wallets), dkg.MaxKeys+5)
	for _, w := range wallets {
		root := w.Proof.ComputeRoot(api.HashWalletLeaf("acme", w.ID, w.Address))
		expectEqual(t, "signature count", len(w.Proof.Signatures), 3)
		expectEqual(t, "unconfirmed operators", w.UnconfirmedOperators, []int{1, 3})
		for _, s := range w.Proof.Signatures {
			identity := testManifest.Operators[s.Operator-1].IdentityKey
			if !ed25519.Verify(identity[:], api.AppendWalletsStatement(nil, api.Hash(f.store.ClusterID), root), s.Signature) {
				t.Fatalf("operator %d did not sign the root of wallet %s", s.Operator, w.ID)
			}
		}
	}
	expectEqual(t, "unconfirmed batches", must(f.ListUnconfirmedBatches(2, 0, 10)), nil)
}

func TestRepairRestoresShares(t *testing.T) {
	f := newFixture(t)
	helpers, batch := cluster.NewOperatorSet(1, 2, 3), must(f.GetKeyBatch(1))
	getDecryptionKey := func(operator cluster.Operator) [32]byte { return [32]byte(newOperator(operator).private.Seed()) }
	repair := dkg.Repair{Batch: batch.Batch, Dealings: batch.Dealings, Target: 5, Helpers: helpers}
	contribute := func(helper cluster.Operator) []byte {
		shares := must(dkg.OpenShares(batch.Batch, batch.Dealings, helper, getDecryptionKey(helper)))
		contribution := must(dkg.ContributeRepair(repair, helper, getDecryptionKey(helper), shares))
		return f.signKeyMessage(1, helper, logformat.KeyRepair, append([]byte{5}, contribution...))
	}
	f.apply(f.signKeyMessage(1, 5, logformat.KeyRepairRequest, []byte{byte(cluster.NewOperatorSet(1, 2, 4))}))
	expectEqual(t, "batches changed by a request to an unconfirmed helper", len(f.batches), 0)
	firstRequest := f.signKeyMessage(1, 5, logformat.KeyRepairRequest, []byte{byte(helpers)})
	f.apply(firstRequest)
	staleContribution := contribute(1)
	f.apply(f.signKeyMessage(1, 5, logformat.KeyRepairRequest, []byte{byte(helpers)}))
	f.apply(append(firstRequest, staleContribution...))
	expectEqual(t, "batches changed by replays", len(f.batches), 0)
	for helper := range helpers.All() {
		expectEqual(t, "batches under repair", must(f.ListRepairBatches(0, 10)), []logformat.KeyBatchID{1})
		f.apply(contribute(helper))
	}
	expectEqual(t, "batches under repair", must(f.ListRepairBatches(0, 10)), nil)
	shares := must(dkg.OpenRepair(repair, getDecryptionKey(5), must(f.mirror.GetKeyBatch(1)).GetRepair(5).Contributions))
	expectEqual(t, "shares", shares, must(dkg.OpenShares(batch.Batch, batch.Dealings, 5, getDecryptionKey(5))))
}
