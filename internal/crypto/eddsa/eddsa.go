// Package eddsa makes and verifies Ed25519 signatures (RFC 8032, section 5.1) on the vector
// arithmetic of package curve. The signatures and the verdicts are exactly those of crypto/ed25519.
package eddsa

import (
	"crypto/ed25519"
	"crypto/sha512"
	"slices"

	"github.com/cuvane/cuvane/internal/crypto/curve"
)

// SignBatch returns the signature of each message. Its time is independent of the key's value.
func SignBatch(key ed25519.PrivateKey, messages [][]byte) [][64]byte {
	expanded := sha512.Sum512(key[:ed25519.SeedSize])
	prefix, publicKey := expanded[32:], key[ed25519.SeedSize:]
	var secret curve.Scalar
	_, _ = secret.SetBytesWithClamping(expanded[:32]) // It fails only for another length.

	var hasher curve.Hasher
	for _, message := range messages {
		hasher.Append(prefix, message)
	}
	nonces := make([]curve.Scalar, len(messages))
	hasher.SumScalars(nonces)
	points, encodedPoints := make([]curve.Point, len(messages)), make([][32]byte, len(messages))
	curve.MultiplyBase(points, nonces)
	curve.Encode(encodedPoints, points)

	for i, message := range messages {
		hasher.Append(encodedPoints[i][:], publicKey, message)
	}
	challenges := make([]curve.Scalar, len(messages))
	hasher.SumScalars(challenges)

	signatures := make([][64]byte, len(messages))
	for i := range signatures {
		copy(signatures[i][:32], encodedPoints[i][:])
		copy(signatures[i][32:], new(curve.Scalar).MultiplyAdd(&challenges[i], &secret, &nonces[i]).Bytes())
	}
	clear(nonces)
	clear(expanded[:])
	return signatures
}

// Verify reports whether s is canonical and R is the encoding of s·B − k·A. Unlike package zip215, it does not
// multiply by the cofactor, because Solana does not.
func Verify(publicKey [32]byte, message, signature []byte) bool {
	if len(signature) != ed25519.SignatureSize {
		return false
	}
	var response, challenge [1]curve.Scalar
	if _, err := response[0].SetCanonicalBytes(signature[32:]); err != nil {
		return false
	}
	digest := sha512.Sum512(slices.Concat(signature[:32], publicKey[:], message))
	_, _ = challenge[0].SetUniformBytes(digest[:]) // It fails only for another length.

	var key, commitment [1]curve.Point
	var isOnCurve [1]bool
	encoding := [1][32]byte{publicKey}
	curve.VarTimeDecode(key[:], isOnCurve[:], encoding[:])
	key[0].Negate(&key[0])
	curve.VarTimeCombine(commitment[:], response[:], challenge[:], key[:])
	curve.Encode(encoding[:], commitment[:])
	return isOnCurve[0] && encoding[0] == [32]byte(signature)
}
