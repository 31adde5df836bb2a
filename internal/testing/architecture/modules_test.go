package architecture

import (
	"slices"
	"testing"
)

// nodeModules lists every module whose code runs beside the key shares. An addition needs a security review.
var nodeModules = []string{
	modulePath,

	// Cryptography and the key file
	"filippo.io/age", "filippo.io/edwards25519", "filippo.io/hpke", "gitlab.com/yawning/secp256k1-voi",
	"gitlab.com/yawning/tuplehash", "golang.org/x/crypto",

	// Raft, and the decoding of Base transactions
	"go.etcd.io/raft/v3", "google.golang.org/protobuf", "github.com/ethereum/go-ethereum", "github.com/holiman/uint256",

	// Formats, files, caches and concurrency
	"github.com/go-json-experiment/json", "github.com/google/renameio/v2", "github.com/hashicorp/golang-lru/v2",
	"github.com/pelletier/go-toml/v2", "golang.org/x/sync", "golang.org/x/sys", "golang.org/x/text",

	// The memory of the machine and of the cgroup
	"github.com/KimMachineGun/automemlimit", "github.com/pbnjay/memory",

	// HTTP/2 framing
	"golang.org/x/net",

	// fasthttp and what it imports
	"github.com/valyala/fasthttp", "github.com/klauspost/compress", "github.com/molecule-man/go-brrr", "github.com/valyala/bytebufferpool",

	// The Prometheus client, which Pebble also needs, and what it imports
	"github.com/prometheus/client_golang", "github.com/beorn7/perks", "github.com/cespare/xxhash/v2", "github.com/golang/protobuf",
	"github.com/matttproud/golang_protobuf_extensions", "github.com/prometheus/client_model", "github.com/prometheus/common",
	"github.com/prometheus/procfs",

	// The S3 client and its sources of credentials
	"github.com/aws/aws-sdk-go-v2", "github.com/aws/aws-sdk-go-v2/aws/protocol/eventstream", "github.com/aws/aws-sdk-go-v2/config",
	"github.com/aws/aws-sdk-go-v2/credentials", "github.com/aws/aws-sdk-go-v2/feature/ec2/imds",
	"github.com/aws/aws-sdk-go-v2/internal/configsources", "github.com/aws/aws-sdk-go-v2/internal/endpoints/v2",
	"github.com/aws/aws-sdk-go-v2/internal/v4a", "github.com/aws/aws-sdk-go-v2/service/internal/accept-encoding",
	"github.com/aws/aws-sdk-go-v2/service/internal/checksum", "github.com/aws/aws-sdk-go-v2/service/internal/presigned-url",
	"github.com/aws/aws-sdk-go-v2/service/internal/s3shared", "github.com/aws/aws-sdk-go-v2/service/s3",
	"github.com/aws/aws-sdk-go-v2/service/signin", "github.com/aws/aws-sdk-go-v2/service/sso", "github.com/aws/aws-sdk-go-v2/service/ssooidc",
	"github.com/aws/aws-sdk-go-v2/service/sts", "github.com/aws/smithy-go",

	// Pebble and what it imports
	"github.com/cockroachdb/pebble/v2", "github.com/RaduBerinde/axisds", "github.com/RaduBerinde/btreemap", "github.com/cockroachdb/crlib",
	"github.com/cockroachdb/errors", "github.com/cockroachdb/logtags", "github.com/cockroachdb/redact", "github.com/cockroachdb/swiss",
	"github.com/cockroachdb/tokenbucket", "github.com/getsentry/sentry-go", "github.com/gogo/protobuf", "github.com/golang/snappy",
	"github.com/kr/pretty", "github.com/kr/text", "github.com/minio/minlz", "github.com/pkg/errors", "github.com/rogpeppe/go-internal",
	"golang.org/x/exp",
}

func TestNodeLinksExactlyTheAllowedModules(t *testing.T) {
	linked := runGoList(t, "-deps", "-f", "{{with .Module}}{{.Path}}{{end}}", "./cmd/cuvane-node")
	slices.Sort(linked)
	for _, module := range slices.Compact(linked) {
		if !slices.Contains(nodeModules, module) {
			t.Errorf("cuvane-node links %s, which is not in nodeModules", module)
		}
	}
	for _, module := range nodeModules {
		if !slices.Contains(linked, module) {
			t.Errorf("cuvane-node no longer links %s: remove it from nodeModules", module)
		}
	}
}
