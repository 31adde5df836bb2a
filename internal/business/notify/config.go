package notify

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/passkey"
	"github.com/cuvane/cuvane/internal/node/config"
)

// Standard Webhooks fixes the form of a secret.
const (
	secretPrefix  = "whsec_"
	minSecretSize = 24
	maxSecretSize = 64
)

const (
	// maxEndpointCount bounds the long polls of one process.
	maxEndpointCount = 5000
	maxConfigSize    = 16 << 20
)

// Config is the content of a configuration file.
type Config struct {
	// WasExposed says that every user had access to the file until LoadConfig.
	WasExposed bool `toml:"-"`

	StateFile string `toml:"state_file"`
	// BalanceIntervalSeconds is the time between two reads of the balances. Zero selects defaultBalanceInterval.
	BalanceIntervalSeconds uint32 `toml:"balance_interval_seconds"`
	// ConsoleURL is the default of Endpoint.ConsoleURL.
	ConsoleURL string     `toml:"console_url"`
	Endpoints  []Endpoint `toml:"endpoint"`
}

// Endpoint receives the webhooks of one business.
type Endpoint struct {
	Business string `toml:"business"`
	// Name distinguishes the endpoints of one business.
	Name   string `toml:"name"`
	URL    string `toml:"url"`
	Secret string `toml:"secret"`
	// PreviousSecret adds a second signature while the receiver changes to Secret.
	PreviousSecret string `toml:"previous_secret"`
	// Types selects the messages. Nil selects all.
	Types []MessageType `toml:"events"`
	// IsPrivate allows plain HTTP, and addresses that are not public.
	IsPrivate bool `toml:"private"`
	// ConsoleURL is the origin of the hosted console to which the messages link, or empty.
	ConsoleURL string `toml:"console_url"`
	// LowBalance, unless it is empty, is the dollars below which a wallet whose ID starts with LowBalancePrefix gets TypeLowBalance.
	LowBalance       string `toml:"low_balance"`
	LowBalancePrefix string `toml:"low_balance_prefix"`

	signers    []*standardwebhooks.Webhook
	lowBalance api.Amount
}

// getID returns the key of e's cursor, which survives a change of its URL.
func (e *Endpoint) getID() string { return strings.TrimSuffix(e.Business+"/"+e.Name, "/") }

// LoadConfig reads and validates the configuration file at path.
func LoadConfig(path string) (*Config, error) {
	data, err := config.ReadTextFileWithLimit(path, maxConfigSize)
	if err != nil {
		return nil, err
	}
	settings, err := parseConfig(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if settings.WasExposed, err = removeOthersAccess(path); err != nil {
		return nil, fmt.Errorf("%s holds secrets, and every user has access to it: run chmod 600 on it: %w", path, err)
	}
	if settings.StateFile = cmp.Or(settings.StateFile, filepath.Base(path)+".state"); !filepath.IsAbs(settings.StateFile) {
		settings.StateFile = filepath.Join(filepath.Dir(path), settings.StateFile)
	}
	return settings, nil
}

// removeOthersAccess reports whether users other than the file's owner and group had any.
func removeOthersAccess(path string) (hadAccess bool, _ error) {
	const othersPermissions = 0o007
	info, err := os.Stat(path)
	if err != nil || info.Mode()&othersPermissions == 0 {
		return false, err
	}
	return true, os.Chmod(path, info.Mode()&^othersPermissions)
}

func parseConfig(data []byte) (*Config, error) {
	settings := new(Config)
	if err := config.DecodeSecretTOML(data, settings); err != nil {
		return nil, err
	}
	if count := len(settings.Endpoints); count == 0 || count > maxEndpointCount {
		return nil, fmt.Errorf("found %d [[endpoint]] tables, expected 1 to %d", count, maxEndpointCount)
	}
	numbers := map[string]int{}
	for i := range settings.Endpoints {
		endpoint := &settings.Endpoints[i]
		endpoint.ConsoleURL = strings.TrimSuffix(cmp.Or(endpoint.ConsoleURL, settings.ConsoleURL), "/")
		if err := endpoint.prepare(); err != nil {
			return nil, fmt.Errorf("endpoint %d (%.160q): %w", i+1, endpoint.getID(), err)
		}
		if other := numbers[endpoint.getID()]; other != 0 {
			return nil, fmt.Errorf("endpoints %d and %d are both %q: give each its own name", other, i+1, endpoint.getID())
		}
		numbers[endpoint.getID()] = i + 1
	}
	return settings, nil
}

// prepare validates e and sets its signers. Its errors quote neither a secret nor the URL, which may hold a token.
func (e *Endpoint) prepare() error {
	if err := cmp.Or(api.CheckID("business", e.Business), api.CheckID("name", cmp.Or(e.Name, e.Business))); err != nil {
		return err
	}
	if parsed, err := url.Parse(e.URL); err != nil || parsed.Hostname() == "" || parsed.Scheme != "https" && (parsed.Scheme != "http" || !e.IsPrivate) {
		return errors.New("url must be https://HOST/..., or http://HOST/... with private = true")
	}
	if _, err := passkey.ParseOrigin(e.ConsoleURL); err != nil && e.ConsoleURL != "" {
		return fmt.Errorf("console_url: %w", err)
	}
	if e.Types != nil && len(e.Types) == 0 {
		return errors.New("events is empty: omit it to get all events")
	}
	for _, messageType := range e.Types {
		if !slices.Contains(messageTypes, messageType) {
			return fmt.Errorf("events has %.80q, expected some of %q", messageType, messageTypes)
		}
	}
	if err := e.prepareLowBalance(); err != nil {
		return err
	}
	if err := e.addSigner("secret", e.Secret); err != nil || e.PreviousSecret == "" {
		return err
	}
	return e.addSigner("previous_secret", e.PreviousSecret)
}

func (e *Endpoint) prepareLowBalance() (err error) {
	switch isListed := slices.Contains(e.Types, TypeLowBalance); {
	case e.LowBalance == "" && (isListed || e.LowBalancePrefix != ""):
		return fmt.Errorf(`%s needs a threshold in dollars, such as low_balance = "5.00"`, TypeLowBalance)
	case e.LowBalance == "":
		return nil
	case e.Types != nil && !isListed:
		return fmt.Errorf("low_balance is set, and events lacks %q", TypeLowBalance)
	}
	if e.lowBalance, err = api.ParseAmount(e.LowBalance); err != nil || e.lowBalance == 0 {
		return fmt.Errorf(`low_balance is %.80q, expected dollars above zero, such as "5.00"`, e.LowBalance)
	}
	return nil
}

func (e *Endpoint) addSigner(setting, secret string) error {
	encoded, hasPrefix := strings.CutPrefix(secret, secretPrefix)
	key, err := base64.StdEncoding.DecodeString(encoded)
	if !hasPrefix || err != nil || len(key) < minSecretSize || len(key) > maxSecretSize {
		return fmt.Errorf("%s must be %s and the base64 of %d to %d random bytes", setting, secretPrefix, minSecretSize, maxSecretSize)
	}
	signer, err := standardwebhooks.NewWebhookRaw(key)
	e.signers = append(e.signers, signer)
	return err
}
