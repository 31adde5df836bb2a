package api

import (
	"crypto/sha256"
	"fmt"
)

// HeaderRecoveryTime optionally holds the time of the shard's latest recovery that the caller has verified, in Unix
// milliseconds, or 0. Only a log with exactly that time runs the call. Any other answers ProblemUnavailable, and a later
// one adds its [RecoveryProof]. So a caller that has had an answer from a recovered log gets none from an earlier log.
//
// On the call of PaymentStreamPath, any value applies StreamRequest.RecoveryTime to each item.
const HeaderRecoveryTime = "Cuvane-Recovery-Time"

// RecoveryProof shows that a quorum of operators continue a shard from the recovery with this Time.
type RecoveryProof struct {
	Time uint64 `json:"time"`
	// Receipt is that of HashRecoveryLeaf.
	Receipt Receipt `json:"receipt"`
}

// HashRecoveryLeaf returns the Merkle leaf of a shard's latest recovery.
func HashRecoveryLeaf(recoveryTime uint64) Hash {
	return sha256.Sum256(fmt.Appendf(nil, "\x00recovery\n%d", recoveryTime))
}

// NewBusinessParameter with the value "true" states that the business of a creation has never existed. In a shard that a recovery
// has frozen, any other creation may be that of a lost business, which must reconcile before it pays.
const NewBusinessParameter = "new"

// AllowMissingTransactionsParameter with the value "true" lets a Reconciliation have payments for which
// LostPayment.LacksTransaction holds.
const AllowMissingTransactionsParameter = "allow_missing_transactions"

// LacksTransaction reports whether another request ID could have the bytes of p signed and counted again.
func (p *LostPayment) LacksTransaction() bool { return p.PayloadHash == Hash{} && p.Amount != 0 }
