package state

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/policy"
	"github.com/cuvane/cuvane/internal/core/policy/denylist"
)

// SaveSuspension buffers a write of b.Suspension.
func (s *Store) SaveSuspension(b *Business) {
	s.SetShared(s.MakeBusinessKey(prefixSuspension, b.Number), append(record.AppendSuspension(nil, &b.Suspension), b.Suspension.Revision[:]...))
}

func (b *Business) readSuspension(d *codec.Decoder) {
	b.Suspension = *record.ReadSuspension(d)
	d.ReadFixed(b.Suspension.Revision[:])
}

func (s *Store) makeDeniedPageKey(index int) []byte {
	return append(s.MakeKey(prefixDeniedPayees), byte(index))
}

// LoadDeniedPayees sets s.DeniedPayees and s.DeniedRevision.
func (s *Store) LoadDeniedPayees() {
	if !s.Decode(s.MakeKey(prefixDeniedPayees), func(d *codec.Decoder) { d.ReadFixed(s.DeniedRevision[:]) }) {
		s.DeniedPayees = denylist.NewIndex(denylist.New(nil), s.Chains[api.ChainSolana])
		return
	}
	list, err := denylist.Load(func(index int) []byte {
		page, _ := s.Get(s.makeDeniedPageKey(index))
		return page
	})
	if err != nil {
		s.Fail(err)
		return
	}
	s.DeniedPayees = denylist.NewIndex(list, s.Chains[api.ChainSolana])
}

// SetDeniedPayees puts next in force, and buffers the writes of the pages that differ.
func (s *Store) SetDeniedPayees(next *denylist.Index, revision api.Hash) {
	for index := range denylist.PageCount {
		switch page := next.List.GetPage(index); page {
		case s.DeniedPayees.List.GetPage(index):
		case "":
			s.Delete(s.makeDeniedPageKey(index))
		default:
			s.SetShared(s.makeDeniedPageKey(index), []byte(page))
		}
	}
	s.Set(s.MakeKey(prefixDeniedPayees), revision[:])
	s.DeniedPayees, s.DeniedRevision = next, revision
}

// DescribeDeniedPayees returns the list without its addresses.
func (e *Environment) DescribeDeniedPayees(meta *record.Metadata) *api.DeniedPayees {
	return &api.DeniedPayees{
		Revision: e.DeniedRevision, Count: e.DeniedPayees.List.Len(), Hash: e.DeniedPayees.Hash, UnconfirmedRecovery: meta.Fields.GetUint(record.TagUnconfirmedRecovery),
	}
}

// CheckRestrictions returns a refusal if the platform has suspended b, or has denied intent's payee. account is the
// payee's token account, or zero if the caller has not derived it. A list may name that account instead of its owner.
func (e *Environment) CheckRestrictions(b *Business, w *Wallet, intent *api.Intent, account chain.Account) *policy.Refusal {
	//guard:reject I5 ledger.TestSuspensionStopsOnlyPayments
	if b.Suspension.IsSuspended {
		return &policy.Refusal{Code: api.ReasonBusinessSuspended}
	}
	if e.DeniedPayees.List.Len() == 0 {
		return nil
	}
	isDenied := e.DeniedPayees.Contains(intent.Payee)
	if !isDenied && w.ChainID == api.ChainSolana {
		if account == (chain.Account{}) {
			account = w.MakeTransfer(intent).Destination
		}
		//guard:effect I5 ledger.TestDeniedTokenAccountDeniesItsOwner
		isDenied = e.DeniedPayees.List.Contains(api.Address{Chain: api.ChainSolana, Bytes: account})
	}
	//guard:reject I5 ledger.TestDeniedPayeeGetsOnlyWithdrawals
	if isDenied {
		return &policy.Refusal{Code: api.ReasonPayeeDenied}
	}
	return nil
}
