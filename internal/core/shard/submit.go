package shard

import (
	"encoding/binary"
	"io"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/coordinator"
	"github.com/cuvane/cuvane/internal/core/intake"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func (s *Set) newIntake() *intake.Intake {
	var seed [8]byte
	_, _ = io.ReadFull(s.config.Random, seed[:]) // After an error no replica opens either.
	return intake.New(intake.Config{
		Seed: binary.BigEndian.Uint64(seed[:]), GetMonotonicTime: s.config.Clock.GetMonotonicTime,
		GetPaymentLimit: s.GetPaymentLimit, GetPaymentCeiling: s.GetPaymentCeiling,
		ScheduleBlock: s.config.Driver.ScheduleBlock, Notify: s.config.Driver.ScheduleWork,
		VerifyRequests: func(requests []*logformat.Request) []bool { return logformat.VerifyRequests(s.clusterID, requests) },
		SubmitBlock:    func(id cluster.Shard, block []*coordinator.SubmittedRequest) { s.shards[id].submitBlock(block) },
		HasRole: func(id cluster.Shard, request *logformat.Request) bool {
			preparer := s.shards[id].preparer.Load()
			return preparer != nil && preparer.HasRole(request)
		},
	})
}

func (s *Set) tickIntake() {
	s.Intake.Tick(intake.Delays{
		Queue: s.tickQueueDelay(), RoundTrip: s.GetQuorumRoundTrip(), Write: s.Peers.GetView().ComputeQuorumWriteDelay(),
		Unmask: s.Coordinators.MeasureUnmaskDelay(), WorkerUtilization: s.Peers.GetView().ComputeWorkerUtilization(),
	})
}

// GetQuorumRoundTrip returns the time in which this node can hear from two other operators.
func (s *Set) GetQuorumRoundTrip() time.Duration {
	if own := s.Peers.GetView().GetPeer(s.config.Self); own != nil {
		return own.Status.QuorumRoundTrip
	}
	return 0
}

// routes is what Set.Tick has last reported to Driver.HandleLeaderChange.
type routes struct {
	leaders         []cluster.NodeID
	isRefusingCalls bool
}

// reportRoutes finds the changes that only the peers' statuses show.
func (s *Set) reportRoutes() {
	current := routes{make([]cluster.NodeID, len(s.shards)), s.IsRefusingCalls()}
	for id := range current.leaders {
		current.leaders[id] = s.LocateLeader(cluster.Shard(id))
	}
	if current.isRefusingCalls != s.routes.isRefusingCalls || !slices.Equal(current.leaders, s.routes.leaders) {
		s.routes = current
		s.config.Driver.HandleLeaderChange()
	}
}
