package dkg

import (
	"crypto/ecdh"
	"errors"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

// epochSharing is a batch with its dealings. The first byte of its context is its key epoch.
type epochSharing struct {
	batch    Batch
	dealings []Dealing
}

func (s *epochSharing) getKey(operator party.Operator) *ecdh.PrivateKey {
	return requireValue(ecdh.X25519().NewPrivateKey([]byte{1: byte(operator), 2: s.batch.Context[0], 31: 0}))
}

func (s *epochSharing) openShares(operator party.Operator) []group.Scalar {
	return requireValue(OpenShares(s.batch, s.dealings, operator, [32]byte(s.getKey(operator).Bytes())))
}

// newSharing deals batch. source is nil unless that is a resharing.
func newSharing(random *rand.ChaCha8, batch Batch, dealers party.OperatorSet, source *epochSharing) *epochSharing {
	s := &epochSharing{batch: batch}
	for operator := range party.AllOperators.All() {
		s.batch.Recipients[operator-1] = [32]byte(s.getKey(operator).PublicKey().Bytes())
	}
	for dealer := range dealers.All() {
		if source == nil {
			s.dealings = append(s.dealings, Dealing{dealer, requireValue(Deal(random, s.batch, dealer))})
		} else {
			s.dealings = append(s.dealings, Dealing{dealer, requireValue(DealResharing(random, s.batch, dealers, dealer, source.openShares(dealer)))})
		}
	}
	return s
}

func (s *epochSharing) reshareKeys(random *rand.ChaCha8, dealers party.OperatorSet) *epochSharing {
	next := s.batch
	next.Purpose, next.Context[0] = PurposeResharing, next.Context[0]+1
	return newSharing(random, next, dealers, s)
}

func (s *epochSharing) reconstructFirstKey(holders party.OperatorSet) group.FieldElement {
	g := s.batch.Group
	key := g.Zero()
	for holder := range holders.All() {
		key = key.Add(requireValue(g.DecodeScalar(s.openShares(holder)[0])).Multiply(g.GetLagrangeCoefficient(holders, holder, 0)))
	}
	return key
}

func TestResharingKeepsTheKeys(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for _, g := range groups {
		s := newSharing(random, Batch{Group: g, KeyCount: 2}, 0b10110, nil)
		publicKeys, key := requireValue(DerivePublicKeys(s.batch, s.dealings)), s.reconstructFirstKey(0b00111)
		for i, dealers := range seedHolders {
			s = s.reshareKeys(random, dealers)
			for _, d := range s.dealings {
				requireValue(0, VerifyDealing(s.batch, d.Dealer, d.Data))
			}
			if !reflect.DeepEqual(requireValue(DerivePublicKeys(s.batch, s.dealings)), publicKeys) || !s.reconstructFirstKey(seedHolders[SeedCount-1-i]).Equal(key) {
				t.Fatalf("%v: the resharing by dealers %05b changed the keys", g, dealers)
			}
		}
	}
}

// computeRank returns the rank of a matrix, which it overwrites.
func computeRank(g group.ID, rows [][]group.FieldElement) (rank int) {
	for i, row := range rows {
		pivot := slices.IndexFunc(row, func(value group.FieldElement) bool { return !value.Equal(g.Zero()) })
		if pivot < 0 {
			continue
		}
		rank++
		inverse := row[pivot].Invert()
		for _, later := range rows[i+1:] {
			factor := later[pivot].Multiply(inverse)
			for column := range later {
				later[column] = later[column].Subtract(factor.Multiply(row[column]))
			}
		}
	}
	return rank
}

// All that a key file decrypts is linear in the dealers' secrets. So key files determine a key only if one linear combination of
// their plaintexts gives it in every independent run, and the key then adds nothing to the rank of those runs.
func TestTwoOldAndTwoNewKeyFilesGiveNoKey(t *testing.T) {
	const runCount = 5*party.Threshold + 1
	random := rand.NewChaCha8([32]byte{})
	for _, g := range groups {
		var keys []group.FieldElement
		var plaintexts [2][party.OperatorCount][party.Threshold][]group.FieldElement
		for range runCount {
			source := newSharing(random, Batch{Group: g, KeyCount: 1}, 0b01101, nil)
			keys = append(keys, source.reconstructFirstKey(0b00111))
			for epoch, s := range []*epochSharing{source, source.reshareKeys(random, 0b10011)} {
				for operator := range party.AllOperators.All() {
					for rank, d := range s.dealings {
						value := requireValue(s.batch.decryptShares(d, operator, s.getKey(operator)))[0]
						if rank == 0 { // The tweak is public.
							value = value.Add(s.batch.deriveTweak(s.dealings, 0))
						}
						plaintexts[epoch][operator-1][rank] = append(plaintexts[epoch][operator-1][rank], value)
					}
				}
			}
		}
		givesKey := func(stolen ...party.OperatorSet) bool {
			var rows [][]group.FieldElement
			for epoch, operators := range stolen {
				for operator := range operators.All() {
					for _, row := range plaintexts[epoch][operator-1] {
						rows = append(rows, slices.Clone(row))
					}
				}
			}
			return computeRank(g, rows) == computeRank(g, append(rows, slices.Clone(keys)))
		}
		for _, oldQuorum := range seedHolders {
			if !givesKey(oldQuorum, 0) || !givesKey(0, oldQuorum) {
				t.Errorf("%v: the key files %05b of one epoch do not give the key", g, oldQuorum)
			}
			for _, newQuorum := range seedHolders {
				if oldPair, newPair := party.AllOperators&^oldQuorum, party.AllOperators&^newQuorum; givesKey(oldPair, newPair) {
					t.Errorf("%v: the old key files %05b and the new ones %05b give the key", g, oldPair, newPair)
				}
			}
		}
	}
}

func newSeedSharing() *epochSharing {
	return newSharing(rand.NewChaCha8([32]byte{}), Batch{Purpose: PurposeSeeds, Group: SeedGroup, KeyCount: SeedCount}, 0b01011, nil)
}

func TestOnlyItsThreeHoldersLearnASeed(t *testing.T) {
	s, holdersBySeed := newSeedSharing(), make(map[[32]byte]party.OperatorSet)
	for operator := range party.AllOperators.All() {
		for _, seed := range DeriveSeeds(s.batch, operator, s.openShares(operator)) {
			holdersBySeed[seed] = holdersBySeed[seed].With(operator)
		}
		for _, d := range s.dealings {
			for keyIndex, value := range requireValue(s.batch.decryptShares(d, operator, s.getKey(operator))) {
				if holders := seedHolders[keyIndex]; value.Equal(SeedGroup.Zero()) == holders.Contains(operator) {
					t.Errorf("operator %d's summand of the seed of %05b is %x", operator, holders, value.Encode())
				}
			}
		}
	}
	if actual := slices.Sorted(maps.Values(holdersBySeed)); !slices.Equal(actual, listQuorums()) {
		t.Errorf("the distinct seeds have the holders %05b, expected each quorum once", actual)
	}
}

func TestSeedDealingIsNoDealingOfKeys(t *testing.T) {
	s := newSeedSharing()
	for _, s.batch.Purpose = range []Purpose{PurposeGeneration, PurposeResharing} {
		if err := VerifyDealing(s.batch, 1, s.dealings[0].Data); !errors.Is(err, ErrInvalidProof) {
			t.Errorf("VerifyDealing with purpose %d returned %v, expected ErrInvalidProof", s.batch.Purpose, err)
		}
	}
}

func BenchmarkDealResharing(b *testing.B) {
	random := rand.NewChaCha8([32]byte{})
	for _, g := range groups {
		source := newSharing(random, Batch{Group: g, KeyCount: MaxKeys}, 0b00111, nil)
		next, shares := source.reshareKeys(random, 0b00111), source.openShares(1)
		b.Run(g.String(), func(b *testing.B) {
			for b.Loop() {
				requireValue(DealResharing(random, next.batch, 0b00111, 1, shares))
			}
		})
	}
}
