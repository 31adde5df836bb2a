package workload

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/cuvane/cuvane/api"
)

const minimalKeys = `"name": "test", "seed": 1, "businesses": 20, "wallets": 500, "phases": [{"seconds": 10, "rate": 2000}]`

// readWith reads the minimal workload with further keys.
func readWith(t *testing.T, keys string) *Workload {
	t.Helper()
	w, err := Read(strings.NewReader("{" + minimalKeys + "," + keys + "}"))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func listWorkloadFiles(t testing.TB) (files [][]byte) {
	paths, _ := filepath.Glob("../../../workloads/*.json")
	stressPaths, _ := filepath.Glob("../../../workloads/*/*.json")
	if paths = append(paths, stressPaths...); len(paths) == 0 {
		t.Fatal("found no workload files")
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, data)
	}
	return files
}

func TestShippedWorkloadsAreValid(t *testing.T) {
	const byteOrderMark = "\xef\xbb\xbf"
	for _, data := range listWorkloadFiles(t) {
		if _, err := Read(strings.NewReader(byteOrderMark + string(data))); err != nil {
			t.Errorf("%.40s: %v", data, err)
		}
	}
}

func TestErrorsNameTheKey(t *testing.T) {
	for keys, expected := range map[string]string{
		`"daily_cap": null`:                  `"/daily_cap": null is not a value`,
		`"daily_cap": 100`:                   `"/daily_cap" is invalid: JSON value must be string`,
		`"daily_cap": "1,000"`:               `"/daily_cap" is invalid: amount "1,000"`,
		`"dailycap": "1"`:                    `unknown key "/dailycap"`,
		`"seed": 2`:                          `duplicate`,
		`"payees_per_wallet": 1.5`:           `"/payees_per_wallet" is 1.5, expected an integer`,
		`"chain": "bitcoin"`:                 `chain "bitcoin"`,
		`"base_share": 2`:                    `base_share is 2`,
		`"base_share": 0.5, "chain": "base"`: `only one of them`,
		`"faults": [{"action": "steal_cpu", "nodes": [1]}]`:                            `faults[0].share is required`,
		`"faults": [{"action": "kill", "nodes": [1], "share": 0.5}]`:                   `only for that`,
		`"faults": [{"action": "steal_cpu", "nodes": [1], "share": 0.5}]`:              `faults[0].value_ms is required`,
		`"faults": [{"action": "steal_cpu", "nodes": [1], "share": 1, "value_ms": 5}]`: `faults[0].share is 1`,
		`"faults": [{"action": "drain", "nodes": [1]}]`:                                `needs nodes_per_operator above 1`,
		`"faults": [{"action": "replace", "nodes": [1, 2]}]`:                           `needs one node`,
		`"load": -1`: `load is -1`,
		`"targets": [{"figure": "speed", "at_most": 1}]`:                            `targets[0].figure is "speed"`,
		`"targets": [{"figure": "shed"}]`:                                           `either at_most or at_least`,
		`"targets": [{"figure": "shed", "at_most": 1, "times": "baseline"}]`:        `baseline_seconds is required`,
		`"targets": [{"figure": "shed", "at_most": 1, "seconds": [1, 900]}]`:        `targets[0].seconds is [1 900]`,
		`"targets": [{"figure": "replica_moves", "at_most": 1, "seconds": [0, 1]}]`: `takes no seconds`,
		`"wallet_zipf": -1`:                                                             `wallet_zipf is -1`,
		`"amount": {"min": "2", "max": "1"}`:                                            `amount.max is 1.000000`,
		`"mix": {"retry": 0.6, "conflict": 0.6}`:                                        `add up to 1.2`,
		`"hot_wallets": [{"rate": -3}]`:                                                 `hot_wallets[0].rate is -3`,
		`"edit_kinds": ["payee_list"]`:                                                  `needs rules.shared_payees`,
		`"network": {"round_trips_ms": [[1], [1]]}`:                                     `round_trips_ms has 2 elements`,
		`"network": {"round_trips_ms": [[1, 2]]}`:                                       `round_trips_ms[0] has 2 elements`,
		`"network": {"round_trips_ms": [[-1]]}`:                                         `round_trips_ms[0][0] is -1`,
		`"network": {"round_trips_ms": [[0, 1, 1, 1, 1], [2, 0, 1, 1, 1], [], [], []]}`: `round_trips_ms[1][0] is 2, expected the 1`,
		`"network": {"client_round_trips_ms": [1e9]}`:                                   `client_round_trips_ms[0] is 1e+09`,
		`"network": {"link_mbit_per_second": -5}`:                                       `link_mbit_per_second is -5`,
		`"faults": [{"action": "crash", "nodes": [1]}]`:                                 `faults[0].action is "crash"`,
		`"faults": [{"action": "kill", "nodes": [6]}]`:                                  `faults[0].nodes[0] is 6`,
		`"faults": [{"action": "delay", "nodes": [1]}]`:                                 `faults[0].value_ms is required`,
		`"faults": [{"at_seconds": 2, "action": "snapshot_disk", "nodes": [1]}, {"action": "restore_disk", "nodes": [1]}]`: `no earlier snapshot_disk`,
	} {
		if _, err := Read(strings.NewReader("{" + minimalKeys + "," + keys + "}")); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error = %v, expected one with %q", keys, err, expected)
		}
	}
	if _, err := Read(strings.NewReader(`{"name": "test"}`)); err == nil || !strings.Contains(err.Error(), `"seed" is required`) {
		t.Errorf("error = %v, expected a missing seed", err)
	}
}

