package config

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"time"
)

const (
	defaultBaseStockMiB, maxBaseStockMiB                 = 1024, 8192
	defaultBaseStockDiskPercent, maxBaseStockDiskPercent = 50, 90
	minBaseStockCover, maxBaseStockCover                 = 10 * time.Minute, 7 * 24 * time.Hour
)

// LocateCorrelationPool returns the directory in dataDirectory for the files of the correlation pool.
func LocateCorrelationPool(dataDirectory string) string {
	return filepath.Join(dataDirectory, "base-stock")
}

// GetCorrelationPoolBytes returns the most memory that the correlation pool for Base payments may take.
func (n *Node) GetCorrelationPoolBytes() int {
	return *cmp.Or(n.BaseStockMiB, new(defaultBaseStockMiB)) << 20
}

// GetCorrelationPoolDiskPercent returns BaseStockDiskPercent or its default.
func (n *Node) GetCorrelationPoolDiskPercent() int {
	return *cmp.Or(n.BaseStockDiskPercent, new(defaultBaseStockDiskPercent))
}

// GetCorrelationPoolCover returns BaseStockCover, or zero for the default of package supply.
func (n *Node) GetCorrelationPoolCover() time.Duration {
	cover, _ := time.ParseDuration(n.BaseStockCover) // zero if it is empty
	return cover
}

func (n *Node) validateCorrelationPool() error {
	var problems []error
	if n.BaseStockMiB != nil {
		problems = append(problems, checkRange("base_stock_mib", *n.BaseStockMiB, maxBaseStockMiB))
	}
	if percent := n.GetCorrelationPoolDiskPercent(); percent < 0 || percent > maxBaseStockDiskPercent {
		problems = append(problems, fmt.Errorf("base_stock_disk_percent = %d: expected 0 to %d", percent, maxBaseStockDiskPercent))
	}
	if cover := n.GetCorrelationPoolCover(); n.BaseStockCover != "" && (cover < minBaseStockCover || cover > maxBaseStockCover) {
		problems = append(problems, fmt.Errorf(`base_stock_cover = %.300q: expected a duration from 10m to 168h, such as "4h"`, n.BaseStockCover))
	}
	return errors.Join(problems...)
}
