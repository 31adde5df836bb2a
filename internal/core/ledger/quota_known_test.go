package ledger

import (
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestRevocationBeyondTheQuotaStoresNoWholePolicy(t *testing.T) {
	f := newFixture(t)
	f.mirror = nil // The test charges the primary instead of sending that many bytes.
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Payees = listDistinctPayees(1000) }), "ok")
	b := f.loadBusiness("acme")
	f.addChangeBytes(b, nil, 2*MaxChangeBytesPerDay)
	f.addChangeBytes(b, makeReserveOwner(admin1.key, urgencyRemoval), UrgentChangeBytes)
	f.expect(f.call(admin1, "POST", "/agent-rotations", api.AgentRotation{OldKey: agent2.key, Wallets: []string{"w"}}), "ok")
	var violation error
	b = f.loadBusiness("acme")
	if _, size := f.loadEvent(b, b.eventCount); size > recordOverhead {
		violation = fmt.Errorf("the event of the derived policy has %d bytes", size)
	}
	knownbug.ExpectFailure(t, violation)
}
