package main

import (
	"bufio"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const probeTimeout = 500 * time.Millisecond

// A client signs calls, sends them until a node answers, and records every attempt.
type client struct {
	header
	platformKey ed25519.PrivateKey
	output      recordWriter
	transport   *http.Transport
	links       []link                      // By node index.
	probeClient *http.Client                // It has its own connections, so that a backlog of calls delays no probe.
	routing     atomic.Pointer[clusterInfo] // The latest answer to GET /v1/cluster.
	newestEpoch atomic.Int64                // The latest key epoch that an answer has named.
	unwritten   sync.WaitGroup              // The calls that still have an attempt in flight.

	startingCalls chan struct{} // A semaphore of maxStartingCalls.
}

type clusterInfo struct {
	Manifest   []byte   `json:"manifest"`
	Nodes      []node   `json:"nodes"`
	Leaders    []int    `json:"leaders"`
	Successors [][]byte `json:"successors"`
}

// newClient connects to the cluster that clusterFile describes, completes the header run and writes it.
func newClient(clusterFile string, run header, output io.Writer) (*client, error) {
	var cluster struct {
		ClusterID       string `json:"cluster_id"`
		CAFile          string `json:"ca_file"`
		PlatformKeyFile string `json:"platform_key_file"`
		Nodes           []node `json:"nodes"`
	}
	if err := readJSONFile(clusterFile, &cluster); err != nil {
		return nil, err
	}
	platformKey, keyErr := readPrivateKey(cluster.PlatformKeyFile)
	certificates, caErr := os.ReadFile(cluster.CAFile)
	if err := errors.Join(keyErr, caErr); err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(certificates) || len(cluster.Nodes) == 0 {
		return nil, fmt.Errorf("%s: nodes is empty, or ca_file has no certificate", clusterFile)
	}
	run.Version, run.ClusterID, run.Nodes = recordVersion, cluster.ClusterID, cluster.Nodes
	c := &client{
		header:      run,
		platformKey: platformKey,
		output:      recordWriter{buffer: bufio.NewWriterSize(output, 1<<20)},
		transport:   newTransport(roots, run.Plan.ConnectionsPerNode),
		links:       newLinks(len(run.Nodes), run.Plan.ConnectionsPerNode),
		probeClient: &http.Client{Transport: newTransport(roots, 64), Timeout: probeTimeout},

		startingCalls: make(chan struct{}, maxStartingCalls),
	}
	c.transport.ForceAttemptHTTP2 = run.HTTP2 || run.Multiplexed
	var info clusterInfo
	if err := c.getPublic(&http.Client{Transport: c.transport, Timeout: attemptTimeout}, 0, "/v1/cluster", &info); err != nil {
		return nil, err
	}
	if hash := fmt.Sprintf("%x", sha256.Sum256(info.Manifest)); hash != c.ClusterID {
		return nil, fmt.Errorf("the manifest has hash %s, expected cluster_id %s", hash, c.ClusterID)
	}
	if err := json.Unmarshal(info.Manifest, &c.Manifest); err != nil {
		return nil, fmt.Errorf("decode the manifest: %w", err)
	}
	c.routing.Store(&info)
	c.output.writeLine(recordLine{Header: &c.header})
	return c, nil
}

func newTransport(roots *x509.CertPool, connectionsPerNode int) *http.Transport {
	return &http.Transport{
		DialContext:         (&net.Dialer{Timeout: time.Second}).DialContext,
		TLSClientConfig:     &tls.Config{RootCAs: roots},
		TLSHandshakeTimeout: attemptTimeout,
		MaxConnsPerHost:     connectionsPerNode,
		MaxIdleConnsPerHost: connectionsPerNode,
	}
}

func readPrivateKey(path string) (ed25519.PrivateKey, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(data); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(ed25519.PrivateKey); ok {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s is not an Ed25519 key in PKCS#8 PEM", path)
}

func formatPublicKey(key ed25519.PrivateKey) string {
	return hex.EncodeToString(key.Public().(ed25519.PublicKey))
}

func (c *client) getWallTime() time.Time { return time.Now().Add(c.clockOffset) }
func (c *client) getTime() time.Duration { return c.getWallTime().Sub(c.Start) }

func (c *client) signCall(key ed25519.PrivateKey, request call) call {
	method, path := request.getRoute()
	request.Key = formatPublicKey(key)
	request.Timestamp = strconv.FormatInt(c.getWallTime().UnixMilli(), 10)
	text := fmt.Appendf(nil, "cuvane-v1\n%s\n%s\n%s\n%s\n%x", c.ClusterID, method, path, request.Timestamp, sha256.Sum256(request.Body))
	request.Signature = hex.EncodeToString(ed25519.Sign(key, text))
	return request
}

// getPublic decodes the 200 of an unsigned GET into value. The exchange is not recorded.
func (c *client) getPublic(httpClient *http.Client, nodeIndex int, path string, value any) error {
	url := c.Nodes[nodeIndex].URL + path
	response, err := httpClient.Get(url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return errors.Join(fmt.Errorf("GET %s: status %d", url, response.StatusCode), err)
	}
	return json.Unmarshal(body, value)
}
