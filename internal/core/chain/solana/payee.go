package solana

import (
	"errors"
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
)

// ErrPayeeIsNoOwner matches the errors of CheckPayeeProgram and CheckAccountOwner.
var ErrPayeeIsNoOwner = errors.New("funds sent to it would be lost")

// multisigSize is the size of the Token program's multisig account, which can own token accounts of that program.
const multisigSize = 355

// PayeeDataLength is how many bytes of an account's data CheckPayeeProgram needs.
const PayeeDataLength = multisigSize + 1

var token2022Program = mustParseKey("TokenzQdBNbLqP5VEhdkAS6EPFLC1PHnBqCXEpPxuEb")

// CheckPayeeProgram returns an error if program, which owns payee's own account, makes that a token account or a mint.
// A transfer to such an owner succeeds, but usually no key can spend it.
func CheckPayeeProgram(payee api.Address, program [keySize]byte, data []byte) error {
	if program == tokenProgram && len(data) != multisigSize || program == token2022Program {
		return fmt.Errorf("payee %s is a token account or a mint, and %w: expected the owner's address", payee, ErrPayeeIsNoOwner)
	}
	return nil
}

// CheckAccountOwner returns an error unless payee is the owner of its associated token account. The instruction
// SetAuthority gives such an account to another key.
func CheckAccountOwner(payee api.Address, account chain.Account, owner [keySize]byte) error {
	if owner != payee.Bytes {
		return fmt.Errorf("the token account %s of payee %s now belongs to %s, and %w",
			api.Address{Chain: api.ChainSolana, Bytes: account}, payee, api.Address{Chain: api.ChainSolana, Bytes: owner}, ErrPayeeIsNoOwner)
	}
	return nil
}
