package dkls

import (
	"cmp"
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/mask"
	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/crypto/secp"
)

// Indexes of the two VOLE inputs, which the paper marks with the superscripts u and v.
const (
	nonceInput = iota
	keyInput
)

const counterpartyCount = party.Threshold - 1

// signing is signer i's state in one run of Protocol 3.6.
type signing struct {
	self             party.NodeID
	signers          party.OperatorSet
	position         uint8
	keyEpoch         api.KeyEpoch
	publicKey        [33]byte
	hash, maskDigest [32]byte
	// result.Err is set as soon as the signing has failed.
	result      MemberResult
	requestHash digest
	// isOmitted marks a position that the request does not list. It only serves to check the other signers' reveals.
	isOmitted bool

	inputs [inputCount]group.FieldElement // r_i and sk_i
	points [inputCount]secp.Point         // R_i and pk_i
	phi    group.FieldElement             // φ_i

	// Sums of step 8 over the counterparties j.
	psiSum      group.FieldElement             // φ_i + Σ ψ_ji
	productSums [inputCount]group.FieldElement // Σ c_ij + d_ij

	counterparties [counterpartyCount]counterparty
}

// counterparty is signer i's state for one other signer j.
type counterparty struct {
	node  party.NodeID
	salt  [32]byte
	bob   bobCorrelation   // χ_ij and d_ij
	alice aliceCorrelation // c_ij

	sentCommit, receivedCommit commitBody
	receivedReveal             *revealBody
	points                     [inputCount]secp.Point // R_j and pk_j
}

// setMember fixes the wallet, the message and the mask. The request must be valid.
func (s *signing) setMember(self party.NodeID, request *Request, member *Member) error {
	keyShare, err := curve.DecodeScalar(member.KeyShare)
	if err != nil {
		return fmt.Errorf("dkls: key share: %w", err)
	}
	s.self, s.signers, s.keyEpoch, s.requestHash = self, request.getOperators(), request.KeyEpoch, request.computeHash(member)
	s.position, s.publicKey, s.hash, s.maskDigest = member.Position, member.PublicKey, member.Hash, member.Digest
	s.inputs[keyInput] = keyShare.Multiply(curve.GetLagrangeCoefficient(s.signers, self.Operator(), 0))
	s.productSums = [inputCount]group.FieldElement{curve.Zero(), curve.Zero()}
	parties := s.counterparties[:]
	for _, node := range request.Signers {
		if node != self {
			parties[0].node, parties = node, parties[1:]
		}
	}
	return nil
}

// drawNonce is step 5, without the nonce point.
func (s *signing) drawNonce(random *generator) {
	s.phi, s.inputs[nonceInput] = random.generateScalar(), random.generateScalar()
	s.psiSum = s.phi
	for j := range s.counterparties {
		s.counterparties[j].salt = random.generateBytes()
		s.counterparties[j].sentCommit = commitBody{RequestHash: s.requestHash, ZeroSeed: random.generateBytes(), Position: s.position}
	}
}

// adoptNonce takes the place of steps 5 and 6, which stored has completed with the same signers.
func (s *signing) adoptNonce(stored *signing) {
	s.phi, s.psiSum, s.counterparties = stored.phi, stored.phi, stored.counterparties
	s.inputs[nonceInput], s.points[nonceInput] = stored.inputs[nonceInput], stored.points[nonceInput]
}

// commitToNonce realizes F_Com with a salt of 2λc bits.
func commitToNonce(commit *commitBody, from, to party.NodeID, salt [32]byte, noncePoint group.Commitment) digest {
	return hashValues("nonce-commitment", commit.RequestHash[:], encodeIndex(from), encodeIndex(to), salt[:], noncePoint[:])
}

func hashCommits(fromRevealer, toRevealer *commitBody) digest {
	return hashValues("commits", encodeBody(fromRevealer), encodeBody(toRevealer))
}

// setNoncePoint completes the messages of step 6, except for their CorrelationID.
func (s *signing) setNoncePoint(point secp.Point) {
	s.points[nonceInput] = point
	encoded := point.Encode()
	for j := range s.counterparties {
		party := &s.counterparties[j]
		party.sentCommit.NonceCommitment = commitToNonce(&party.sentCommit, s.self, party.node, party.salt, encoded)
	}
}

