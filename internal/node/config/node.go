// Package config reads and writes a node's TOML configuration file.
package config

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/lib/secretinput"
	"github.com/cuvane/cuvane/internal/node/keyfile"
	"github.com/cuvane/cuvane/internal/node/transport"
)

const (
	maxFileSize              = 16 << 20
	defaultLogRetention      = 6 * time.Hour
	minLogRetention          = time.Second
	defaultMinFreePercent    = 25
	minCertificateInterval   = time.Second
	defaultScrubInterval     = 24 * time.Hour
	minScrubInterval         = time.Second
	defaultScrubMiBPerSecond = 16
	maxScrubMiBPerSecond     = 4096
)

// Node is the configuration of one node. After Load, its paths are absolute and its defaults set.
type Node struct {
	// Path and Text are those of the file.
	Path string `toml:"-"`
	Text []byte `toml:"-"`

	// NodeNumber is the node's number among its operator's nodes. The key file names the operator.
	NodeNumber uint8 `toml:"node_number"`

	ManifestFile   string `toml:"manifest_file"`
	KeyFile        string `toml:"key_file"`
	PassphraseFile string `toml:"passphrase_file,omitempty"`
	// PassphraseCommand is a program, with its arguments, that prints the passphrase.
	PassphraseCommand []string `toml:"passphrase_command,omitempty"`
	DataDir           string   `toml:"data_dir"`
	// AnchorFile records how far DataDir has been written, so that a restored DataDir is detected.
	AnchorFile string `toml:"anchor_file"`
	// ArchiveDir receives the log entries that are older than LogRetention. If it is empty, GetLocalArchiveDir does.
	ArchiveDir string `toml:"archive_dir,omitempty"`
	// LogRetention is in the form of time.ParseDuration, or empty for the default.
	LogRetention string `toml:"log_retention,omitempty"`
	// HistoryURL is the directory or the S3 bucket for history segments, or empty for a directory in DataDir.
	HistoryURL string `toml:"history_url,omitempty"`
	// MemorySize is the memory that the node may use, in the form of HistoryCacheSize. If it is empty, that is all of its machine or cgroup.
	MemorySize string `toml:"memory_size,omitempty"`
	// HistoryCacheSize bounds the memory for pages of those segments. It is a size such as "16MiB", or empty for the default.
	HistoryCacheSize string `toml:"history_cache_size,omitempty"`
	// IndexFilterSize bounds the memory for the filters of the request index, in the form of HistoryCacheSize.
	IndexFilterSize string `toml:"index_filter_size,omitempty"`
	// BaseStockMiB bounds the memory of the correlation pool for Base payments. It is nil for the default.
	BaseStockMiB *int `toml:"base_stock_mib,omitempty"`
	// BaseStockDiskPercent is the part of the free space above MinFreePercent that the pool's files may take. It is nil for the default.
	BaseStockDiskPercent *int `toml:"base_stock_disk_percent,omitempty"`
	// BaseStockCover is how long the pool should last at the recent peak rate, in the form of LogRetention.
	BaseStockCover string `toml:"base_stock_cover,omitempty"`
	// DigitVOLE makes correlations without a pool from 83 KB a payment instead of 308, with the peers that set it too. It is off by
	// default because the protocol is this project's own, has had no outside audit, and would leak key shares if it were wrong.
	// One honest node's setting suffices for that, because a dishonest peer chooses its own.
	// Turn it on after such an audit, where links limit Base during an outage. journal/digit-vole.md has the argument and the rates.
	DigitVOLE bool `toml:"digit_vole,omitempty"`
	// DirectRoundsFrom is the round trip to a quorum from which the node leads with direct rounds, in the form of LogRetention.
	DirectRoundsFrom string `toml:"direct_rounds_from,omitempty"`
	// MinFreePercent is the free space on DataDir's file system down to which the log is kept for an operator
	// that is down, or zero for the default.
	MinFreePercent int `toml:"min_free_percent,omitempty"`
	// CertificateInterval is the age at which a certified state is renewed, in the form of LogRetention.
	CertificateInterval string `toml:"certificate_interval,omitempty"`
	// ScrubInterval is the pause between two checks of all stored data, in the form of LogRetention.
	ScrubInterval string `toml:"scrub_interval,omitempty"`
	// ScrubMiBPerSecond is the rate at which such a check reads. It is nil for the default.
	ScrubMiBPerSecond *int `toml:"scrub_mib_per_second,omitempty"`

	APIListen string `toml:"api_listen"`
	// APIURL is the URL under which clients reach APIListen.
	APIURL      string `toml:"api_url"`
	TLSCertFile string `toml:"tls_cert_file"`
	TLSKeyFile  string `toml:"tls_key_file"`
	// TLSCAFile holds the roots with which clients verify TLSCertFile. It is empty for the system's roots.
	TLSCAFile string `toml:"tls_ca_file,omitempty"`

	PeerListen string `toml:"peer_listen"`
	// PeerAddress is the host and port under which other nodes reach PeerListen.
	PeerAddress string `toml:"peer_address"`

	// MetricsListen is empty if the node serves no metrics.
	MetricsListen string `toml:"metrics_listen,omitempty"`
	// LogLevel is debug, info, warn or error.
	LogLevel string `toml:"log_level,omitempty"`

	Peers []Peer `toml:"peers,omitempty"`
	Deny  Deny   `toml:"deny,omitempty"`
}

