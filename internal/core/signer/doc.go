// Package signer holds an operator's secrets and decides when to use them.
//
// A [ShardSigner] runs on each shard's event loop and checks requests against its own replica. The
// node's one [Signer] turns the approved rounds of all shards into masked shares, in batches.
//
// # Rules
//
// A leader requests a payment's first round together with the entry that holds the agent's request.
//
//  1. Share. A signer sends a share only for an evaluation that its own replica allows, and whose request the agent has
//     signed. Its clock must be near the evaluation, the agent must not have expired, and no local rule may deny the payment.
//  2. Digest. The share is masked under the evaluation's digest. That covers the log index, the log time, the policy
//     versions, and the whole signed request.
//  3. Early share. A trusted replica that has the entry from its current leader need not wait for the commit. It
//     predicts the evaluation from its applied state, and counts each unapplied request of the business as reserved
//     (ledger/prediction.go). It answers at once if each member of the round either passes rule 1, or cannot be reserved for signing.
//  4. Doubt. Otherwise the whole round waits for the apply. So an objection names an applied payment, and is stored and
//     sent to all replicas, and a signer abstains early only where it would abstain after the apply. If a local rule
//     denies a member, the signer first sends a notice. The coordinator then starts no other round for the block before each
//     such signer's reply, or the longest timeout of a round. After a notice that has only delayed it, it ignores that signer's for a minute.
//  5. Disagreement. Another digest in a reply after the apply aborts the payment. In an early reply it may be that of a
//     replaced entry, so the coordinator asks the same signers again, by the payment's ID.
//
// The first round is usually a direct one, for which package vote adds rules. Its shares go to all voters.
//
// # Safety
//
// A share of an ordinary round becomes a signature only through mask shares for its digest and its R, which replicas release
// only for an applied seal (I3). A seal is valid only for the digest of a reservation that the committed log has made. So an early
// share opens only if the log has evaluated the same signed request at the same index and time, under the same policies,
// and has allowed it. Every check of rule 1 depends only on those inputs and on the signer. The share is then the one that the
// signer would have sent after the apply.
//
// Safety does not rest on the prediction. A dishonest leader can append a payment of the whole cap, collect its early shares,
// replace the entry in a new term, and repeat that. Only the mask hides those shares, as it hides those of a reservation
// that was released. The counting of rule 3 keeps an honest leader from receiving shares of payments beyond a cap.
package signer
