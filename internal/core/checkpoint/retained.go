package checkpoint

import (
	"cmp"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// A replica retains the checkpoint that it has installed, with its three signatures, while another operator lacks the entries
// before it. That operator may return to only two others, which can sign no new one. After a key epoch, the replica
// downloads and retains another.

var errRetainedChunkLost = errors.New("a chunk of the retained checkpoint is damaged or was removed to free space")

// RetainSpool keeps the checkpoint for Source.LoadRetained. The state must be Verified.
func (f *Fetcher) RetainSpool() {
	if f.spool != nil {
		f.spoolChunk(f.lastChunk)
		f.spool.Retain()
	}
}

// GetBaseIndex returns the index after which the checkpoint has the log. The state must be Verified.
func (f *Fetcher) GetBaseIndex() uint64 { return f.receiver.offer.BaseIndex }

// LoadRetained offers the checkpoint in stored from now on. It removes one that log does not continue, as after a recovery.
func (s *Source) LoadRetained(stored disk.RetainedSpool, log disk.Log) {
	var header spoolHeader
	certificate := new(peerproto.CheckpointCertificate)
	if json.Unmarshal(stored.ReadRecordAt(0), &header) == nil {
		for operator := range cluster.AllOperators.All() {
			if offer := header.Offers[operator-1]; offer != nil {
				certificate.Offer, certificate.Signers, certificate.Signatures[operator-1] = *offer, certificate.Signers.With(operator), offer.Signature
			}
		}
	}
	//guard:reject I8 TestRetainedCheckpointOfAnotherLogIsRemoved only=hasEntry
	if certificate.Signers == 0 || !hasEntry(log, certificate.Offer.Index, certificate.Offer.Term) {
		stored.Remove()
		s.certificate, s.retained = nil, nil
		return
	}
	s.certificate, s.retained = certificate, &snapshot{offer: certificate.Offer, stored: stored, deadline: math.MaxInt64}
	s.checkedCredentials = nil
}

// IsRetainedObsolete reports whether a key epoch has voided the signatures of the retained checkpoint.
func (s *Source) IsRetainedObsolete() bool {
	if s.certificate == nil {
		return false
	}
	if credentials := s.environment.GetCredentials(); credentials != s.checkedCredentials {
		operator := slices.Collect(s.certificate.Signers.All())[0]
		statement := s.certificate.Offer.AppendStatement(nil, s.environment.ClusterID, s.environment.Shard)
		s.checkedCredentials = credentials
		s.isObsolete = !credentials.Manifests.GetNewest().VerifyStatement(operator, statement, s.certificate.Signatures[operator-1])
	}
	return s.isObsolete
}

func hasEntry(log disk.Log, index, term uint64) bool {
	actualTerm, err := readBaseTerm(log, &peerproto.CheckpointOffer{BaseIndex: index})
	return err == nil && actualTerm == term
}

// ReleaseRetained removes the retained checkpoint if every other operator has applied appliedIndex, and so can replay the log.
func (s *Source) ReleaseRetained(appliedIndex uint64) {
	if s.retained != nil && appliedIndex >= s.retained.offer.BaseIndex {
		s.removeRetained()
	}
}

func (s *Source) removeRetained() {
	s.environment.StartTask(s.retained.stored.Remove)
	s.retained.deadline, s.retained, s.certificate = 0, nil, nil
}

// HandleCertificate takes the checkpoint that a replica has retained. It is used only if no three operators sign a new one.
func (f *Fetcher) HandleCertificate(from cluster.NodeID, certificate *peerproto.CheckpointCertificate) {
	//guard:require I8 TestRetainedCheckpointNeedsThreeSignaturesAndANewerIndex only=Index
	if f.RetainedAfter != 0 && certificate.Offer.Index > f.RetainedAfter {
		f.certificates[from.Operator()-1] = receivedCertificate{from, certificate}
	}
}

type receivedCertificate struct {
	from cluster.NodeID
	*peerproto.CheckpointCertificate
}

// startRetainedDownload reports whether a replica has offered a certificate with three valid signatures. It prefers the newest,
// which the leader's log is likeliest to follow. After a failure it takes any, because that source may send false chunks.
func (f *Fetcher) startRetainedDownload(now time.Duration) bool {
	received := slices.DeleteFunc(slices.Clone(f.certificates[:]), func(r receivedCertificate) bool { return r.from == 0 })
	slices.SortStableFunc(received, func(a, b receivedCertificate) int { return cmp.Compare(b.Offer.Index, a.Offer.Index) })
	if f.OmitsLog && len(received) > 0 {
		start := f.choice % uint64(len(received))
		received = slices.Concat(received[start:], received[:start])
	}
	for _, certificate := range received {
		clear(f.offers[:])
		for operator := range certificate.Signers.All() {
			offer := certificate.Offer
			offer.IsSigned, offer.Signature = true, certificate.Signatures[operator-1]
			if signed := f.addOffer(now, cluster.NewNodeID(operator, 1), &offer); signed != nil {
				sources := []cluster.NodeID{certificate.from}
				f.spoolHeader(signed, sources)
				f.startDownload(now, &offer, sources)
				return true
			}
		}
	}
	return false
}
