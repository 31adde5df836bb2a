package server

import (
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/intake"
	"github.com/cuvane/cuvane/internal/node/transport"
)

var healthyResponse = response{status: http.StatusOK, body: []byte(`{"status":"ok"}`)}

func (s *Server) serveHealth(*call) response { return healthyResponse }

func (s *Server) serveReadiness(*call) response {
	reason := s.config.Backend.CheckReady()
	if s.stopping.Err() != nil {
		reason = errors.New("the node is stopping")
	}
	if reason != nil {
		return newProblemResponse(api.NewProblem(api.ProblemUnavailable, "node %s is not ready: %v", s.config.Self, reason))
	}
	return healthyResponse
}

// buildPublicResponse calls build in the turn of c's connection.
func (s *Server) buildPublicResponse(c *call, build func() response) response {
	turn, isAcquired := s.acquire(c, intake.Claim{Resource: intake.PublicResponses, Source: c.source}, time.Now().Add(callTimeout))
	if !isAcquired {
		return newProblemResponse(api.NewProblem(api.ProblemOverloaded, "the node has too many calls without a key in progress: retry later"))
	}
	defer turn.release()
	return build()
}

func (s *Server) serveStatus(c *call) response {
	status := s.config.Backend.GetStatus()
	return s.buildPublicResponse(c, func() response { return s.newJSONResponse(http.StatusOK, status) })
}

func (s *Server) serveCluster(c *call) response { return s.buildPublicResponse(c, s.describeCluster) }

func (s *Server) describeCluster() response {
	manifest := s.config.Manifest
	description := api.Cluster{
		ClusterID:  s.clusterID,
		Operator:   int(s.config.Self.Operator()),
		Threshold:  cluster.Threshold,
		Manifest:   manifest.Encode(),
		Successors: s.config.Backend.GetManifests().Encode().Successors,
		Leaders:    make([]int, manifest.ShardCount),
	}
	if now, hasClockQuorum := s.config.Backend.GetClusterTime(); hasClockQuorum {
		description.ClusterTime = now
	}
	var nodeIDs []cluster.NodeID
	for _, node := range s.config.Peers.ListNodes() {
		if node.APIURL != "" {
			nodeIDs = append(nodeIDs, node.ID)
			description.Nodes = append(description.Nodes, api.Node{Operator: int(node.ID.Operator()), Number: int(node.ID.Number()), URL: node.APIURL})
		}
	}
	for shard := range description.Leaders {
		description.Leaders[shard] = slices.Index(nodeIDs, s.config.Backend.LocateLeader(cluster.Shard(shard)))
	}
	return s.newJSONResponse(http.StatusOK, description)
}

// directory caches Peers.ListNodes for the forwarding path.
type directory struct {
	nodes     []transport.NodeInfo
	expiresAt time.Time
}

func (s *Server) listNodes() []transport.NodeInfo {
	const lifetime = 250 * time.Millisecond
	cached, now := s.directory.Load(), time.Now()
	if cached == nil || now.After(cached.expiresAt) {
		cached = &directory{nodes: s.config.Peers.ListNodes(), expiresAt: now.Add(lifetime)}
		s.directory.Store(cached)
	}
	return cached.nodes
}

// findLeaderURL returns the value of api.HeaderLeader, which is empty unless another node answered.
func (s *Server) findLeaderURL(answer *response) string {
	if answer.leader != 0 && answer.leader != s.config.Self {
		for _, node := range s.listNodes() {
			if node.ID == answer.leader {
				return node.APIURL
			}
		}
	}
	return ""
}
