package policyfile

import (
	"fmt"
	"regexp"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// A payout file has the token's address in each row. USDC that is sent there is lost.

// tokenHeaderWord applies to normalizeWords' result.
var tokenHeaderWord = regexp.MustCompile(`\b(token|contract|mint|asset|currency)(s|address)?\b`)

var usdcAddresses = []api.Address{
	evm.New(cluster.NewDefaultBaseSettings()).GetUSDCAddress(), evm.New(cluster.NewSepoliaBaseSettings()).GetUSDCAddress(),
	solana.NewForNetwork(cluster.SolanaMainnet).GetUSDCAddress(), solana.NewForNetwork(cluster.SolanaDevnet).GetUSDCAddress(),
}

func isTokenHeader(cell string) bool {
	return tokenHeaderWord.MatchString(normalizeWords(caseBoundary.ReplaceAllString(cell, "$1 $2")))
}

// getHeader returns "" if a column of addresses has no header.
func (t *table) getHeader(column int) string {
	if headerIndex := t.findHeader(column); headerIndex >= 0 {
		return t.rows[headerIndex].getCell(column)
	}
	return ""
}

func (t *table) isTokenColumn(column int) bool { return isTokenHeader(t.getHeader(column)) }

func checkNoUSDCAddress(payees []api.Address) error {
	for _, payee := range payees {
		if slices.Contains(usdcAddresses, payee) {
			return fmt.Errorf("%s is the USDC token's contract, and no payee: delete it, or name the column of the payees", payee)
		}
	}
	return nil
}