func requireNear(t *testing.T, name string, count int, expected float64) {
	t.Helper()
	if math.Abs(float64(count)-expected) > 5*math.Sqrt(expected) {
		t.Errorf("%s = %d, expected about %.0f", name, count, expected)
	}
}

func TestScheduleFollowsTheWorkload(t *testing.T) {
	w := readWith(t, `"wallet_zipf": 0.9, "policy_edits_per_second": 50, "hot_wallets": [{"rate": 300, "amount": {"min": "2", "max": "8"}}],
		"mix": {"retry": 0.1, "over_limit": 0.05, "needs_approval": 0.02}`)
	population := NewPopulation(w, Whole)
	arrivals := slices.Collect(population.Schedule())
	if !slices.Equal(arrivals, slices.Collect(NewPopulation(w, Whole).Schedule())) {
		t.Fatal("two schedules of one workload differ")
	}
	kindCounts, walletCounts := map[Kind]int{}, make([]int, len(population.Wallets))
	var previous time.Duration
	var hotBelowMedianCount int
	for _, arrival := range arrivals {
		if arrival.Offset < previous || arrival.Offset > w.GetDuration() {
			t.Fatalf("offset %s follows %s", arrival.Offset, previous)
		}
		previous = arrival.Offset
		if kindCounts[arrival.Kind]++; arrival.Kind == KindEdit {
			continue
		}
		walletCounts[arrival.Wallet]++
		needsApproval, isOverLimit := arrival.Amount > population.GetApprovalThreshold(arrival.Wallet), arrival.Amount > w.PerPaymentLimit
		if isOverLimit != (arrival.Kind == KindOverLimit) || !isOverLimit && needsApproval != (arrival.Kind == KindNeedsApproval) {
			t.Fatalf("an arrival of kind %s has amount %s", arrival.Kind, arrival.Amount)
		}
		if arrival.Wallet == population.HotWallets[0] && arrival.Amount < 4_000_000 {
			hotBelowMedianCount++
		}
	}
	requireNear(t, "edits", kindCounts[KindEdit], 500)
	requireNear(t, "retries", kindCounts[KindRetry], 2300)
	requireNear(t, "standard payments", kindCounts[KindStandard], 23_000*0.83)
	requireNear(t, "payments of the hot wallet", walletCounts[population.HotWallets[0]], 3000)
	requireNear(t, "hot payments below the geometric mean", hotBelowMedianCount, 3000*0.93/2)
	const harmonicNumber = 9.188 // The sum of k^-0.9 for k from 1 to 500.
	requireNear(t, "payments of the busiest wallet", slices.Max(walletCounts[:w.Wallets]), 20_000/harmonicNumber)
}

func TestPartsAddUpToTheWhole(t *testing.T) {
	w := readWith(t, `"hot_wallets": [{"rate": 30}, {"rate": 5}]`)
	rapid.Check(t, func(t *rapid.T) {
		w.Businesses = rapid.IntRange(1, 50).Draw(t, "businesses")
		w.Wallets = rapid.IntRange(w.Businesses, 400).Draw(t, "wallets")
		w.BusinessSizeZipf, w.WalletZipf = rapid.Float64Range(0, 3).Draw(t, "size exponent"), rapid.Float64Range(0, 3).Draw(t, "traffic exponent")
		partCount := rapid.IntRange(1, 8).Draw(t, "parts")
		runID := rapid.SampledFrom([]string{"", "run"}).Draw(t, "run ID")
		walletNumbers, businessNumbers := map[int]bool{}, map[int]bool{}
		var rate float64
		var walletCount, businessCount int
		for number := 1; number <= partCount; number++ {
			population := NewPopulation(w, Part{number, partCount, runID})
			backgroundRate, hotRate := population.GetInitialRates()
			rate += backgroundRate + hotRate
			for _, business := range population.Businesses {
				if walletCount += business.WalletCount; !business.IsShared || !businessNumbers[business.Number] {
					businessCount++
				}
			}
			for _, wallet := range population.Wallets {
				walletNumbers[wallet.Number], businessNumbers[population.Businesses[wallet.Business].Number] = true, true
			}
		}
		if walletCount != w.Wallets+2 || len(walletNumbers) != walletCount || businessCount != w.Businesses+2 || len(businessNumbers) != businessCount {
			t.Fatalf("%d wallets (%d distinct) in %d businesses (%d distinct with wallets)", walletCount, len(walletNumbers), businessCount, len(businessNumbers))
		}
		if math.Abs(rate-2035) > 1e-6 {
			t.Fatalf("the parts' rates add up to %g, expected 2035", rate)
		}
	})
}

