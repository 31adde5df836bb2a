package dkls

import (
	"errors"
	"fmt"

	"github.com/cuvane/cuvane/internal/crypto/party"
)

// Fault reports a message that no honest node sends. Whether a check passes can depend on this
// node's secrets, so a peer must never get a second attempt: the Engine bans the peer's operator,
// and the caller must restore that ban after a restart.
type Fault struct {
	Peer party.NodeID
	// Err wraps one of the causes below.
	Err error
}

func (f *Fault) Error() string { return fmt.Sprintf("dkls: fault of node %v: %v", f.Peer, f.Err) }

func (f *Fault) Unwrap() error { return f.Err }

// Causes of a Fault.
var (
	ErrInvalidElement  = errors.New("point or scalar is not validly encoded")
	ErrPPRFCheck       = errors.New("punctured PRF consistency check failed")
	ErrExtensionCheck  = errors.New("OT extension consistency check failed")
	ErrVOLECheck       = errors.New("VOLE consistency check failed")
	ErrCommitmentCheck = errors.New("nonce point does not match its commitment")
	ErrInputCheck      = errors.New("a VOLE input does not match its nonce point or public key share")
)

// Errors that end one member or one session, and ban nobody. None depends on a secret.
var (
	// ErrRequestMismatch means that another signer started the session with a different signer list,
	// public key, hash or approval digest.
	ErrRequestMismatch = errors.New("signers disagree on the request")
	// ErrMemberOmitted means that another signer has not approved the member, or has seen it fail.
	ErrMemberOmitted = errors.New("signer has omitted the member")
	// ErrPublicKeyCheck means that one of the three signers used a wrong key share.
	ErrPublicKeyCheck = errors.New("public key shares do not sum to the public key")
	// ErrStaleMessage means that a message refers to state that this node no longer has.
	ErrStaleMessage = errors.New("message refers to an unknown correlation or an earlier session")
	// ErrUnknownNonce means that a request names a nonce that is used or erased, or that is stored for another
	// coordinator, other signers or an earlier key epoch.
	ErrUnknownNonce = errors.New("nonce is not stored")
	ErrNotConnected = errors.New("signer is not connected")
	ErrBanned       = errors.New("signer is banned")
	ErrTimeout      = errors.New("session timed out")
	ErrCanceled     = errors.New("session was canceled")
	ErrOverloaded   = errors.New("queue is full")
)

// Errors of CombineShares and AssembleSignatures.
var (
	ErrNonceMismatch    = errors.New("dkls: shares carry different nonce points")
	ErrInvalidSignature = errors.New("dkls: signature does not verify")
)

func wrapPeerError(peer party.NodeID, err error) error {
	return fmt.Errorf("dkls: node %v: %w", peer, err)
}
