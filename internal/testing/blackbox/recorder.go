package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	probeInterval        = 100 * time.Millisecond
	finalReadyTimeout    = 30 * time.Second
	setupConcurrency     = 16
	finalReadConcurrency = 256
)

// A recorder runs one plan. It creates its own businesses, so its record can be checked without those of other recorders.
type recorder struct {
	*client
	walletsByChain map[string][]*walletState // The wallets of the streams, the busiest first.

	mutex      sync.Mutex
	businesses []*businessState // Guarded by mutex. It includes those that operations created.
}

// recordRun creates the plan's wallets, sends its traffic from run.Start on, and then reads everything back.
func recordRun(clusterFile string, run header, output io.Writer) error {
	connection, err := newClient(clusterFile, run, output)
	if err != nil {
		return err
	}
	r := &recorder{client: connection, walletsByChain: map[string][]*walletState{}}
	ctx, stopProbes := context.WithCancel(context.Background())
	var probes sync.WaitGroup
	probes.Go(func() { r.probeNodes(ctx, &probes) })

	var statuses []nodeStatus
	if err = r.createPlanWallets(); err == nil {
		var running sync.WaitGroup
		for index := range r.Plan.Traffic {
			running.Go(func() { r.runStream(index, &running) })
		}
		running.Wait()
		statuses = r.readFinalStatuses()
		r.unwritten.Wait()
		err = r.readFinalState()
	}
	stopProbes()
	probes.Wait()
	r.unwritten.Wait()
	r.output.writeLine(recordLine{Statuses: statuses})
	return errors.Join(err, r.output.buffer.Flush())
}

// createPlanWallets distributes the wallets over the businesses. Every fourth business has an admin quorum of two.
func (r *recorder) createPlanWallets() error {
	walletsByBusiness := make([][]*walletState, r.Plan.BusinessCount)
	for chain, walletCount := range r.Plan.WalletCounts {
		for index := range walletCount {
			w := newWalletState(fmt.Sprintf("%s-%d", chain, index), chain, &r.Plan)
			r.walletsByChain[chain] = append(r.walletsByChain[chain], w)
			businessIndex := index % r.Plan.BusinessCount
			walletsByBusiness[businessIndex] = append(walletsByBusiness[businessIndex], w)
		}
	}
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(setupConcurrency)
	for index, wallets := range walletsByBusiness {
		if len(wallets) == 0 || ctx.Err() != nil {
			break
		}
		adminCount := 1
		if index%4 == 1 {
			adminCount = 2
		}
		business := newBusinessState(fmt.Sprintf("check-%d-%d", r.Seed, index), adminCount, wallets)
		group.Go(func() error { return r.newTask().createBusiness(business) })
	}
	return group.Wait()
}

// runStream starts each operation at its arrival time, however many earlier ones are still running.
func (r *recorder) runStream(streamIndex int, running *sync.WaitGroup) {
	entry := r.Plan.Traffic[streamIndex]
	wallets := r.walletsByChain[entry.Chain]
	random := rand.New(rand.NewPCG(r.Seed, uint64(streamIndex)))
	arrival := time.Duration(entry.StartsAt) * time.Second
	for index := 0; ; index++ {
		arrival += time.Duration(random.ExpFloat64() / entry.Rate * float64(time.Second))
		if arrival.Seconds() >= float64(r.Schedule.Seconds) {
			return
		}
		time.Sleep(arrival - r.getTime())
		rank := drawLogUniform(random, 1, int64(len(wallets))+1) // This approximates Zipf's law with exponent 1.
		t := &task{
			recorder: r, id: fmt.Sprintf("%s-%d-%d", entry.Operation, streamIndex, index), scheduled: arrival,
			wallet: wallets[rank-1], random: rand.New(rand.NewPCG(random.Uint64(), random.Uint64())),
		}
		running.Go(func() { operations[entry.Operation](t) })
	}
}

// drawLogUniform returns a number from low up to, but not including, high.
func drawLogUniform(random *rand.Rand, low, high int64) int64 {
	return min(high-1, int64(float64(low)*math.Pow(float64(high)/float64(low), random.Float64())))
}

// probeNodes records the readiness of each node and refreshes the shards' leaders, until ctx ends.
func (r *recorder) probeNodes(ctx context.Context, running *sync.WaitGroup) {
	for ; ctx.Err() == nil; time.Sleep(probeInterval) {
		for index := range r.Nodes {
			running.Go(func() {
				result := probe{Node: index, Start: r.getTime()}
				result.Ready = r.getPublic(r.probeClient, index, "/readyz", &struct{}{}) == nil
				r.output.writeLine(recordLine{Probe: &result})
			})
		}
		running.Go(func() {
			var info clusterInfo
			if r.Plan.RouteToLeader && r.getPublic(r.probeClient, rand.IntN(len(r.Nodes)), "/v1/cluster", &info) == nil {
				r.routing.Store(&info)
			}
		})
	}
}

// readFinalStatuses returns each node's status once it is ready, or after finalReadyTimeout.
func (r *recorder) readFinalStatuses() []nodeStatus {
	statuses := make([]nodeStatus, len(r.Nodes))
	deadline := r.getTime() + finalReadyTimeout
	var running sync.WaitGroup
	for index := range statuses {
		running.Go(func() {
			for ; !statuses[index].Ready && r.getTime() < deadline; time.Sleep(probeInterval) {
				_ = r.getPublic(r.probeClient, index, "/v1/status", &statuses[index]) // An unreachable node is not ready.
			}
			var info clusterInfo
			if r.getPublic(&http.Client{Transport: r.transport, Timeout: attemptTimeout}, index, "/v1/cluster", &info) != nil {
				statuses[index].Ready = false
			}
			statuses[index].Successors = info.Successors
		})
	}
	running.Wait()
	return statuses
}

// readFinalState reads every business, wallet, payment and event. It stops at the first read that times out.
func (r *recorder) readFinalState() error {
	time.Sleep(time.Duration(r.Schedule.Seconds)*time.Second - r.getTime())
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(finalReadConcurrency)
	for _, b := range r.businesses {
		reads := []call{b.newCall(getBusiness), b.newCall(getBudget)}
		for _, w := range b.wallets {
			reads = append(reads, w.newCall(getWallet))
			for _, sent := range w.payments {
				reads = append(reads, w.newPaymentCall(getPayment, sent.id))
			}
		}
		for _, request := range reads {
			if ctx.Err() != nil {
				return group.Wait()
			}
			group.Go(func() error {
				if !r.newTask().sendCall(b.admins[0], request).isAnswer() {
					return fmt.Errorf("a final read of business %s got no answer in %v", b.businessID, callTimeout)
				}
				return nil
			})
		}
		group.Go(func() error { return r.readEvents(b) })
	}
	return group.Wait()
}

func (r *recorder) readEvents(b *businessState) error {
	request := b.newCall(getEvents)
	for cursor := "0"; ; {
		request.Query = "include=pending_changes&limit=1000&after=" + cursor
		var page eventPage
		if err := json.Unmarshal(r.newTask().sendCall(b.admins[0], request).Body, &page); err != nil {
			return fmt.Errorf("read the events of business %s: %w", b.businessID, err)
		}
		if page.NextCursor == cursor || page.NextCursor == "" {
			return nil
		}
		cursor = page.NextCursor
	}
}
