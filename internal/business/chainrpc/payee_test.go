package chainrpc

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestTokenAccountIsNoPayee(t *testing.T) {
	formatAccount := func(program string, size int) string {
		return fmt.Sprintf(`{"owner":%q,"data":[%q,"base64"]}`, program, base64.StdEncoding.EncodeToString(make([]byte, size)))
	}
	for account, isValid := range map[string]bool{
		`null`: true,
		formatAccount("TokenkegQfeZyiNwAJbNbGKPFXCWuBvf9Ss623VQ5DA", 355): true,
		formatAccount("TokenkegQfeZyiNwAJbNbGKPFXCWuBvf9Ss623VQ5DA", 165): false,
		formatAccount("TokenzQdBNbLqP5VEhdkAS6EPFLC1PHnBqCXEpPxuEb", 355): false,
		`{"owner":"11111111111111111111111111111111"}`:                    true,
		`{"owner":"TokenkegQfeZyiNwAJbNbGKPFXCWuBvf9Ss623VQ5DA"}`:         false,
		`{"owner":"TokenzQdBNbLqP5VEhdkAS6EPFLC1PHnBqCXEpPxuEb"}`:         false,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = fmt.Fprintf(writer, `{"jsonrpc":"2.0","id":1,"result":{"context":{"slot":1},"value":%s}}`, account)
		}))
		err := New(server.URL).CheckSolanaPayee(t.Context(), api.Address{Chain: api.ChainSolana})
		server.Close()
		if isValid != (err == nil) || err != nil && !strings.Contains(err.Error(), "is a token account") {
			t.Errorf("account %s: err = %v, expected isValid = %t", account, err, isValid)
		}
	}
}
