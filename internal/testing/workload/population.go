package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/cuvane/cuvane/api"
)

// Part selects the share of a workload that one machine runs: number Number, from 1, of Count.
type Part struct {
	Number, Count int
	// RunID is empty, or the same for all parts of a run. It lets them share a large business.
	RunID string
}

// Whole is the part that holds the entire workload.
var Whole = Part{Number: 1, Count: 1}

const maxPartCount = 1000

// ParsePart parses the form "K/N".
func ParsePart(text string) (Part, error) {
	numberText, countText, _ := strings.Cut(text, "/")
	number, numberError := strconv.Atoi(numberText)
	count, countError := strconv.Atoi(countText)
	if numberError != nil || countError != nil || number < 1 || number > count || count > maxPartCount {
		return Part{}, fmt.Errorf("part is %.80q, expected K/N with 1 <= K <= N <= %d", text, maxPartCount)
	}
	return Part{Number: number, Count: count}, nil
}

// Population is the businesses and wallets of one part of a workload.
type Population struct {
	Workload   *Workload
	Businesses []Business
	// Wallets are grouped by business, in the order of Businesses.
	Wallets []Wallet
	// HotWallets holds the indexes in Wallets of this part's hot wallets.
	HotWallets []int
	part       Part
	// cumulativeShares[i] is the share of the workload's background traffic that goes to Wallets[:i+1].
	cumulativeShares []float64
}

// Business is one business, which owns Wallets[FirstWallet:][:WalletCount] of its Population.
type Business struct {
	// Number is unique in the whole workload.
	Number                   int
	FirstWallet, WalletCount int
	// IsShared says that other parts may have wallets of the business too.
	IsShared bool
}

// Wallet is one wallet.
type Wallet struct {
	// Number is unique in the whole workload.
	Number int
	// Business is an index in Population.Businesses.
	Business int
	// HotNumber counts the workload's hot wallets from 1, and is 0 for any other wallet.
	HotNumber int
}

// NewPopulation expands a valid workload. Businesses are assigned to parts so that each part has
// about the same traffic, and all parts together have exactly the workload's distribution.
func NewPopulation(w *Workload, part Part) *Population {
	shares := computeZipfShares(w.Wallets, w.WalletZipf)
	rand.New(rand.NewPCG(uint64(w.Seed), 0)).Shuffle(len(shares), func(i, j int) { shares[i], shares[j] = shares[j], shares[i] })
	shares = append(shares, make([]float64, len(w.HotWallets))...)

	var meanRate float64
	for _, phase := range w.Phases {
		meanRate += phase.Rate * float64(phase.Seconds) / w.GetDuration().Seconds()
	}
	units := listUnits(w, part, shares, meanRate)

	p := &Population{Workload: w, part: part}
	var cumulativeShare float64
	for i, partNumber := range balanceParts(units, part.Count) {
		if partNumber != part.Number {
			continue
		}
		business := units[i].Business
		if count := len(p.Businesses); count == 0 || p.Businesses[count-1].Number != business.Number {
			p.Businesses = append(p.Businesses, Business{Number: business.Number, FirstWallet: len(p.Wallets), IsShared: business.IsShared})
		}
		p.Businesses[len(p.Businesses)-1].WalletCount += business.WalletCount
		for number := business.FirstWallet; number < business.FirstWallet+business.WalletCount; number++ {
			if number >= w.Wallets {
				p.HotWallets = append(p.HotWallets, len(p.Wallets))
			}
			p.Wallets = append(p.Wallets, Wallet{Number: number, Business: len(p.Businesses) - 1, HotNumber: max(number-w.Wallets+1, 0)})
			cumulativeShare += shares[number]
			p.cumulativeShares = append(p.cumulativeShares, cumulativeShare)
		}
	}
	return p
}

// A unit is a range of one business's wallets that goes to one part.
type unit struct {
	Business
	rate float64
}

// listUnits returns a unit for each business, or for each wallet of a shared business. A business is
// shared if it has more than half of one part's traffic.
func listUnits(w *Workload, part Part, shares []float64, meanRate float64) (units []unit) {
	// No part could check a cap or a policy that other parts use or edit.
	mayShare := part.RunID != "" && part.Count > 1 && w.Rules.BusinessDailyCap == nil && !slices.ContainsFunc(w.EditKinds, EditKind.ChangesBusiness)
	for i, business := range layOutBusinesses(w) {
		walletShares := shares[business.FirstWallet:][:business.WalletCount]
		var businessShare float64
		for _, share := range walletShares {
			businessShare += share
		}
		switch {
		case i >= w.Businesses:
			units = append(units, unit{business, w.HotWallets[i-w.Businesses].Rate})
		case mayShare && businessShare > 0.5/float64(part.Count):
			for offset, share := range walletShares {
				units = append(units, unit{Business{Number: i, FirstWallet: business.FirstWallet + offset, WalletCount: 1, IsShared: true}, share * meanRate})
			}
		default:
			units = append(units, unit{business, businessShare * meanRate})
		}
	}
	return units
}

