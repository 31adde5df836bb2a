package keygen

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/keybatch"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/core/work"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
	"github.com/cuvane/cuvane/internal/crypto/dkg/dkgtest"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func getSecret(operator cluster.Operator) []byte { return []byte{1: byte(operator), 31: 0} }

func newTestKeyring(operator cluster.Operator) *Keyring {
	secret := getSecret(operator)
	return NewKeyring(secrets.NewStore(operator, secrets.KeyFile{Identity: ed25519.NewKeyFromSeed(secret), DecryptionKey: [32]byte(secret)}))
}

// fixture is the ledger and the network of five participants. It holds one key batch.
type fixture struct {
	environment  keybatch.Environment
	batch        *keybatch.State
	dealings     []dkg.Dealing
	participants []*Participant
}

// newFixture returns a batch of entry version 1 that all have confirmed, in which operator 5 was dealt bad shares.
func newFixture() *fixture {
	random := rand.NewChaCha8([32]byte{})
	return newFixtureWithDealings(func(batch dkg.Batch, dealer cluster.Operator) []byte {
		return must(dkgtest.DealBadShares(random, batch, dealer, cluster.NewOperatorSet(5)))
	})
}

func newFixtureWithDealings(deal func(dkg.Batch, cluster.Operator) []byte) *fixture {
	manifest := new(cluster.Manifest)
	f := &fixture{batch: &keybatch.State{
		ID: 1, Batch: dkg.Batch{Group: group.Ed25519, KeyCount: 1}, Wallets: []string{"w"}, CreationVersion: logformat.EntryVersion1,
	}}
	f.environment = keybatch.Environment{
		Manifest: manifest, Chain: solana.New(), Version: logformat.EntryVersion2, LoadDealings: func() []dkg.Dealing { return f.dealings },
	}
	for operator := range cluster.AllOperators.All() {
		manifest.Operators[operator-1].IdentityKey = [32]byte(ed25519.NewKeyFromSeed(getSecret(operator))[32:])
		f.batch.Batch.Recipients[operator-1] = [32]byte(must(ecdh.X25519().NewPrivateKey(getSecret(operator))).PublicKey().Bytes())
		manifest.Operators[operator-1].EncryptionKey = f.batch.Batch.Recipients[operator-1]
	}
	f.environment.ClusterID = manifest.ComputeClusterID()
	for dealer := range cluster.NewOperatorSet(1, 2, 3).All() {
		data := deal(f.batch.Batch, dealer)
		f.applyMessage(dealer, logformat.KeyDealing, data...)
		f.dealings = append(f.dealings, dkg.Dealing{Dealer: dealer, Data: data})
	}
	f.environment.Version = logformat.EntryVersion1
	for operator := range cluster.AllOperators.All() {
		f.applyMessage(operator, logformat.KeyConfirmation)
	}
	return f
}

func (f *fixture) applyMessage(sender cluster.Operator, kind logformat.KeyMessageKind, data ...byte) {
	f.Send(0, 0, &peerproto.KeyProposal{KeyMessage: f.batch.SignMessage(f.environment.Manifest, 0, ed25519.NewKeyFromSeed(getSecret(sender)), sender, kind, data)})
}

func (f *fixture) Send(_ cluster.NodeID, _ cluster.Shard, message peerproto.Message) {
	if next := f.batch.Apply(&f.environment, &message.(*peerproto.KeyProposal).KeyMessage); next != nil {
		f.batch = next
		for _, participant := range f.participants {
			participant.HandleKeyBatch(next)
		}
	}
}

func (f *fixture) GetManifests() *cluster.ManifestChain {
	return must(cluster.NewManifestChain(f.environment.Manifest))
}

func (f *fixture) GetKeyBatch(logformat.KeyBatchID) (*keybatch.State, error) {
	complete := *f.batch
	complete.Dealings = f.dealings
	return &complete, nil
}

func (f *fixture) FindKeySummary(id logformat.KeyBatchID) *keybatch.State {
	return map[logformat.KeyBatchID]*keybatch.State{1: f.batch}[id]
}

func (*fixture) ListUnconfirmedBatches(cluster.Operator, logformat.KeyBatchID, int) ([]logformat.KeyBatchID, error) {
	return nil, nil
}

func (f *fixture) ListRepairBatches(after logformat.KeyBatchID, _ int) ([]logformat.KeyBatchID, error) {
	if after == 0 && f.batch.HasIncompleteRepair() {
		return []logformat.KeyBatchID{1}, nil
	}
	return nil, nil
}

// runUpgradedOperators starts all participants under entry version 2, and runs them for duration.
func (f *fixture) runUpgradedOperators(duration time.Duration) {
	f.environment.Version = logformat.EntryVersion2
	background := work.NewTaskQueue(cluster.OperatorCount, func() {})
	for operator := range cluster.AllOperators.All() {
		f.participants = append(f.participants, must(NewParticipant(Config{
			Self: operator, Keyring: newTestKeyring(operator), GetCredentials: func() *secrets.Credentials { return &secrets.Credentials{Manifest: f.environment.Manifest} },
			Ledger: f, Network: f, GetResponsiveOperators: func() cluster.OperatorSet { return cluster.AllOperators },
			Alarms: alarm.NewList(slog.New(slog.DiscardHandler)), Background: background, Post: func(call func()) { call() }, PrepareSigning: func(group.ID) {},
		})))
	}
	for now := time.Duration(0); now < duration; now += processInterval {
		for _, participant := range f.participants {
			must(0, participant.PreloadShares(true))
			must(0, participant.Process(now, cluster.NewNodeID(1, 1)))
		}
		if process, count := background.Take(cluster.OperatorCount); count > 0 {
			process()
		}
	}
}

