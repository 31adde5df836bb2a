package client

import "github.com/cuvane/cuvane/api"

// WithAddress returns a copy of w with another address. The tests' cluster has no Base wallets.
func (w *Wallet) WithAddress(address api.Address) *Wallet {
	copied := *w
	copied.address = address
	return &copied
}

// ListConnectedNodes returns the URLs of the nodes to which c has a connection.
func (c *Client) ListConnectedNodes() (urls []string) {
	for _, target := range c.router.listNodes() {
		if target.connections.CountConnections() > 0 {
			urls = append(urls, target.url)
		}
	}
	return urls
}