// Peer is the address of another node. While it fails, that node is dialed at the address which it announces.
type Peer struct {
	Operator cluster.Operator `toml:"operator"`
	Node     uint8            `toml:"node"`
	Address  string           `toml:"address"`
	// IsPinned forbids the announced address.
	IsPinned bool `toml:"pinned,omitempty"`
}

// GetID returns the ID of the peer.
func (p Peer) GetID() cluster.NodeID { return cluster.NewNodeID(p.Operator, p.Node) }

// Load reads and validates a configuration file. Relative paths in it are relative to the file.
func Load(path string) (*Node, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	data, err := ReadTextFile(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, data)
}

// Parse is Load for the text of the file at the absolute path.
func Parse(path string, text []byte) (*Node, error) {
	node, err := parse(text, filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	node.Path, node.Text = path, text
	return node, nil
}

// Save atomically writes the configuration to path.
func (n *Node) Save(path string) error {
	data, err := toml.Marshal(n)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, data, 0o644)
}

// ReadTextFile returns the content of a regular file of at most 16 MiB, decoded according to its
// byte order mark if it has one.
func ReadTextFile(path string) ([]byte, error) { return ReadTextFileWithLimit(path, maxFileSize) }

// ReadTextFileWithLimit is ReadTextFile for a file of at most maxSize bytes.
func ReadTextFileWithLimit(path string, maxSize int64) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() || info.Size() > maxSize {
		return nil, fmt.Errorf("%s is not a regular file of at most %d bytes", path, maxSize)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	return data, err
}

