package config

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/transport"
)

type pathSetting struct {
	key        string
	value      *string
	isRequired bool
}

func (n *Node) listPaths() []pathSetting {
	paths := []pathSetting{
		{"manifest_file", &n.ManifestFile, true},
		{"key_file", &n.KeyFile, true},
		{"passphrase_file", &n.PassphraseFile, false},
		{"data_dir", &n.DataDir, true},
		{"anchor_file", &n.AnchorFile, true},
		{"tls_cert_file", &n.TLSCertFile, true},
		{"tls_key_file", &n.TLSKeyFile, true},
		{"tls_ca_file", &n.TLSCAFile, false},
	}
	if !schemePattern.MatchString(n.ArchiveDir) {
		paths = append(paths, pathSetting{"archive_dir", &n.ArchiveDir, false})
	}
	return paths
}

// validate reports every invalid setting, one on each line.
func (n *Node) validate() error {
	_, denyError := n.Deny.Compile()
	problems := []error{
		checkRange("node_number", int(n.NodeNumber), cluster.MaxNodeNumber),
		n.validatePaths(),
		checkText("api_listen", n.APIListen, checkListenAddress),
		checkText("api_url", n.APIURL, transport.CheckAPIURL),
		checkText("peer_listen", n.PeerListen, checkListenAddress),
		checkText("peer_address", n.PeerAddress, transport.CheckPeerAddress),
		n.validatePeers(),
		n.validateCorrelationPool(), n.validateDirectRounds(),
		denyError,
	}
	if n.MetricsListen != "" {
		problems = append(problems, checkText("metrics_listen", n.MetricsListen, checkListenAddress))
	}
	if n.LogRetention != "" {
		problems = append(problems, checkText("log_retention", n.LogRetention, checkLogRetention))
	}
	if n.ArchiveDir != "" {
		problems = append(problems, checkText("archive_dir", n.ArchiveDir, checkStoreLocation))
	}
	if n.HistoryURL != "" {
		problems = append(problems, checkText("history_url", n.HistoryURL, checkStoreLocation))
	}
	if n.MemorySize != "" {
		problems = append(problems, checkText("memory_size", n.MemorySize, checkNodeMemorySize))
	}
	if n.HistoryCacheSize != "" {
		problems = append(problems, checkText("history_cache_size", n.HistoryCacheSize, checkMemorySize))
	}
	if n.IndexFilterSize != "" {
		problems = append(problems, checkText("index_filter_size", n.IndexFilterSize, checkMemorySize))
	}
	if n.ScrubMiBPerSecond != nil {
		problems = append(problems, checkRange("scrub_mib_per_second", *n.ScrubMiBPerSecond, maxScrubMiBPerSecond))
	}
	if interval, _ := time.ParseDuration(n.CertificateInterval); n.CertificateInterval != "" && interval < minCertificateInterval {
		problems = append(problems, fmt.Errorf(`certificate_interval = %q: expected a duration of at least %v, such as "4h"`, n.CertificateInterval, minCertificateInterval))
	}
	if interval, _ := time.ParseDuration(n.ScrubInterval); n.ScrubInterval != "" && interval < minScrubInterval {
		problems = append(problems, fmt.Errorf(`scrub_interval = %q: expected a duration of at least %v, such as "24h"`, n.ScrubInterval, minScrubInterval))
	}
	if n.MinFreePercent < 0 || n.MinFreePercent > 100 {
		problems = append(problems, fmt.Errorf("min_free_percent = %d: expected a number from 1 to 100", n.MinFreePercent))
	}
	if !slices.Contains([]string{"debug", "info", "warn", "error"}, n.LogLevel) {
		problems = append(problems, fmt.Errorf("log_level = %q: expected debug, info, warn or error", n.LogLevel))
	}
	return errors.Join(problems...)
}

// validatePaths keeps every file out of data_dir, which is wiped or restored as a whole, and keeps
// anchor_file, which the node overwrites, apart from the other files.
func (n *Node) validatePaths() error {
	var problems []error
	for _, setting := range n.listPaths() {
		path := *setting.value
		relativePath, err := filepath.Rel(n.DataDir, path)
		switch {
		case path == "":
			if setting.isRequired {
				problems = append(problems, fmt.Errorf("%s is required", setting.key))
			}
		case setting.value != &n.DataDir && err == nil && filepath.IsLocal(relativePath):
			problems = append(problems, fmt.Errorf("%s = %q: expected a path outside data_dir", setting.key, path))
		case setting.value != &n.AnchorFile && filepath.Clean(path) == filepath.Clean(n.AnchorFile):
			problems = append(problems, fmt.Errorf("anchor_file = %q: expected a path other than %s", path, setting.key))
		}
	}
	return errors.Join(problems...)
}

func (n *Node) validatePeers() error {
	isListed := make(map[cluster.NodeID]bool)
	for i, peer := range n.Peers {
		prefix := fmt.Sprintf("peers[%d].", i)
		if err := errors.Join(
			checkRange(prefix+"operator", int(peer.Operator), cluster.OperatorCount),
			checkRange(prefix+"node", int(peer.Node), cluster.MaxNodeNumber),
			checkText(prefix+"address", peer.Address, transport.CheckPeerAddress),
		); err != nil {
			return err
		}
		if isListed[peer.GetID()] {
			return fmt.Errorf("peers[%d]: operator = %d, node = %d is listed twice", i, peer.Operator, peer.Node)
		}
		isListed[peer.GetID()] = true
	}
	return nil
}

func checkLogRetention(text string) error {
	if retention, err := time.ParseDuration(text); err != nil || retention < minLogRetention {
		return fmt.Errorf("expected a duration of at least %v, such as 6h or 30m", minLogRetention)
	}
	return nil
}

func checkRange(key string, value, maximum int) error {
	if value < 1 || value > maximum {
		return fmt.Errorf("%s = %d: expected 1 to %d", key, value, maximum)
	}
	return nil
}

func checkText(key, value string, check func(string) error) error {
	if value == "" {
		return fmt.Errorf("%s is required", key)
	}
	if err := check(value); err != nil {
		return fmt.Errorf("%s = %.300q: %w", key, value, err)
	}
	return nil
}

func checkListenAddress(address string) error {
	_, port, splitError := net.SplitHostPort(address)
	if number, err := strconv.ParseUint(port, 10, 16); splitError != nil || err != nil || number == 0 {
		return errors.New("expected host:port or :port, with a port from 1 to 65535")
	}
	return nil
}
