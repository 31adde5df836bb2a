package node

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/poolfiles"
)

const poolFilesInterval = time.Second

// newPoolFiles leaves min_free_percent of the disk free, so the pool never shortens the log that the node keeps for an operator that is down.
func newPoolFiles(settings *config.Node) *poolfiles.Store {
	return poolfiles.NewStore(poolfiles.Options{
		Directory: config.LocateCorrelationPool(settings.DataDir), SharePercent: settings.GetCorrelationPoolDiskPercent(),
		ReadFreeSpace: func() (free, reserved uint64, err error) {
			free, reserved, err = readFreeSpace(unix.Statfs, settings.DataDir)
			return free, reserved / reservedPercent * uint64(max(settings.GetMinFreePercent(), reservedPercent)), err
		},
	})
}

// describeCorrelationPool returns nil if the node has had no use for one.
func (n *Node) describeCorrelationPool() *api.BaseStock {
	pool := n.set.GetCorrelationPoolStatus()
	if pool == nil {
		return nil
	}
	stock := &api.BaseStock{
		Bytes: int64(pool.Bytes), DiskBytes: pool.Disk.Bytes, LostCorrelationCount: int64(pool.Disk.LostCorrelationCount),
		CoverSeconds: int64(pool.Cover.Seconds()), MaxCoverSeconds: int64(pool.MaxCover.Seconds()), PeerCoverSeconds: map[string]int64{},
		IsStalled: pool.IsStalled, IsLow: pool.IsLow, IsExhausted: n.set.Peers.GetView().IsCorrelationPoolExhausted,
	}
	for _, peer := range pool.Peers {
		stock.PeerCoverSeconds[peer.Node.String()] = int64(peer.Cover.Seconds())
	}
	return stock
}
