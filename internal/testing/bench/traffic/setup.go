package traffic

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/bench/loadclient"
	"github.com/cuvane/cuvane/internal/testing/history"
)

const (
	setupWorkerCount = 64
	setupTimeout     = 2 * time.Minute
	// maxCreationsPerBusiness keeps a population of few businesses within their shares of admission.
	maxCreationsPerBusiness = 4
	// maxWalletsPerCall and maxPayeesPerCall keep a creation short and its body far below the limit.
	maxWalletsPerCall = 256
	maxPayeesPerCall  = 40_000
	sharedListName    = "shared"
	// maxFeeValue is the greatest fee of a generated payment, at the prices of the default fee caps.
	maxFeeValue = api.Dollar / 50
)

// SetUp creates the population's businesses and wallets.
func (g *Generator) SetUp(ctx context.Context) error {
	g.businesses = make([]business, len(g.Population.Businesses))
	g.wallets = make([]wallet, len(g.Population.Wallets))
	err := g.runTasks(ctx, "creating businesses", len(g.businesses), len(g.businesses), setupWorkerCount,
		func(ctx context.Context, index int) (int, error) { return 1, g.createBusiness(ctx, index) })
	if err != nil {
		return err
	}

	type batch struct{ start, end int }
	var batches []batch
	batchSize := min(maxWalletsPerCall, maxPayeesPerCall/g.workload.PayeesPerWallet)
	for _, b := range g.Population.Businesses {
		for start, end := b.FirstWallet, b.FirstWallet+b.WalletCount; start < end; start += batchSize {
			batches = append(batches, batch{start, min(start+batchSize, end)})
		}
	}
	// In order, all workers would wait on the shard of one large business.
	mathrand.Shuffle(len(batches), func(i, j int) { batches[i], batches[j] = batches[j], batches[i] })
	workerCount := min(setupWorkerCount, maxCreationsPerBusiness*len(g.businesses))
	err = g.runTasks(ctx, "creating wallets", len(g.wallets), len(batches), workerCount, func(ctx context.Context, index int) (int, error) {
		return batches[index].end - batches[index].start, g.createWallets(ctx, batches[index].start, batches[index].end)
	})
	if err != nil {
		return err
	}

	for i := range g.businesses {
		g.History.AddBusiness(g.businesses[i].name, g.businesses[i].firstPolicy)
	}
	for i := range g.wallets {
		w := &g.wallets[i]
		g.History.AddWallet(history.BusinessID(g.Population.Wallets[i].Business), w.name, w.address, w.firstPolicy)
	}
	return g.openSDKWallets(ctx)
}

func generateKey() loadclient.Key {
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // It never returns an error.
	return loadclient.NewKey(seed)
}

func (b *business) getPath() string { return "/v1/businesses/" + b.name }

// newAdminCall returns a call that the business's admin signs.
func (b *business) newAdminCall(method, target string) loadclient.Call {
	return loadclient.Call{Method: method, Target: target, Key: &b.admin, Shard: b.shard, Sender: b.index, Timeout: callTimeout}
}

func (g *Generator) createBusiness(ctx context.Context, index int) error {
	number, rules := g.Population.Businesses[index].Number, g.workload.Rules
	b := &g.businesses[index]
	b.index, b.name = index, "business-"+strconv.Itoa(number+1)+g.BusinessSuffix
	b.shard, b.admin, b.approver = g.Client.LocateShard(b.name), generateKey(), generateKey()
	if g.Population.Businesses[index].IsShared { // Each part sends the same creation, and all but one are retries.
		b.admin, b.approver = g.deriveSharedKey(b.name+"/admin"), g.deriveSharedKey(b.name+"/approver")
	}
	b.firstPolicy = &api.BusinessPolicy{
		Version: 1, Admins: []api.Key{b.admin.Public}, Approvers: []api.Key{b.approver.Public}, DailyCap: rules.BusinessDailyCap,
	}
	if rules.SharedPayees > 0 {
		var payees []api.Address
		for _, chain := range g.workload.ListChains() {
			payees = append(payees, g.deriveAddresses(chain, domainSharedPayee, number, rules.SharedPayees)...)
		}
		b.firstPolicy.PayeeLists = map[string][]api.Address{sharedListName: payees}
	}
	call := b.newAdminCall(http.MethodPut, b.getPath())
	call.Key = g.PlatformKey
	return g.callJSON(ctx, call, b.firstPolicy, new(api.BusinessPolicy))
}

