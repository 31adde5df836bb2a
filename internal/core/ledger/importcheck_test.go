package ledger_test

import (
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/internal/business/audit"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/inspect"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// The tests of package ledger cannot import package audit, which imports it.
func init() { ledger.VerifyImport = verifyWithFakeSignatures }

func verifyWithFakeSignatures(environment state.Environment, reader disk.Reader) error {
	newVisitor := audit.NewStateVisitor(environment)
	return inspect.VisitState(environment, reader, new(errgroup.Group), func(businessID string, _ uint64) inspect.BusinessVisitor {
		return newVisitor(businessID, math.MaxUint64)
	})
}
