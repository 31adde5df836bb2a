package bench

import (
	"fmt"
	"os"
	"runtime"
	"slices"

	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/affinity"
)

// coreAssignment divides this process's cores. In the zero value, all processes share all cores.
type coreAssignment struct {
	all, generator []int
	nodes          [][]int
	// maxThreadCount is the generator's GOMAXPROCS on all cores.
	maxThreadCount int
}

func assignCores(coresPerNode, nodeCount int) (coreAssignment, error) {
	if coresPerNode == 0 {
		return coreAssignment{}, nil
	}
	all, err := affinity.GetThread(0)
	if err != nil {
		return coreAssignment{}, fmt.Errorf("--node-cores: %w", err)
	}
	return divideCores(all, coresPerNode, nodeCount)
}

func divideCores(all []int, coresPerNode, nodeCount int) (coreAssignment, error) {
	if limit := (len(all) - 1) / nodeCount; coresPerNode < 0 || coresPerNode > limit {
		return coreAssignment{}, fmt.Errorf("--node-cores is %d, expected 0 to %d: this process has %d cores for %d nodes and the generator",
			coresPerNode, limit, len(all), nodeCount)
	}
	generatorCount := len(all) - coresPerNode*nodeCount
	return coreAssignment{
		all: all, generator: all[:generatorCount], nodes: slices.Collect(slices.Chunk(all[generatorCount:], coresPerNode)),
		maxThreadCount: runtime.GOMAXPROCS(0),
	}, nil
}

// restrictGenerator also applies to the helper processes that start later.
func (a coreAssignment) restrictGenerator() error { return a.moveGenerator(a.generator) }

// releaseGenerator may be called again.
func (a coreAssignment) releaseGenerator() error { return a.moveGenerator(a.all) }

func (a coreAssignment) moveGenerator(cores []int) error {
	if cores == nil {
		return nil
	}
	runtime.GOMAXPROCS(min(a.maxThreadCount, len(cores)))
	return affinity.SetProcess(os.Getpid(), cores)
}

// verifyNodes asks the kernel for the affinity of each thread of each node.
func (a coreAssignment) verifyNodes(nodes []devcluster.Node) error {
	for i, cores := range a.nodes {
		threadIDs, err := affinity.ListOtherThreads(nodes[i].PID, cores)
		if err != nil {
			return err
		}
		if len(threadIDs) > 0 {
			return fmt.Errorf("threads %v of node %d are not restricted to cores %v", threadIDs, i+1, cores)
		}
	}
	return nil
}
