package settlement

import (
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// A Movement is one change of a wallet's USDC balance in a finalized block. On Solana it is the net effect of a transaction.
type Movement struct {
	Sent     api.Amount `json:"sent,omitzero"`
	Received api.Amount `json:"received,omitzero"`
	// Reference equals [Transfer.GetReference] of the wallet's payment that caused the movement, if one did.
	Reference     string `json:"reference,omitzero"`
	TransactionID string `json:"transaction_id"`
}

// Activity is what a chain says about one wallet in a period. The balances do not derive from the movements, so a
// server that omits a movement makes them disagree.
type Activity struct {
	Opening, Closing api.Amount
	Movements        []Movement
}

// An ActivityReader reads the period from Since to before Until, by the times of the blocks. It reads only finalized
// blocks, so no reorganization changes a result.
type ActivityReader struct {
	RPC          *chainrpc.Client
	Manifest     *cluster.Manifest
	Cache        *ResultCache
	Since, Until time.Time
	// ReportProgress may be called concurrently.
	ReportProgress func(doneCount, totalCount int64, unit string)
}

// ReadActivities returns the activity of each of owners, which are on one chain. end is Until, or the time of the
// finalized block if that is earlier.
func (r *ActivityReader) ReadActivities(ctx context.Context, owners []api.Address) (_ []Activity, end time.Time, _ error) {
	finalized, finalizedAt, err := FetchFinalizedBlock(ctx, r.RPC, owners[0].Chain)
	if err != nil {
		return nil, end, err
	}
	if finalizedAt.Before(r.Since) {
		return nil, end, fmt.Errorf("the finalized block is from %s, before the period", finalizedAt.UTC().Format(time.RFC3339))
	}
	if end = r.Until; finalizedAt.Before(end) {
		end = finalizedAt.UTC()
	}
	read := r.readSolanaActivities
	if owners[0].Chain == api.ChainBase {
		read = r.readBaseActivities
	}
	activities, err := read(ctx, owners, finalized)
	return activities, end, err
}

// GetReference returns the [Movement.Reference] of t's execution, or "" if the cluster's record does not determine that.
func (t *Transfer) GetReference() string {
	switch {
	case !mayHaveSignature(t.Payment) || t.Payment.HasUnknownOutcome():
		return ""
	case t.Base == nil:
		return formatMessageReference(t.Payment.Transaction)
	case t.Base.Authorization == nil:
		return t.TransactionID
	}
	return formatAuthorizationReference(t.Base.Authorization.Nonce, encodeAddress(t.Payment.Intent.Payee), t.Payment.Intent.Amount)
}

func formatMessageReference(message []byte) string { return fmt.Sprintf("%x", sha256.Sum256(message)) }

func formatAuthorizationReference(nonce, payee common.Hash, amount api.Amount) string {
	return formatMessageReference(fmt.Appendf(nil, "%x %x %d", nonce, payee, amount))
}
