package relay

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/node/config"
)

const defaultListenAddress = "127.0.0.1:7398"

var (
	defaultMaxFees = map[api.Chain]uint64{api.ChainSolana: 100_000, api.ChainBase: 1e14}
	minMaxFees     = map[api.Chain]uint64{api.ChainSolana: solanaSignatureFee, api.ChainBase: gasPerBatch + gasPerAuthorization}
)

// maxMaxFee keeps the fee of a full batch within 64 bits.
const maxMaxFee = 1e16

// Config is a relay's configuration file.
type Config struct {
	Listen    string       `toml:"listen"`
	ClusterID api.Hash     `toml:"cluster_id"`
	URLs      []string     `toml:"urls"`
	CAFile    string       `toml:"ca_file"`
	DataDir   string       `toml:"data_dir"`
	Solana    *ChainConfig `toml:"solana"`
	Base      *ChainConfig `toml:"base"`
}

// ChainConfig configures one chain. Quantities are in lamports or wei.
type ChainConfig struct {
	RPCURL string `toml:"rpc_url"`
	// MaxFee bounds the fee of one payment. Zero selects the default.
	MaxFee uint64 `toml:"max_fee"`
	// DailyBudget is what each business that Businesses omits may spend in a UTC day.
	DailyBudget uint64           `toml:"daily_budget"`
	Businesses  []BusinessConfig `toml:"businesses"`
}

// BusinessConfig gives one business its own budget.
type BusinessConfig struct {
	ID          string `toml:"id"`
	DailyBudget uint64 `toml:"daily_budget"`
}

func (c *ChainConfig) findBusiness(id string) int {
	return slices.IndexFunc(c.Businesses, func(business BusinessConfig) bool { return business.ID == id })
}

func (c *ChainConfig) getBudget(business string) uint64 {
	if index := c.findBusiness(business); index >= 0 {
		return c.Businesses[index].DailyBudget
	}
	return c.DailyBudget
}

// getChains returns the configured chains, with their defaults.
func (c *Config) getChains() map[api.Chain]ChainConfig {
	chains := make(map[api.Chain]ChainConfig)
	for chain, table := range map[api.Chain]*ChainConfig{api.ChainSolana: c.Solana, api.ChainBase: c.Base} {
		if table != nil {
			settings := *table
			settings.MaxFee = cmp.Or(settings.MaxFee, defaultMaxFees[chain])
			chains[chain] = settings
		}
	}
	return chains
}

// LoadConfig reads a configuration file. Relative paths in it are relative to the file.
func LoadConfig(path string) (*Config, error) {
	data, err := config.ReadTextFile(path)
	if err != nil {
		return nil, err
	}
	settings, err := parseConfig(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, file := range []*string{&settings.CAFile, &settings.DataDir} {
		if *file != "" && !filepath.IsAbs(*file) {
			*file = filepath.Join(filepath.Dir(path), *file)
		}
	}
	return settings, nil
}

func parseConfig(data []byte) (*Config, error) {
	settings := &Config{Listen: defaultListenAddress}
	switch err := config.DecodeSecretTOML(data, settings); {
	case err != nil:
		return nil, err
	case settings.ClusterID == api.Hash{} || len(settings.URLs) == 0 || settings.DataDir == "" || settings.Listen == "":
		return nil, errors.New("cluster_id, urls and data_dir are required, and listen must not be empty")
	case settings.Solana == nil && settings.Base == nil:
		return nil, errors.New("expected a [solana] table, a [base] table or both")
	}
	for chain, table := range settings.getChains() {
		if err := table.validate(chain); err != nil {
			return nil, fmt.Errorf("[%s]: %w", chain, err)
		}
	}
	return settings, nil
}

func (c *ChainConfig) validate(chain api.Chain) error {
	switch parsed, err := url.Parse(c.RPCURL); {
	case err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https":
		return errors.New("rpc_url must be an http or https URL")
	case c.MaxFee < minMaxFees[chain] || c.MaxFee > maxMaxFee:
		return fmt.Errorf("max_fee = %d: expected %d to %d", c.MaxFee, minMaxFees[chain], uint64(maxMaxFee))
	case c.DailyBudget == 0 && len(c.Businesses) == 0:
		return errors.New("daily_budget or businesses is required")
	}
	for index, business := range c.Businesses {
		if err := api.CheckID("id", business.ID); err != nil {
			return fmt.Errorf("businesses[%d]: %w", index, err)
		}
		if c.findBusiness(business.ID) != index {
			return fmt.Errorf("businesses[%d]: id %q appears twice", index, business.ID)
		}
	}
	return nil
}
