package logformat

import (
	"reflect"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

func FuzzRecovery(f *testing.F) {
	seal := DroppedSeal{ID: api.Hash{1}, Business: "acme", Wallet: "w", RequestID: "order", Payee: api.Address{Chain: api.ChainBase}, Amount: 2, Fee: 3, PayloadHash: api.Hash{7}}
	f.Add(AppendRecovery(nil, &Recovery{Index: 4, LossTime: 5, HoldsSeals: true, CommittedSeals: []api.Hash{{6}}, DroppedSeals: []DroppedSeal{seal}})[1:])
	f.Fuzz(func(t *testing.T, data []byte) {
		d := codec.NewDecoder(data)
		expected := readRecovery(&d, false)
		if d.Finish() != nil {
			return
		}
		entry := EncodeEntry(0, AppendRecovery(nil, expected))
		if commands, err := new(CommandDecoder).DecodeCommands(entry); err != nil || !reflect.DeepEqual(commands, []Command{expected}) {
			t.Errorf("the commands are %+v with error %v, expected %+v", commands, err, expected)
		}
		entry[0] = byte(EntryVersion3)
		if _, err := new(CommandDecoder).DecodeCommands(entry); err == nil {
			t.Error("an entry of version 3 has the command")
		}
	})
}
