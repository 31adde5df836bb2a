package server

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/intake"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// serveEpochProposal needs no signed request, because the proposal carries its approvals.
func (s *Server) serveEpochProposal(c *call) response {
	var body api.EpochProposal
	if err := api.Decode(c.body, &body); err != nil {
		return newProblemResponse(api.NewProblem(api.ProblemInvalidRequest, "%v", err))
	}
	s.proposalMutex.Lock()
	defer s.proposalMutex.Unlock()
	candidate, err := cluster.ParseCandidate(body.Proposal)
	if err != nil {
		return newProblemResponse(api.NewProblem(api.ProblemInvalidRequest, "%v", err))
	}
	result, err := s.config.Backend.ProposeEpoch(candidate)
	if err != nil {
		return newProblemResponse(api.NewProblem(api.ProblemVersionConflict, "%v", err))
	}
	result.Successors = s.config.Backend.GetManifests().Encode().Successors
	return s.newJSONResponse(http.StatusOK, result)
}

// serveEndangeredWallets answers only the node's own operator.
func (s *Server) serveEndangeredWallets(c *call) response {
	if err := s.verifyCall(c, nil); errors.Is(err, intake.ErrOverloaded) {
		return overloadedResponse
	} else if err != nil {
		return newProblemResponse(api.NewProblem(api.ProblemUnauthenticated, "%v", err))
	}
	if c.key != s.config.Backend.GetIdentityKey() {
		return newProblemResponse(api.NewProblem(api.ProblemForbidden, "key %s is not the identity key of this node's operator", c.key))
	}
	_, queryText, _ := strings.Cut(c.target, "?")
	query, queryErr := url.ParseQuery(queryText)
	shard, shardErr := strconv.ParseUint(query.Get("shard"), 10, 16)
	departing, departingErr := strconv.ParseUint(query.Get("departing"), 10, 8)
	if cmp.Or(queryErr, shardErr, departingErr) != nil || int(shard) >= s.config.Manifest.ShardCount || departing > cluster.OperatorCount {
		return newProblemResponse(api.NewProblem(api.ProblemInvalidRequest, "query %.100q must have a shard of the cluster, and departing from 0 to 5", queryText))
	}
	ctx, cancel := context.WithTimeout(s.stopping, keyGenerationTimeout)
	defer cancel()
	found, err := s.listEndangeredWallets(ctx, cluster.Shard(shard), cluster.AllOperators.Without(cluster.Operator(departing)))
	if err != nil {
		return newProblemResponse(api.NewProblem(api.ProblemUnavailable, "%v", err))
	}
	return s.newJSONResponse(http.StatusOK, found)
}

func (s *Server) listEndangeredWallets(ctx context.Context, shard cluster.Shard, continuing cluster.OperatorSet) (*api.EndangeredWallets, error) {
	found := new(api.EndangeredWallets)
	for after := logformat.KeyBatchID(0); ; {
		next, err := s.config.Backend.Read(ctx, Read{Shard: shard, Query: ledger.EndangeredWalletsQuery{Found: found, Continuing: continuing, After: after}})
		if err != nil {
			return nil, err
		}
		if after = next.(logformat.KeyBatchID); after == 0 {
			return found, nil
		}
	}
}
