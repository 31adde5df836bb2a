package ledger

// FreezeSizeQuery has the number of addresses, names and keys in the policy that a freeze by Caller may store again, as an
// int. It is zero if the ledger would reject Caller or the target.
type FreezeSizeQuery Target

func (q FreezeSizeQuery) execute(l *Ledger, _ int64) (any, error) { //nolint:unparam // Query fixes the results.
	isAllowed := l.CheckChangeSender(q.Caller, q.Business) == nil
	b := l.store.LoadBusiness(q.Business)
	if !isAllowed || b == nil || b.Policy == nil {
		return 0, nil
	}
	if q.Wallet == "" {
		size := len(b.Policy.People) + len(b.Policy.PayeeNames) + len(b.Policy.Groups)
		for _, list := range b.Policy.PayeeLists {
			size += len(list)
		}
		return size, nil
	}
	if w := l.store.LoadWallet(b, q.Wallet); w != nil && w.Policy != nil {
		return len(w.Policy.Payees) + len(w.Policy.Agents), nil
	}
	return 0, nil
}
