package relay

import (
	"testing"

	bin "github.com/gagliardetto/binary"
	solanago "github.com/gagliardetto/solana-go"
	"github.com/gagliardetto/solana-go/programs/token"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
)

func TestPayeeMustOwnItsTokenAccount(t *testing.T) {
	f := newFixture(t, api.ChainSolana)
	payeeAccount := solanago.PublicKey(solana.NewForNetwork(f.manifest.Solana).DeriveAccount(f.payee))
	// In the second case the payee is itself a token account, and someone has created an associated account for it.
	for _, address := range []string{payeeAccount.String(), f.payee.String()} {
		f.interceptCalls(func(method string, parameters []any) any {
			if method != "getAccountInfo" || parameters[0] != address {
				return nil
			}
			data := must(bin.MarshalBin(token.Account{Owner: solanago.PublicKey{9}, State: token.Initialized}))
			return object{"value": object{"owner": solanago.TokenProgramID, "data": []any{data, "base64"}}}
		})
		f.expectCode(api.ProblemTransferBlocked, getProblemCode(f.requestPreflight("order", api.Dollar)))
	}
	f.restoreServer()
	f.expectCode("", getProblemCode(f.requestPreflight("order", api.Dollar)))
}
