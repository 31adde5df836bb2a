package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// dropMessagesToPair returns a rewrite that applies drop only to the packets for first and second.
func dropMessagesToPair(drop func(*packet) []*packet, first, second *node) func(*packet) []*packet {
	return func(sent *packet) []*packet {
		if sent.to == first.id || sent.to == second.id {
			return drop(sent)
		}
		return []*packet{sent}
	}
}

// signBesideTwoStuckSigners requires a Base payment to be signed in time while drop applies to two followers.
func (w *world) signBesideTwoStuckSigners(delay time.Duration, drop func(*packet) []*packet) {
	w.startBaseCluster(api.ChainBase)
	w.network.impair(w.nodes, w.nodes, impairment{delay: delay})
	w.runFor(3 * time.Second)
	w.signPayments(1) // The round timeout adapts to the links.
	w.runFor(time.Second)
	leader := w.findLeader(0)
	followers := w.listNodes(cluster.AllOperators.Without(leader.id.Operator()))
	w.random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	leader.rewrite = dropMessagesToPair(drop, followers[0], followers[1])
	w.signPayments(1)
}

func TestBaseRoundsAvoidTwoSilentSigners(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, delay := range []time.Duration{0, 70 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			runSeeds(t, limitUnderRace(4), func(w *world) { w.signBesideTwoStuckSigners(delay, dropMessages[*peerproto.SignRequest]) })
		})
	}
}

func TestBaseRoundsAvoidTwoDistantSignersWhoseLogIsStuck(t *testing.T) {
	slowtest.SkipIfShort(t)
	runSeeds(t, limitUnderRace(6), func(w *world) {
		w.signBesideTwoStuckSigners(70*time.Millisecond, dropMessages[*peerproto.ReplicaMessage])
	})
}

func TestECDSASuspectsReplaceTwoDistantSilentSignersInTime(t *testing.T) {
	slowtest.SkipIfShort(t)
	requireOrdinaryRounds(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		leader, preferred := w.startClusterWithSuspects()
		w.signPayments(1)
		leader.rewrite = dropMessagesToPair(dropMessages[*peerproto.SignRequest], preferred[0], preferred[1])
		knownbug.ExpectFailure(t, w.checkPaymentIsSigned(w.wallets[0]))
	})
}
