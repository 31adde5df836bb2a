package client

import "time"

// SetBlockhashLifetime must precede the client's payments.
func (c *Client) SetBlockhashLifetime(lifetime time.Duration) { c.blockhashLifetime = lifetime }

// SetClusterTime replaces the client's estimate of the cluster's time.
func (c *Client) SetClusterTime(now time.Time) { c.clusterClock.recordTime(now.UnixMilli()) }
