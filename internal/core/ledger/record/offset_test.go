package record

import (
	"reflect"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

func FuzzLine(f *testing.F) {
	payee := api.Address{Chain: api.ChainSolana}
	for _, line := range []api.LostPayment{
		{Payee: payee}, {Payee: payee, Offsets: []api.Offset{}}, {Payee: payee, Groups: []string{}, CountsForSuccessors: new(false)},
		{Payee: payee, Groups: []string{"a"}, CountsForSuccessors: new(true), Offsets: []api.Offset{{Counter: api.CounterGroup, Group: "a", Amount: 1, Fee: 2}}},
	} {
		line.TransactionID = make([]byte, 32)
		d := codec.NewDecoder(AppendLine(nil, &line))
		if decoded := ReadLine(&d); d.Finish() != nil || !reflect.DeepEqual(decoded, line) {
			f.Errorf("ReadLine = %+v, expected %+v", decoded, line)
		}
		f.Add(AppendLine(nil, &line))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		d := codec.NewDecoder(data)
		line := ReadLine(&d)
		if d.Finish() != nil {
			return
		}
		d = codec.NewDecoder(AppendLine(nil, &line))
		if decoded := ReadLine(&d); d.Finish() != nil || !reflect.DeepEqual(decoded, line) {
			t.Errorf("ReadLine = %+v, expected %+v", decoded, line)
		}
	})
}

func TestListedRequestRoundTrip(t *testing.T) {
	expected, decoded := ListedRequest{TransactionIDs: []api.TransactionID{make([]byte, 64)}}, ListedRequest{}
	line := api.LostPayment{Payee: api.Address{Chain: api.ChainBase, Bytes: [32]byte{1}}, Agent: api.Key{2}}
	for i, kind := range api.OffsetCounters {
		offset := Offset{Counter: NewCounter(&line, &api.Offset{Counter: kind, Group: "a"}), Cost: Cost{3, 4}, Time: 5, HasPayeeTotal: i == 0, IsSealed: i == 1}
		if kind.IsAgent() {
			offset.WalletVersion = 6
		}
		expected.Offsets = append(expected.Offsets, offset)
	}
	d := codec.NewDecoder(expected.Append(nil))
	if decoded.Read(&d); d.Finish() != nil || !reflect.DeepEqual(decoded, expected) {
		t.Errorf("Read gives %+v, expected %+v", decoded, expected)
	}
}
