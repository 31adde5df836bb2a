package devcluster

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/internal/lib/ctxtime"
)

const (
	pollInterval = 20 * time.Millisecond
	probeTimeout = 2 * time.Second
)

// WaitReady waits until each of the given nodes, or every node if none is given, has answered
// GET /readyz with 200. It fails at once if one of them exits.
func (c *Cluster) WaitReady(ctx context.Context, indexes ...int) error {
	description := c.Description()
	if len(indexes) == 0 {
		for i := range description.Nodes {
			indexes = append(indexes, i+1)
		}
	}
	httpClient, err := newProbeClient(description.CAFile)
	if err != nil {
		return err
	}
	defer httpClient.CloseIdleConnections()
	group, ctx := errgroup.WithContext(ctx)
	for _, index := range indexes {
		group.Go(func() error {
			return c.callProcess(index, func(child *process) error {
				return pollProcess(ctx, child, func() error { return probeNode(ctx, httpClient, description.Nodes[index-1].URL) })
			})
		})
	}
	return group.Wait()
}

func newProbeClient(caFile string) (*http.Client, error) {
	certificate, err := os.ReadFile(caFile)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(certificate) {
		return nil, fmt.Errorf("%s holds no certificate", caFile)
	}
	return &http.Client{Timeout: probeTimeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}, nil
}

func probeNode(ctx context.Context, httpClient *http.Client, nodeURL string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, nodeURL+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	// Reading the body lets the next probe reuse the connection.
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("/readyz returned %s", response.Status)
	}
	return nil
}

func waitForListener(ctx context.Context, child *process, address string) error {
	return pollProcess(ctx, child, func() error {
		connection, err := net.DialTimeout("tcp", address, probeTimeout)
		if err != nil {
			return err
		}
		return connection.Close()
	})
}

// pollProcess calls probe until it succeeds, child exits or ctx ends.
func pollProcess(ctx context.Context, child *process, probe func() error) error {
	for {
		err := probe()
		if child.hasExited() {
			return child.describeExit()
		}
		if err == nil {
			return nil
		}
		if ctxtime.Sleep(ctx, pollInterval) != nil {
			return fmt.Errorf("%s is not ready (%w): %w%s", child.name, err, ctx.Err(), child.readLogTail())
		}
	}
}
