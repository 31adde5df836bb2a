package server_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/node/server/servertest"
)

func TestLaggingReplicaAttestsNothingForARemovedAdmin(t *testing.T) {
	f := newFixture(t, 1)
	manifest := must(cluster.ParseManifest(decode[api.Cluster](f.expect(200, nil, "GET", "/v1/cluster", nil)).Manifest))
	lagging := must(ledger.Open(ledger.Config{
		Manifest: manifest, State: memorydisk.New().State(), Observer: ledger.NoObserver{}, CacheBudget: state.NewCacheBudget(1 << 20),
	}))
	f.WrapSubmit(func(submit servertest.SubmitFunc) servertest.SubmitFunc {
		return func(ctx context.Context, request *logformat.Request) (ledger.Outcome, error) {
			if request.BusinessPolicy.Version == 1 {
				must(0, lagging.Apply(1, logformat.EncodeEntry(request.Timestamp, logformat.AppendRequest(nil, request))))
			}
			return submit(ctx, request)
		}
	})
	const path = "/v1/businesses/other"
	f.expect(200, f.PlatformKey, "PUT", path, newBusinessPolicy(1))
	f.expect(200, admin, "PUT", path, api.BusinessPolicy{Version: 2, Admins: listPublicKeys(admin)})
	head := lagging.GetAuditHead("other")
	f.entry.OwnReplica.Store(lagging)
	target := fmt.Sprintf("%s/audit/attestation?count=%d&hash=%s", path, head.Count, head.Hash)
	f.expect(200, admin, "GET", target, nil, `"operator":2`)
	f.expect(403, secondAdmin, "GET", target, nil)
}
