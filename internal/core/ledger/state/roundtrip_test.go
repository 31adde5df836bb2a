package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/policy"
)

const logTime = 1_800_000_000_000

func drawFields(random *rand.Rand) (fields codec.Fields) {
	for range random.IntN(3) {
		fields = fields.With(codec.FieldTag(1+random.IntN(int(record.TagLimit)-1)), bytes.Repeat([]byte{byte(random.IntN(3))}, random.IntN(200)))
	}
	return fields
}

// checkRoundTrips requires that roundTrip loads from an empty store the value that it has saved.
// It compares their text, in which a nil slice equals an empty one.
func checkRoundTrips(t *testing.T, roundTrip func(*rand.Rand, *Store) (saved, loaded any)) {
	t.Helper()
	environment := Environment{Chains: map[api.Chain]chain.Chain{api.ChainSolana: solana.NewForNetwork(cluster.SolanaMainnet)}}
	for seed := range uint64(2000) {
		s := NewStore(nil, environment, NewCacheBudget(0))
		if saved, loaded := roundTrip(rand.New(rand.NewPCG(seed, 0)), &s); s.Err != nil || fmt.Sprint(loaded) != fmt.Sprint(saved) {
			t.Fatalf("seed %d: loading gives %+v and error %v, expected %+v", seed, loaded, s.Err, saved)
		}
	}
}

func TestWalletsRoundTrip(t *testing.T) {
	checkRoundTrips(t, func(random *rand.Rand, s *Store) (any, any) {
		saved, loaded := &Wallet{LastPayment: random.Uint64N(300), CounterFields: drawFields(random)}, new(Wallet)
		saved.WalletRecord = WalletRecord{
			ChainID: api.ChainSolana, Chain: s.Chains[api.ChainSolana], Key: KeyRef{Batch: 1, Index: random.IntN(300)}, Fields: drawFields(random),
			IsClosed: random.IntN(2) == 0, HasNoPayloadKeys: random.IntN(2) == 0, AddressMayHaveChanged: random.IntN(2) == 0,
		}
		if random.IntN(2) == 0 {
			saved.Address = api.Address{Chain: api.ChainSolana, Bytes: [32]byte{1}}
			saved.Fees.Add(random.Uint64N(2), logTime)
		}
		s.SaveWalletRecord(saved.WalletKey, saved.WalletRecord)
		loaded.WalletRecord, _ = s.LoadWalletRecord(saved.WalletKey)
		s.DecodeValue(nil, saved.AppendCounters(nil), loaded.readCounters)
		return saved, loaded
	})
}

func TestBusinessesRoundTrip(t *testing.T) {
	checkRoundTrips(t, func(random *rand.Rand, s *Store) (any, any) {
		saved, loaded := NewBusiness("acme", 1), NewBusiness("acme", 0)
		saved.EventCount, saved.Fields, saved.Senders = random.Uint64N(300), drawFields(random), []api.Key{{1}}
		for _, tag := range []codec.FieldTag{record.TagUsage, record.TagBusinessFees, record.TagEarlierDays, record.TagEarlierFees} {
			saved.Fields = saved.Fields.With(tag, nil)
		}
		for day := range random.Int64N(3) {
			policy.Counters{&saved.Counter}.Charge(1, api.Amount(random.IntN(2)), logTime-(3-day)*record.DayLength)
		}
		if random.IntN(2) == 0 {
			saved.Usage = record.DayUsage{Day: random.Uint64N(300), SignedCount: random.Uint64N(300), RefusedCount: 1}
		}
		if random.IntN(2) == 0 {
			saved.ProvenAdmins = saved.Senders
			saved.Signed.Add(api.Dollar, logTime)
		}
		for range random.IntN(3) {
			saved.LastChangeByKind[random.IntN(len(record.ChangeKinds))] = random.Uint64N(300)
		}
		saved.Proposals = make([]record.Proposal, random.IntN(3))
		for i := range saved.Proposals {
			saved.Proposals[i] = record.Proposal{Kind: api.ChangeBusinessPolicy, CreatedAt: logTime, IsFrozenPolicy: random.IntN(2) == 0}
		}
		s.SaveAdminState(saved)
		s.DecodeValue(nil, saved.AppendCounters(nil), loaded.readCounters)
		s.DecodeRequired(s.MakeBusinessKey(prefixAdminState, loaded.Number), loaded.readAdminState)
		return saved, loaded
	})
}
