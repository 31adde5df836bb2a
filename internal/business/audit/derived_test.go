package audit

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

func TestVerifyDerivesThePolicyOfARevokedAgent(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	rotation := api.AgentRotation{OldKey: must(f.admin.GetWallet(ctx, business, walletID)).Policy.Agents[0], Wallets: []string{walletID}}
	_ = f.admin.RotateAgent(ctx, business, rotation)
	must(0, f.secondAdmin.RotateAgent(ctx, business, rotation))
	f.export(ctx)
	for _, key := range []api.Key{rotation.OldKey, f.admin.PublicKey()} {
		records := f.decodeRecords()
		event := must(record.DecodeEvent(records[len(records)-1]))
		event.Change.RevokedAgent = &key
		records[len(records)-1] = event.Encode()
		if _, err := f.verify(f.signExport(records)); (err == nil) != (key == rotation.OldKey) {
			t.Errorf("with revoked agent %s of a rotation of %s, the error is %v", key, rotation.OldKey, err)
		}
	}
}