// createWallets creates the wallets at the indexes from start to end, which belong to one business.
func (g *Generator) createWallets(ctx context.Context, start, end int) error {
	owner := &g.businesses[g.Population.Wallets[start].Business]
	var request api.CreateWalletsRequest
	for index := start; index < end; index++ {
		w, description := &g.wallets[index], g.Population.Wallets[index]
		w.name = "agent-" + strconv.Itoa(description.Number+1)
		if description.HotNumber > 0 {
			w.name = "hot-" + strconv.Itoa(description.HotNumber)
		}
		w.business, w.path, w.agent = owner, owner.getPath()+"/wallets/"+w.name, generateKey()
		w.firstPolicy = g.buildWalletPolicy(index)
		request.Wallets = append(request.Wallets, api.NewWallet{ID: w.name, Chain: g.Population.GetChain(index), Policy: *w.firstPolicy})
	}
	var response struct {
		Wallets []struct {
			ID      string      `json:"id"`
			Address api.Address `json:"address"`
		} `json:"wallets"`
	}
	call := owner.newAdminCall(http.MethodPost, owner.getPath()+"/wallets")
	call.Timeout, call.IsSlow = setupTimeout, true
	if err := g.callJSON(ctx, call, request, &response); err != nil {
		return err
	}
	for i := range end - start {
		w, chain := &g.wallets[start+i], request.Wallets[i].Chain
		if i >= len(response.Wallets) || response.Wallets[i].ID != w.name || response.Wallets[i].Address.Chain != chain {
			return fmt.Errorf("POST %s: wallets[%d] of the response is not wallet %q on %s", call.Target, i, w.name, chain)
		}
		w.address = response.Wallets[i].Address
		w.deriveTokenAccounts()
	}
	return nil
}

func (g *Generator) buildWalletPolicy(index int) *api.WalletPolicy {
	rules := g.workload.Rules
	policy := &api.WalletPolicy{
		Version:           1,
		Agents:            []api.Key{g.wallets[index].agent.Public},
		Payees:            g.deriveAddresses(g.Population.GetChain(index), domainWalletPayee, g.Population.Wallets[index].Number, g.workload.PayeesPerWallet),
		PerPaymentLimit:   g.workload.PerPaymentLimit,
		DailyCap:          g.Population.GetDailyCap(index),
		PayeeDailyCap:     rules.PayeeDailyCap,
		MonthlyCap:        rules.MonthlyCap,
		Rolling24HourCap:  rules.Rolling24HourCap,
		PaymentsPerMinute: rules.PaymentsPerMinute,
		UnlistedPayees:    rules.UnlistedPayees,
	}
	if rules.AgentLimits != nil {
		policy.AgentLimits = map[api.Key]api.AgentLimits{policy.Agents[0]: *rules.AgentLimits}
	}
	if g.Population.GetAmountRange(index).GetQuantile(0.5) < maxFeeValue {
		// The default fee caps would refuse payments that cost more in fees than they move.
		policy.DailyFeeCapLamports, policy.DailyFeeCapWei = new(uint64(math.MaxUint64)), new(uint64(math.MaxUint64))
	}
	if g.workload.Mix.NeedsApproval > 0 {
		policy.Approvals = []api.ApprovalTier{{Above: g.Population.GetApprovalThreshold(index), Required: 1}}
	}
	if rules.SharedPayees > 0 {
		policy.PayeeLists = []string{sharedListName}
	}
	return policy
}
