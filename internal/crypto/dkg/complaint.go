package dkg

import (
	"bytes"
	"errors"
	"fmt"

	"filippo.io/edwards25519"

	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

// ErrFalseComplaint means that the shares that a complaint is about are correct.
var ErrFalseComplaint = errors.New("dkg: the shares of the complaint are correct")

// Complain returns a proof that d, which must have passed VerifyDealing, gives recipient wrong shares.
// It returns ErrFalseComplaint, and reveals nothing, if they are correct.
//
// The proof holds the Diffie-Hellman secret of recipient's key and the dealing's ephemeral key, so that
// anyone can decrypt that one ciphertext. The dealer has proved that it knows the ephemeral private
// key, so it could have published the same secret itself. Without that proof, a dealer could copy the
// ephemeral key of an honest dealing, and the complaint would reveal the recipient's shares of that one.
func Complain(batch Batch, d Dealing, recipient party.Operator, decryptionKey [32]byte) ([]byte, error) {
	label, bases, err := batch.describeComplaint(d, recipient)
	if err != nil {
		return nil, err
	}
	complaint := proveMultiples(decryptionKey, label, bases...)
	if err := VerifyComplaint(batch, d, recipient, complaint); err != nil {
		return nil, err
	}
	return complaint, nil
}

// VerifyComplaint returns nil if complaint proves that d gives recipient wrong shares. It is
// deterministic and uses no secret.
func VerifyComplaint(batch Batch, d Dealing, recipient party.Operator, complaint []byte) error {
	label, bases, err := batch.describeComplaint(d, recipient)
	if err != nil {
		return err
	}
	multiples, err := verifyMultiples(complaint, label, bases...)
	if err != nil {
		return fmt.Errorf("dkg: complaint of operator %d: %w", recipient, err)
	}
	publicKey, secret := multiples[0].BytesMontgomery(), multiples[1].BytesMontgomery()
	//guard:reject I2 TestHonestDealerCannotBeAccused
	if !bytes.Equal(publicKey, batch.Recipients[recipient-1][:]) {
		return fmt.Errorf("dkg: complaint is not made with the key of operator %d: %w", recipient, ErrInvalidProof)
	}
	shares, err := batch.decryptWithSecret(d, recipient, secret)
	if err == nil {
		_, err = batch.sumAndVerifyShares([]Dealing{d}, recipient, [][]group.FieldElement{shares})
	}
	if err == nil {
		return ErrFalseComplaint
	}
	if errors.Is(err, ErrDecryption) || errors.Is(err, ErrInvalidShare) {
		return nil
	}
	return err
}

// describeComplaint returns the label and the bases of the proof in recipient's complaint about d.
func (b *Batch) describeComplaint(d Dealing, recipient party.Operator) (label []byte, bases []*edwards25519.Point, err error) {
	if err := b.validate(d.Dealer, recipient); err != nil {
		return nil, nil, err
	}
	if err := checkEncoding(d.Data, DealingVersion2, b.getDealingSize(DealingVersion2)); err != nil {
		return nil, nil, fmt.Errorf("dkg: the dealing of operator %d admits no complaint: %w", d.Dealer, err)
	}
	ephemeralKey, err := b.decodeEphemeralKey(d)
	label = b.deriveLabel("complaint", []byte{byte(d.Dealer), byte(recipient)}, b.getEphemeralKey(d))
	return label, []*edwards25519.Point{generator, ephemeralKey}, err
}
