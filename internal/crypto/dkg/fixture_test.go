package dkg

import (
	"bytes"
	"crypto/ecdh"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

var groups = []group.ID{group.Ed25519, group.Secp256k1}

// fixture is a batch with honest dealings from operators 1, 3 and 4.
type fixture struct {
	testing.TB
	batch    Batch
	dealings []Dealing
}

func getDecryptionKey(operator party.Operator) [32]byte { return [32]byte{1: byte(operator)} }

// newDealerRandom returns dealer's randomness, from which a test can recompute its polynomials.
func newDealerRandom(dealer party.Operator) io.Reader {
	return rand.NewChaCha8([32]byte{byte(dealer)})
}

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func getError(_ any, err error) error { return err }

func newFixture(t testing.TB, g group.ID, keyCount int) *fixture {
	f := &fixture{TB: t, batch: Batch{Group: g, Context: [32]byte{9}, KeyCount: keyCount}}
	for operator := range party.AllOperators.All() {
		f.batch.Recipients[operator-1] = [32]byte(parseTestKey(operator).PublicKey().Bytes())
	}
	for _, dealer := range []party.Operator{1, 3, 4} {
		f.dealings = append(f.dealings, Dealing{dealer, requireValue(Deal(newDealerRandom(dealer), f.batch, dealer))})
	}
	return f
}

func parseTestKey(operator party.Operator) *ecdh.PrivateKey {
	key := getDecryptionKey(operator)
	return requireValue(ecdh.X25519().NewPrivateKey(key[:]))
}

func runForEachGroup(t *testing.T, test func(f *fixture)) {
	for _, g := range groups {
		t.Run(g.String(), func(t *testing.T) { test(newFixture(t, g, 3)) })
	}
}

func listQuorums() (quorums []party.OperatorSet) {
	for set := range party.AllOperators + 1 {
		if set.IsQuorum() {
			quorums = append(quorums, set)
		}
	}
	return quorums
}

func (f *fixture) openShares(operator party.Operator) ([]group.Scalar, error) {
	return OpenShares(f.batch, f.dealings, operator, getDecryptionKey(operator))
}

func (f *fixture) recomputePolynomials(dealer party.Operator) []polynomial {
	random := newDealerRandom(dealer)
	polynomials := make([]polynomial, f.batch.KeyCount)
	for keyIndex := range polynomials {
		for degree := range party.Threshold {
			polynomials[keyIndex][degree] = requireValue(f.batch.Group.GenerateScalar(random))
		}
	}
	return polynomials
}

func (f *fixture) recomputeEphemeralKey(dealer party.Operator) [32]byte {
	randomness := make([]byte, (f.batch.KeyCount*party.Threshold+1)*group.ScalarSize)
	requireValue(newDealerRandom(dealer).Read(randomness))
	return [32]byte(randomness[len(randomness)-32:])
}

// replaceEphemeralProof proves the ephemeral key of an edited dealing again, if it is still the dealer's own.
func (f *fixture) replaceEphemeralProof(d Dealing) {
	privateKey := f.recomputeEphemeralKey(d.Dealer)
	if bytes.HasPrefix(f.batch.getEphemeralKey(d), proveMultiples(privateKey, nil, generator)[:edwardsSize]) {
		f.batch.writeEphemeralKey(d, privateKey)
	}
}

// replaceProof proves an edited dealing again with the dealer's original secrets.
func (f *fixture) replaceProof(d *Dealing) {
	f.replaceEphemeralProof(*d)
	body := d.Data[:len(d.Data)-proofSize]
	d.Data = requireValue(f.batch.appendProof(newDealerRandom(0), d.Dealer, body, f.recomputePolynomials(d.Dealer)))
}

// offsetShare adds offset to recipient's share of the last key and keeps the proof valid.
func (f *fixture) offsetShare(d *Dealing, recipient party.Operator, offset int) {
	shares := requireValue(f.batch.decryptShares(*d, recipient, parseTestKey(recipient)))
	shares[len(shares)-1] = shares[len(shares)-1].Add(f.batch.Group.ConvertInteger(offset))
	ephemeralKey := f.recomputeEphemeralKey(d.Dealer)
	copy(f.batch.getCiphertext(*d, recipient), requireValue(f.batch.encryptShares(ephemeralKey, d.Dealer, recipient, shares)))
	f.replaceProof(d)
}

func (f *fixture) assertDealerError(err error, dealer party.Operator, cause error) {
	f.Helper()
	if fault, ok := errors.AsType[*DealerError](err); !ok || fault.Dealer != dealer || !errors.Is(err, cause) {
		f.Errorf("got %v, expected %q from dealer %d", err, cause, dealer)
	}
}
