package config

import (
	"strings"
	"testing"
	"time"
)

func TestCorrelationPoolSettings(t *testing.T) {
	for key, invalid := range map[string][]Node{
		"base_stock_mib":          {{BaseStockMiB: new(0)}, {BaseStockMiB: new(8193)}},
		"base_stock_disk_percent": {{BaseStockDiskPercent: new(-1)}, {BaseStockDiskPercent: new(91)}},
		"base_stock_cover":        {{BaseStockCover: "4"}, {BaseStockCover: "9m"}, {BaseStockCover: "169h"}},
	} {
		for _, node := range invalid {
			if err := node.validate(); err == nil || !strings.Contains(err.Error(), key) {
				t.Errorf("got %v, expected an error for %s", err, key)
			}
		}
	}
	var node Node
	if err := DecodeTOML([]byte("base_stock_disk_percent = 0\nbase_stock_cover = '8h'"), &node); err != nil || node.validateCorrelationPool() != nil {
		t.Fatal(err, node.validateCorrelationPool())
	}
	if percent, cover := node.GetCorrelationPoolDiskPercent(), node.GetCorrelationPoolCover(); percent != 0 || cover != 8*time.Hour {
		t.Errorf("got %d%% and %v, expected 0%% and 8h", percent, cover)
	}
}
