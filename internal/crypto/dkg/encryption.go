package dkg

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/sha256"
	"fmt"

	"golang.org/x/crypto/curve25519"

	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

const (
	tagSize             = 16 // AES-GCM
	encapsulatedKeySize = 32 // HPKE with X25519
)

func (b *Batch) getCiphertextSize() int { return b.KeyCount*group.ScalarSize + tagSize }

func (b *Batch) getHPKESize() int { return encapsulatedKeySize + b.getCiphertextSize() }

// newShareCipher returns the cipher for the shares that dealer sends to recipient, from their X25519
// secret. Its key encrypts one message, so the nonce is zero. Dealings do not use crypto/hpke, because
// it hides the ephemeral private key, of which a dealer must prove knowledge.
func (b *Batch) newShareCipher(secret []byte, dealer, recipient party.Operator) (cipher.AEAD, error) {
	key, err := hkdf.Key(sha256.New, secret, b.deriveShareLabel(dealer, recipient), "cuvane/dkg/v2/shares", 32)
	if err != nil {
		return nil, err
	}
	defer clear(key)
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

func (b *Batch) encryptShares(ephemeralKey [32]byte, dealer, recipient party.Operator, shares []group.FieldElement) ([]byte, error) {
	secret, err := curve25519.X25519(ephemeralKey[:], b.Recipients[recipient-1][:])
	if err != nil {
		return nil, fmt.Errorf("dkg: encrypt to operator %d: %w", recipient, err)
	}
	defer clear(secret)
	aead, err := b.newShareCipher(secret, dealer, recipient)
	if err != nil {
		return nil, err
	}
	plaintext := encodeScalars(shares)
	defer clear(plaintext)
	return aead.Seal(nil, make([]byte, aead.NonceSize()), plaintext, nil), nil
}

// decryptShares returns recipient's shares of one dealing, which it does not compare with the commitments.
func (b *Batch) decryptShares(d Dealing, recipient party.Operator, key *ecdh.PrivateKey) ([]group.FieldElement, error) {
	if d.getVersion() == DealingVersion1 {
		return b.decryptWithHPKE(key, b.deriveShareLabel(d.Dealer, recipient), b.getCiphertext(d, recipient))
	}
	ephemeralKey, err := b.decodeEphemeralKey(d)
	if err != nil {
		return nil, err
	}
	// This is the point that a complaint would reveal, so both always reach the same verdict. X25519
	// gives the same secret, except that it rejects the identity as an ephemeral key.
	secret := ephemeralKey.ScalarMult(clampScalar([32]byte(key.Bytes())), ephemeralKey).BytesMontgomery()
	defer clear(secret)
	return b.decryptWithSecret(d, recipient, secret)
}

func (b *Batch) decryptWithSecret(d Dealing, recipient party.Operator, secret []byte) ([]group.FieldElement, error) {
	aead, err := b.newShareCipher(secret, d.Dealer, recipient)
	if err != nil {
		return nil, err
	}
	plaintext, err := aead.Open(nil, make([]byte, aead.NonceSize()), b.getCiphertext(d, recipient), nil)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDecryption, err)
	}
	return b.decodeScalars(plaintext)
}

// encryptWithHPKE encrypts one scalar for each key to recipient, with HPKE (RFC 9180) in base mode.
func (b *Batch) encryptWithHPKE(recipient party.Operator, label []byte, scalars []group.FieldElement) ([]byte, error) {
	publicKey, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(b.Recipients[recipient-1][:])
	if err != nil {
		return nil, fmt.Errorf("dkg: encryption key of operator %d: %w", recipient, err)
	}
	plaintext := encodeScalars(scalars)
	defer clear(plaintext)
	ciphertext, err := hpke.Seal(publicKey, hpke.HKDFSHA256(), hpke.AES256GCM(), label, plaintext)
	if err != nil {
		return nil, fmt.Errorf("dkg: encrypt to operator %d: %w", recipient, err)
	}
	return ciphertext, nil
}

// decryptWithHPKE inverts encryptWithHPKE. The ciphertext must have getHPKESize bytes.
func (b *Batch) decryptWithHPKE(key *ecdh.PrivateKey, label, ciphertext []byte) ([]group.FieldElement, error) {
	privateKey, err := hpke.NewDHKEMPrivateKey(key)
	if err != nil {
		return nil, err
	}
	plaintext, err := hpke.Open(privateKey, hpke.HKDFSHA256(), hpke.AES256GCM(), label, ciphertext)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDecryption, err)
	}
	return b.decodeScalars(plaintext)
}

func encodeScalars(scalars []group.FieldElement) []byte {
	plaintext := make([]byte, 0, len(scalars)*group.ScalarSize)
	for _, scalar := range scalars {
		encoding := scalar.Encode()
		plaintext = append(plaintext, encoding[:]...)
	}
	return plaintext
}

// decodeScalars inverts encodeScalars, and erases plaintext.
func (b *Batch) decodeScalars(plaintext []byte) (_ []group.FieldElement, err error) {
	defer clear(plaintext)
	scalars := make([]group.FieldElement, b.KeyCount)
	for i := range scalars {
		if scalars[i], err = b.Group.DecodeScalar(group.Scalar(plaintext[i*group.ScalarSize:])); err != nil {
			return nil, fmt.Errorf("%w: key %d: %w", ErrInvalidShare, i, err)
		}
	}
	return scalars, nil
}

// parseDecryptionKey checks the key against the batch, so that a wrong local key is never reported
// as the fault of a dealer.
func (b *Batch) parseDecryptionKey(operator party.Operator, decryptionKey [32]byte) (*ecdh.PrivateKey, error) {
	key, err := ecdh.X25519().NewPrivateKey(decryptionKey[:])
	if err != nil {
		return nil, fmt.Errorf("dkg: decryption key: %w", err)
	}
	if !bytes.Equal(key.PublicKey().Bytes(), b.Recipients[operator-1][:]) {
		return nil, fmt.Errorf("dkg: decryption key does not match the encryption key of operator %d", operator)
	}
	return key, nil
}
