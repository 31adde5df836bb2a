package client

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// surveyTimeout bounds the wait for the nodes' lists, so that a silent node delays a survey only briefly.
const surveyTimeout = time.Second

// SurveyCluster is like [Client.GetCluster], but combines the lists of all nodes that answer. One node's list may be
// incomplete or outdated, as after its restart during a partition. The result has no Leaders.
func (c *Client) SurveyCluster(ctx context.Context) (*api.Cluster, error) {
	first, err := c.GetCluster(ctx)
	if err != nil {
		return nil, err
	}
	readContext, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	results := make(chan *api.Cluster, maxNodeCount)
	var descriptions []*api.Cluster
	for askedCount, endedCount := 0, 0; endedCount < c.router.countNodes(); endedCount++ {
		for _, target := range c.router.listNodes()[askedCount:] {
			askedCount++
			go func() {
				description, _ := c.readDescription(readContext, target) // The other lists name a node that does not answer.
				results <- description
			}()
		}
		if description := <-results; description != nil {
			descriptions = append(descriptions, description)
			c.router.update(description)
		}
	}
	if len(descriptions) > 0 {
		first.Nodes = combineNodeLists(descriptions, c.manifests.chain.Load().GetDepartedOperator())
	}
	first.Leaders, first.Successors = nil, c.manifests.chain.Load().Encode().Successors
	return first, ctx.Err()
}

// combineNodeLists believes only the descriptions of the newest key epoch, and takes each node's URL from the most operators.
// A departed operator's nodes still list themselves, so an operator's own word counts only while no other lists a node of it,
// and never in the slot departed, which the newest epoch has taken from its holder.
func combineNodeLists(descriptions []*api.Cluster, departed cluster.Operator) (nodes []api.Node) {
	newest := slices.MaxFunc(descriptions, func(a, b *api.Cluster) int { return len(a.Successors) - len(b.Successors) })
	witnesses, listedByOthers := make(map[api.Node]cluster.OperatorSet), make(map[int]bool)
	for _, description := range descriptions {
		if len(description.Successors) < len(newest.Successors) || description.Operator < 1 || description.Operator > cluster.OperatorCount {
			continue
		}
		for _, node := range description.Nodes[:min(len(description.Nodes), maxNodeCount)] {
			witness := witnesses[node]
			if node.Operator != description.Operator {
				witness, listedByOthers[node.Operator] = witness.With(cluster.Operator(description.Operator)), true
			}
			witnesses[node] = witness
		}
	}
	nodes = slices.SortedFunc(maps.Keys(witnesses), func(a, b api.Node) int {
		return cmp.Or(a.Operator-b.Operator, a.Number-b.Number, witnesses[b].Len()-witnesses[a].Len(), cmp.Compare(a.URL, b.URL))
	})
	nodes = slices.DeleteFunc(nodes, func(node api.Node) bool {
		return witnesses[node] == 0 && (listedByOthers[node.Operator] || node.Operator == int(departed))
	})
	return slices.CompactFunc(nodes, func(a, b api.Node) bool { return a.Operator == b.Operator && a.Number == b.Number })
}