// LoadManifest reads and validates a manifest file.
func LoadManifest(path string) (*cluster.Manifest, error) {
	data, err := ReadTextFile(path)
	if err != nil {
		return nil, err
	}
	manifest, err := cluster.ParseManifest(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return manifest, nil
}

// LoadCredentials reads the manifest and the key file and checks that they belong together.
// The keys have no Seeds until `cuvane operator init` has completed.
func (n *Node) LoadCredentials() (*cluster.Manifest, *keyfile.Keys, error) {
	manifest, keys, err := n.loadManifestAndKeyFile()
	if err != nil {
		return nil, nil, err
	}
	if err := keys.CheckManifest(manifest); err != nil {
		return nil, nil, n.describeMismatch(err)
	}
	return manifest, keys, nil
}

func (n *Node) describeMismatch(cause error) error {
	return fmt.Errorf("key_file = %q does not match manifest_file = %q: %w", n.KeyFile, n.ManifestFile, cause)
}

// ReadPassphrase returns that of the node's key files.
func (n *Node) ReadPassphrase() (string, error) {
	passphrase, err := secretinput.ReadPassphrase(n.PassphraseFile, n.PassphraseCommand)
	if err != nil {
		return "", fmt.Errorf("passphrase_file or passphrase_command: %w", err)
	}
	return passphrase, nil
}

func (n *Node) loadManifestAndKeyFile() (*cluster.Manifest, *keyfile.Keys, error) {
	manifest, err := LoadManifest(n.ManifestFile)
	if err != nil {
		return nil, nil, fmt.Errorf("manifest_file: %w", err)
	}
	passphrase, err := n.ReadPassphrase()
	if err != nil {
		return nil, nil, err
	}
	keys, err := keyfile.Load(n.KeyFile, passphrase)
	if err != nil {
		return nil, nil, fmt.Errorf("key_file: %w", err)
	}
	return manifest, keys, nil
}

// GetPeerAddresses returns the configured address of each peer.
func (n *Node) GetPeerAddresses() map[cluster.NodeID]transport.PeerAddress {
	addresses := make(map[cluster.NodeID]transport.PeerAddress, len(n.Peers))
	for _, peer := range n.Peers {
		addresses[peer.GetID()] = transport.PeerAddress{Address: peer.Address, IsPinned: peer.IsPinned}
	}
	return addresses
}

// GetLocalArchiveDir returns the directory for the archives that ArchiveDir does not take, because it is empty or fails.
func (n *Node) GetLocalArchiveDir() string { return filepath.Join(n.DataDir, "archive") }

// GetArchiveDir returns ArchiveDir or its default.
func (n *Node) GetArchiveDir() string { return cmp.Or(n.ArchiveDir, n.GetLocalArchiveDir()) }

// GetLogRetention returns the age at which log entries move to GetArchiveDir.
func (n *Node) GetLogRetention() time.Duration {
	if retention, err := time.ParseDuration(n.LogRetention); err == nil {
		return retention
	}
	return defaultLogRetention
}

// GetCertificateInterval returns CertificateInterval or its default, at which the log still has the entries after a certified state.
func (n *Node) GetCertificateInterval() time.Duration {
	const minDefault = 10 * time.Minute
	interval, _ := time.ParseDuration(n.CertificateInterval) // zero if it is empty
	return cmp.Or(interval, max(n.GetLogRetention()/3*2, minDefault))
}

// GetScrubInterval returns ScrubInterval or its default.
func (n *Node) GetScrubInterval() time.Duration {
	interval, _ := time.ParseDuration(n.ScrubInterval) // zero if it is empty
	return cmp.Or(interval, defaultScrubInterval)
}

// GetScrubBytesPerSecond returns ScrubMiBPerSecond or its default, in bytes.
func (n *Node) GetScrubBytesPerSecond() int64 {
	return int64(*cmp.Or(n.ScrubMiBPerSecond, new(defaultScrubMiBPerSecond))) << 20
}

func parse(data []byte, directory string) (*Node, error) {
	node := &Node{NodeNumber: 1, LogLevel: "info"}
	if err := DecodeTOML(data, node); err != nil {
		return nil, err
	}
	if err := node.resolvePaths(directory); err != nil {
		return nil, err
	}
	for i := range node.Peers {
		node.Peers[i].Node = max(node.Peers[i].Node, 1)
	}
	if node.PeerAddress == "" && hasSpecificHost(node.PeerListen) {
		node.PeerAddress = node.PeerListen
	}
	if node.APIURL == "" && hasSpecificHost(node.APIListen) {
		node.APIURL = "https://" + node.APIListen
	}
	node.APIURL = strings.TrimRight(node.APIURL, "/")
	if err := node.validate(); err != nil {
		return nil, err
	}
	return node, nil
}

// resolvePaths makes each relative path relative to directory. A program's name without a separator is left to $PATH.
func (n *Node) resolvePaths(directory string) error {
	settings := n.listPaths()
	if !schemePattern.MatchString(n.HistoryURL) {
		settings = append(settings, pathSetting{key: "history_url", value: &n.HistoryURL})
	}
	if len(n.PassphraseCommand) > 0 && strings.ContainsRune(n.PassphraseCommand[0], filepath.Separator) {
		settings = append(settings, pathSetting{key: "passphrase_command[0]", value: &n.PassphraseCommand[0]})
	}
	for _, setting := range settings {
		switch path := *setting.value; {
		case strings.HasPrefix(path, "~"): // The node and the operator's commands may run as different users.
			return fmt.Errorf("%s = %.300q: ~ is not expanded, expected an absolute path, or ./~ for a directory of that name", setting.key, path)
		case path != "" && !filepath.IsAbs(path):
			*setting.value = filepath.Join(directory, path)
		}
	}
	return nil
}

func hasSpecificHost(address string) bool {
	host, _, err := net.SplitHostPort(address)
	return err == nil && host != "" && !net.ParseIP(host).IsUnspecified()
}

// GetMinFreePercent returns MinFreePercent or its default.
func (n *Node) GetMinFreePercent() int { return cmp.Or(n.MinFreePercent, defaultMinFreePercent) }
