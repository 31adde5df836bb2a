package server_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/node/server"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

const otherBusinessPath = "/v1/businesses/other"

func newSingleCreation(id string, policy api.WalletPolicy) api.CreateWalletsRequest {
	return api.CreateWalletsRequest{Wallets: []api.NewWallet{{ID: id, Chain: api.ChainSolana, Policy: policy}}}
}

// newLargeRotation creates the wallets of a rotation that costs a business's whole share.
func newLargeRotation(f *fixture) api.AgentRotation {
	policy := newWalletPolicy(1)
	for i := range 900 {
		policy.Payees = append(policy.Payees, api.Address{Chain: api.ChainSolana, Bytes: [32]byte{9, byte(i), byte(i >> 8)}})
	}
	rotation := api.AgentRotation{OldKey: listPublicKeys(agent)[0], NewKey: &listPublicKeys(unauthorized)[0]}
	for i := range 16 {
		rotation.Wallets = append(rotation.Wallets, fmt.Sprint("large-", i))
		f.expect(200, admin, "POST", businessPath+"/wallets", newSingleCreation(rotation.Wallets[i], policy))
	}
	return rotation
}

func TestSmallRotationsRunConcurrently(t *testing.T) {
	f := newFixture(t, 0)
	const rotationCount = 20
	runningCount, resume := blockSubmissions(f, func(*logformat.Request) bool { return true })
	var calls sync.WaitGroup
	defer calls.Wait()
	defer resume()
	for i := range byte(rotationCount) {
		revocation := api.AgentRotation{OldKey: listPublicKeys(deriveKey(i))[0], Wallets: []string{"travel"}}
		calls.Go(func() { f.send(f.newRequest(admin, "POST", businessPath+"/agent-rotations", revocation)) })
	}
	waitUntil(t, "all rotations run", func() bool { return runningCount.Load() == rotationCount })
}

func TestRevocationPrecedesItsSendersWaitingRotations(t *testing.T) {
	f := newFixture(t, 0)
	const path = businessPath + "/agent-rotations"
	replacement, release := newLargeRotation(f), f.entry.Server.FillRotations()
	_, resume := blockSubmissions(f, func(request *logformat.Request) bool { return request.Rotation.NewKey != nil })
	var calls sync.WaitGroup
	calls.Go(func() { f.send(f.newRequest(admin, "POST", path, replacement)) })
	waitUntil(t, "the replacement waits", func() bool { return f.entry.Server.GetWaitingRotationCost() == server.RotationShare })
	calls.Go(func() {
		defer resume()
		f.expect(200, admin, "POST", path, api.AgentRotation{OldKey: replacement.OldKey, Wallets: []string{"travel"}})
	})
	waitUntil(t, "the revocation waits", func() bool { return f.entry.Server.GetWaitingRotationCost()%server.RotationShare == 1 })
	release()
	calls.Wait()
}

func TestBusinessRunsOneLargeRotationAtATime(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t, 0)
	f.expect(200, f.PlatformKey, "PUT", otherBusinessPath, newBusinessPolicy(1))
	f.expect(200, admin, "POST", otherBusinessPath+"/wallets", newSingleCreation("travel", newWalletPolicy(1)))
	const path = "/agent-rotations"
	rotation := api.AgentRotation{OldKey: listPublicKeys(agent)[0], Wallets: []string{"travel"}}
	largeRotation := newLargeRotation(f)
	runningCount, resume := blockSubmissions(f, func(request *logformat.Request) bool { return request.Key == listPublicKeys(secondAdmin)[0] })
	var calls sync.WaitGroup
	calls.Go(func() { f.send(f.newRequest(secondAdmin, "POST", businessPath+path, largeRotation)) })
	waitUntil(t, "the first rotation runs", func() bool { return runningCount.Load() == 1 })
	f.expect(429, admin, "POST", businessPath+path, rotation, "too many agent rotations")
	f.expect(403, agent, "POST", businessPath+path, rotation)
	f.expect(200, admin, "POST", walletPath+"/freeze", nil)
	f.expect(200, admin, "POST", otherBusinessPath+path, rotation)
	resume()
	calls.Wait()
	f.expect(200, admin, "POST", businessPath+path, rotation)
}

