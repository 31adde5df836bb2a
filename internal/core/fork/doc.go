// Package fork decides when a replica may release a mask share or a receipt, so that a forked log
// opens nothing.
//
// One dishonest operator can make Raft commit two logs. Raft is left as it is. What counts here is what
// replicas have applied, which is final (I8), and which a head names: an index with the hash of all
// entries and verdicts up to it. Operators are counted, never nodes.
//
// # Rules
//
// An item is a mask share, or a signature on a receipt or on the Void of a direct round. It has one of two levels.
//
//  1. Applied. A replica releases the item once it has applied the entry. It takes the items of four
//     operators with the same head to open a seal. This costs no message.
//  2. Cleared. Three operators' items suffice, but each first runs the fork check for the index. It collects a
//     certificate: the signed heads of three operators, on its own log, at or above the index. It sends
//     that to the other two, which keep it and then answer with their current head and certificate. The
//     check passes once each has answered, has been silent for [Timeout], or was asked that long ago.
//     Nor is a late one waited for: it has been queried every 100 ms for that long, and answered none within Timeout.
//  3. Conflicting heads. No item of either level is released while the replica holds heads of two operators that
//     are not on its log. A head that is ahead counts until the replica reaches it, but only against
//     the items that became due after it arrived. Two operators' heads that differ at applied indexes
//     block the replica until an offline recovery, which raises the recovery ID and so voids all heads.
//     A head also differs if its recovery began at an index at which the replica has applied another entry.
//  4. Memory. No item is released before a commit index that covers its entry is durable.
//     The block and the certificate are stored, and a certificate is renewed as the log grows. The peers' heads are not, so after a start
//     nothing is due until every operator has sent its heads or Timeout has passed. A new voter takes
//     over the head, the certificate and the block of its operator's previous one. If that is gone, it
//     waits until three other operators' heads are on its log.
//  5. Key epochs. A node signs heads with the key of the newest epoch that it has activated, and a certificate holds heads
//     of one epoch. Applying the entry with an epoch's certificate activates it. From the activation to the log's switch,
//     heads of both epochs count under rule 3, by slot, and a departed operator is queried and waited for beside its
//     successor. Neither of those two releases anything meanwhile. The switch drops the old heads, whose keys may leak.
//
// # Safety
//
// Suppose that items open on two conflicting logs X and Y. An honest operator applies only one of them.
//
// With one dishonest operator, the applied level takes three of the four honest ones, and the cleared level
// two. So both logs have two honest operators, and all four have passed the fork check. If one of them has a round trip
// below Timeout to two others, then some a on X and some b on Y have such a link. Neither is in the other's
// certificate, so each has answered the other. If b had its certificate when it answered, a held three
// heads of Y when its item became due. Otherwise b held a's certificate before it had its own. In both cases
// rule 3 stops one of them.
//
// With two dishonest operators, the applied level takes two of the three honest ones, and the cleared level
// one. Let all three have such links. Two that run the fork check on different logs stop each other as above. That leaves
// c, which passes it on Y, while a and b release at the applied level on X. If both had applied their entry when
// they answered c, then c held two heads of X. Otherwise one held c's certificate when its item became due.
//
// A link with such a round trip carries a timely answer within 100 ms plus Timeout. From then on neither end is silent or late
// for the other, so the argument needs the links only to have been that fast for so long. Nobody's word makes an operator late.
//
// The index that rule 2 checks is that of the item's seal or verdict, or any later one. A head at or above it
// is past the fork if the item is on only one of the logs, and the item may become due at any later time.
//
// Across a switch, let P be the entry of Y with the epoch's certificate. The switch needs three continuing operators'
// attestations of P, which are items of the cleared level.
//
// If X lacks P, then every item of X, and each of the first three attestations, is released by an old holder that counts all
// old holders' heads. The argument above applies to them, under the condition on the old holders' links: either X opens nothing,
// or Y never switches and opens nothing. A replica that has switched still answers, and its link first carries the certificate.
//
// If X has P, an honest operator's heads past the fork are all of the new epoch, so the switch drops none of them, and
// the departed operator has released nothing there. The argument applies to the new holders. It would fail if heads changed
// their key only at the switch, because the attestations of P are valid on both logs.
//
// Without those links nothing that signs with three of five can be safe: two honest operators cannot
// tell whether the other two are down, or are signing with the dishonest one.
//
// Honest operators sign only heads of the committed log, so their faults never block a replica, and
// every head that an item waits for is reached.
package fork
