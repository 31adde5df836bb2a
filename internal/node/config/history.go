package config

import (
	"cmp"
	"errors"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
)

const (
	defaultHistoryCacheSize = "64MiB"
	minMemorySize           = 1 << 20
	maxMemorySize           = 64 << 30
)

var (
	sizePattern = regexp.MustCompile(`^\s*(\d+(?:\.\d+)?)\s*([a-z]+)\s*$`)
	sizeUnits   = map[string]float64{"kib": 1 << 10, "mib": 1 << 20, "gib": 1 << 30, "kb": 1e3, "mb": 1e6, "gb": 1e9}
	// schemePattern also matches a mistyped URL such as s3:/bucket, which must not become a directory.
	schemePattern = regexp.MustCompile(`^\s*[a-zA-Z][a-zA-Z0-9+.-]*:`)
)

// LocateDefaultHistory returns the directory that holds the history segments if history_url is not set.
func LocateDefaultHistory(dataDirectory string) string {
	return filepath.Join(dataDirectory, "history")
}

// GetHistoryURL returns HistoryURL or its default.
func (n *Node) GetHistoryURL() string { return cmp.Or(n.HistoryURL, LocateDefaultHistory(n.DataDir)) }

// GetHistoryCacheBytes returns HistoryCacheSize or its default, in bytes.
func (n *Node) GetHistoryCacheBytes() int {
	return int(parseSize(cmp.Or(n.HistoryCacheSize, defaultHistoryCacheSize)))
}

// GetIndexFilterBytes returns IndexFilterSize in bytes, or by default an eighth of the heap's limit and at least 384 MiB.
func (n *Node) GetIndexFilterBytes() int64 {
	if n.IndexFilterSize == "" {
		return max(ComputeHeapLimit(n.GetMemoryBytes())/8, 384<<20)
	}
	return int64(parseSize(n.IndexFilterSize))
}

// parseSize returns zero unless text is a number with one of sizeUnits.
func parseSize(text string) float64 {
	match := sizePattern.FindStringSubmatch(strings.ToLower(text))
	if match == nil {
		return 0
	}
	number, _ := strconv.ParseFloat(match[1], 64) // It is infinite if it overflows.
	return min(number, 2*maxNodeMemorySize) * sizeUnits[match[2]]
}

func checkMemorySize(text string) error {
	if size := parseSize(text); size < minMemorySize || size > maxMemorySize {
		return errors.New(`expected a size from 1MiB to 64GiB with its unit, such as "16MiB"`)
	}
	return nil
}

func checkStoreLocation(text string) error {
	if schemePattern.MatchString(text) && !strings.HasPrefix(text, "s3://") {
		return errors.New("expected a path, or a URL that starts with s3://")
	}
	return nil
}