func computeZipfShares(count int, exponent float64) []float64 {
	shares := make([]float64, count)
	var total float64
	for i := range shares {
		shares[i] = math.Pow(float64(i+1), -exponent)
		total += shares[i]
	}
	for i := range shares {
		shares[i] /= total
	}
	return shares
}

// layOutBusinesses gives each business one wallet and its Zipf share of the rest, and appends one
// business for each hot wallet.
func layOutBusinesses(w *Workload) []Business {
	businesses := make([]Business, 0, w.Businesses+len(w.HotWallets))
	var cumulativeShare float64
	start := 0
	for i, share := range computeZipfShares(w.Businesses, w.BusinessSizeZipf) {
		cumulativeShare += share
		end := i + 1 + int(math.Round(cumulativeShare*float64(w.Wallets-w.Businesses)))
		businesses = append(businesses, Business{Number: i, FirstWallet: start, WalletCount: end - start})
		start = end
	}
	for i := range w.HotWallets {
		businesses = append(businesses, Business{Number: w.Businesses + i, FirstWallet: w.Wallets + i, WalletCount: 1})
	}
	return businesses
}

// balanceParts returns a part number for each unit, by giving the highest remaining rate to the
// least loaded part.
func balanceParts(units []unit, partCount int) []int {
	order := make([]int, len(units))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(units[b].rate, units[a].rate) })
	partNumbers, loads := make([]int, len(units)), make([]float64, partCount)
	for _, i := range order {
		lightest := slices.Index(loads, slices.Min(loads))
		partNumbers[i] = lightest + 1
		loads[lightest] += units[i].rate
	}
	return partNumbers
}

// getBackgroundShare returns this part's share of the background traffic.
func (p *Population) getBackgroundShare() float64 {
	if len(p.cumulativeShares) == 0 {
		return 0
	}
	return p.cumulativeShares[len(p.cumulativeShares)-1]
}

// GetInitialRates returns this part's payments per second in the first phase.
func (p *Population) GetInitialRates() (backgroundRate, hotRate float64) {
	for _, wallet := range p.HotWallets {
		hotRate += p.getHotWallet(wallet).Rate
	}
	return p.Workload.Phases[0].Rate * p.getBackgroundShare(), hotRate
}

// GetPeakBackgroundRate returns this part's background payments per second in the fastest phase.
func (p *Population) GetPeakBackgroundRate() (rate float64) {
	for _, phase := range p.Workload.Phases {
		rate = max(rate, phase.Rate*p.getBackgroundShare())
	}
	return rate
}

// ComputeLargestBusinessRate returns this part's highest background rate of one business in the first phase.
func (p *Population) ComputeLargestBusinessRate() float64 {
	var largestShare, previousEnd float64
	for _, business := range p.Businesses {
		end := p.cumulativeShares[business.FirstWallet+business.WalletCount-1]
		largestShare, previousEnd = max(largestShare, end-previousEnd), end
	}
	return p.Workload.Phases[0].Rate * largestShare
}

// drawWallet returns the index of a wallet, in proportion to its background traffic.
func (p *Population) drawWallet(random *rand.Rand) int {
	index, _ := slices.BinarySearch(p.cumulativeShares, (1-random.Float64())*p.getBackgroundShare())
	return index
}

// getHotWallet returns the zero value for a wallet that is not hot.
func (p *Population) getHotWallet(wallet int) HotWallet {
	if number := p.Wallets[wallet].HotNumber; number > 0 {
		return p.Workload.HotWallets[number-1]
	}
	return HotWallet{}
}

// GetChain returns the chain of the wallet at an index. It is the same in every part, and leaves the schedule alone.
func (p *Population) GetChain(wallet int) api.Chain {
	if rand.New(rand.NewPCG(uint64(p.Wallets[wallet].Number), uint64(p.Workload.Seed))).Float64() < p.Workload.BaseShare {
		return api.ChainBase
	}
	return p.Workload.Chain
}

// GetDailyCap returns the daily cap of the wallet at an index.
func (p *Population) GetDailyCap(wallet int) api.Amount {
	return *cmp.Or(p.getHotWallet(wallet).DailyCap, &p.Workload.DailyCap)
}

// GetAmountRange returns the range of standard amounts of the wallet at an index.
func (p *Population) GetAmountRange(wallet int) AmountRange {
	return *cmp.Or(p.getHotWallet(wallet).Amount, &p.Workload.Amount)
}

// GetApprovalThreshold returns the amount above which a wallet's payments need approval. It is the top
// of the standard range, so that payments with approval barely change when a wallet reaches its cap.
func (p *Population) GetApprovalThreshold(wallet int) api.Amount {
	return min(p.GetAmountRange(wallet).Max, p.Workload.PerPaymentLimit-1)
}
