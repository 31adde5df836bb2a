package api

import (
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"slices"
)

// HeaderPasskey holds, in base64, the proof of a caller that is a passkey: a WebAuthn assertion for a call that changes
// state, and a session proof for a read. HeaderKey is then [Passkey.ComputeKey], and HeaderSignature is [HashPasskeyProof].
const HeaderPasskey = "Cuvane-Passkey"

// The limits on the people and the payee names of a business policy. Sizes are in bytes.
const (
	MaxPeople            = 100
	MaxPasskeysPerPerson = 8
	// MaxPersonNameSize is below the length of a key in hex, so an approval tier can name either.
	MaxPersonNameSize   = 48
	MaxCredentialIDSize = 1023
	MaxPayeeNames       = 10_000
	// MaxLabelSize bounds the name of a payee or a device.
	MaxLabelSize = 100
)

// Role is what a key may do in a business.
type Role string

// The roles of a business policy.
const (
	RoleAdmin    Role = "admin"
	RoleApprover Role = "approver"
	RoleReader   Role = "reader"
)

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Role) UnmarshalText(text []byte) error {
	if *r = Role(text); *r != RoleAdmin && *r != RoleApprover && *r != RoleReader {
		return fmt.Errorf("role %.80q must be %s, %s or %s", text, RoleAdmin, RoleApprover, RoleReader)
	}
	return nil
}

// A Person counts once toward a quorum or an approval tier, whichever of their passkeys or key file signs.
type Person struct {
	// Roles are those of Passkeys.
	Roles []Role `json:"roles,omitempty"`
	// Key is the person's key file. The policy's lists of keys give its roles.
	Key      *Key      `json:"key,omitzero"`
	Passkeys []Passkey `json:"passkeys,omitempty"`
}

// Passkey is a WebAuthn credential. Its relying party ID is the host of Origin.
type Passkey struct {
	Device string `json:"device,omitzero"`
	// Origin is that of the only console on which the passkey signs, such as "https://console.example.com".
	Origin       string `json:"origin"`
	CredentialID []byte `json:"credential_id"`
	// PublicKey is the DER SubjectPublicKeyInfo of a P-256 or Ed25519 key.
	PublicKey []byte `json:"public_key"`
}

// ComputeKey returns what identifies p wherever a key file has its public key. It binds the origin.
func (p *Passkey) ComputeKey() Key {
	return sha256.Sum256(append([]byte("cuvane-passkey-v1\n"+p.Origin+"\n"), p.PublicKey...))
}

// HashPasskeyProof returns the value of HeaderSignature for a value of HeaderPasskey.
func HashPasskeyProof(proof []byte) [64]byte { return sha512.Sum512(proof) }

// Directory is the part of a business policy that its approvers can read too.
type Directory struct {
	// Roles are the caller's.
	Roles []Role `json:"roles"`
	// People gives the person of each passkey and named key file.
	People     map[Key]string     `json:"people,omitempty"`
	PayeeNames map[Address]string `json:"payee_names,omitempty"`
}

// EncodePasskeyRenewal returns the proof of a freeze whose assertion has the earlier timestamp assertedAt. signature is that of
// the key in its [CallIDParameter].
func EncodePasskeyRenewal(assertion []byte, assertedAt int64, signature [64]byte) []byte {
	return slices.Concat(assertion, binary.BigEndian.AppendUint64(nil, uint64(assertedAt)), signature[:])
}
