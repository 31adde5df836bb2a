// Package vote is a replica's part in direct rounds, and the leader's tally of those that do not open in time.
//
// Package testing/model states the rules, whose numbers the comments here use, and the safety argument.
// The types are step machines on the shard's event loop.
//
//	voter.go    the Voter and its ballots, one for each round
//	cast.go     rules 4 and 5: the vote and its fast share
//	combine.go  the sum of three shares
//	void.go     rules 6 and 7: reports, queries and the signatures of a Void
//	record.go   the stored votes, and rule 11's handover
//	tally.go    the leader's collection of reports
//	decision.go the leader's part of rules 6, 7 and 9
//
// An honest replica never both releases a fast share and signs the Void. A share leaves only while its vote is durable and
// its member is open. A signature leaves only for closed members without a vote, once the Close is within the durable commit index.
//
// The code is stricter than the rules in two places, and looser in one:
//
//   - A restarted replica releases no fast share of a stored vote. It reports the vote, and the leader seals that.
//   - A new voter signs no Void of a round from before its promotion, even after a handover. An honest leader leaves no such round.
//   - A vote is deleted with the pin, which ends before the payment only after a Void. The round is then neither closed nor sealed
//     again, and a query hears that the replica may have voted.
//
// Between a key epoch's activation and its switch, the fork check reaches the departed operator, and a query does not. It counts
// as cut off, in the weaker bound for two dishonest operators. An honest leader opens no round then.
package vote
