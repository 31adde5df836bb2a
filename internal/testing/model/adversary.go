package model

// Cryptography is symbolic. Dishonest operators see every message, and add their own shares and signatures to the honest ones.

// hasEvidence reports whether anyone can make the signatures and proofs that c needs after the ledger l.
func (p *protocol) hasEvidence(s *state, l *ledger, c command) bool {
	switch c {
	case commandVoidByFour:
		count := p.countVoidSignatures(s, levelApplied)
		return count >= fastThreshold || count >= threshold && p.defects.has(threeSignaturesUnpin)
	case commandVoidByThree:
		return p.countVoidSignatures(s, levelCleared) >= threshold
	case commandSealValidSum:
		return p.hasSharesFor(s, l)
	case commandSealRound1, commandSealRound2, commandSealRound3:
		return p.isApprovedBySigners(l)
	case commandRecord:
		if l.phase != phaseSealed {
			return p.hasSharesFor(s, l) && p.findFastOpening(s, anySum) != nil
		}
		return l.seal.round != directRound || p.hasSharesFor(s, l)
	case commandFailure:
		return p.dishonestCount+s.countReplicas(func(r *replica) bool { return r.sent.hasFailureShare }) >= fastThreshold
	case commandListWithSignature:
		return p.findFastOpening(s, validSum) != nil || p.logs[s.lostLog].seal.round == directRound
	case commandPromotion, commandSwitchEpoch:
		return s.lostDiskCount+s.moveCount > 0
	default:
		return true
	}
}

func (p *protocol) countVoidSignatures(s *state, minimum level) int {
	count := s.countReplicas(func(r *replica) bool { return r.sent.void >= minimum })
	if s.isCompleting { // Honest operators must finish alone.
		return count
	}
	return count + p.dishonestCount
}

// anySum is the argument of findFastOpening for dishonest operators, who need only the mask, and know the valid sum.
const anySum = noSum

// findFastOpening returns a ledger for whose direct round enough fast shares exist, from at least one voter for voted, or nil.
func (p *protocol) findFastOpening(s *state, voted sum) *ledger {
	for i := range s.replicas {
		first := s.replicas[i].sent
		if first.sum == noSum || voted != anySum && first.sum != voted {
			continue
		}
		count := p.dishonestCount + s.countReplicas(func(r *replica) bool {
			return r.sent.roundLog == first.roundLog && (r.sent.sum == first.sum || r.sent.sum != noSum && p.defects.has(fastShareOmitsSum))
		})
		if count >= fastThreshold || count >= threshold && p.defects.has(threeFastSharesOpen) {
			return &p.logs[first.roundLog].ledger
		}
	}
	return nil
}
