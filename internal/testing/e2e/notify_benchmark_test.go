package e2e

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/notify"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
)

// BenchmarkWebhookDelay sends b.N payments at 3,000 a second, skewed over 1,200 businesses. One in 20 is refused
// or needs approval. The delay runs from its scheduled arrival to its webhook. Every tenth endpoint answers 503.
func BenchmarkWebhookDelay(b *testing.B) {
	const businessCount, paymentsPerSecond = 1200, 3000
	f, readerKey := startFixture(b, devcluster.Options{}), client.GenerateKey()
	businesses, wallets := make([]string, businessCount), make([]*client.Wallet, businessCount)
	var creations errgroup.Group
	creations.SetLimit(32)
	for i := range businesses {
		creations.Go(func() error {
			businesses[i] = fmt.Sprint("customer-", i)
			wallets[i] = f.createBusiness(businesses[i])
			policy := must(f.admin.GetBusiness(f.Context(), businesses[i]))
			policy.Version, policy.Readers = 2, []api.Key{readerKey.Public()}
			_, err := f.admin.PutBusiness(f.Context(), businesses[i], *policy)
			return err
		})
	}
	f.check(creations.Wait())
	isLive := func(business string) bool { return business[len(business)-1] != '9' }
	var arrivals sync.Map
	delays := make(chan time.Duration, 1<<20)
	f.configureNotify(readerKey, businesses, func(_ string, message *notify.Message) bool {
		if payment := message.Data.Payment; payment != nil {
			if arrival, found := arrivals.LoadAndDelete(payment.RequestID); found {
				delays <- time.Since(arrival.(time.Time))
			}
		}
		return isLive(message.Data.Business)
	})
	kill := f.startNotify()
	var payments sync.WaitGroup
	zipf, startedAt, expectedCount := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 1, businessCount-1), time.Now().Add(5*time.Second), 0
	for number := 0; b.Loop(); number++ {
		index, amount, arrival := zipf.Uint64(), api.Dollar, startedAt.Add(time.Duration(number)*time.Second/paymentsPerSecond)
		if number%20 == 0 {
			if amount = api.Amount(101+number%40*30) * api.Dollar; isLive(businesses[index]) {
				arrivals.Store(fmt.Sprint(number), arrival)
				expectedCount++
			}
		}
		time.Sleep(time.Until(arrival))
		payments.Go(func() {
			if _, err := wallets[index].StartPayment(f.Context(), fmt.Sprint(number), newIntent(amount), builder); err != nil && amount == api.Dollar {
				b.Error(err)
			}
		})
	}
	payments.Wait()
	f.waitUntil("all webhooks have arrived", func() bool { return len(delays) == expectedCount })
	sorted := make([]time.Duration, expectedCount)
	for i := range sorted {
		sorted[i] = <-delays
	}
	slices.Sort(sorted)
	for unit, percentile := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
		b.ReportMetric(float64(sorted[(expectedCount-1)*percentile/100].Milliseconds()), unit)
	}
	b.ReportMetric((kill().UserTime() + kill().SystemTime()).Seconds(), "notify-cpu-s")
}