func TestPartsShareALargeBusinessUnlessItHasACap(t *testing.T) {
	w := readWith(t, `"hot_wallets": []`)
	w.Businesses, w.Wallets, w.WalletZipf = 1, 1000, 0.9
	for number := 1; number <= 4; number++ {
		if rate := NewPopulation(w, Part{number, 4, "run"}).ComputeLargestBusinessRate(); math.Abs(rate-500) > 5 {
			t.Errorf("part %d of 4 sends the business %g payments/s, expected 500", number, rate)
		}
	}
	w.Rules.BusinessDailyCap = &w.DailyCap
	if count := len(NewPopulation(w, Part{1, 4, "run"}).Wallets); count != w.Wallets {
		t.Errorf("part 1 has %d wallets of a business with a cap, expected all %d", count, w.Wallets)
	}
}

func TestRescaleKeepsProportions(t *testing.T) {
	w := readWith(t, `"faults": [{"at_seconds": 10, "action": "heal"}]`)
	w.Phases = append(w.Phases, Phase{Seconds: 30, Rate: 6000})
	if err := w.Rescale(100, 4); err != nil {
		t.Fatal(err)
	}
	if expected := []Phase{{1, 100}, {3, 300}}; !slices.Equal(w.Phases, expected) || w.Faults[0].AtSeconds != 1 {
		t.Errorf("phases = %v and fault time = %g, expected %v and 1", w.Phases, w.Faults[0].AtSeconds, expected)
	}
}

func TestParsePart(t *testing.T) {
	if part, err := ParsePart("2/3"); err != nil || part != (Part{Number: 2, Count: 3}) {
		t.Errorf("ParsePart(2/3) = %v, %v", part, err)
	}
	for _, text := range []string{"", "1", "0/3", "4/3", "1/2/3", "1/100000"} {
		if _, err := ParsePart(text); err == nil {
			t.Errorf("ParsePart(%q) succeeded", text)
		}
	}
}

// FuzzRead requires that whatever Read accepts expands into valid arrivals.
func FuzzRead(f *testing.F) {
	for _, data := range listWorkloadFiles(f) {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		w, err := Read(bytes.NewReader(data))
		if err != nil || w.Wallets > 50_000 {
			return
		}
		population, count := NewPopulation(w, Part{2, 2, "run"}), 0
		for arrival := range population.Schedule() {
			if arrival.Offset < 0 || arrival.Wallet >= len(population.Wallets) || arrival.Kind != KindEdit && arrival.Amount == 0 {
				t.Fatalf("invalid arrival %+v", arrival)
			}
			if count++; count == 100 {
				break
			}
		}
	})
}

func TestSyntaxErrorNamesItsLine(t *testing.T) {
	_, err := Read(strings.NewReader("{\n\"name\": \"a\",\n// comment\n\"seed\": 1}"))
	if err == nil || !strings.HasPrefix(err.Error(), "line 3: invalid JSON") {
		t.Errorf("error = %v, expected one for line 3", err)
	}
}

func TestRoundTripsByOperatorApplyToAllItsNodes(t *testing.T) {
	network := readWith(t, `"nodes_per_operator": 2, "network": {"client_round_trips_ms": [7],
		"round_trips_ms": [[1, 2, 3, 4, 5], [2, 6, 7, 8, 9], [3, 7, 10, 11, 12], [4, 8, 11, 13, 14], [5, 9, 12, 14, 15]]}`).Network
	actual := []time.Duration{network.GetRoundTrip(2, 5), network.GetRoundTrip(10, 7), network.GetRoundTrip(3, 8), network.GetClientRoundTrip(9)}
	if expected := []time.Duration{9e6, 9e6, 10e6, 7e6}; !slices.Equal(actual, expected) {
		t.Errorf("round trips = %v, expected %v", actual, expected)
	}
}

func TestBaseShareMovesWalletsAndKeepsTheSchedule(t *testing.T) {
	mixed, single := NewPopulation(readWith(t, `"base_share": 0.3`), Whole), NewPopulation(readWith(t, `"base_share": 0`), Whole)
	baseCount := 0
	for wallet := range mixed.Wallets {
		if mixed.GetChain(wallet) == api.ChainBase {
			baseCount++
		}
	}
	requireNear(t, "wallets on Base", baseCount, 0.3*float64(len(mixed.Wallets)))
	if !slices.Equal(slices.Collect(mixed.Schedule()), slices.Collect(single.Schedule())) {
		t.Error("base_share changes the schedule")
	}
}
