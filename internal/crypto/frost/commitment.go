package frost

import (
	"errors"
	"fmt"

	"github.com/cuvane/cuvane/internal/crypto/curve"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
)

var (
	identityEncoding           = [32]byte{1}
	errIdentityGroupCommitment = errors.New("group commitment is the identity")
)

func newCommitmentError(owner *participant, commitment *Commitment) error {
	return fmt.Errorf("%w from signer %d: %x holds a point that is non-canonical, of small order or not on the curve",
		ErrInvalidCommitment, owner.number, commitment[:64])
}

// setWirePoints takes the two points of commitment, which is number index of count.
func (w *workspace) setWirePoints(commitment *Commitment, index, count int) {
	encodings, hints := resize(&w.encodings, 2*count), resize(&w.hints, 2*count)
	for point := range 2 {
		encoding, hint := commitment.getPoint(point)
		encodings[point*count+index], hints[point*count+index] = *encoding, *hint
	}
}

// decodeWirePoints decodes the wire forms in encodings, multiplies them by 8 into points, and
// replaces encodings with those of the products. isValid[i] is false if wire form i is not on the
// curve or not canonical, or if its product is the identity.
func (w *workspace) decodeWirePoints() {
	points, isValid := resize(&w.points, len(w.encodings)), resize(&w.isValid, len(w.encodings))
	curve.VarTimeDecodeWithHints(points, isValid, w.encodings, w.hints)
	for i := range isValid {
		isValid[i] = isValid[i] && curve.VarTimeIsStrictEncoding(&w.encodings[i])
	}
	curve.MultiplyByCofactor(points)
	curve.Encode(w.encodings, points)
}

// countPeers returns the number of peers of one session and of all sessions together.
func countPeers(sessions []session) (perSession, total int) {
	perSession = len(sessions[0].participants) - 1
	return perSession, perSession * len(sessions)
}

// getPeerIndex returns the index into participants of the session's peer with the given rank.
func (s *session) getPeerIndex(rank int) int {
	if rank < s.signerIndex {
		return rank
	}
	return rank + 1
}

// decodePeerCommitments fills points and encodings, and fails sessions with an invalid commitment.
func (w *workspace) decodePeerCommitments(sessions []session) {
	peerCount, total := countPeers(sessions)
	for peer := range total {
		s := &sessions[peer/peerCount]
		w.setWirePoints(&s.commitments[s.getPeerIndex(peer%peerCount)], peer, total)
	}
	w.decodeWirePoints()
	for peer := range total {
		if !w.isValid[peer] || !w.isValid[total+peer] {
			s := &sessions[peer/peerCount]
			index := s.getPeerIndex(peer % peerCount)
			s.err = newCommitmentError(&s.participants[index], &s.commitments[index])
		}
	}
}

// encodeCommitmentList implements section 4.3 for a session whose first peer is at index peer of
// the total in encodings.
func (w *workspace) encodeCommitmentList(s *session, peer, total int) []byte {
	list := w.commitmentList[:0]
	for index := range s.participants {
		hiding, binding := &s.nonce.encodings[0], &s.nonce.encodings[1]
		if index != s.signerIndex {
			hiding, binding = &w.encodings[peer], &w.encodings[total+peer]
			peer++
		}
		list = append(append(append(list, s.participants[index].identifier[:]...), hiding[:]...), binding[:]...)
	}
	w.commitmentList = list
	return list
}

// computeBindingFactors implements section 4.4. It sets peerFactors and each bindingFactor.
func (w *workspace) computeBindingFactors(sessions []session) {
	peerCount, total := countPeers(sessions)
	// Messages of similar length are adjacent, because a group of lanes takes as long as its longest.
	for i := range sessions {
		w.hasher.Append(messageDomain, sessions[i].message)
	}
	for i := range sessions {
		w.hasher.Append(commitmentListDomain, w.encodeCommitmentList(&sessions[i], i*peerCount, total))
	}
	digests := resize(&w.digests, 2*len(sessions))
	w.hasher.Sum(digests)

	for i := range sessions {
		s := &sessions[i]
		for index := range s.participants {
			w.hasher.Append(bindingFactorDomain, s.publicKey[:], digests[i][:], digests[len(sessions)+i][:],
				s.participants[index].identifier[:])
		}
	}
	factors := resize(&w.bindingFactors, total+len(sessions))
	w.hasher.SumScalars(factors)

	w.peerFactors = w.peerFactors[:0]
	for i := range sessions {
		s := &sessions[i]
		s.bindingFactor = factors[s.signerIndex]
		w.peerFactors = append(append(w.peerFactors, factors[:s.signerIndex]...), factors[s.signerIndex+1:peerCount+1]...)
		factors = factors[peerCount+1:]
	}
}

// computeGroupCommitments implements section 4.5, given each signer's own term in
// commitmentShares. It sets each groupCommitment.
func (w *workspace) computeGroupCommitments(sessions []session) {
	peerCount, total := countPeers(sessions)
	sums, hidingPoints := resize(&w.groupCommitments, len(sessions)), resize(&w.peerPoints, len(sessions))
	curve.VarTimeCombine(sums, nil, w.peerFactors, w.points[total:])
	curve.Add(sums, w.commitmentShares)
	for rank := range peerCount {
		for i := range sessions {
			hidingPoints[i] = w.points[i*peerCount+rank]
		}
		curve.Add(sums, hidingPoints)
	}
	encodings, hints := resize(&w.encodings, len(sessions)), resize(&w.hints, len(sessions))
	curve.EncodeWithHints(encodings, hints, sums)
	zip215.NonceHints.Store(hints, encodings)
	for i := range sessions {
		s := &sessions[i]
		if s.groupCommitment = encodings[i]; s.err == nil && s.groupCommitment == identityEncoding {
			s.err = errIdentityGroupCommitment
		}
	}
}

// computeChallenges implements section 4.6. It sets challenges.
func (w *workspace) computeChallenges(sessions []session) {
	for i := range sessions {
		s := &sessions[i]
		w.hasher.Append(s.groupCommitment[:], s.publicKey[:], s.message)
	}
	w.hasher.SumScalars(resize(&w.challenges, len(sessions)))
}
