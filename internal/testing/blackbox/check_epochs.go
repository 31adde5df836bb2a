package main

// This file follows the chain of manifests, as docs/key-epochs.md describes it.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

const (
	keySize, signatureSize, timeSize = 32, 64, 8
	certificateVersion               = 1
)

// An epoch is a manifest with its hash.
type epoch struct {
	manifest
	hash []byte
}

// followManifestChain sets c.epochs to the longest valid chain that a node showed. All ready nodes must show its manifests.
func (c *checker) followManifestChain() {
	c.epochs = c.verifyChain(nil)
	newestHashes := make([][]byte, len(c.statuses))
	for index, status := range c.statuses {
		chain := c.verifyChain(status.Successors)
		if newestHashes[index] = chain[len(chain)-1].hash; len(chain) > len(c.epochs) {
			c.epochs = chain
		}
	}
	c.report.NewestEpoch = len(c.epochs) - 1
	for index, hash := range newestHashes {
		if expected := c.epochs[c.report.NewestEpoch].hash; c.statuses[index].Ready && !bytes.Equal(hash, expected) {
			c.addViolation("API.manifest_chain", c.Nodes[index].URL, "its newest manifest has the hash %x, expected %x", hash, expected)
		}
	}
	if starts := slices.DeleteFunc(slices.Clone(c.Schedule.Steps), func(s step) bool { return s.Action != "start_epoch" }); c.report.NewestEpoch < len(starts) {
		c.addViolation("record.no_epoch", "the run", "it reached epoch %d, expected %d", c.report.NewestEpoch, len(starts))
	}
}

// verifyChain returns the epochs up to the first invalid certificate.
func (c *checker) verifyChain(certificates [][]byte) []epoch {
	chain := []epoch{{c.Manifest, common.FromHex(c.ClusterID)}}
	for index, certificate := range certificates {
		next, err := chain[index].verifySuccessor(c.ClusterID, certificate)
		if err != nil {
			c.addViolation("API.certificate", fmt.Sprint("epoch ", index+1), "%v", err)
			break
		}
		chain = append(chain, next)
	}
	return chain
}

// A certificateReader consumes a certificate's fields. It returns zeros after the end.
type certificateReader struct {
	rest []byte
	err  error
}

func (r *certificateReader) readBytes(size int) (field []byte) {
	if len(r.rest) < size {
		r.rest, r.err = make([]byte, size), errors.New("the certificate is truncated")
	}
	field, r.rest = r.rest[:size], r.rest[size:]
	return field
}

func (r *certificateReader) requireCondition(holds bool, format string, arguments ...any) {
	if !holds && r.err == nil {
		r.err = fmt.Errorf(format, arguments...)
	}
}

func (r *certificateReader) verifySignature(key, domain string, parts ...[]byte) {
	message := append([]byte(domain), slices.Concat(parts...)...)
	r.requireCondition(verifyOperatorSignature(key, message, r.readBytes(signatureSize)), "the signature of %q by %s is invalid", domain, key)
}

func (e *epoch) verifySuccessor(clusterID string, certificate []byte) (next epoch, err error) {
	r := &certificateReader{rest: certificate}
	r.requireCondition(r.readBytes(1)[0] == certificateVersion, "the version is not %d", certificateVersion)
	text := r.readBytes(int(binary.BigEndian.Uint16(r.readBytes(2))))
	hash := sha256.Sum256(text)
	if next.hash = hash[:]; json.Unmarshal(text, &next.manifest) != nil || len(next.Operators) != len(e.Operators) {
		return next, fmt.Errorf("the manifest %q is malformed", text)
	}
	r.requireCondition(next.ClusterID == clusterID && next.Epoch == e.Epoch+1 && next.Predecessor == hex.EncodeToString(e.hash) &&
		next.ShardCount == e.ShardCount && next.Base == e.Base, "the manifest %s does not follow its predecessor", text)

	isRotated := map[string]bool{} // By each identity key of the predecessor.
	for index, operator := range next.Operators {
		previousKey := e.Operators[index].IdentityKey
		if isRotated[previousKey] = operator.State == "rotated"; isRotated[previousKey] {
			for _, key := range []string{previousKey, operator.IdentityKey} {
				r.verifySignature(key, "cuvane-epoch-rotation-v1\n", []byte{byte(operator.Operator)},
					common.FromHex(previousKey+operator.IdentityKey+operator.EncryptionKey), []byte(operator.Name))
			}
		}
		r.requireCondition(operator.State == "vacant" || (operator.State == "carried") == (operator.IdentityKey == previousKey),
			"the key of operator %d contradicts its state %q", operator.Operator, operator.State)
	}

	var rotatingCount, operatorCount, platformCount int
	previousKey := ""
	for range r.readBytes(1)[0] {
		key := hex.EncodeToString(r.readBytes(keySize))
		r.verifySignature(key, "cuvane-epoch-approval-v1\n", next.hash, r.readBytes(timeSize))
		r.requireCondition(key > previousKey, "the approval by %s is out of order", key)
		previousKey = key
		if isRotating, isOperator := isRotated[key]; isOperator {
			if operatorCount++; isRotating {
				rotatingCount++
			}
		} else if slices.Contains(e.PlatformKeys, key) {
			platformCount++
		}
	}
	r.requireCondition(rotatingCount >= threshold && (platformCount > 0 || operatorCount > threshold),
		"%d platform keys and %d operators approved, of which %d rotate", platformCount, operatorCount, rotatingCount)

	attesters, attesterCount := r.readBytes(1)[0], 0
	for _, operator := range e.Operators {
		if attesters>>(operator.Operator-1)&1 == 1 {
			r.verifySignature(operator.IdentityKey, "cuvane-epoch-attestation-v1\n", next.hash)
			attesterCount++
		}
	}
	r.requireCondition(attesterCount >= threshold && len(r.rest) == 0, "%d operators attested, and %d bytes follow", attesterCount, len(r.rest))
	return next, r.err
}
