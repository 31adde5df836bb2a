package dkg

import (
	"errors"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"github.com/cuvane/cuvane/internal/crypto/party"
)

// forceComplaint is Complain without its check that the complaint is valid.
func (f *fixture) forceComplaint(d Dealing, recipient party.Operator, decryptionKey [32]byte) []byte {
	label, bases, err := f.batch.describeComplaint(d, recipient)
	return proveMultiples(decryptionKey, requireValue(label, err), bases...)
}

func TestComplaintProvesEveryKindOfWrongShare(t *testing.T) {
	for name, corrupt := range map[string]func(*fixture, *Dealing){
		"wrong value":      func(f *fixture, d *Dealing) { f.offsetShare(d, 5, 1) },
		"wrong ciphertext": func(f *fixture, d *Dealing) { f.batch.getCiphertext(*d, 5)[0] ^= 1 },
		"identity as the ephemeral key": func(f *fixture, d *Dealing) {
			identity := edwards25519.NewIdentityPoint().Bytes()
			challenge := hashToScalar([]byte("challenge"), f.batch.deriveEphemeralLabel(*d), identity, identity)
			copy(f.batch.getEphemeralKey(*d), slices.Concat(identity, challenge.Bytes(), make([]byte, edwardsSize)))
		},
	} {
		runForEachGroup(t, func(f *fixture) {
			d := &f.dealings[1]
			corrupt(f, d)
			f.replaceProof(d)
			if VerifyDealing(f.batch, d.Dealer, d.Data) != nil || getError(f.openShares(5)) == nil {
				f.Fatalf("%s: expected a dealing that only its recipient rejects", name)
			}
			complaint := requireValue(Complain(f.batch, *d, 5, getDecryptionKey(5)))
			if err := VerifyComplaint(f.batch, *d, 5, complaint); err != nil {
				f.Errorf("%s: %v", name, err)
			}
			if VerifyComplaint(f.batch, *d, 2, complaint) == nil || VerifyComplaint(f.batch, f.dealings[0], 5, complaint) == nil {
				f.Errorf("%s: the complaint is valid for another recipient or dealer", name)
			}
			for offset := range complaint {
				changed := slices.Clone(complaint)
				changed[offset] ^= 1
				if VerifyComplaint(f.batch, *d, 5, changed) == nil || VerifyComplaint(f.batch, *d, 5, complaint[:offset]) == nil {
					f.Errorf("%s: a change or truncation at offset %d was accepted", name, offset)
				}
			}
		})
	}
}

func TestHonestDealerCannotBeAccused(t *testing.T) {
	runForEachGroup(t, func(f *fixture) {
		d := f.dealings[0]
		if complaint, err := Complain(f.batch, d, 5, getDecryptionKey(5)); complaint != nil || !errors.Is(err, ErrFalseComplaint) {
			f.Errorf("Complain returned %x and %v, expected only %v", complaint, err, ErrFalseComplaint)
		}
		for keyOwner, expected := range map[party.Operator]error{5: ErrFalseComplaint, 2: ErrInvalidProof} {
			if err := VerifyComplaint(f.batch, d, 5, f.forceComplaint(d, 5, getDecryptionKey(keyOwner))); !errors.Is(err, expected) {
				f.Errorf("with the key of operator %d: got %v, expected %v", keyOwner, err, expected)
			}
		}
	})
}

// A complaint about such a dealing would reveal the secret that encrypts the recipient's shares of the original.
func TestDealerCannotCopyAnEphemeralKey(t *testing.T) {
	runForEachGroup(t, func(f *fixture) {
		otherBatch, copying := f.batch, &f.dealings[2]
		otherBatch.Context[0]++
		fromOtherBatch := Dealing{copying.Dealer, requireValue(Deal(newDealerRandom(2), otherBatch, copying.Dealer))}
		for _, original := range []Dealing{f.dealings[0], fromOtherBatch} {
			copy(f.batch.getEphemeralKey(*copying), f.batch.getEphemeralKey(original))
			f.replaceProof(copying)
			f.assertDealerError(VerifyDealing(f.batch, copying.Dealer, copying.Data), copying.Dealer, ErrInvalidProof)
		}
	})
}