// addZeroShare starts step 7 with sk_i = p(i)·lagrange(P, i, 0) + ζ_i.
func (s *signing) addZeroShare() {
	for j := range s.counterparties {
		party := &s.counterparties[j]
		zeroShare := curve.MapToScalar(party.sentCommit.ZeroSeed).Subtract(curve.MapToScalar(party.receivedCommit.ZeroSeed))
		s.inputs[keyInput] = s.inputs[keyInput].Add(zeroShare)
	}
}

// appendReveals ends step 7, except for Γ.
func (s *signing) appendReveals(packets *[counterpartyCount]packet) {
	for j := range s.counterparties {
		party := &s.counterparties[j]
		reveal := revealBody{
			CommitsHash: hashCommits(&party.sentCommit, &party.receivedCommit),
			Position:    s.position,
			RequestHash: s.requestHash,
			Salt:        party.salt,
			Psi:         s.phi.Subtract(group.ImportResidue(party.bob.b)).Encode(), // ψ_ij = φ_i − χ_ij
		}
		for i := range inputCount {
			reveal.Points[i] = s.points[i].Encode()
			reveal.InputOffsets[i] = s.inputs[i].Subtract(group.ImportResidue(party.alice.a[i])).Encode()
		}
		packets[j] = append(packets[j], encodeBody(&reveal)...)
	}
}

// fail keeps the first error.
func (s *signing) fail(err error) { s.result.Err = cmp.Or(s.result.Err, err) }

// openReveal starts step 8. It performs the checks that need no curve arithmetic, adds to the sums, and returns d_ij.
func (s *signing) openReveal(party *counterparty) (outputs [inputCount]group.FieldElement, err error) {
	reveal := party.receivedReveal
	if commitToNonce(&party.receivedCommit, party.node, s.self, reveal.Salt, reveal.Points[nonceInput]) != party.receivedCommit.NonceCommitment {
		return outputs, ErrCommitmentCheck
	}
	psi, err := curve.DecodeScalar(reveal.Psi)
	if err != nil {
		return outputs, fmt.Errorf("%w: ψ: %w", ErrInvalidElement, err)
	}
	s.psiSum = s.psiSum.Add(psi)
	for i := range inputCount {
		if party.points[i], err = secp.Decode(&reveal.Points[i]); err != nil {
			return outputs, fmt.Errorf("%w: point %d: %w", ErrInvalidElement, i, err)
		}
		offset, err := curve.DecodeScalar(reveal.InputOffsets[i])
		if err != nil {
			return outputs, fmt.Errorf("%w: input offset %d: %w", ErrInvalidElement, i, err)
		}
		// The offset moves Alice's input from the random value to her real one.
		outputs[i] = group.ImportResidue(party.bob.d[i]).Add(group.ImportResidue(party.bob.b).Multiply(offset))
		s.productSums[i] = s.productSums[i].Add(group.ImportResidue(party.alice.c[i])).Add(outputs[i])
	}
	return outputs, nil
}

// computeShare ends step 8. It requires that all checks have passed.
//
// The nonce point R is uniform, because R_i was hidden until the others had committed. So it is the
// identity, whose encoding is zero and fails in AssembleSignatures, with negligible probability.
func (s *signing) computeShare(noncePoint secp.Point, seeds *mask.Seeds, isDirect bool) Share {
	r := noncePoint.Compress()
	u := s.inputs[nonceInput].Multiply(s.psiSum).Add(s.productSums[nonceInput])
	v := s.inputs[keyInput].Multiply(s.psiSum).Add(s.productSums[keyInput])
	w := curve.MapToScalar(s.hash).Multiply(s.phi).Add(curve.MapToScalar([32]byte(r[1:])).Multiply(v))
	maskedR := r[:]
	if isDirect {
		maskedR = nil
	}
	return Share{R: r, U: u.Encode(), MaskedW: seeds.Apply(curve, s.maskDigest, maskedR, s.signers, w.Encode())}
}
