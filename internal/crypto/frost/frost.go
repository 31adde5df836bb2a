// Package frost implements the signing rounds of FROST(Ed25519, SHA-512), RFC 9591, on batches.
//
// Signatures and shares are those of the RFC. It deviates in two respects that do not affect
// them: commitments are sent as P/8 (see Commitment), and nonces are derived from a secret of the
// node in place of a key share, so that one pool serves every key.
//
// Operations on nonces and key shares run in constant time. All functions are safe for concurrent
// use with distinct nonces.
package frost

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"github.com/cuvane/cuvane/internal/crypto/curve"
	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

var (
	// ErrNonceConsumed means that a task's nonce is nil, zero or already used.
	ErrNonceConsumed = errors.New("nonce is missing or already consumed")
	// ErrInvalidCommitment means that a commitment is malformed, or that the signer's own does not
	// belong to its nonce.
	ErrInvalidCommitment = errors.New("invalid commitment")
	// ErrInvalidShare means that a signature share does not verify.
	ErrInvalidShare = errors.New("invalid signature share")
)

// Task is one signer's part of one signature.
type Task struct {
	Signer      party.Operator
	Signers     party.OperatorSet
	Commitments [party.Threshold]Commitment // in ascending order of operator
	Nonce       *Nonce
	KeyShare    [32]byte
	PublicKey   [32]byte
	Message     []byte

	// Sign sets these. The signature is R followed by the sum of the signers' shares. If Err is
	// not nil, R and Share are zero.
	R, Share [32]byte
	Err      error
}

// Format implements fmt.Formatter and redacts the task for every verb.
func (Task) Format(state fmt.State, _ rune) {
	_, _ = io.WriteString(state, "frost.Task(redacted)")
}

// LogValue implements slog.LogValuer and redacts the task.
func (t Task) LogValue() slog.Value { return slog.StringValue(fmt.Sprint(t)) }

// Sign computes each task's signature share (RFC 9591, section 5.2). It erases every task's nonce,
// even if the task fails. A task that fails does not affect the others.
func Sign(tasks []Task) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	for chunk := range slices.Chunk(tasks, maxChunkSize) {
		sessions := w.sessions[:0]
		for i := range chunk {
			task := &chunk[i]
			task.R, task.Share = [32]byte{}, [32]byte{}
			prefetch.Slice(task.Message)
			sessions = sessions[:len(sessions)+1]
			if task.Err = sessions[len(sessions)-1].prepareSigning(task); task.Err != nil {
				sessions = sessions[:len(sessions)-1]
			}
		}
		w.sign(sessions)
		for i := range chunk {
			if task := &chunk[i]; task.Err == nil {
				if task.Err = sessions[0].err; task.Err == nil {
					task.R, task.Share = sessions[0].groupCommitment, sessions[0].share
				}
				sessions = sessions[1:]
			}
		}
		clear(w.sessions[:len(chunk)])
	}
}

// VerifyShare checks task.Share against the signer's public key share (RFC 9591, section 5.4). It
// ignores the task's Nonce, KeyShare, R and Err. An error that wraps ErrInvalidShare identifies
// task.Signer as faulty.
func VerifyShare(task *Task, publicShare [32]byte) error {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	var s session
	if err := s.setPublicInputs(task); err != nil {
		return err
	}
	s.share = task.Share
	return w.verifyShare(s, publicShare)
}

// VerifySignatures sets valid[i] to whether items[i] satisfies the cofactored equation (RFC 9591,
// section 6.1) with a canonical R that is not of small order. Chains omit the cofactor. For a key in
// the prime-order subgroup, the two differ only if R is outside it. Sign never computes such an R,
// so that signature would be a forgery.
func VerifySignatures(items []zip215.Item, valid []bool) {
	zip215.VerifyBatch(items, valid)
	for i := range items {
		valid[i] = valid[i] && curve.VarTimeIsStrictEncoding((*[32]byte)(items[i].Signature[:32]))
	}
}

// quorums holds the participants of each valid signer set, indexed by the set.
var quorums = func() (quorums [party.AllOperators + 1][]participant) {
	for set := range party.AllOperators + 1 {
		if set.IsQuorum() {
			var identifiers []uint16
			for operator := range set.All() {
				identifiers = append(identifiers, uint16(operator))
			}
			quorums[set] = newParticipants(identifiers)
		}
	}
	return quorums
}()

func (s *session) setPublicInputs(task *Task) error {
	if !task.Signers.IsQuorum() {
		return fmt.Errorf("signer set %#b does not consist of %d operators", uint8(task.Signers), party.Threshold)
	}
	if !task.Signer.IsValid() || !task.Signers.Contains(task.Signer) {
		return fmt.Errorf("signer %d is not in signer set %#b", task.Signer, uint8(task.Signers))
	}
	s.participants, s.signerIndex = quorums[task.Signers], task.Signers.Rank(task.Signer)
	s.commitments, s.publicKey, s.message = task.Commitments[:], task.PublicKey, task.Message
	return nil
}

// prepareSigning validates task and moves its nonce into s.
func (s *session) prepareSigning(task *Task) error {
	if task.Nonce == nil || !task.Nonce.isUsable {
		return ErrNonceConsumed
	}
	s.nonce = *task.Nonce
	//guard:effect I6 TestSignConsumesNonce
	//guard:effect I6 sim.TestLeaderCannotReuseCommitment group=nonce expect=nonce reuse
	//guard:effect I6 sim.TestRandomLinkFaults group=random-nonce expect=nonce reuse
	*task.Nonce = Nonce{}
	if err := s.setPublicInputs(task); err != nil {
		return err
	}
	if own := s.commitments[s.signerIndex]; own != s.nonce.commitment {
		return fmt.Errorf("%w: %x does not belong to the nonce of signer %d", ErrInvalidCommitment, own[:64], task.Signer)
	}
	if _, err := s.keyShare.SetCanonicalBytes(task.KeyShare[:]); err != nil {
		return errors.New("key share is not a canonical scalar")
	}
	return nil
}
