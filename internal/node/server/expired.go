package server

import (
	"context"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
)

// logTimePollInterval separates the reads of a call that waits for an idle shard's next entry.
const logTimePollInterval = 25 * time.Millisecond

func (s *Server) hasExpiredTimestamp(c *call) bool {
	now, _ := s.config.Backend.GetClusterTime()
	return c.timestamp < now-api.MaxClockSkew.Milliseconds()
}

// rejectExpiredCommand answers an authentic command on its leader. A copy may have been executed while its timestamp was valid,
// so the 401 is definite only if the log rules that out.
func (s *Server) rejectExpiredCommand(ctx context.Context, c *call) response {
	now, hasClockQuorum := s.config.Backend.GetClusterTime()
	if !hasClockQuorum {
		return newProblemResponse(newClockQuorumProblem())
	}
	request, err := logformat.NewUnparsedRequest(s.clusterID, c.method, c.target, c.key, c.timestamp, c.signature, c.body)
	var result any
	for err == nil {
		if result, err = s.readLedger(ctx, c, ledger.ExpiredRequestQuery{Request: request}, true); err != nil || result != ledger.ExpiredAwaitsLogTime {
			break
		}
		err = ctxtime.Sleep(ctx, logTimePollInterval)
	}
	problem := ledger.NewTimestampProblem(c.timestamp, now)
	problem.IsUnexecuted = err == nil && result == ledger.ExpiredUnexecuted
	return newProblemResponse(problem)
}
