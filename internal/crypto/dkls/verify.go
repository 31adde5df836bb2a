package dkls

import (
	"bytes"

	"github.com/cuvane/cuvane/internal/crypto/group"
)

// SignedHash is the input of one verification. Signature is r ‖ s ‖ v.
type SignedHash struct {
	PublicKey [33]byte
	Hash      [32]byte
	Signature []byte
}

// VerifySignatures reports for each item whether its signature is valid, and has a low s and the correct
// recovery ID. That holds exactly if assembling it from u = 1 and w = s gives the same bytes.
func VerifySignatures(items []SignedHash) []bool {
	const evenPointPrefix = 2
	assemblies, isValid := assemblyPool.Acquire(len(items)), make([]bool, len(items))
	defer assemblyPool.Release(assemblies)
	for i, item := range items {
		if a := &assemblies[i]; len(item.Signature) == len(a.Signature) {
			r, s, recoveryID := item.Signature[:32], item.Signature[32:64], item.Signature[64]
			a.PublicKey, a.Hash, a.U, a.W = item.PublicKey, item.Hash, group.Scalar{31: 1}, group.Scalar(s)
			a.R[0] = evenPointPrefix + recoveryID
			copy(a.R[1:], r)
		}
	}
	AssembleSignatures(assemblies)
	for i, item := range items {
		isValid[i] = assemblies[i].Err == nil && bytes.Equal(assemblies[i].Signature[:], item.Signature)
	}
	return isValid
}
