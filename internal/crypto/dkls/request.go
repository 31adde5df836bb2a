package dkls

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/mask"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

// MaxMembers bounds the signatures of one session.
const MaxMembers = 64

// SessionID names one signing round. The coordinator picks a new one for each round, including
// retries. A repeated ID can fail the round, but never reuses a nonce or a correlation.
type SessionID [32]byte

// Request describes a session at one signer.
type Request struct {
	SessionID SessionID
	// Signers holds nodes of three different operators in ascending order, this node among them.
	Signers [party.Threshold]party.NodeID
	Seeds   *mask.Seeds
	// KeyEpoch is the latest among those of Seeds and of the key shares.
	KeyEpoch api.KeyEpoch
	// Members is in ascending order of Position. A member fails unless all three signers list it.
	Members []Member

	// NonceIDs is empty, or has one element for each position of the round, which Coordinator has taken from its Stock.
	// The session then skips round 1. It consumes the nonces of the positions that Members omits as well.
	NonceIDs    []NonceID
	Coordinator party.NodeID
	// IsDirect derives each mask from the member's Digest alone, without R. That Digest must cover the member's NonceID.
	IsDirect bool
}

// Member is one signature of a session. It shares only messages and their check with the other members, and no secret.
// All fields but KeyShare must be equal at the three signers.
type Member struct {
	Position uint8
	// PublicKey is the wallet's key in compressed SEC 1 form.
	PublicKey [33]byte
	// KeyShare is this operator's Shamir share of the wallet's key.
	KeyShare group.Scalar
	// Hash is the value to sign. The signer must compute it from the transaction that it approved:
	// ECDSA is forgeable if another party may choose a raw hash.
	Hash [32]byte
	// Digest covers the approval digest, and selects the mask.
	Digest [32]byte
}

func (r *Request) getOperators() (operators party.OperatorSet) {
	for _, node := range r.Signers {
		operators = operators.With(node.Operator())
	}
	return operators
}

func (r *Request) validate(self party.NodeID) error {
	if !r.getOperators().IsQuorum() || !slices.IsSorted(r.Signers[:]) || !slices.Contains(r.Signers[:], self) {
		return fmt.Errorf("dkls: signers %v are not ascending nodes of three operators that include %v", r.Signers, self)
	}
	if len(r.Members) == 0 || len(r.Members) > MaxMembers {
		return fmt.Errorf("dkls: request has %d members, expected 1 to %d", len(r.Members), MaxMembers)
	}
	//guard:reject I3 TestDirectSessionRequiresStockedNonces
	if r.IsDirect && len(r.NonceIDs) == 0 {
		return errors.New("dkls: a direct request has no NonceIDs")
	}
	if !slices.IsSortedFunc(r.Members, func(a, b Member) int { return int(a.Position) - int(b.Position) - 1 }) {
		return errors.New("dkls: the positions of the members do not ascend")
	}
	if count, last := len(r.NonceIDs), int(r.Members[len(r.Members)-1].Position); count > MaxMembers || count > 0 && count <= last {
		return fmt.Errorf("dkls: request has %d nonce IDs, expected %d to %d", count, last+1, MaxMembers)
	}
	return nil
}

// computeHash returns the paper's sid ‖ sigid, extended by everything that the signers must agree on.
func (r *Request) computeHash(member *Member) digest {
	return hashValues("request", r.SessionID[:],
		encodeIndex(r.Signers[0]), encodeIndex(r.Signers[1]), encodeIndex(r.Signers[2]),
		[]byte{member.Position}, member.PublicKey[:], member.Hash[:], member.Digest[:])
}
