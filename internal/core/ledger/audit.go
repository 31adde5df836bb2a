package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// auditHeadBudget lets CheckAuditHead hash about 250,000 payments, in the unit of pageBudget.
const auditHeadBudget = 40 * pageBudget

func (b *business) getAuditHead() api.AuditHead {
	return api.AuditHead{Count: b.eventCount, Hash: b.eventHead}
}

// GetAuditHead returns the head of a business's history, or the zero value if the business does not
// exist. It checks no role.
func (l *Ledger) GetAuditHead(businessID string) api.AuditHead {
	if b := l.loadBusiness(businessID); b != nil {
		return b.getAuditHead()
	}
	return api.AuditHead{}
}

// scanStoredEvents visits the stored events with a sequence above after, while the budget lasts.
func (r *Lister) scanStoredEvents(b *business, after uint64, visit func(stored []byte) bool) {
	r.scan(r.makeBusinessKey(prefixEvent, b.number), binary.BigEndian.AppendUint64(nil, after+1), false, func(_, value []byte) bool {
		r.spend(scanCost, len(value))
		return visit(value) && r.budget > 0
	})
}

// ListAuditRecords lists for admins the stored events with a sequence above after, oldest first.
func (r *Lister) ListAuditRecords(after uint64, limit int) (*api.AuditPage, error) {
	b, _, err := r.startPage(roleAdmin, "")
	if err != nil {
		return nil, err
	}
	page := &api.AuditPage{Head: b.getAuditHead()}
	r.scanStoredEvents(b, after, func(stored []byte) bool {
		page.Records = append(page.Records, bytes.Clone(stored))
		return len(page.Records) < limit
	})
	return page, r.err
}

// CheckAuditHead tells admins whether the business's history starts with the events of head.
//
// Only the latest head is stored. But extending the given hash by the later events reaches that head
// only if the hash is right, so the cost depends on the age of head and not on the length of history.
func (r *Lister) CheckAuditHead(head api.AuditHead) error {
	b, _, err := r.startPage(roleAdmin, "")
	if err != nil {
		return err
	}
	if head.Count > b.eventCount {
		return api.NewProblem(api.ProblemUnavailable, "count is %d, but this replica has %d events", head.Count, b.eventCount)
	}
	extended := head
	r.budget = auditHeadBudget
	r.scanStoredEvents(b, head.Count, func(stored []byte) bool {
		extended = api.AuditHead{Count: extended.Count + 1, Hash: ExtendEventChain(extended.Hash, stored)}
		return true
	})
	switch {
	case r.err != nil:
		return r.err
	case extended.Count < b.eventCount:
		return api.NewProblem(api.ProblemVersionConflict, "count %d is too far behind the current %d: use a newer head", head.Count, b.eventCount)
	case extended.Hash != b.eventHead:
		return api.NewProblem(api.ProblemVersionConflict, "hash %s is not this replica's after %d events", head.Hash, head.Count)
	}
	return nil
}

// A RecordReader describes one business's stored payments without a ledger.
type RecordReader struct {
	environment environment
	business    business
}

// NewRecordReader returns a RecordReader. chains is as in Config.
func NewRecordReader(manifest *cluster.Manifest, chains map[api.Chain]chain.Chain, businessID string) *RecordReader {
	return &RecordReader{environment{manifest, manifest.ComputeClusterID(), manifest.LocateShard(businessID), chains}, business{id: businessID}}
}

// DescribePayment returns a payment of the wallet with the given address, as the API shows it.
func (r *RecordReader) DescribePayment(record *PaymentRecord, address api.Address) (*api.Payment, error) {
	w := &wallet{walletRecord: walletRecord{chainID: address.Chain, chain: r.environment.chains[address.Chain], address: address}}
	if w.chain == nil || record.Intent.Payee.Chain != address.Chain {
		return nil, fmt.Errorf("payee %s is not on the chain of wallet address %s", record.Intent.Payee, address)
	}
	s := &store{environment: r.environment}
	payment := s.restorePayment(&r.business, w, record)
	if s.err != nil {
		return nil, s.err
	}
	return payment.Describe(), nil
}

// VerifyPayment is [RecordVerifier.Verify] for the wallet with the given address. It is safe for concurrent use.
func (r *RecordReader) VerifyPayment(payment *api.Payment, address api.Address) (_ *api.Payment, isValid bool) {
	return (&RecordVerifier{r.environment.chains[address.Chain], address}).Verify(payment)
}
