package model

import "hash/maphash"

// The other files assume that the shares under one mask give at most one signature. This one checks rule 1 for that.
// A round's two other signers are dishonest, so each answer of an honest signer completes a signature.

const (
	// maskSignerCount honest operators can be the third signer. Each has nonceCount nonces, or on Base first exchanges.
	maskSignerCount = 2
	nonceCount      = 2
	blockSize       = 2
)

// A roundDescription is what the hash of a direct round covers. The hash is injective.
type roundDescription struct {
	// signer is the honest one of the signers.
	signer uint8
	// commitments has one for each position and honest operator, so that a list can fit both if signer is omitted.
	commitments [blockSize][maskSignerCount]uint8
}

// A maskInput is what a mask is derived from, beside the one payment's digest.
type maskInput struct {
	round    roundDescription
	position uint8
}

// nonceUse records the answer that has consumed a nonce.
type nonceUse struct {
	isUsed bool
	mask   maskInput
}

type maskState [maskSignerCount][nonceCount]nonceUse

// maskSystem lets a dishonest leader send any request to any signer, with the payment at any position.
type maskSystem struct {
	defects defect
	seed    maphash.Seed
}

func (maskSystem) getInitialState() (s maskState) { return s }

func (m maskSystem) computeFingerprint(s *maskState) uint64 { return maphash.Comparable(m.seed, *s) }

func (m maskSystem) visitSuccessors(s *maskState, visit func(step, maskState)) {
	for signer := range uint8(maskSignerCount) {
		for list := range uint8(1 << (blockSize * maskSignerCount)) {
			round := roundDescription{signer, [blockSize][maskSignerCount]uint8{{list & 1, list >> 1 & 1}, {list >> 2 & 1, list >> 3}}}
			for position := range uint8(blockSize) {
				for nonce := range uint8(nonceCount) {
					if !s[signer][nonce].isUsed && m.coversNonce(&round, position, nonce) {
						next := *s
						next[signer][nonce] = nonceUse{true, m.deriveMask(round, position)}
						visit(step{int(signer), [blockSize]string{"share at position 0", "share at position 1"}[position]}, next)
					}
				}
			}
		}
	}
}

// coversNonce is the signer's check that the hash has the commitment of nonce at position.
func (m maskSystem) coversNonce(round *roundDescription, position, nonce uint8) bool {
	commitment := nonce
	if m.defects.has(leaderChoosesSessionID) {
		commitment = 0 // The leader repeats one ID for every first exchange.
	}
	return round.commitments[position][round.signer] == commitment || m.defects.has(signerIgnoresCommitment)
}

func (m maskSystem) deriveMask(round roundDescription, position uint8) maskInput {
	if m.defects.has(hashOmitsSigners) {
		round.signer = 0
	}
	if m.defects.has(maskOmitsPosition) {
		position = 0
	}
	return maskInput{round, position}
}

// findViolations assumes that the leader then commits an entry with the round and the position of the repeated mask.
func (maskSystem) findViolations(s *maskState, _ bool) (violations property) {
	isSeen := make(map[maskInput]bool)
	for _, uses := range s {
		for _, use := range uses {
			if use.isUsed {
				violations |= violateIf(isSeen[use.mask], propertySingleSignature)
				isSeen[use.mask] = true
			}
		}
	}
	return violations
}
