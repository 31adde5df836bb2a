// Package supply makes the correlations that threshold ECDSA consumes, and keeps a pool of them.
//
// A correlation belongs to an ordered pair of nodes, Alice and Bob. While all five operators are up, the
// other three, the contributors, compute it by one replicated multiplication. That moves 288 bytes, where
// the oblivious transfers of package dkls move 51 KB. Both realize the random VOLE of DKLs23
// (Functionality 3.5), so signing is the same with either.
//
// The protocol is this project's own and has had no outside audit. README.md gives its steps 1
// to 6, its rules S1 to S9 and its security argument, and comments refer to those.
//
//	arithmetic.go   the computation of each step
//	bob.go          steps 1 and 5
//	bobpool.go      Bob's half of the pool, of which segment.go and file.go keep most on disk
//	alice.go        steps 2 and 4
//	alicepool.go    Alice's half of the pool, with seedqueue.go
//	contributor.go  step 3
//	inventory.go    what two nodes keep when they reconnect
//	ot.go           the batches that package dkls makes while an operator is down
//	pool.go         how many batches to hold, and when to order them
package supply
