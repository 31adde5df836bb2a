package ledger

import (
	"crypto/ed25519"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestUnparsedRequestIsOnlyRejected(t *testing.T) {
	f := newFixture(t)
	for expected, caller := range map[string]actor{"forbidden": agent1, "unavailable": admin1} {
		request := must(logformat.NewUnparsedRequest(api.Hash(f.store.ClusterID), "PUT", businessPath, caller.key, f.now, [64]byte{}, nil))
		outcome, done, err := f.Precheck(request, f.now)
		f.check(err)
		f.expect(outcome, expected)
		expectEqual(t, "done", done, true)
		expectEqual(t, "need to log the rejection", outcome.IsProvisional, expected == "forbidden")
	}
}

func TestOversizedCreationInTheLog(t *testing.T) {
	f := newFixture(t)
	call := logformat.SignedCall{
		Kind: logformat.CreateWallets, Target: businessPath + "/wallets", Key: admin1.key, Timestamp: f.now,
		Body: must(api.Encode(newCreation(newBenchmarkPolicy(api.MaxItemsPerCreation/10), listIDs("x", 10)...))),
	}
	call.Signature = [64]byte(ed25519.Sign(admin1.private, api.AppendSigningText(nil, api.Hash(f.store.ClusterID), "POST", call.Target, call.Timestamp, call.Body)))
	request := must(call.ParseAt(logformat.EntryVersion1))
	f.expect(Outcome{Problem: f.checkChange(request).Problem}, "invalid_request") // the verdict under version 1
	f.apply(f.AppendRequest(nil, request))
	f.expect(f.outcomes[request.Signature], "no outcome")
}
