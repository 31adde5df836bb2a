package dkg

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

func TestEveryQuorumHoldsEveryKey(t *testing.T) {
	for _, g := range groups {
		for _, keyCount := range []int{1, MaxKeys} {
			f := newFixture(t, g, keyCount)
			if keyCount == 1 {
				f.dealings = append(f.dealings, Dealing{2, requireValue(Deal(newDealerRandom(2), f.batch, 2))})
			}
			assertKeysAreShared(f)
		}
	}
}

func assertKeysAreShared(f *fixture) {
	g := f.batch.Group
	for _, d := range f.dealings {
		if err := VerifyDealing(f.batch, d.Dealer, d.Data); err != nil {
			f.Fatal(err)
		}
	}
	var shares [party.OperatorCount + 1][]group.Scalar
	for operator := range party.AllOperators.All() {
		shares[operator] = requireValue(f.openShares(operator))
		expected := requireValue(g.DecodeScalar(shares[operator][f.batch.KeyCount-1])).MultiplyGenerator().Encode()
		if !bytes.Equal(requireValue(DerivePublicShare(f.batch, f.dealings, f.batch.KeyCount-1, operator)), expected) {
			f.Errorf("%v: the public share of operator %d is wrong", g, operator)
		}
	}
	distinctKeys := map[string]bool{}
	for keyIndex, publicKey := range requireValue(DerivePublicKeys(f.batch, f.dealings)) {
		distinctKeys[string(publicKey)] = true
		for _, quorum := range listQuorums() {
			secret := g.Zero()
			for member := range quorum.All() {
				share := requireValue(g.DecodeScalar(shares[member][keyIndex]))
				secret = secret.Add(share.Multiply(g.GetLagrangeCoefficient(quorum, member, 0)))
			}
			if !bytes.Equal(secret.MultiplyGenerator().Encode(), publicKey) {
				f.Fatalf("%v: quorum %05b does not hold key %d", g, quorum, keyIndex)
			}
		}
	}
	if len(distinctKeys) != f.batch.KeyCount {
		f.Errorf("%v: got %d distinct keys, expected %d", g, len(distinctKeys), f.batch.KeyCount)
	}
}

func TestVerifyDealingRejectsChangesToEveryField(t *testing.T) {
	runForEachGroup(t, func(f *fixture) {
		for offset := 0; offset < len(f.dealings[0].Data); offset += 13 {
			data := slices.Clone(f.dealings[0].Data)
			data[offset] ^= 1
			if VerifyDealing(f.batch, 1, data) == nil {
				f.Errorf("a change at offset %d was accepted", offset)
			}
		}
	})
}

func TestVerifyDealingRejectsInvalidHigherCommitment(t *testing.T) {
	runForEachGroup(t, func(f *fixture) {
		f.dealings[0].Data[getCommitmentOffset(2, 2)] ^= 1
		f.replaceProof(&f.dealings[0])
		f.assertDealerError(VerifyDealing(f.batch, 1, f.dealings[0].Data), 1, group.ErrInvalidCommitment)
	})
}

func TestDealingIsBoundToBatchAndDealer(t *testing.T) {
	runForEachGroup(t, func(f *fixture) {
		data := f.dealings[0].Data
		f.assertDealerError(VerifyDealing(f.batch, 2, data), 2, ErrInvalidProof)
		otherRecipients := f.batch
		otherRecipients.Recipients[4][0] ^= 1
		f.assertDealerError(VerifyDealing(otherRecipients, 1, data), 1, ErrInvalidProof)

		f.dealings[0].Dealer = 2
		f.assertDealerError(getError(f.openShares(5)), 2, ErrDecryption)
		f.dealings[0].Dealer = 1
		f.batch.Context[31] ^= 1
		f.assertDealerError(VerifyDealing(f.batch, 1, data), 1, ErrInvalidProof)
		f.assertDealerError(getError(f.openShares(5)), 1, ErrDecryption)
	})
}

// The last dealer cancels the others' constant terms. In the second case it also adds their sum to
// another key of the batch, which a proof with one challenge for all keys would accept.
func TestVerifyDealingRejectsRogueKey(t *testing.T) {
	for _, signs := range [][]int{{-1}, {-1, 1}} {
		runForEachGroup(t, func(f *fixture) {
			others := f.recomputePolynomials(1)[0][0].Add(f.recomputePolynomials(3)[0][0])
			own := f.recomputePolynomials(4)
			rogue := &f.dealings[2]
			for keyIndex, sign := range signs {
				commitment := own[keyIndex][0].Add(others.Multiply(f.batch.Group.ConvertInteger(sign))).Commit()
				copy(rogue.Data[getCommitmentOffset(keyIndex, 0):], commitment[:])
			}
			f.replaceProof(rogue)
			if !bytes.Equal(requireValue(f.batch.sumCommitments(f.dealings, 0, 0)).Encode(), own[0][0].MultiplyGenerator().Encode()) {
				f.Fatal("the test dealing does not control the key")
			}
			f.assertDealerError(VerifyDealing(f.batch, 4, rogue.Data), 4, ErrInvalidProof)
		})
	}
}

