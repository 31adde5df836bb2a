package server

import (
	"errors"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// FuzzTarget checks that the server routes a command to the IDs that the ledger will apply it to,
// and that a read's parameters yield exactly one reader or an error.
func FuzzTarget(f *testing.F) {
	for i := range routes {
		f.Add(routes[i].method, strings.NewReplacer("{", "%41", "}", "").Replace(routes[i].path)+"?limit=5&wait=1s")
	}
	f.Fuzz(func(t *testing.T, method, target string) {
		c := &call{method: method, target: target}
		isValid := c.resolve(&cluster.Manifest{ShardCount: 1}) == nil && c.routeIndex != unknownRoute
		request, err := logformat.ParseRequest(method, target, api.Key{}, 0, [64]byte{}, nil)
		if err == nil && (!isValid || request.Business != c.business || request.Wallet != c.wallet || request.RequestID != c.requestID) {
			t.Fatalf("the server reads %s %q as %+v, and the ledger as %+v", method, target, c, request)
		}
		if !isValid || c.getRoute().serve != nil {
			return
		}
		if prepare := c.getRoute().prepareRead; prepare != nil {
			if r, err := prepare(c, parseQuery(target)); err == nil && ((r.get == nil) == (r.list == nil) || r.wait < 0 || r.wait > api.MaxWait) {
				t.Fatalf("%s %q yields reader %+v", method, target, r)
			}
		} else if problem, _ := errors.AsType[*api.Problem](err); problem != nil && problem.Code == api.ProblemNotFound {
			t.Fatalf("the ledger does not know the command %s %q", method, target)
		}
	})
}
