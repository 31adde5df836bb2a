package client_test

import "testing"

func TestBuilderPaysAMultisigAccount(t *testing.T) {
	f := newFixture(t)
	multisig := map[string]any{"owner": "TokenkegQfeZyiNwAJbNbGKPFXCWuBvf9Ss623VQ5DA", "data": []any{make([]byte, 355), "base64"}}
	must(f.wallet.Pay(t.Context(), "order", newIntent(1), startSolanaServer(t, mainnetGenesisHash, multisig, newTokenAccount(payee.Bytes))))
}
