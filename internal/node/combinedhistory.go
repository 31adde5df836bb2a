package node

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/history"
)

// OpenCombinedHistory is OpenOfflineHistory, but reads a segment that url lacks from the first of fallbackURLs that has it.
func OpenCombinedHistory(manifest *cluster.Manifest, url string, fallbackURLs []string) (*history.Service, error) {
	primary, err := openOfflineSegmentStore(url)
	if err != nil {
		return nil, err
	}
	var combined history.Store = primary
	for _, fallbackURL := range fallbackURLs {
		fallback, err := openOfflineSegmentStore(fallbackURL)
		if err != nil {
			return nil, err
		}
		combined = history.AddFallback(combined, fallback)
	}
	return history.NewOfflineService(manifest.ComputeClusterID(), history.StandardLimits, combined), nil
}
