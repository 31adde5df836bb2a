package coordinator

import (
	"github.com/cuvane/cuvane/internal/lib/hashtable"
	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

// A proposalTable holds submissions under the signatures of their requests. The zero value is empty.
type proposalTable struct {
	hashtable.Table[*SubmittedRequest]
	// latest is the submission that was inserted last, or nil if that has been removed.
	latest *SubmittedRequest
}

func hashSignature(signature *[64]byte) hashtable.Hash { return hashtable.HashKey(*signature) }

// get returns nil if no submission has signature.
func (t *proposalTable) get(signature *[64]byte) *SubmittedRequest {
	return t.Get(hashSignature(signature), func(s *SubmittedRequest) bool { return s.Request.Signature == *signature })
}

// insert requires a submission whose signature the table does not hold.
func (t *proposalTable) insert(submission *SubmittedRequest) {
	submission.signatureHash = hashSignature(&submission.Request.Signature)
	t.Insert(submission.signatureHash, submission)
	if t.latest != nil {
		t.latest.nextProposed = submission
	}
	t.latest = submission
}

// remove also prefetches the next two submissions, because the ledger applies commands in the order of insert.
func (t *proposalTable) remove(submission *SubmittedRequest) {
	t.Remove(submission.signatureHash, func(other *SubmittedRequest) bool { return other == submission })
	if t.latest == submission {
		t.latest = nil
	}
	if next := submission.nextProposed; next != nil {
		submission.nextProposed = nil
		t.Prefetch(next.signatureHash)
		prefetch.Value(next.Request)
		prefetch.Value(next.nextProposed)
	}
}
