package client

import "time"

// SetTransactionLifetime must precede the client's payments.
func (c *Client) SetTransactionLifetime(lifetime time.Duration) { c.transactionLifetime = lifetime }

// SetClusterTime replaces the client's estimate of the cluster's time.
func (c *Client) SetClusterTime(now time.Time) { c.clusterClock.recordTime(now.UnixMilli()) }
