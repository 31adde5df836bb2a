package logformat

import (
	"crypto/ed25519"
	"encoding/binary"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// Abort refuses a payment with signer_disagreement. It is a no-op in the same cases as a Seal and, from
// EntryVersion2 on, unless Objector has signed it. From EntryVersion3 on, Digest may also be the payment's
// objection digest, which is the same for all its evaluations. After a VoidRound by three it fails the payment instead, and
// Objector must be a signer that an OpenRound or a CloseRound has named.
type Abort struct {
	Payment  PaymentID
	Digest   [32]byte
	Objector cluster.Operator
	Message  string
	// Signature is the result of SignObjection. It is zero in an entry of EntryVersion1.
	Signature [64]byte
}

// makeObjectionStatement needs no cluster ID or shard, because the approval digest covers both.
func makeObjectionStatement(digest [32]byte, message string) []byte {
	return append(append([]byte("cuvane-objection-v1\n"), digest[:]...), message...)
}

// SignObjection returns an operator's signature on its objection to the evaluation with the given digest.
func SignObjection(manifest *cluster.Manifest, identity ed25519.PrivateKey, digest [32]byte, message string) [64]byte {
	return manifest.SignStatement(identity, makeObjectionStatement(digest, message))
}

// IsAuthentic reports whether a.Objector has signed a.Digest and a.Message.
func (a *Abort) IsAuthentic(manifest *cluster.Manifest) bool {
	return manifest.VerifyStatement(a.Objector, makeObjectionStatement(a.Digest, a.Message), a.Signature)
}

// AppendAbort appends the command for abort, in the form of EntryVersion1 if it has no signature.
func AppendAbort(commands []byte, abort Abort) []byte {
	if abort.Signature == [64]byte{} {
		commands = append(commands, tagAbort)
	} else {
		commands = append(append(commands, tagSignedAbort), abort.Signature[:]...)
	}
	return abort.AppendFields(commands)
}

// AppendFields appends all fields but Signature.
func (a *Abort) AppendFields(data []byte) []byte {
	data = binary.AppendUvarint(data, uint64(a.Payment))
	return codec.AppendBytes(append(append(data, a.Digest[:]...), byte(a.Objector)), a.Message)
}

// ReadAbort reads what Abort.AppendFields wrote, after a signature if isSigned is set.
func ReadAbort(d *codec.Decoder, isSigned bool) *Abort {
	abort := new(Abort)
	if isSigned {
		if d.ReadFixed(abort.Signature[:]); abort.Signature == [64]byte{} {
			d.Fail("signed abort has a zero signature")
		}
	}
	abort.Payment = PaymentID(d.ReadUvarint())
	d.ReadFixed(abort.Digest[:])
	abort.Objector, abort.Message = cluster.Operator(d.ReadUint8()), d.ReadString()
	return abort
}
