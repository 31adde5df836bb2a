package cli

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"log/slog"
	"math"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/notify"
)

func newNotifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "notify", Short: "Send webhooks for waiting approvals, refusals, freezes, policy changes, caps at 80% and low balances",
		Long: `Send Standard Webhooks to the endpoints of a configuration file, until interrupted. The key must be
one of the readers of each business. Each webhook is delivered at least once, also after a crash.

  [[endpoint]]
  business = "acme"
  url = "https://hooks.example.com/cuvane"
  secret = "whsec_..."    # echo "whsec_$(openssl rand -base64 32)"

The endpoints share half of the process's file descriptors equally, with at least one connection each, and
retries use at most half of an endpoint's. A message's timeout of 15 s starts once it has a connection. If
over 256 messages wait for a retry, the others are sent again once half of those are accepted, or after an
hour.

After a recovery of the cluster, repeated messages have their previous IDs. The recovery's own events have
the time of the last surviving entry, and are sent however old that is.`,
		Example: "  cuvane notify --key reader --config notify.toml",
		Args:    cobra.NoArgs,
	}
	configFile := command.Flags().String("config", "", "the TOML `file` with the endpoints")
	requireFlags(command, "config")
	addClusterFlags(command)
	urls := addRPCURLFlags(command)
	return defineLocal(command, func(s *session, _ []string) error {
		startedAt := time.Now()
		settings, err := notify.LoadConfig(*configFile)
		if err = cmp.Or(err, s.loadProfile(command)); err != nil {
			return err
		}
		if settings.WasExposed {
			s.printMessage("Every user had access to %s, and no longer has. Replace its secrets if others use this machine.", *configFile)
		}
		if isConnected, err := s.retryConnection(func() error { return s.connectWithSelectedKey(command) }); !isConnected {
			return err
		}
		defer s.client.Close()
		var descriptors unix.Rlimit
		if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors); err != nil {
			return fmt.Errorf("read the limit on open files: %w", err)
		}
		balances, err := s.newBalanceReader(urls, "")
		if err != nil {
			return err
		}
		service := &notify.Service{
			Config: settings, ClusterID: s.profile.ClusterID, Source: s.client, StartedAt: startedAt, Logger: slog.New(slog.NewTextHandler(s.messages, nil)),
			MaxConnections: int(min(descriptors.Cur, math.MaxInt32) / 2), Balances: balances,
			ListWallets: func(ctx context.Context, business, prefix string) iter.Seq2[api.Wallet, error] {
				return s.client.ListWallets(business, prefix).All(ctx)
			},
		}
		return service.Run(s.ctx)
	})
}
