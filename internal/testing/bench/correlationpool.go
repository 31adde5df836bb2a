package bench

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/usage"
)

// poolSample holds each node's correlation pool for Base payments, or nil where it is unknown.
type poolSample struct {
	time  time.Time
	pools []*api.BaseStock
}

func (t *target) samplePool() poolSample {
	sample := poolSample{time: time.Now()}
	for index := range t.describe().Nodes {
		var status api.NodeStatus
		if t.probes.GetPublic(index, "/v1/status", probeTimeout, &status) != nil {
			status.BaseStock = nil
		}
		sample.pools = append(sample.pools, status.BaseStock)
	}
	return sample
}

// measureStoredData leaves out the files of the correlation pool, which do not grow with the number of payments.
func measureStoredData(dataDirectory string) *int64 {
	size := usage.MeasureDirectory(dataDirectory)
	if poolSize := usage.MeasureDirectory(config.LocateCorrelationPool(dataDirectory)); size != nil && poolSize != nil {
		*size -= *poolSize
	}
	return size
}

// computeMinPoolGrowth returns the lowest growth of a node's correlation pool in MiB a minute, or nil if no node is in both samples.
func computeMinPoolGrowth(first, last poolSample) *float64 {
	var growths []int64
	for index, correlationPool := range first.pools {
		if correlationPool != nil && last.pools[index] != nil {
			growths = append(growths, last.pools[index].Bytes+last.pools[index].DiskBytes-correlationPool.Bytes-correlationPool.DiskBytes)
		}
	}
	if len(growths) == 0 {
		return nil
	}
	return divide(new(slices.Min(growths)), last.time.Sub(first.time).Minutes()*mebibyte)
}
