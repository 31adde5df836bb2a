// Package model checks the rules of direct rounds by an exhaustive search of small scenarios. Package core/vote states the
// rules, whose numbers the comments here use. This package shares no code with the product.
//
// # The search
//
// A scenario bounds the commands, the faults and the dishonest operators, and the search takes every order of their steps.
// Each defect switches off one clause, and the tests require a counterexample for each.
//
//	mask.go        rule 1, as a system of its own
//	signer.go      rule 2, and the signers' part of rules 8 and 10
//	ledger.go      rule 3, and the ledger's part of rules 6, 8 and 11
//	replica.go     rules 4 and 5, and the signed mask shares of rule 9
//	void.go        rules 6 and 7, and the replica's part of rule 11
//	leader.go      the leader's part of rules 3 and 9 to 11
//	recovery.go    rule 12
//	fork.go        the rules of package fork
//	adversary.go   what dishonest operators can compute
//	faults.go      crashes, lost and restored disks, and moves
//	completion.go  the end of the faults, for liveness
//	properties.go  what every state must keep
//
// The flag -deep adds the scenarios that take minutes:
//
//	go test ./internal/testing/model -deep -v -timeout 0
//
// The model leaves out:
//
//   - Cryptography and Raft, which it takes as correct, and so the messages of DKLs23, and wrong mask shares.
//   - Time. Liveness is the absence of deadlocks, and says nothing about P5's two seconds. A link is timely always or never.
//   - Blocks, except in mask.go. There is one payment with one direct round, and rivals whose rounds are one step.
//   - Approvals, the refusal of a forged request that would fail, checkpoints, reads, the audit, the times of charges within
//     a day, and all limits but a daily cap and a rate.
//   - The names of signers. An objection is of an honest signer, or of a dishonest operator that is none.
//   - The leader's messages and memory. Rule 9 is a condition on the votes that exist, and a Seal either has the valid sum or not.
//     A wrong sum of late shares needs a dishonest signer, whose scenarios let a dishonest leader seal any sum.
//   - Keys. A key epoch is the replacement of one voter, and a move never has two running replicas.
//   - Concurrent queries, and the messages of the fork checks for seals. Either all honest operators have timely links, or none.
//   - The dropped side of a fork in a recovery, false reports, and survivors that lack the request.
package model