func TestDealerCannotRaiseThreshold(t *testing.T) {
	runForEachGroup(t, func(f *fixture) {
		d := &f.dealings[1]
		cubicTerm := f.batch.Group.ConvertInteger(1).Commit()
		longer := Dealing{d.Dealer, slices.Insert(slices.Clone(d.Data), getCommitmentOffset(f.batch.KeyCount, 0), cubicTerm[:]...)}
		f.replaceProof(&longer)
		f.assertDealerError(VerifyDealing(f.batch, d.Dealer, longer.Data), d.Dealer, ErrMalformed)

		for recipient := range party.AllOperators.All() {
			f.offsetShare(d, recipient, int(recipient*recipient*recipient))
			f.assertDealerError(getError(f.openShares(recipient)), d.Dealer, ErrInvalidShare)
		}
	})
}

func TestOpenSharesNamesDealerOfWrongShare(t *testing.T) {
	runForEachGroup(t, func(f *fixture) {
		d := &f.dealings[2]
		f.offsetShare(d, 2, 1)
		f.batch.getCiphertext(*d, 5)[40] ^= 1
		f.replaceProof(d)
		if err := VerifyDealing(f.batch, d.Dealer, d.Data); err != nil {
			f.Fatal(err)
		}
		f.assertDealerError(getError(f.openShares(2)), 4, ErrInvalidShare)
		f.assertDealerError(getError(f.openShares(5)), 4, ErrDecryption)
		if _, err := f.openShares(1); err != nil {
			f.Errorf("operator 1 has correct shares: %v", err)
		}
	})
}

func TestInvalidArgumentsAreRejected(t *testing.T) {
	f := newFixture(t, group.Ed25519, 2)
	dealEdited := func(edit func(*Batch)) error {
		batch := f.batch
		edit(&batch)
		return getError(Deal(newDealerRandom(1), batch, 1))
	}
	deriveWith := func(third Dealing) error {
		return getError(DerivePublicKeys(f.batch, []Dealing{f.dealings[0], f.dealings[1], third}))
	}
	for expected, err := range map[string]error{
		"group ID 0":                   dealEdited(func(b *Batch) { b.Group = 0 }),
		"key count 0":                  dealEdited(func(b *Batch) { b.KeyCount = 0 }),
		"key count 65":                 dealEdited(func(b *Batch) { b.KeyCount = MaxKeys + 1 }),
		"encrypt to operator 3":        dealEdited(func(b *Batch) { b.Recipients[2] = [32]byte{} }),
		"read randomness":              getError(Deal(bytes.NewReader(nil), f.batch, 1)),
		"operator 6":                   VerifyDealing(f.batch, 6, f.dealings[0].Data),
		"got 2 dealings":               getError(DerivePublicKeys(f.batch, f.dealings[:2])),
		"dealer 1 is":                  deriveWith(f.dealings[0]),
		"dealer 0 is":                  deriveWith(Dealing{0, f.dealings[2].Data}),
		"length is 0":                  deriveWith(Dealing{5, nil}),
		"version is 3":                 deriveWith(Dealing{5, []byte{3}}),
		"key index 2":                  getError(DerivePublicShare(f.batch, f.dealings, 2, 1)),
		"encryption key of operator 1": getError(OpenShares(f.batch, f.dealings, 1, getDecryptionKey(2))),
	} {
		if !bytes.Contains(fmt.Append(nil, err), []byte(expected)) {
			t.Errorf("got %v, expected an error with %q", err, expected)
		}
	}
}

func FuzzVerifyDealing(f *testing.F) {
	fixtures := [2]*fixture{newFixture(f, groups[0], 1), newFixture(f, groups[1], 1)}
	for i := range fixtures {
		f.Add(uint8(i), fixtures[i].dealings[0].Data)
	}
	f.Fuzz(func(t *testing.T, index uint8, data []byte) {
		batch, valid := fixtures[index%2].batch, fixtures[index%2].dealings
		verifyErr := VerifyDealing(batch, 1, data)
		if verifyErr == nil && !bytes.Equal(data, valid[0].Data) {
			t.Error("a changed dealing was accepted")
		}
		_, err := OpenShares(batch, []Dealing{{1, data}, valid[1], valid[2]}, 2, getDecryptionKey(2))
		if verifyErr == nil && err != nil {
			t.Errorf("an accepted dealing does not open: %v", err)
		}
	})
}

func BenchmarkBatch(b *testing.B) {
	for _, g := range groups {
		for _, keyCount := range []int{1, MaxKeys} {
			f := newFixture(b, g, keyCount)
			for _, operation := range []struct {
				name string
				run  func() error
			}{
				{"Deal", func() error { return getError(Deal(newDealerRandom(1), f.batch, 1)) }},
				{"VerifyDealing", func() error { return VerifyDealing(f.batch, 1, f.dealings[0].Data) }},
				{"DerivePublicKeys", func() error { return getError(DerivePublicKeys(f.batch, f.dealings)) }},
				{"OpenShares", func() error { return getError(f.openShares(3)) }},
			} {
				b.Run(fmt.Sprintf("%v/%d/%s", g, keyCount, operation.name), func(b *testing.B) {
					for b.Loop() {
						if err := operation.run(); err != nil {
							b.Fatal(err)
						}
					}
					b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*keyCount), "µs/key")
				})
			}
		}
	}
}