func TestShareThatEntryVersion1LostIsRepairedAfterAnUpgrade(t *testing.T) {
	helpers := cluster.NewOperatorSet(1, 2, 3)
	for name, wrongContributors := range map[string]cluster.OperatorSet{"incomplete repair": 0, "wrong repair": helpers} {
		f := newFixture()
		f.applyMessage(5, logformat.KeyRepairRequest, byte(helpers))
		for helper := range wrongContributors.All() {
			f.applyMessage(helper, logformat.KeyRepair, 5, 0)
		}
		keyring := newTestKeyring(5)
		if _, err := keyring.LoadShares(must(f.GetKeyBatch(1))); err == nil || !f.batch.Confirmed.Contains(5) {
			t.Fatalf("%s: expected operator 5 to be confirmed without shares", name)
		}
		f.runUpgradedOperators(2 * repairTimeout)
		if _, err := keyring.LoadShares(must(f.GetKeyBatch(1))); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestNewBatchDoesNotWaitForOldConfirmations(t *testing.T) {
	const newID = 3 * maxActiveTasks
	f := newFixture()
	f.batch.Confirmed = cluster.AllOperators.Without(4)
	participant := must(NewParticipant(Config{
		Self: 4, Ledger: f, Keyring: newTestKeyring(4),
		Background: work.NewTaskQueue(newID, func() {}), GetResponsiveOperators: func() cluster.OperatorSet { return 0 },
	}))
	for old := *f.batch; old.ID < newID; old.ID++ {
		participant.HandleKeyBatch(&old)
	}
	participant.HandleKeyBatch(&keybatch.State{ID: newID})
	must(0, participant.Process(0, cluster.NewNodeID(1, 1)))
	if latest, previous := participant.tasks[newID].isStarted, participant.tasks[newID-1].isStarted; !latest || previous {
		t.Errorf("the new batch is started: %t, and the last old one: %t; expected only the new one", latest, previous)
	}
}

func TestSharesAreCachedBeforeTheFirstPayment(t *testing.T) {
	f := newFixture()
	// Nothing else may need the shares: batches of version 1 are reviewed, and unconfirmed ones verified.
	f.batch.CreationVersion, f.batch.Confirmed = logformat.EntryVersion2, cluster.AllOperators
	f.runUpgradedOperators(4 * processInterval)
	for _, participant := range f.participants {
		config := &participant.config
		if isCached := config.Keyring.GetCachedShares(f.batch) != nil; isCached != (config.Self != 5) {
			t.Errorf("isCached = %t for operator %d, expected false only for the bad shares of operator 5", isCached, config.Self)
		}
	}
}

type memoryShareCache map[[40]byte][]group.Scalar

func (c memoryShareCache) ReadShares(key *ShareKey) []group.Scalar { return c[key.Sharing] }

func (c memoryShareCache) WriteShares(key *ShareKey, shares []group.Scalar) { c[key.Sharing] = shares }

func (c memoryShareCache) ObserveRecovery(uint64) bool {
	clear(c)
	return true
}

func TestStoredSharesServeOnlyConfirmedBatches(t *testing.T) {
	f, disk := newFixture(), memoryShareCache{}
	restartKeyring := func() *Keyring {
		keyring := newTestKeyring(1)
		keyring.Disk = disk
		return keyring
	}
	expected := must(restartKeyring().LoadShares(must(f.GetKeyBatch(1))))
	if shares := restartKeyring().GetCachedShares(f.batch); !slices.Equal(shares, expected) {
		t.Error("a restarted keyring lacks the shares of a batch without its dealings")
	}
	unconfirmed, laterAttempt := *f.batch, *f.batch
	unconfirmed.Confirmed, laterAttempt.DealingAttempt = unconfirmed.Confirmed.Without(1), 1
	if restartKeyring().GetCachedShares(&unconfirmed) != nil || restartKeyring().GetCachedShares(&laterAttempt) != nil {
		t.Error("the disk supplied the shares of an unconfirmed batch or of another dealing attempt")
	}
}

// After a recovery, a dishonest leader replays two dealings and the confirmations, which sign only the root. The third dealer keeps
// its secret, and changes the rest of its polynomial.
func TestStoredSharesOfReplacedDealingsAreNotUsed(t *testing.T) {
	disk := memoryShareCache{}
	loadShares := func(lastDealerSeed byte) (shares, dealt []group.Scalar, root api.Hash) {
		f := newFixtureWithDealings(func(batch dkg.Batch, dealer cluster.Operator) []byte {
			seed := [32]byte{byte(dealer)}
			if dealer == 3 {
				seed[1] = lastDealerSeed
			}
			secret := []group.FieldElement{batch.Group.ConvertInteger(int(dealer))}
			return must(dkg.DealEdited(rand.NewChaCha8(seed), batch, dealer, secret, func(cluster.Operator, []byte) {}))
		})
		batch, keyring := must(f.GetKeyBatch(1)), newTestKeyring(1)
		keyring.Disk = disk
		keyring.ObserveRecovery(uint64(lastDealerSeed))
		return must(keyring.LoadShares(batch)), must(newTestKeyring(1).LoadShares(batch)), batch.Root
	}
	lostShares, _, lostRoot := loadShares(0)
	shares, dealt, root := loadShares(1)
	if root != lostRoot || slices.Equal(dealt, lostShares) {
		t.Fatal("the second dealings have another root, or the same shares")
	}
	if !slices.Equal(shares, dealt) {
		t.Error("a restarted keyring has the shares of the lost dealings")
	}
}
