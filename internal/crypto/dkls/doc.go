// Package dkls signs with 3-of-5 threshold ECDSA on secp256k1.
//
// It implements Doerner, Kondi, Lee and shelat, "Threshold ECDSA in Three Rounds" (ePrint
// 2023/765). Protocol and step numbers in comments refer to that paper. This code has had no outside
// audit.
//
// # Usage
//
// A node has one [Engine], a step machine that one goroutine at a time drives. It performs no I/O
// and returns all slow computation as jobs.
//
//	engine.Ban(operator)                 // at startup, for each stored ban
//	engine.Connect(peer)                 // a connection opened; precomputation starts
//	engine.Disconnect(peer)              // it closed; its OT channels are discarded
//	engine.HandleMessage(peer, data)     // a Message arrived
//	engine.Start(session)                // from NewSession, for the payments that this node has approved
//	engine.Cancel(sessionID)             // the coordinator ended the round
//	engine.TakeSessionJob(limit)         // a core is free, and CountReadySessions is not 0
//	engine.CompleteJob(job)              // job.Run has returned
//	engine.Tick()                        // every TickInterval
//	engine.RefillCorrelationPool(isIdle) // after each Tick
//
// After any number of these calls, act on [Engine.TakeOutput]:
//
//   - Faults: store each ban durably and raise an alarm.
//   - FailedChecks: raise an alarm.
//   - Messages: send them in order, over a link that is authenticated and private to the two nodes.
//     Then pass each to [ReleaseMessage].
//   - Jobs: call [Job.Run] on any goroutine, in any order, and then [Engine.CompleteJob].
//   - Results: send each member's [Share] or error to the coordinator.
//
// The coordinator needs no Engine. It sends one session ID and three node IDs to the signers, and
// then turns their shares into a signature:
//
//	sealed, err := dkls.CombineShares(shares) // append sealed to the log
//	// Each replica that has applied the seal releases
//	// seeds.DeriveShare(group.Secp256k1, digest, sealed.R[:]).
//	w, err := mask.Open(group.Secp256k1, sealed.MaskedW, openers, &maskShares)
//	assemblies := []dkls.Assembly{{PublicKey: publicKey, Hash: hash, R: sealed.R, U: sealed.U, W: w}}
//	dkls.AssembleSignatures(assemblies)
//
// # Round 1 ahead of time
//
// A coordinator that has an Engine can save one exchange. [Stock.Take] returns IDs of nonces for which three signers have
// already run round 1, and a [Request] with those starts at round 2. The Engine orders as many as recent calls have asked for:
//
//  1. The coordinator sends an order to the three signers.
//  2. They run round 1 without a wallet or a message. Each stores its nonces in memory, and sends the coordinator a random token.
//  3. A session moves the nonces out of the store, so each serves one member. It fixes the member's wallet, message and mask
//     before it reveals the nonce point, and compares them with the other signers' before it computes a share.
//
// A signer erases the nonces when its connection to the coordinator or to another of the signers closes.
//
// Section 3.3 of the paper allows round 1 before the message is known, for one key. Round 1 holds only hiding commitments, the IDs of
// random correlations and seeds, so it does not depend on the key either. Signers that were given different wallets reveal nonce points,
// rerandomized public shares, and values under one-time pads, as in every round 2, and then no share. R is hidden until every
// honest signer has fixed the message, and every nonce was committed before that.
//
// # Layers
//
// Sessions take their correlations from the pool of package supply. As its fallback, each ordered
// pair of connected nodes runs an OT channel, in which one is the paper's Alice and the other its Bob.
// A channel depends on no wallet, message or third signer.
//
//	base_ot.go    128 endemic OTs, once for each channel
//	pprf.go       SoftSpokenOT's punctured PRFs, once for each channel
//	extension.go  SoftSpokenOT with its consistency check, once for each batch (section 5.1)
//	vole.go       random VOLE (Protocol 5.2); each instance yields one correlation
//	digitvole.go  the digit VOLE, which replaces vole.go if both nodes allow it; digittree.go has its trees
//	multiply.go   the VOLEs of one batch
//	channel.go    the order of the messages of the layers above; gadget.go has the digit VOLE's last two
//	signing.go    Protocol 3.6, steps 5 to 8; consumes one correlation of each of six channels
//	check.go      step 8's consistency check, once for each session and counterparty
//	batch.go      the curve arithmetic of steps 5 to 8, for several signatures at once
//	signature.go  Protocol 3.6, step 10
//
// vector.go defines the bit operations that a VOLE repeats for each OT or leaf. They exist in Go, and in
// kernels_amd64.go with AVX-512 and with AES-NI.
//
// suppliers.go connects sessions to the correlation pool. pool.go, refill.go, channeljobs.go, session.go and steps.go schedule the channels and
// the signing rounds. stock.go is the coordinator's side of round 1 ahead of time, and noncestore.go the signer's. These files hold no cryptography.
//
// # Differences from the paper
//
//   - Package supply realizes the random VOLE (Functionality 3.5) with a protocol of its own. So does the digit
//     VOLE, which is off by default. journal/digit-vole.md has its security argument.
//   - The VOLE uses ξ = 512 OTs instead of 416 (ePrint 2026/654), ρ = 1, and a challenge that binds
//     the OT transcript (ePrint 2026/976).
//   - The VOLE runs ahead of time on random inputs a. In step 7, Alice sends her real inputs minus a,
//     and Bob adds χ times that difference to his outputs. A signer reveals its nonce point only after
//     the message is fixed, so there are no presignatures.
//   - The signatures of a session share the consistency check of step 8: a signer sends two sums of its
//     points Γ. check.go has the argument.
//   - The sharing of zero is the difference of fresh values that the signers exchange in round 1.
//   - Round 3 goes to the coordinator, with w masked. Each share carries R, all three must agree, and
//     the signature must verify for that exact R before s is made low (ePrint 2026/929).
//   - A signer that fails sends no fail message. It withholds its share, and the coordinator cancels
//     the other two sessions.
//
// A signer that passes every check and then reports a wrong share makes the signature invalid, and
// the protocol cannot tell which signer did.
package dkls
