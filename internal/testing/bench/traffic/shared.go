package traffic

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/bench/loadclient"
)

// deriveSharedKey returns the same key in all parts of a run. It is as secret as the platform key.
func (g *Generator) deriveSharedKey(name string) loadclient.Key {
	mac := hmac.New(sha256.New, g.PlatformKey.DerivePrivateKey().Seed())
	mac.Write([]byte(name))
	return loadclient.NewKey([32]byte(mac.Sum(nil)))
}

// SharedBudget is one part's account of a business that several parts share.
type SharedBudget struct {
	Business string `json:"business"`
	// Signed is the business's total when the part ended. Other parts may still have been running.
	Signed api.Amount `json:"signed"`
	// WalletsSigned is the total of the part's own wallets, each of which its history checks.
	WalletsSigned api.Amount `json:"wallets_signed"`
	// HasRolledOver says that a UTC day ended during the part, so that the totals are not comparable.
	HasRolledOver bool `json:"rolled_over,omitzero"`
}

// ListSharedBudgets returns the budgets of the shared businesses, as Resolve read them.
func (g *Generator) ListSharedBudgets() (budgets []SharedBudget) {
	for i, description := range g.Population.Businesses {
		if b := &g.businesses[i]; description.IsShared {
			firstDay := g.baseTime.Add(g.ClockOffset).UTC().Format(time.DateOnly)
			budget := SharedBudget{Business: b.name, Signed: b.finalBudget.Signed, HasRolledOver: b.finalBudget.Day != firstDay}
			for offset := range description.WalletCount {
				budget.WalletsSigned += g.wallets[description.FirstWallet+offset].finalSigned
			}
			budgets = append(budgets, budget)
		}
	}
	return budgets
}

// CheckSharedBudgets takes the budgets of all parts. The part that ended last must have read the total of
// all their wallets.
func CheckSharedBudgets(budgets []SharedBudget) (violations []string) {
	totals := map[string]SharedBudget{}
	for _, part := range budgets {
		total := totals[part.Business]
		totals[part.Business] = SharedBudget{
			Signed: max(total.Signed, part.Signed), WalletsSigned: total.WalletsSigned + part.WalletsSigned, HasRolledOver: total.HasRolledOver || part.HasRolledOver,
		}
	}
	for name, total := range totals {
		if total.Signed != total.WalletsSigned && !total.HasRolledOver {
			violations = append(violations, fmt.Sprintf("P2: business %s ends with %s signed, but its wallets have %s", name, total.Signed, total.WalletsSigned))
		}
	}
	slices.Sort(violations)
	return violations
}
