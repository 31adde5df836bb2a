package cli

import (
	"context"
	"fmt"
	"net/netip"

	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/client/x402"
	"github.com/cuvane/cuvane/internal/business/mcpserver"
)

// newBuyer returns the client of fetch_paid. Only that tool fails without a source of blockhashes, because
// pay can take them from a relay.
func (s *session) newBuyer(wallet *client.Wallet, relay *client.Relay, privateSellers []string) (*x402.Client, error) {
	addresses := make([]netip.AddrPort, len(privateSellers))
	for i, text := range privateSellers {
		var err error
		if addresses[i], err = netip.ParseAddrPort(text); err != nil {
			return nil, fmt.Errorf("--private-seller is %q, expected an IP address and a port, such as 127.0.0.1:4021", text)
		}
	}
	getBlockhash, err := s.selectBlockhashSource()
	if err != nil {
		getBlockhash = func(context.Context) ([32]byte, error) { return [32]byte{}, err }
	}
	return &x402.Client{
		Wallet: wallet, HTTPClient: mcpserver.NewSellerClient(addresses), RPCURL: s.getRPCURL(wallet.PayerAddress().Chain), GetBlockhash: getBlockhash, Relay: relay,
	}, nil
}
