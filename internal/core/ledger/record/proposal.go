package record

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// The limits on changes that wait for a quorum of admins.
const (
	// ProposalLifetime is the number of milliseconds from a change's first vote, or the end of its delay, to its expiry.
	ProposalLifetime = 7 * 24 * 60 * 60 * 1000
	// MaxProposalsPerAdmin counts the pending changes that an admin sent first, so that one admin
	// cannot block the others.
	MaxProposalsPerAdmin    = 500
	MaxProposalsPerBusiness = 8000
	// MaxProposalSize bounds the stored bytes of one change. Equal bodies are stored once.
	MaxProposalSize = 4 * api.MaxBodySize
)

// A Proposal summarizes a pending change, whose Change is stored under its own key.
type Proposal struct {
	ID        api.Hash
	Kind      api.ChangeKind
	Wallet    string
	Proposer  api.Key
	CreatedAt int64
	// IsFrozenPolicy is set only from entry version 3. SaveAdminState stores it after all proposals.
	IsFrozenPolicy bool
	// NotBefore is zero unless the change has its quorum, and waits for the withdrawal delay. SaveAdminState stores it last.
	NotBefore int64
	// Size is the number of bytes that the last vote loaded or stored. It is not stored, and only EstimateVoteCost reads it.
	Size int
}

// IsExpired reports whether ProposalLifetime has passed at now.
func (p *Proposal) IsExpired(now int64) bool { return now >= p.getExpiry() }

func (p *Proposal) getExpiry() int64 { return max(p.CreatedAt, p.NotBefore) + ProposalLifetime }

// Append appends the stored form of p.
func (p *Proposal) Append(data []byte) []byte {
	data = append(append(data, p.ID[:]...), p.Proposer[:]...)
	return codec.AppendUvarints(codec.AppendBytes(codec.AppendBytes(data, p.Kind), p.Wallet), uint64(p.CreatedAt))
}

func (p *Proposal) Read(d *codec.Decoder) {
	d.ReadFixed(p.ID[:])
	d.ReadFixed(p.Proposer[:])
	p.Kind, p.Wallet, p.CreatedAt = api.ChangeKind(d.ReadString()), d.ReadString(), int64(d.ReadUvarint())
}
