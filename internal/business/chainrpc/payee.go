package chainrpc

import (
	"context"
	"errors"
	"fmt"

	"github.com/gagliardetto/solana-go"

	"github.com/cuvane/cuvane/api"
)

// ErrPayeeIsNoOwner matches the verdict of CheckSolanaPayee.
var ErrPayeeIsNoOwner = errors.New("is a token account or a mint, and funds sent to it would be lost: expected the owner's address")

// CheckSolanaPayee returns an error if payee is a token account or a mint. A transfer to such an owner
// succeeds, but usually no key can spend it.
func (c *Client) CheckSolanaPayee(ctx context.Context, payee api.Address) error {
	type account struct{ Owner solana.PublicKey }
	result, err := Call[struct{ Value *account }](ctx, c, "getAccountInfo", payee.String(),
		map[string]any{"encoding": "base64", "commitment": "confirmed", "dataSlice": map[string]int{"offset": 0, "length": 0}})
	if err == nil && result.Value != nil && result.Value.Owner.IsAnyOf(solana.TokenProgramID, solana.Token2022ProgramID) {
		return fmt.Errorf("payee %s %w", payee, ErrPayeeIsNoOwner)
	}
	return err
}
