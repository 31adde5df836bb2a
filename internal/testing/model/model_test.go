package model

import (
	"flag"
	"hash/maphash"
	"runtime/debug"
	"slices"
	"testing"
)

var isDeep = flag.Bool("deep", false, "also search the scenarios that take minutes and gigabytes")

func skipAboveTier(t *testing.T, required tier) {
	if required == tierDeep && !*isDeep {
		t.Skip("the scenario needs -deep")
	}
	if required == tierDefault && (testing.Short() || isRaceEnabled()) {
		t.Skip("the scenario is too large for -short, and for -race, which can find nothing in a search on one goroutine")
	}
}

func isRaceEnabled() bool {
	info, isKnown := debug.ReadBuildInfo()
	return isKnown && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func TestRulesKeepAllProperties(t *testing.T) {
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) {
			skipAboveTier(t, s.tier)
			result := searchStates(newProtocol(s.scenario), allProperties)
			requireNoViolation(t, result)
			for _, c := range s.commands {
				if isReached, expected := result.actions[commandNames[c]], !slices.Contains(impossibleCommands[s.name], c); isReached != expected {
					t.Errorf("the search commits %q: %t, expected %t", commandNames[c], isReached, expected)
				}
			}
		})
	}
}

func TestOneMaskOpensOneSignature(t *testing.T) {
	requireNoViolation(t, searchStates(maskSystem{seed: maphash.MakeSeed()}, allProperties))
}

func requireNoViolation(t *testing.T, result searchResult) {
	t.Helper()
	if t.Logf("%d states", result.stateCount); result.violations != 0 {
		t.Fatalf("violates %q after %q", result.violations, result.trace)
	}
}
