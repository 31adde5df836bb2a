package sim

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
)

// Leaders use both direct and ordinary rounds, so the tests run in two passes. The second one switches direct rounds off.

var roundsFlag = flag.String("rounds", "", `"direct" or "ordinary" runs only that pass. The default is both, or the first with -short and -race`)

var (
	// isOrdinaryPass is constant while any test runs.
	isOrdinaryPass bool
	// ordinaryTests holds the names of the callers of requireOrdinaryRounds.
	ordinaryTests sync.Map
)

func TestMain(m *testing.M) {
	flag.Parse()
	if *roundsFlag != "" && *roundsFlag != "direct" && *roundsFlag != "ordinary" {
		fmt.Fprintf(os.Stderr, "-rounds is %q, expected direct or ordinary\n", *roundsFlag)
		os.Exit(2)
	}
	isOrdinaryPass = *roundsFlag == "ordinary"
	code := m.Run()
	if code == 0 && *roundsFlag == "" && !isRaceBuild && !testing.Short() {
		isOrdinaryPass = true
		if code = m.Run(); code != 0 {
			fmt.Println("The failures above are those of -rounds ordinary.")
		}
	}
	os.Exit(code)
}

// requireOrdinaryRounds is for a top-level test whose script needs the messages or the entries of an ordinary round. It runs
// once, with direct rounds off.
func requireOrdinaryRounds(t *testing.T) {
	if ordinaryTests.Store(t.Name(), true); isOrdinaryPass && *roundsFlag == "" {
		t.Skip("the first pass has run it without direct rounds")
	}
}

// requireDirectRounds skips t in the second pass.
func requireDirectRounds(t *testing.T) {
	if isOrdinaryPass {
		t.Skip("direct rounds are off")
	}
}

func disablesDirectRounds(t *testing.T) bool {
	name, _, _ := strings.Cut(t.Name(), "/")
	_, isOrdinaryTest := ordinaryTests.Load(name)
	return isOrdinaryPass || isOrdinaryTest
}
