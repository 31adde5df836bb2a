// Package audit exports a business's history, and verifies such an export, or an archived log, with
// nothing but the cluster's manifest.
//
// An export is JSON Lines: a header with the head that three operators signed, then each wallet's
// address with its proof, then each event in the stored form that the hash chain covers. It holds no
// decoded copy of an event, because a reader might trust a copy that nothing signs.
//
//	{"format":"cuvane-audit-v2","cluster_id":"…","business":"acme","head":{"count":3,"hash":"…"},"attestations":[{"operator":1,"signature":"…"}]}
//	{"wallet":{"id":"travel","address":"…","address_proof":{"path":[],"signatures":[]}}}
//	{"sequence":1,"record":"<base64 of the stored event>","checksum":"…"}
//
// These rules define its values:
//
//   - The first hash is the SHA-256 of "cuvane-events-v1\n", the cluster ID's 32 bytes and the business's ID.
//   - Each next hash is the SHA-256 of the previous hash and the record.
//   - A checksum is the first 4 bytes, in hex, of the hash after the record. It only locates a change, and v1 lacks it.
//   - An attestation is an Ed25519 signature, by an operator's identity key, of "cuvane-audit-v1\n", the cluster ID, the count as
//     8 big-endian bytes, the hash and the business's ID.
//   - In v3 the header has "chain": {manifest, successors}. Attestations and address proofs are of its newest epoch. Platform keys
//     and a recovery's freeze are checked in the epoch that their record names.
//
// rangeexport.go specifies v4.
package audit

import (
	"bufio"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

const (
	exportFormat = "cuvane-audit-v2"
	// exportFormatWithChain adds the chain of manifests. Only a cluster past its first key epoch uses it.
	exportFormatWithChain = "cuvane-audit-v3"
	// exportFormatV1 has no checksums.
	exportFormatV1 = "cuvane-audit-v1"
)

// Header is the first line of an export.
type Header struct {
	Format       string                  `json:"format"`
	ClusterID    api.Hash                `json:"cluster_id"`
	Business     string                  `json:"business"`
	Head         api.AuditHead           `json:"head"`
	Attestations []api.OperatorSignature `json:"attestations,omitzero"`
	// Chain ends with the manifest of Attestations and of all address proofs. It is nil in the first key epoch.
	Chain *cluster.EncodedChain `json:"chain,omitzero"`
	// An export with a Range has attestations for each excerpt, which name Recovery, and only the count of Head.
	Range    *Range   `json:"range,omitzero"`
	Recovery api.Hash `json:"recovery,omitzero"`
	// attesting is the newest manifest during an export.
	attesting *cluster.Manifest
}

// line is any later line: a wallet, an excerpt, or a sequence and its record.
type line struct {
	Wallet   *walletLine  `json:"wallet,omitzero"`
	Excerpt  *excerptLine `json:"excerpt,omitzero"`
	Sequence uint64       `json:"sequence,omitzero"`
	Record   []byte       `json:"record,omitzero"`
	// Checksum is optional and unsigned. It only locates a difference that the signed head would reveal.
	Checksum string `json:"checksum,omitzero"`
}

type walletLine struct {
	ID      string           `json:"id"`
	Address api.Address      `json:"address"`
	Proof   api.AddressProof `json:"address_proof"`
}

func writeLine(output *bufio.Writer, value any) error {
	encoded, err := api.Encode(value)
	if err == nil {
		_, err = output.Write(append(encoded, '\n'))
	}
	return err
}

// Export writes the business's history up to now, in constant memory and while payments continue.
// c must have an admin's key. It calls reportProgress after each page.
func Export(ctx context.Context, c *client.Client, business string, destination io.Writer, reportProgress func(done, total uint64)) (*Header, error) {
	header, epoch, err := fetchHeader(ctx, c, business)
	if err != nil {
		return nil, err
	}
	output := bufio.NewWriter(destination)
	if err := exportStart(ctx, c, header, epoch, output); err != nil {
		return nil, err
	}
	if err := exportRecords(ctx, c, header, output, reportProgress); err != nil {
		return nil, err
	}
	return header, output.Flush()
}

// exportStart writes the header and the wallets.
func exportStart(ctx context.Context, c *client.Client, header *Header, epoch api.KeyEpoch, output *bufio.Writer) error {
	if err := writeLine(output, header); err != nil {
		return err
	}
	// A wallet has an address before its first payment, so this list covers every payment up to the head.
	for wallet, err := range c.WithUnconfirmedAddresses().ListWallets(header.Business, "").All(ctx) {
		if err == nil && wallet.Proof.Epoch != epoch {
			err = errEpochChanged
		}
		if err == nil {
			err = writeLine(output, line{Wallet: &walletLine{wallet.ID, wallet.Address, wallet.Proof}})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

var errEpochChanged = errors.New("the operators' keys changed during the export: repeat it")

// fetchHeader also returns the epoch of the header's attestations.
func fetchHeader(ctx context.Context, c *client.Client, business string) (*Header, api.KeyEpoch, error) {
	first, err := c.GetAuditRecords(ctx, business, 0, 1)
	if err != nil {
		return nil, 0, err
	}
	attestations, err := c.AttestHistory(ctx, business, first.Head)
	if err != nil {
		return nil, 0, err
	}
	description, err := c.GetCluster(ctx)
	if err != nil {
		return nil, 0, err
	}
	manifests, err := cluster.VerifyDescription(description)
	if err != nil {
		return nil, 0, err
	}
	header := &Header{Format: exportFormat, ClusterID: description.ClusterID, Business: business, Head: first.Head, Attestations: attestations}
	newest := manifests.GetNewest()
	if header.attesting = newest; newest.Epoch > 0 {
		header.Format, header.Chain = exportFormatWithChain, new(manifests.Encode())
	}
	if _, err := header.checkAttestations(newest); err != nil {
		return nil, 0, errEpochChanged
	}
	return header, newest.Epoch, nil
}

func exportRecords(ctx context.Context, c *client.Client, header *Header, output *bufio.Writer, reportProgress func(done, total uint64)) error {
	head := startChain(header)
	for head.Count < header.Head.Count {
		limit := min(header.Head.Count-head.Count, api.MaxPageSize)
		page, err := c.GetAuditRecords(ctx, header.Business, head.Count, int(limit))
		if err != nil {
			return err
		}
		if len(page.Records) == 0 {
			break
		}
		for _, record := range page.Records {
			head = extendChain(head, record)
			if err := writeLine(output, line{Sequence: head.Count, Record: record, Checksum: formatChecksum(head)}); err != nil {
				return err
			}
		}
		reportProgress(head.Count, header.Head.Count)
	}
	return checkChain(head, header)
}

func startChain(header *Header) api.AuditHead {
	return api.AuditHead{Hash: record.StartEventChain([32]byte(header.ClusterID), header.Business)}
}

func extendChain(head api.AuditHead, encoded []byte) api.AuditHead {
	return api.AuditHead{Count: head.Count + 1, Hash: record.ExtendEventChain(head.Hash, encoded)}
}

func formatChecksum(head api.AuditHead) string { return hex.EncodeToString(head.Hash[:4]) }

func checkChain(head api.AuditHead, header *Header) error {
	if head != header.Head {
		return fmt.Errorf("the %d records have hash %s, but the operators signed for %d records with hash %s",
			head.Count, head.Hash, header.Head.Count, header.Head.Hash)
	}
	return nil
}
