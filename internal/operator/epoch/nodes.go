package epoch

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

const maxAnswerSize = 4 << 20

// nodeCaller makes the calls that the SDK lacks, each on one node.
type nodeCaller struct {
	http.Client
	clusterID api.Hash
	// identity signs the calls, unless it is nil.
	identity ed25519.PrivateKey
}

func newNodeCaller(settings *client.Config, identity ed25519.PrivateKey, timeout time.Duration) *nodeCaller {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: &tls.Config{RootCAs: settings.RootCAs}}
	return &nodeCaller{http.Client{Transport: transport, Timeout: timeout}, settings.ClusterID, identity}
}

// callNode decodes the answer into result. The error for a node's refusal is an *api.Problem.
func (n *nodeCaller) callNode(ctx context.Context, method, nodeURL, target string, body []byte, result any) error {
	request, err := http.NewRequestWithContext(ctx, method, nodeURL+target, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if request.Header.Set("Content-Type", "application/json"); n.identity != nil {
		now := time.Now().UnixMilli()
		request.Header.Set(api.HeaderKey, hex.EncodeToString(n.identity.Public().(ed25519.PublicKey)))
		request.Header.Set(api.HeaderTimestamp, strconv.FormatInt(now, 10))
		request.Header.Set(api.HeaderSignature, hex.EncodeToString(ed25519.Sign(n.identity, api.AppendSigningText(nil, n.clusterID, method, target, now, body))))
	}
	response, err := n.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, problem := io.LimitReader(response.Body, maxAnswerSize), new(api.Problem)
	if response.StatusCode == http.StatusOK {
		return json.UnmarshalRead(answer, result)
	}
	if json.UnmarshalRead(answer, problem) != nil {
		return fmt.Errorf("%s answered with status %d", nodeURL, response.StatusCode)
	}
	return problem
}