func TestVersion1DealingOpensButAdmitsNoComplaint(t *testing.T) {
	runForEachGroup(t, func(f *fixture) {
		d := &f.dealings[0]
		data := append([]byte{DealingVersion1}, d.Data[1:getCommitmentOffset(f.batch.KeyCount, 0)]...)
		for recipient := range party.AllOperators.All() {
			shares := requireValue(f.batch.decryptShares(*d, recipient, parseTestKey(recipient)))
			data = append(data, requireValue(f.batch.encryptWithHPKE(recipient, f.batch.deriveShareLabel(d.Dealer, recipient), shares))...)
		}
		d.Data = slices.Concat(data, make([]byte, proofSize))
		f.replaceProof(d)
		assertKeysAreShared(f)

		f.batch.getCiphertext(*d, 5)[40] ^= 1
		f.assertDealerError(getError(f.openShares(5)), d.Dealer, ErrDecryption)
		if complaint, err := Complain(f.batch, *d, 5, getDecryptionKey(5)); complaint != nil || !errors.Is(err, ErrMalformed) {
			f.Errorf("Complain returned %x and %v, expected only %v", complaint, err, ErrMalformed)
		}
	})
}

// A forwarded dealing is not authenticated, so its sender can name any dealer.
func TestEphemeralKeyFitsOnlyItsOwnDealing(t *testing.T) {
	runForEachGroup(t, func(f *fixture) {
		original := f.dealings[0]
		forged := Dealing{original.Dealer, requireValue(Deal(newDealerRandom(2), f.batch, original.Dealer))}
		copy(f.batch.getEphemeralKey(forged), f.batch.getEphemeralKey(original))
		forged.Data = requireValue(f.batch.appendProof(newDealerRandom(0), forged.Dealer, forged.Data[:len(forged.Data)-proofSize], f.recomputePolynomials(2)))
		f.assertDealerError(VerifyDealing(f.batch, forged.Dealer, forged.Data), forged.Dealer, ErrInvalidProof)
	})
}

func TestSmallOrderComponentCannotAccuseHonestDealer(t *testing.T) {
	// The point with y = 0 has order 4.
	smallOrderPoint := requireValue(new(edwards25519.Point).SetBytes(make([]byte, edwardsSize)))
	runForEachGroup(t, func(f *fixture) {
		label, bases, _ := f.batch.describeComplaint(f.dealings[0], 5)
		x, nonce := clampScalar(getDecryptionKey(5)), hashToScalar()
		var multiples, nonceCommitments []byte
		for _, base := range bases {
			point := new(edwards25519.Point).ScalarMult(new(edwards25519.Scalar).Multiply(x, inverseCofactor), base)
			multiples = append(multiples, point.Add(point, smallOrderPoint).Bytes()...)
			nonceCommitments = append(nonceCommitments, point.ScalarMult(nonce, base).Bytes()...)
		}
		challenge := hashToScalar([]byte("challenge"), label, multiples, nonceCommitments)
		complaint := slices.Concat(multiples, challenge.Bytes(), nonce.MultiplyAdd(challenge, x, nonce).Bytes())
		if err := VerifyComplaint(f.batch, f.dealings[0], 5, complaint); !errors.Is(err, ErrFalseComplaint) {
			f.Errorf("got %v, expected %v", err, ErrFalseComplaint)
		}
	})
}

func TestMaxDealingSizeIsThatOfAFullBatch(t *testing.T) {
	if size := len(newFixture(t, groups[0], MaxKeys).dealings[0].Data); size != MaxDealingSize {
		t.Errorf("the dealing has %d bytes, expected %d", size, MaxDealingSize)
	}
}
