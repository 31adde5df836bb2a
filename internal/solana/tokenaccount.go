package solana

import (
	"crypto/sha256"
	"slices"
	"sync"

	"filippo.io/edwards25519"
)

// maxStripeEntries bounds the cache at 2^21 owners.
const maxStripeEntries = 8192

// tokenAccountCache is indexed by the first byte of the owner. A derivation takes two point
// decompressions on average, which is far more than the rest of a check. The maps hold no pointers,
// so the garbage collector does not scan them.
var tokenAccountCache [256]struct {
	mutex    sync.Mutex
	accounts map[key]key
}

// findTokenAccount returns the owner's associated USDC account.
func findTokenAccount(owner key) key {
	stripe := &tokenAccountCache[owner[0]]
	stripe.mutex.Lock()
	defer stripe.mutex.Unlock()
	account, found := stripe.accounts[owner]
	if found {
		return account
	}
	if stripe.accounts == nil {
		stripe.accounts = map[key]key{}
	}
	if len(stripe.accounts) == maxStripeEntries {
		for evicted := range stripe.accounts {
			delete(stripe.accounts, evicted)
			break
		}
	}
	account = deriveTokenAccount(owner)
	stripe.accounts[owner] = account
	return account
}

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
