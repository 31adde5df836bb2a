package client

import "time"

// SetBlockhashLifetime must precede the client's payments.
func (c *Client) SetBlockhashLifetime(lifetime time.Duration) { c.blockhashLifetime = lifetime }
