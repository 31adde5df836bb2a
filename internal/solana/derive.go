package solana

import (
	"crypto/sha256"
	"slices"

	"filippo.io/edwards25519"
)

// deriveTokenAccount returns the first hash, from bump 255 down, that is not a point on the curve.
// Each bump succeeds with probability 1/2.
func deriveTokenAccount(owner key) key {
	const bumpOffset = 3 * keySize
	seeds := slices.Concat(owner[:], tokenProgram[:], usdcMint[:], []byte{255}, associatedTokenProgram[:], []byte("ProgramDerivedAddress"))
	for ; ; seeds[bumpOffset]-- {
		candidate := sha256.Sum256(seeds)
		if _, err := new(edwards25519.Point).SetBytes(candidate[:]); err != nil {
			return candidate
		}
	}
}
