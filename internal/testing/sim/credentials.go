package sim

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/crypto/mask"
	"github.com/cuvane/cuvane/internal/node/keyfile"
)

// credentials holds the manifest, the operators' secrets and the clients' keys.
type credentials struct {
	manifest  *cluster.Manifest
	clusterID cluster.ID
	secrets   [cluster.OperatorCount]secrets.KeyFile
	// keyFiles holds the files of all key epochs, for the monitor.
	keyFiles                         [cluster.OperatorCount]*secrets.Store
	platform, admin, approver, agent actor
}

// actor is a client's key pair.
type actor struct {
	private ed25519.PrivateKey
	key     api.Key
}

func drawBytes(source *rand.ChaCha8) (value [32]byte) {
	must(source.Read(value[:]))
	return value
}

func newActor(source *rand.ChaCha8) actor {
	seed := drawBytes(source)
	private := ed25519.NewKeyFromSeed(seed[:])
	return actor{private, api.Key(private.Public().(ed25519.PublicKey))}
}

func newCredentials(source *rand.ChaCha8, shardCount int) *credentials {
	c := &credentials{platform: newActor(source), admin: newActor(source), approver: newActor(source), agent: newActor(source)}
	c.manifest = &cluster.Manifest{
		Version: cluster.ManifestVersion, ShardCount: shardCount, PlatformKeys: [][32]byte{c.platform.key}, Base: cluster.NewDefaultBaseSettings(),
	}
	var seeds [cluster.AllOperators][32]byte
	for holders := range seeds {
		seeds[holders] = drawBytes(source)
	}
	for operator := range cluster.AllOperators.All() {
		keys, held := must(keyfile.Generate(source, operator)), map[cluster.OperatorSet][32]byte{}
		for _, holders := range keyfile.ListSeedHolders(operator) {
			held[holders] = seeds[holders]
		}
		c.manifest.Operators[operator-1] = keys.DerivePublicKeys(fmt.Sprint("Operator ", operator))
		c.secrets[operator-1] = secrets.KeyFile{Identity: keys.Identity, DecryptionKey: keys.DecryptionKey, Seeds: must(mask.NewSeeds(operator, held))}
		c.keyFiles[operator-1] = secrets.NewStore(operator, c.secrets[operator-1])
	}
	c.clusterID = c.manifest.ComputeClusterID()
	return c
}

// signRequest returns a call as the HTTP server would parse it. A nil value means an empty body.
func (w *world) signRequest(caller actor, method, target string, value any) *logformat.Request {
	return w.signRequestAt(w.getUnixMilli(), caller, method, target, value)
}

func (w *world) signRequestAt(timestamp int64, caller actor, method, target string, value any) *logformat.Request {
	var body []byte
	if value != nil {
		body = must(api.Encode(value))
	}
	text := api.AppendSigningText(nil, api.Hash(w.credentials.clusterID), method, target, timestamp, body)
	request := must(logformat.ParseRequest(method, target, caller.key, timestamp, [64]byte(ed25519.Sign(caller.private, text)), body))
	w.monitor.signedRequests[peerproto.GetRequestTag(request)] = request
	return request
}
