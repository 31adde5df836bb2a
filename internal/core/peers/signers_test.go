package peers

import (
	"math/rand/v2"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

func TestBansLimitTheSignersOfEachLeader(t *testing.T) {
	type bans = map[cluster.Operator]cluster.Operator
	for name, test := range map[string]struct {
		available cluster.OperatorSet
		bans      bans
		// expected holds the signers under operators 1 and 5. The lowest bit is operator 1.
		expected [2]cluster.OperatorSet
	}{
		"two available":               {0b10001, nil, [2]cluster.OperatorSet{0, 0}},
		"banned by two":               {0b11111, bans{2: 1, 3: 1}, [2]cluster.OperatorSet{0b11001, 0b11111}},
		"banned by two, one down":     {0b10111, bans{2: 1, 3: 1}, [2]cluster.OperatorSet{0, 0b10110}},
		"banned by three":             {0b11111, bans{2: 1, 3: 1, 4: 1}, [2]cluster.OperatorSet{0, 0b11110}},
		"banned by itself":            {0b11111, bans{1: 1}, [2]cluster.OperatorSet{0b11110, 0b11110}},
		"banned by one of two others": {0b10011, bans{2: 1}, [2]cluster.OperatorSet{0, 0}},
	} {
		set := SignerSet{Available: test.available}
		for operator, banned := range test.bans {
			set.AddBans(operator, cluster.NewOperatorSet(banned))
		}
		if got := [2]cluster.OperatorSet{set.FindSigners(1), set.FindSigners(5)}; got != test.expected {
			t.Errorf("%s: the signers are %05b, expected %05b", name, got, test.expected)
		}
	}
}

func TestTwoOperatorsCannotExcludeAnotherLeader(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	honest := cluster.NewOperatorSet(1, 3, 5)
	for range 1000 {
		set := SignerSet{Available: honest | cluster.OperatorSet(random.Uint32())&cluster.AllOperators}
		set.AddBans(2, cluster.OperatorSet(random.Uint32()))
		set.AddBans(4, cluster.OperatorSet(random.Uint32()))
		for leader := range honest.All() {
			if set.FindSigners(leader)&honest != honest {
				t.Fatalf("%+v leaves leader %d the signers %05b", set, leader, set.FindSigners(leader))
			}
		}
	}
}
