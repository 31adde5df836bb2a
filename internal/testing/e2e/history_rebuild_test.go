package e2e

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/operator/health"
	"github.com/cuvane/cuvane/internal/testing/s3test"
)

// A slowBucket serves the S3 calls that a node makes. While isSlow, it delays all but the reads of existing objects.
type slowBucket struct {
	objects sync.Map
	isSlow  atomic.Bool
}

func (b *slowBucket) listKeys(prefix string) (keys []string) {
	for key := range b.objects.Range {
		if strings.HasPrefix(key.(string), prefix) {
			keys = append(keys, key.(string))
		}
	}
	slices.Sort(keys)
	return keys
}

func (b *slowBucket) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	key := strings.TrimPrefix(strings.TrimPrefix(request.URL.Path, "/history"), "/")
	object, exists := b.objects.Load(key)
	if b.isSlow.Load() && !exists {
		time.Sleep(2 * time.Second)
	}
	switch {
	case request.Method == http.MethodPut:
		if data, err := io.ReadAll(request.Body); err == nil {
			b.objects.Store(key, data)
		}
	case key == "":
		type content struct{ Key string }
		var result struct {
			XMLName  xml.Name `xml:"ListBucketResult"`
			Contents []content
		}
		for _, listed := range b.listKeys(request.URL.Query().Get("prefix")) {
			result.Contents = append(result.Contents, content{listed})
		}
		_ = xml.NewEncoder(writer).Encode(result)
	case exists:
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(object.([]byte)))
	default:
		writer.WriteHeader(http.StatusNotFound)
	}
}

// Each operator deletes its data_dir and its segments as soon as the cluster is healthy.
func TestOldSignaturesSurviveFiveRebuildsInTurnWithASlowStore(t *testing.T) {
	s3test.SetCredentials(t)
	bucket := new(slowBucket)
	server := httptest.NewServer(bucket)
	t.Cleanup(server.Close)
	f := startFixture(t, devcluster.Options{EditConfig: func(id cluster.NodeID, settings *config.Node) {
		enableArchiving(id, settings)
		settings.HistoryURL = fmt.Sprintf("s3://history/%s?endpoint=%s", id, server.URL)
	}})
	f.payMany(10 * shardCount)
	f.waitForSegments(f.fillSegment(0))
	f.waitUntilArchived()
	bucket.isSlow.Store(true)
	isIndex := func(key string) bool { return strings.HasSuffix(key, ".index") }
	var deletedIndexes []string
	for index, node := range f.nodes {
		prefix := node.GetID().String() + "/"
		expected := bucket.listKeys(prefix)
		f.wipeNode(index + 1)
		for _, key := range expected {
			bucket.objects.Delete(key)
		}
		f.startNodes(index + 1)
		f.waitUntil("the cluster is healthy", func() bool {
			report, err := health.Collect(t.Context(), f.admin)
			return err == nil && report.State == health.Healthy
		})
		if actual := bucket.listKeys(prefix); slices.ContainsFunc(expected, func(key string) bool { return !isIndex(key) && !slices.Contains(actual, key) }) {
			t.Fatalf("the cluster is healthy while node %s has the segments %v, expected %v", node.GetID(), actual, expected)
		}
		deletedIndexes = append(deletedIndexes, slices.DeleteFunc(expected, func(key string) bool { return !isIndex(key) })...)
	}
	f.waitUntil("the nodes have built their indexes again", func() bool {
		actual := bucket.listKeys("")
		return len(deletedIndexes) > 0 && !slices.ContainsFunc(deletedIndexes, func(key string) bool { return !slices.Contains(actual, key) })
	})
	f.checkPayments()
}
