package cluster

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// proposalVersion is the first byte of an encoded proposal or certificate.
const proposalVersion = 1

func compareApprovals(a, b EpochApproval) int { return bytes.Compare(a.Key[:], b.Key[:]) }

// Encode returns the canonical encoding, which the package comment describes.
func (p *Proposal) Encode() []byte {
	manifest := p.Manifest.Encode()
	data := append(binary.BigEndian.AppendUint16([]byte{proposalVersion}, uint16(len(manifest))), manifest...)
	for operator := range p.Manifest.SelectSlots(SlotRotated).All() {
		rotation := &p.Rotations[operator-1]
		data = append(append(data, rotation.PreviousSignature[:]...), rotation.NewSignature[:]...)
	}
	data = append(data, byte(len(p.Approvals)))
	for _, approval := range slices.SortedFunc(slices.Values(p.Approvals), compareApprovals) {
		data = binary.BigEndian.AppendUint64(append(data, approval.Key[:]...), uint64(approval.Time))
		data = append(data, approval.Signature[:]...)
	}
	return data
}

// Encode returns the canonical encoding: that of the proposal, the set of attesters, and their signatures.
func (c *Certificate) Encode() []byte {
	return appendSignatures(c.Proposal.Encode(), c.Attesters, &c.Attestations)
}

// Encode returns the canonical encoding: the set of ready operators, their signatures, and the proposal.
func (c *Candidate) Encode() []byte {
	return append(appendSignatures(nil, c.ReadyOperators, &c.Signatures), c.Proposal.Encode()...)
}

func appendSignatures(data []byte, signers OperatorSet, signatures *[OperatorCount][64]byte) []byte {
	data = append(data, byte(signers))
	for operator := range signers.All() {
		data = append(data, signatures[operator-1][:]...)
	}
	return data
}

// ParseCandidate accepts only results of [Candidate.Encode]. It verifies no signature.
func ParseCandidate(data []byte) (*Candidate, error) {
	d, candidate := decoder{data: data}, new(Candidate)
	candidate.ReadyOperators, candidate.Signatures = d.readSignatures("ready operators", "signatures of readiness")
	candidate.Proposal = d.readProposal()
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("invalid proposal: %w", err)
	}
	return candidate, nil
}

// ParseProposal accepts only results of [Proposal.Encode]. It verifies no signature.
func ParseProposal(data []byte) (*Proposal, error) {
	d := decoder{data: data}
	proposal := d.readProposal()
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("invalid proposal: %w", err)
	}
	return &proposal, nil
}

// ParseCertificate accepts only results of [Certificate.Encode]. It verifies no signature.
func ParseCertificate(data []byte) (*Certificate, error) {
	d := decoder{data: data}
	certificate := &Certificate{Proposal: d.readProposal()}
	certificate.Attesters, certificate.Attestations = d.readSignatures("attesters", "attestations")
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("invalid certificate: %w", err)
	}
	return certificate, nil
}

// decoder keeps its first error, and reads nothing after it.
type decoder struct {
	data []byte
	err  error
}

// readField fills the fixed-size destination, and reports whether it did.
func (d *decoder) readField(name string, destination any) bool {
	if d.err == nil {
		size, err := binary.Decode(d.data, binary.BigEndian, destination)
		if d.data = d.data[size:]; err != nil {
			d.err = fmt.Errorf("the data ends within the %s", name)
		}
	}
	return d.err == nil
}

func (d *decoder) readSignatures(signersName, signaturesName string) (signers OperatorSet, signatures [OperatorCount][64]byte) {
	if d.readField(signersName, &signers) && signers&^AllOperators != 0 {
		d.err = fmt.Errorf("%s = %d: expected a set of operators 1 to %d", signersName, signers, OperatorCount)
	}
	for operator := range signers.All() {
		d.readField(signaturesName, &signatures[operator-1])
	}
	return signers, signatures
}

func (d *decoder) finish() error {
	if d.err == nil && len(d.data) > 0 {
		return fmt.Errorf("%d bytes follow its end", len(d.data))
	}
	return d.err
}

func (d *decoder) readProposal() (proposal Proposal) {
	var version, approvalCount uint8
	if d.readField("version", &version) && version != proposalVersion {
		d.err = fmt.Errorf("encoding version = %d: expected %d", version, proposalVersion)
	}
	if proposal.Manifest = d.readManifest(); d.err != nil {
		return proposal
	}
	for operator := range proposal.Manifest.SelectSlots(SlotRotated).All() {
		d.readField("rotations", &proposal.Rotations[operator-1])
	}
	d.readField("approvals", &approvalCount)
	proposal.Approvals = make([]EpochApproval, approvalCount)
	for i := range proposal.Approvals {
		if d.readField("approvals", &proposal.Approvals[i]) && i > 0 && compareApprovals(proposal.Approvals[i-1], proposal.Approvals[i]) >= 0 {
			d.err = errors.New("the approvals' keys are not distinct and ascending")
		}
	}
	return proposal
}

func (d *decoder) readManifest() (manifest *Manifest) {
	var size uint16
	d.readField("manifest", &size)
	encoding := make([]byte, size)
	if !d.readField("manifest", encoding) {
		return nil
	}
	if manifest, d.err = ParseUncertifiedManifest(encoding); d.err == nil && !bytes.Equal(manifest.Encode(), encoding) {
		d.err = errors.New("the manifest's encoding is not canonical")
	}
	return manifest
}
