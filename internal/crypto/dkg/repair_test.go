package dkg

import (
	"errors"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

func (f *fixture) runHelpers(target party.Operator, helpers party.OperatorSet) (repair Repair, contributions [3][]byte) {
	repair = Repair{Batch: f.batch, Dealings: f.dealings, Target: target, Helpers: helpers}
	for helper := range helpers.All() {
		shares := requireValue(f.openShares(helper))
		contributions[helpers.Rank(helper)] = requireValue(ContributeRepair(repair, helper, getDecryptionKey(helper), shares))
	}
	return repair, contributions
}

func decryptContribution(repair Repair, helper, reader party.Operator, contribution []byte) ([]group.FieldElement, error) {
	label := append(requireValue(repair.deriveLabel()), byte(helper))
	return repair.Batch.decryptWithHPKE(parseTestKey(reader), label, contribution[1:])
}

func TestAnyHelpersRepairAnyTarget(t *testing.T) {
	runForEachGroup(t, func(f *fixture) {
		for target := range party.AllOperators.All() {
			expected := requireValue(f.openShares(target))
			f.offsetShare(&f.dealings[0], target, 1)
			f.assertDealerError(getError(f.openShares(target)), 1, ErrInvalidShare)
			for _, helpers := range listQuorums() {
				if helpers.Contains(target) {
					continue
				}
				repair, contributions := f.runHelpers(target, helpers)
				if shares, err := OpenRepair(repair, getDecryptionKey(target), contributions); !slices.Equal(shares, expected) {
					f.Errorf("target %d, helpers %05b: wrong shares, error %v", target, helpers, err)
				}
			}
			f.offsetShare(&f.dealings[0], target, -1)
		}
	})
}

func TestHelpersCannotReadContributions(t *testing.T) {
	runForEachGroup(t, func(f *fixture) {
		repair, contributions := f.runHelpers(5, 0b00111)
		for helper := range repair.Helpers.All() {
			for reader := range party.AllOperators.All() {
				_, err := decryptContribution(repair, helper, reader, contributions[helper-1])
				if (err == nil) != (reader == repair.Target) {
					f.Errorf("operator %d reading the contribution of %d: error %v", reader, helper, err)
				}
			}
		}
	})
}

// Each summand must have its own non-zero pad, across keys, targets and helper sets.
func TestTargetSeesOnlyPaddedShares(t *testing.T) {
	runForEachGroup(t, func(f *fixture) {
		g := f.batch.Group
		seenPads := map[group.Scalar]bool{{}: true}
		for _, test := range []struct {
			target  party.Operator
			helpers party.OperatorSet
		}{{5, 0b00111}, {4, 0b00111}, {5, 0b01011}} {
			repair, contributions := f.runHelpers(test.target, test.helpers)
			for helper := range test.helpers.All() {
				summands := requireValue(decryptContribution(repair, helper, test.target, contributions[test.helpers.Rank(helper)]))
				for keyIndex, share := range requireValue(f.openShares(helper)) {
					weighted := requireValue(g.DecodeScalar(share)).Multiply(g.GetLagrangeCoefficient(test.helpers, helper, test.target))
					pad := summands[keyIndex].Subtract(weighted).Encode()
					if seenPads[pad] {
						f.Errorf("target %d, helper %d, key %d: the pad is zero or repeated", test.target, helper, keyIndex)
					}
					seenPads[pad] = true
				}
			}
		}
	})
}

func TestOpenRepairRejectsWrongContribution(t *testing.T) {
	runForEachGroup(t, func(f *fixture) {
		repair, contributions := f.runHelpers(5, 0b00111)
		_, otherHelpers := f.runHelpers(5, 0b01011)
		wrongShares := requireValue(ContributeRepair(repair, 1, getDecryptionKey(1), requireValue(f.openShares(2))))
		for _, test := range []struct {
			contribution []byte
			expected     error
		}{{nil, ErrMalformed}, {contributions[1], ErrDecryption}, {otherHelpers[0], ErrDecryption}, {wrongShares, ErrInvalidShare}} {
			contributions[0] = test.contribution
			if _, err := OpenRepair(repair, getDecryptionKey(5), contributions); !errors.Is(err, test.expected) {
				f.Errorf("got %v, expected %v", err, test.expected)
			}
		}
	})
}

func TestContributeRepairRejectsInvalidArguments(t *testing.T) {
	f := newFixture(t, group.Ed25519, 2)
	shares := requireValue(f.openShares(1))
	for name, test := range map[string]struct {
		helpers party.OperatorSet
		shares  []group.Scalar
	}{
		"one helper":           {0b00001, shares},
		"target among helpers": {0b10011, shares},
		"helper outside set":   {0b01110, shares},
		"missing share":        {0b00111, shares[:1]},
		"non-canonical share":  {0b00111, []group.Scalar{{}, {31: 0xff}}},
	} {
		if _, err := ContributeRepair(Repair{f.batch, f.dealings, 5, test.helpers}, 1, getDecryptionKey(1), test.shares); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func FuzzOpenRepair(f *testing.F) {
	honest := newFixture(f, group.Ed25519, 1)
	repair, contributions := honest.runHelpers(5, 0b00111)
	expected := requireValue(honest.openShares(5))
	f.Add(contributions[0])
	f.Fuzz(func(t *testing.T, data []byte) {
		shares, err := OpenRepair(repair, getDecryptionKey(5), [3][]byte{data, contributions[1], contributions[2]})
		if err == nil && !slices.Equal(shares, expected) {
			t.Error("wrong shares were accepted")
		}
	})
}
