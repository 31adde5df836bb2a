package client

import "time"

// SetTransactionLifetime must precede the client's payments.
func (c *Client) SetTransactionLifetime(lifetime time.Duration) { c.transactionLifetime = lifetime }

// SetTimeout must precede the calls that it is to bound.
func (c *Client) SetTimeout(timeout time.Duration) { c.timeout = timeout }

// SetClusterTime replaces the client's estimate of the cluster's time.
func (c *Client) SetClusterTime(now time.Time) { c.clusterClock.recordTime(now.UnixMilli()) }