func TestBusinessHasBoundedUnfinishedCreations(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t, 0)
	f.expect(200, f.PlatformKey, "PUT", otherBusinessPath, newBusinessPolicy(1))
	runningCount, resume := blockSubmissions(f, func(request *logformat.Request) bool { return request.Key == listPublicKeys(secondAdmin)[0] })
	var calls sync.WaitGroup
	for i := range server.KeyBatchShare {
		calls.Go(func() {
			f.send(f.newRequest(secondAdmin, "POST", businessPath+"/wallets", newSingleCreation(fmt.Sprint("wallet-", i), newWalletPolicy(1))))
		})
	}
	waitUntil(t, "the creations run", func() bool { return runningCount.Load() == int64(server.KeyBatchShare) })
	creation := newSingleCreation("last", newWalletPolicy(1))
	f.expect(429, admin, "POST", businessPath+"/wallets", creation, "too many wallet creations")
	f.expect(200, admin, "POST", otherBusinessPath+"/wallets", creation)
	resume()
	calls.Wait()
	f.expect(200, admin, "POST", businessPath+"/wallets", creation)
}

func TestLargeAnswerToARepeatedCreationCountsAsAPage(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t, 0)
	policy := newWalletPolicy(2)
	for i := range 400 {
		policy.Payees = append(policy.Payees, api.Address{Chain: api.ChainSolana, Bytes: [32]byte{9, byte(i), byte(i >> 8)}})
	}
	creation, release := newSingleCreation("travel", newWalletPolicy(1)), f.entry.Server.FillPages()
	f.expect(200, admin, "POST", businessPath+"/wallets", creation)
	f.expect(200, admin, "PUT", walletPath+"/policy", policy)
	f.expect(429, admin, "POST", businessPath+"/wallets", creation, "overloaded")
	release()
	f.expect(200, admin, "POST", businessPath+"/wallets", creation)
}

func TestHeldPollOfEventsIsAdmittedForEachRead(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t, 0)
	var poll sync.WaitGroup
	poll.Go(func() { f.expect(429, admin, "GET", businessPath+"/events?after=99&wait=9s", nil) })
	waitUntil(t, "the leader holds the poll", func() bool { return f.entry.Server.CountHeldPolls() == 1 })
	defer f.entry.Server.FillLists()()
	f.pay(200, "order", api.Dollar)
	poll.Wait()
}

// The 403 comes from the read behind the barrier, and the lists' queue admits nothing.
func TestHeldPollOfEventsPassesTheBarrierBeforeAdmission(t *testing.T) {
	f := newFixture(t, 0)
	readCount := f.entry.ReplicaReadCount.Load()
	var poll sync.WaitGroup
	poll.Go(func() { f.expect(403, approver, "GET", businessPath+"/events?after=99&wait=9s", nil) })
	waitUntil(t, "the held poll's first read is admitted", func() bool { return f.entry.ReplicaReadCount.Load() >= readCount+2 }) // One read precedes the hold.
	defer f.entry.Server.FillLists()()
	policy := newBusinessPolicy(2)
	policy.Approvers = listPublicKeys(unauthorized)
	f.expect(200, admin, "PUT", businessPath, policy)
	poll.Wait()
}

// A stream's next call must not hold the lists' window during its barrier either. Only the barrier's read gives the 403.
func TestFirstReadOfEventsPassesTheBarrierBeforeAdmission(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t, 0)
	defer f.entry.Server.FillLists()()
	f.expect(403, agent, "GET", businessPath+"/events?wait=9s", nil)
	f.expect(429, admin, "GET", businessPath+"/events?wait=9s", nil)
}

func TestRemovalOfAKeyWakesOnlyItsPollsOfPayments(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t, 0)
	keys := listPublicKeys(secondAdmin, approver, agent, admin)
	var isWoken []func() bool
	for _, key := range keys {
		isWoken = append(isWoken, f.entry.Server.WatchPayment(key, "acme", "travel", "order"))
	}
	policy := newBusinessPolicy(2)
	policy.Admins, policy.Approvers = listPublicKeys(admin), listPublicKeys(unauthorized)
	f.expect(200, admin, "PUT", businessPath, policy)
	f.expect(200, admin, "POST", businessPath+"/agent-rotations", api.AgentRotation{OldKey: keys[2], Wallets: []string{"travel"}})
	for i, expected := range []bool{true, true, true, false} {
		if actual := isWoken[i](); actual != expected {
			t.Errorf("the poll of keys[%d] is woken: %t, expected %t", i, actual, expected)
		}
	}
}
