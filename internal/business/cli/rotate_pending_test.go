package cli_test

import (
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestEachPendingRotationHasItsOwnLine(t *testing.T) {
	runCommand, _, _ := startProxiedBusiness(t)
	var ids []string
	for number := range api.MaxWalletsPerRequest + 1 {
		ids = append(ids, fmt.Sprint("team-", number))
	}
	runCommand(0, "key generate second")
	runCommand(0, "business create joint --admin admin --admin second --admin-quorum 2")
	const create = "wallet create --business joint --agent agent --per-payment-limit 5 --daily-cap 10"
	runCommand(4, create, ids...)
	runCommand(0, create+" --key second", ids...)
	expectMatch(t, runCommand(4, "agent revoke agent --business joint --yes"), `change sign \w+\n.*change sign \w+\n`)
}
