package cli

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/console"
)

func newConsoleCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "console", Short: "Serve the web console on this machine, with an admin's or approver's key",
		Long: `Serve the web console on 127.0.0.1 until interrupted, with an admin's or approver's key.

The page asks for the access token that this command prints. The token is not part of the URL,
because other users can read a browser's command line.`,
		Args: cobra.NoArgs,
	}
	command.AddCommand(newConsoleHostCommand())
	port := command.Flags().Uint16("port", 0, "the `port` to listen on (default: a free one)")
	urls := addRPCURLFlags(command)
	return defineRemote(command, func(s *session, _ []string) error {
		balances, err := s.newBalanceReader(urls, "")
		if err != nil {
			return err
		}
		server, err := console.Listen(s.ctx, console.Config{
			Client: s.client, ClusterID: s.profile.ClusterID, Business: s.business, Balances: balances, SendWithdrawal: s.newWithdrawalSender(urls), Port: *port,
		})
		if err != nil {
			return err
		}
		text := fmt.Sprintf("The console of %s runs until you press Ctrl-C.\n\n", s.business) +
			formatFields(field{"Open", server.GetURL()}, field{"Token", server.GetToken()})
		if err := errors.Join(s.printResult(map[string]string{"url": server.GetURL(), "token": server.GetToken()}, text), s.output.Flush()); err != nil {
			return err
		}
		return server.Serve(s.ctx)
	})
}

func newConsoleHostCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "host", Short: "Serve the web console to every business's passkeys, without any key",
		Long: `Serve the web console to every business's passkeys, until interrupted. The process holds no key of a
business and stores nothing. Each passkey is bound to --origin, so that must never change.

Without --tls-cert it serves plain HTTP, for http://localhost or for a reverse proxy that keeps the Host header.`,
		Example: "  cuvane console host --origin https://console.example.com --listen :443 --tls-cert cert.pem --tls-key key.pem\n" +
			"  cuvane console host --origin http://localhost:8080",
		Args: cobra.NoArgs,
	}
	var config console.HostConfig
	flags := command.Flags()
	flags.StringVar(&config.Origin, "origin", "", "the `URL` at which browsers open the console, without a path")
	flags.StringVar(&config.ListenAddress, "listen", "127.0.0.1:8080", "the `address` to listen on")
	flags.StringVar(&config.CertificateFile, "tls-cert", "", "the PEM `file` of the certificate chain; a renewal needs no restart")
	flags.StringVar(&config.KeyFile, "tls-key", "", "the PEM `file` of the certificate's key")
	requireFlags(command, "origin")
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	addProfileFlags(command)
	urls := addRPCURLFlags(command)
	return defineLocal(command, func(s *session, _ []string) error {
		if err := cmp.Or(config.Validate(), s.loadProfile(command)); err != nil {
			return err
		}
		// Looking up a passkey takes a signature, but no role.
		if isConnected, err := s.retryConnection(func() error { return s.connectWithSigner(command, ed25519.PrivateKey(client.GenerateKey())) }); !isConnected {
			return err
		}
		defer s.client.Close()
		balances, err := s.newBalanceReader(urls, "")
		if err != nil {
			return err
		}
		config.Client, config.ClusterID, config.Balances = s.client, s.profile.ClusterID, balances
		host, err := console.ListenAsHost(config)
		if err != nil {
			return err
		}
		text := fmt.Sprintf("The console listens on %s. A business opens %s/?business=ID.\n", config.ListenAddress, config.Origin)
		if err := errors.Join(s.printResult(map[string]string{"url": config.Origin}, text), s.output.Flush()); err != nil {
			return err
		}
		return host.Serve(s.ctx)
	})
}
