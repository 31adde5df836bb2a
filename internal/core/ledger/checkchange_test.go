package ledger

import (
	"math"
	"runtime"
	"testing"

	"github.com/cuvane/cuvane/api"
)

// Admission charges an edit by its body, so a small one must not encode and hash the stored policy.
func TestSmallEditOfTheCurrentVersionEncodesNoLargePolicy(t *testing.T) {
	f, payees := newFixture(t), listDistinctPayees(9000)
	business, wallet := *must(f.GetBusiness(admin1.key, "acme", f.now)), f.getWallet("w").Policy
	business.Version++
	wallet.Version++
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Payees = payees }), "ok")
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.PayeeLists = map[string][]api.Address{"all": payees} }), "ok")
	for path, document := range map[string]any{"": business, "/wallets/w/policy": wallet} {
		request, minAllocatedBytes := f.sign(admin1, "PUT", path, document), uint64(math.MaxUint64)
		for range 10 { // The minimum excludes the allocations of other goroutines.
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			problem := f.checkChange(request).Problem
			runtime.ReadMemStats(&after)
			minAllocatedBytes = min(minAllocatedBytes, after.TotalAlloc-before.TotalAlloc)
			if problem == nil || problem.Code != api.ProblemVersionConflict {
				t.Fatalf("path %q: problem = %v, expected %s", path, problem, api.ProblemVersionConflict)
			}
		}
		if minAllocatedBytes > api.MaxPaymentBodySize {
			t.Errorf("path %q: the check allocated %d bytes, expected at most %d", path, minAllocatedBytes, api.MaxPaymentBodySize)
		}
	}
}
