package policyfile_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/business/cli/policyfile"
)

func TestTokenContractIsNeverAPayee(t *testing.T) {
	const usdc, safeHeader = "0x833589fCD6eDb6E08f4c7C32D4f71b54bdA02913", "token_type,token_address,receiver,amount,id\n"
	for text, column := range map[string]string{
		safeHeader + "erc20,$X,base:$A,100,\nerc20,$X,base:$B,100,": "",
		safeHeader + "erc20,$X,one.eth,100,":                        "",
		"contractAddress,Payee\n$X,one.eth":                         "",
		"Mint,Name\n$X,Acme":                                        "",
		"erc20," + usdc + ",one.eth,100":                            "",
		"Token,Name\n" + usdc + ",Acme":                             "Token",
		"$A\nEPjFWdd5AufqSSqeM2qN1xzybapC8G4wEGGkZwyTDt1v":          "",
	} {
		if payees, err := parsePayees(expandPayees(text), policyfile.RowSelection{AcceptsAll: true, Column: column}); err == nil || !strings.Contains(err.Error(), "token's contract") {
			t.Errorf("%q gives %v and the error %v, expected an error about a token's contract", text, payees, err)
		}
	}
	if payees, err := parsePayees(expandPayees("Token wallet,Previous wallet\n$A,$X"), policyfile.RowSelection{AcceptsAll: true}); !errors.Is(err, policyfile.ErrAmbiguousColumn) {
		t.Errorf("a column beside that of a token gives %v and the error %v, expected ErrAmbiguousColumn", payees, err)
	}
	for _, text := range []string{safeHeader + "erc20,$X,$A,100,\nnative,,$B,1,", "Contractor address\n$A\n$B"} {
		if payees, err := parsePayees(expandPayees(text), policyfile.RowSelection{AcceptsAll: true}); fmt.Sprint(payees, err) != expandPayees("[$A $B] <nil>") {
			t.Errorf("%q gives %v and the error %v, expected the two receivers", text, payees, err)
		}
	}
}
