// Package profile stores a user's connection profiles and named keys.
package profile

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
)

// Profile names a cluster, and the default key and business to use on it. Paths are absolute.
type Profile struct {
	ClusterID api.Hash `json:"cluster_id"`
	URLs      []string `json:"urls"`
	// ManifestHash is that of the newest manifest that a command has verified, or zero in the first key epoch.
	ManifestHash api.Hash `json:"manifest_hash,omitzero"`
	// RecoveryTimes holds the latest recovery of each shard that a command has verified.
	RecoveryTimes map[int]uint64 `json:"recovery_times,omitempty"`
	// CAFile is empty for the system's roots.
	CAFile string `json:"ca_file,omitzero"`
	// Key and PlatformKey are arguments of [Store.OpenSigner].
	Key         string `json:"key,omitzero"`
	PlatformKey string `json:"platform_key,omitzero"`
	// KeyCommand signs for a key that is given in hex. PassphraseCommand prints the passphrase of an encrypted key.
	KeyCommand        []string `json:"key_command,omitempty"`
	PassphraseCommand []string `json:"passphrase_command,omitempty"`
	Business          string   `json:"business,omitzero"`
	// SolanaRPCURL supplies blockhashes, and both RPC URLs supply balances. VerifierURL is set only for a development cluster.
	SolanaRPCURL string `json:"solana_rpc_url,omitzero"`
	BaseRPCURL   string `json:"base_rpc_url,omitzero"`
	VerifierURL  string `json:"verifier_url,omitzero"`
	RelayURL     string `json:"relay_url,omitzero"`
}

// ImportDevCluster points p at the development cluster of the dev.json at the absolute path.
func (p *Profile) ImportDevCluster(path string) error {
	description, err := devcluster.LoadDescription(path)
	if err != nil {
		return err
	}
	p.ClusterID, p.CAFile, p.URLs = description.ClusterID, description.CAFile, nil
	p.PlatformKey, p.VerifierURL = description.PlatformKeyFile, description.VerifierURL
	for _, node := range description.Nodes {
		p.URLs = append(p.URLs, node.URL)
	}
	return nil
}

// Validate returns an error that names the first invalid field.
func (p *Profile) Validate() error {
	if p.ClusterID == (api.Hash{}) || len(p.URLs) == 0 {
		return errors.New("a profile needs a cluster ID and a node URL: pass --dev FILE, or --cluster-id and --url")
	}
	for _, nodeURL := range p.URLs {
		if parsed, err := url.Parse(nodeURL); err != nil || parsed.Scheme != "https" || parsed.Host == "" {
			return fmt.Errorf("url %q must have the form https://host:port", nodeURL)
		}
	}
	if p.RelayURL != "" {
		if _, err := client.NewRelay(p.RelayURL); err != nil {
			return err
		}
	}
	if p.Business != "" {
		return api.CheckID("business", p.Business)
	}
	return nil
}

// ErrInvalidSettings matches the errors of Connect that no retry corrects.
var ErrInvalidSettings = errors.New("check the profile's --url, --ca-file and --cluster-id")

// Connect returns a client whose calls signer signs. A zero timeout selects the client's default. onRecovery is client.Config.OnRecovery.
func (p *Profile) Connect(ctx context.Context, signer crypto.Signer, timeout time.Duration, onRecovery func(map[int]uint64)) (_ *client.Client, err error) {
	config := client.Config{
		URLs: p.URLs, ClusterID: p.ClusterID, ManifestHash: p.ManifestHash, RecoveryTimes: p.RecoveryTimes, OnRecovery: onRecovery, Timeout: timeout,
	}
	if key, isInMemory := signer.(ed25519.PrivateKey); isInMemory {
		config.Key = client.PrivateKey(key)
	} else {
		config.Signer = signer
	}
	if err = p.Validate(); err == nil && p.CAFile != "" {
		config.RootCAs, err = client.LoadRootCAs(p.CAFile)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidSettings, err)
	}
	connected, err := client.Connect(ctx, config)
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted || errors.Is(err, client.ErrClusterMismatch) {
		return nil, fmt.Errorf("%w: %w", ErrInvalidSettings, err)
	}
	if errors.Is(err, client.ErrManifestConflict) || errors.Is(err, client.ErrManifestMissing) {
		return nil, fmt.Errorf("%w; confirm the current manifest's hash with the operators, and store it with `cuvane profile set NAME --manifest-hash HEX`", err)
	}
	return connected, err
}
