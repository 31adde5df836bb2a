package keyfile

import (
	"crypto/sha512"
	"errors"
	"slices"

	"filippo.io/edwards25519"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
)

// A PossessionProof shows that the author of a public part has its decryption key. It is an Ed25519 signature by the same
// scalar, with that scalar's Edwards point, whose Montgomery form is the encryption key.
type PossessionProof struct {
	Point     [32]byte `json:"point"`
	Signature [64]byte `json:"signature"`
}

func makePossessionStatement(operator cluster.Operator, keys cluster.OperatorKeys) []byte {
	return slices.Concat([]byte("cuvane-encryption-key-v1\n"), []byte{byte(operator)}, keys.IdentityKey[:], []byte(keys.Name))
}

func hashToScalar(parts ...[]byte) *edwards25519.Scalar {
	digest := sha512.Sum512(slices.Concat(parts...))
	scalar, _ := new(edwards25519.Scalar).SetUniformBytes(digest[:]) // The length is right.
	return scalar
}

// DerivePublicPart returns the public part with the given name, without a rotation.
func (k *Keys) DerivePublicPart(name string) PublicPart {
	keys := k.DerivePublicKeys(name)
	statement := makePossessionStatement(k.Operator, keys)
	secret, _ := new(edwards25519.Scalar).SetBytesWithClamping(k.DecryptionKey[:]) // The length is right.
	nonce := hashToScalar([]byte("cuvane-encryption-key-nonce-v1\n"), k.DecryptionKey[:], statement)
	point, commitment := new(edwards25519.Point).ScalarBaseMult(secret).Bytes(), new(edwards25519.Point).ScalarBaseMult(nonce).Bytes()
	response := new(edwards25519.Scalar).MultiplyAdd(hashToScalar(commitment, point, statement), secret, nonce)
	return PublicPart{Operator: k.Operator, Keys: keys, Possession: PossessionProof{[32]byte(point), [64]byte(slices.Concat(commitment, response.Bytes()))}}
}

// verifyPossession rejects a key that was copied from another slot, or derived for a vacant one.
func (p PublicPart) verifyPossession() error {
	point, err := new(edwards25519.Point).SetBytes(p.Possession.Point[:])
	//guard:reject K3 TestPublicPartProvesPossessionOfItsEncryptionKey only=EncryptionKey
	if err != nil || [32]byte(point.BytesMontgomery()) != p.Keys.EncryptionKey {
		return errors.New("possession is missing or is not for encryption_key: its operator must repeat `cuvane operator keygen` with this release")
	}
	//guard:reject K3 TestPublicPartProvesPossessionOfItsEncryptionKey
	if !zip215.Verify(p.Possession.Point, makePossessionStatement(p.Operator, p.Keys), p.Possession.Signature) {
		return errors.New("possession does not prove that the author has encryption_key: operator, name or identity_key was changed after `cuvane operator keygen`")
	}
	return nil
}
