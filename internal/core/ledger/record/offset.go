package record

import (
	"crypto/sha256"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// A Counter identifies the totals of an api.Offset within its wallet and business.
type Counter struct {
	Kind api.OffsetCounter
	// Payee has only the chain of the fee, unless Kind is api.CounterWallet.
	Payee api.Address
	Agent api.Key
	Group string
}

// NewCounter returns the counter of an offset of line.
func NewCounter(line *api.LostPayment, offset *api.Offset) Counter {
	counter := Counter{Kind: offset.Counter, Payee: api.Address{Chain: line.Payee.Chain}, Group: offset.Group}
	if offset.Counter == api.CounterWallet {
		counter.Payee = line.Payee
	} else if offset.Counter.IsAgent() {
		counter.Agent = line.Agent
	}
	return counter
}

// GetOffsetCost returns the amount and the fee of offset.
func GetOffsetCost(offset *api.Offset) Cost { return Cost{uint64(offset.Amount), offset.Fee} }

// An Offset is a cost that one counter has had since Time.
type Offset struct {
	Counter
	Cost
	Time int64
	// WalletVersion and HasPayeeTotal are like those of Charge.
	WalletVersion uint64
	HasPayeeTotal bool
	// IsSealed says that this log has sealed the payment, so that no list lowers the offset.
	IsSealed bool
}

// ListedRequest is what the lists of rule.Offsets have left of one request ID.
type ListedRequest struct {
	// Offsets is ordered by Time.
	Offsets []Offset
	// TransactionIDs has those of the latest list's lines.
	TransactionIDs []api.TransactionID
}

// Append appends the stored form of r.
func (r *ListedRequest) Append(data []byte) []byte {
	data = codec.AppendUvarints(data, uint64(len(r.TransactionIDs)))
	for _, id := range r.TransactionIDs {
		data = codec.AppendBytes(data, id)
	}
	for _, o := range r.Offsets {
		data = codec.AppendBytes(codec.AppendAddress(appendCounterKind(data, o.Kind), o.Payee), o.Group)
		data = codec.AppendUvarints(codec.AppendBool(codec.AppendBool(data, o.HasPayeeTotal), o.IsSealed), o.Amount, o.Fee, uint64(o.Time))
		if o.Kind.IsAgent() {
			data = codec.AppendUvarints(append(data, o.Agent[:]...), o.WalletVersion)
		}
	}
	return data
}

// Read sets an empty r to what Append wrote.
func (r *ListedRequest) Read(d *codec.Decoder) {
	for range d.ReadCount(1) {
		r.TransactionIDs = append(r.TransactionIDs, slices.Clone(d.ReadAliasedBytes()))
	}
	for d.Len() > 0 {
		o := Offset{
			Counter: Counter{Kind: readCounterKind(d), Payee: d.ReadAddress(), Group: d.ReadString()}, HasPayeeTotal: d.ReadBool(), IsSealed: d.ReadBool(),
			Cost: Cost{d.ReadUvarint(), d.ReadUvarint()}, Time: int64(d.ReadUvarint()),
		}
		if o.Kind.IsAgent() {
			d.ReadFixed(o.Agent[:])
			o.WalletVersion = d.ReadUvarint()
		}
		r.Offsets = append(r.Offsets, o)
	}
}

func appendCounterKind(data []byte, kind api.OffsetCounter) []byte {
	return append(data, byte(slices.Index(api.OffsetCounters[:], kind)))
}

func readCounterKind(d *codec.Decoder) api.OffsetCounter {
	index := int(d.ReadUint8())
	if index >= len(api.OffsetCounters) {
		d.Fail("an offset has an unknown counter")
		return ""
	}
	return api.OffsetCounters[index]
}

// AppendLine appends the stored form of p.
func AppendLine(data []byte, p *api.LostPayment) []byte {
	data = codec.AppendAddress(codec.AppendBytes(codec.AppendBytes(data, p.Wallet), p.RequestID), p.Payee)
	data = codec.AppendBytes(codec.AppendUvarints(data, uint64(p.Amount), p.Fee), p.TransactionID)
	if data = append(append(appendFlags(data, p.IsDropped, p.UsesOffsets(), p.GetPayeeClass()), p.PayloadHash[:]...), p.Agent[:]...); !p.UsesOffsets() {
		return data
	}
	data = codec.AppendBool(codec.AppendBool(data, p.CountsForSuccessors != nil), p.CountsForSuccessors != nil && *p.CountsForSuccessors)
	data = codec.AppendUvarints(codec.AppendBool(data, p.Groups != nil), uint64(len(p.Groups)))
	for _, name := range p.Groups {
		data = codec.AppendBytes(data, name)
	}
	data = codec.AppendUvarints(codec.AppendBool(data, p.Offsets != nil), uint64(len(p.Offsets)))
	for _, offset := range p.Offsets {
		data = codec.AppendUvarints(codec.AppendBytes(appendCounterKind(data, offset.Counter), offset.Group), uint64(offset.Amount), offset.Fee)
	}
	return data
}

// ReadLine inverts AppendLine.
func ReadLine(d *codec.Decoder) api.LostPayment {
	p := api.LostPayment{
		Wallet: d.ReadString(), RequestID: d.ReadString(), Payee: d.ReadAddress(),
		Amount: api.Amount(d.ReadUvarint()), Fee: d.ReadUvarint(), TransactionID: d.ReadBytes(),
	}
	isDropped, usesOffsets, class := readFlags(d)
	if p.IsDropped = isDropped; class > api.PayeeUnlisted {
		d.Fail("a lost payment has unknown flags")
	} else if class != api.PayeeUnstated {
		p.IsUnlistedPayee = new(class == api.PayeeUnlisted)
	}
	d.ReadFixed(p.PayloadHash[:])
	if d.ReadFixed(p.Agent[:]); !usesOffsets {
		return p
	}
	if isStated, value := d.ReadBool(), d.ReadBool(); isStated {
		p.CountsForSuccessors = &value
	}
	p.Groups = readOptionalList(d, d.ReadString)
	p.Offsets = readOptionalList(d, func() api.Offset {
		return api.Offset{Counter: readCounterKind(d), Group: d.ReadString(), Amount: api.Amount(d.ReadUvarint()), Fee: d.ReadUvarint()}
	})
	return p
}

// readOptionalList distinguishes an empty list from a nil one.
func readOptionalList[T any](d *codec.Decoder, readItem func() T) (items []T) {
	if d.ReadBool() {
		items = []T{}
	}
	for range d.ReadCount(1) {
		items = append(items, readItem())
	}
	return items
}

// ExtendUnreconciledHash returns api.Budget.UnreconciledHash after line, given its value before.
func ExtendUnreconciledHash(previous api.Hash, line *api.LostPayment) api.Hash {
	return sha256.Sum256(AppendLine(append([]byte("cuvane-unreconciled-v1\n"), previous[:]...), line))
}
