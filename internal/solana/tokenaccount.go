package solana

import "sync"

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
