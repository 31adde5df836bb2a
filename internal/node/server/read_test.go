package server_test

import (
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
)

func TestInvalidRecordedSignatureIsNeverReturned(t *testing.T) {
	f := newFixture(t, 1)
	f.pay(200, "valid", api.Dollar)
	f.CorruptRecords()
	const path = walletPath + "/payments/invalid"
	for _, result := range []answer{
		f.pay(422, "invalid", api.Dollar), f.expect(200, agent, "GET", path, nil), f.expect(200, admin, "DELETE", path, nil),
	} {
		if !strings.Contains(result.body, `"status":"failed"`) || strings.Contains(result.body, `"signature"`) {
			t.Errorf("body = %s, expected a failed payment without a signature", result.body)
		}
	}
	for _, list := range []string{walletPath + "/payments", businessPath + "/events"} {
		if body := f.expect(200, approver, "GET", list, nil, `"status":"failed"`, `"status":"signed"`).body; strings.Count(body, `"signature"`) != 1 {
			t.Errorf("%s: body = %s, expected only the valid signature", list, body)
		}
	}
	for status, requestID := range map[string]string{"signed": `"valid"`, "failed": `"invalid"`, "failed&request_id=invalid": `"invalid"`} {
		for _, prefix := range []string{businessPath, walletPath} {
			if body := f.expect(200, approver, "GET", prefix+"/payments?status="+status, nil, requestID).body; strings.Count(body, `"request_id"`) != 1 {
				t.Errorf("status %s: body = %s, expected only %s", status, body, requestID)
			}
		}
	}
	f.expect(200, agent, "GET", walletPath+"/payments/valid", nil, `"status":"signed"`)
	f.expect(200, agent, "GET", walletPath, nil, `"signed":"2.000000"`)
}

func TestListWithoutARoleCausesNoFlush(t *testing.T) {
	f := newFixture(t, 0)
	for _, path := range []string{businessPath + "/events", walletPath + "/payments", "/v1/businesses/missing/wallets"} {
		f.expect(403, unauthorized, "GET", path, nil)
	}
	var dirtyCount int
	if f.UseLedger(func(l *ledger.Ledger) { dirtyCount = l.GetDirtyCount() }); dirtyCount == 0 {
		t.Error("the ledger has no unflushed changes, expected some")
	}
}
