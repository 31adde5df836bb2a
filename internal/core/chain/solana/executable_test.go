package solana

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
)

// buildV1 returns a v1 message with one Transfer. values are those that mask announces.
func buildV1(mask byte, values ...uint32) []byte {
	source, destination := New().deriveTokenAccount(testTransfer.Wallet.Bytes), New().deriveTokenAccount(testTransfer.Payee.Bytes)
	encoding := slices.Concat([]byte{prefixV1, 1, 0, 1, mask, 0, 0, 0}, make([]byte, blockhashSize), []byte{1, 4},
		testTransfer.Wallet.Bytes[:], source[:], destination[:], tokenProgram[:])
	for _, value := range values {
		encoding = binary.LittleEndian.AppendUint32(encoding, value)
	}
	return binary.LittleEndian.AppendUint64(append(encoding, 3, 3, 9, 0, 1, 2, 0, tagTransfer), uint64(testTransfer.Amount))
}

func TestUnexecutableMessagesAreRefused(t *testing.T) {
	wallet := account{testTransfer.Wallet.Bytes, accessSign | accessWrite}
	source, destination := account{New().deriveTokenAccount(wallet.key), accessWrite}, account{New().deriveTokenAccount(testTransfer.Payee.Bytes), accessWrite}
	transfer := uncompiledInstruction{tokenProgram, []account{source, destination, wallet}, binary.LittleEndian.AppendUint64([]byte{tagTransfer}, uint64(testTransfer.Amount))}
	buildV0 := func(added uncompiledInstruction) []byte {
		return compileMessage(wallet, []uncompiledInstruction{added, transfer}, [32]byte{})
	}
	buildWithSetting := func(tag byte, value uint32) []byte {
		return buildV0(uncompiledInstruction{computeBudgetProgram, nil, binary.LittleEndian.AppendUint32([]byte{tag}, value)})
	}
	formerLimits := defaultLimits
	formerLimits.AllowsUnexecutable = true
	for i, c := range []struct {
		expectedMessage string // empty if the message is accepted
		encoding        []byte
	}{
		{"", buildV1(configComputeLimit|configLoadedDataLimit, 76, 1<<20)},
		{"", buildWithSetting(tagComputeLimit, 226)},
		{"compute limit is 0", buildV1(configLoadedDataLimit, 1<<20)},
		{"loaded data limit is 0", buildV1(configComputeLimit, 20_000)},
		{"compute limit is 0", buildWithSetting(tagComputeLimit, 0)},
		{"compute limit is 225", buildWithSetting(tagComputeLimit, 225)},
		{"loaded data limit is 100", buildWithSetting(tagLoadedDataLimit, 100)},
		{"has no private key", buildV0(uncompiledInstruction{memoProgram, []account{{source.key, accessSign}}, nil})},
		{"has no private key", buildV0(uncompiledInstruction{memoProgram, []account{{destination.key, accessSign}}, nil})},
	} {
		_, reason := New().Check(c.encoding, testTransfer, defaultLimits)
		if (reason == nil) != (c.expectedMessage == "") || reason != nil && !strings.Contains(reason.Message, c.expectedMessage) {
			t.Errorf("case %d: reason is %v, expected %q", i, reason, c.expectedMessage)
		}
		if _, reason := New().Check(c.encoding, testTransfer, formerLimits); reason != nil {
			t.Errorf("case %d: the rules of entry version 1 give %v, expected no reason", i, reason)
		}
	}
}

func TestUnexecutableSOLTransfersAreRefused(t *testing.T) {
	native := chain.NewWithdrawalTransfer(testTransfer.Wallet, &api.Withdrawal{Asset: api.AssetSOL, Payee: testTransfer.Payee, Units: api.NewUnits(7)})
	wallet := account{native.Wallet.Bytes, accessSign | accessWrite}
	transfer := uncompiledInstruction{systemProgram, []account{wallet, {native.Payee.Bytes, accessWrite}}, binary.LittleEndian.AppendUint64([]byte{2, 0, 0, 0}, 7)}
	formerLimits := defaultLimits
	formerLimits.AllowsUnexecutableSOL = true
	for tag, minimum := range map[byte]uint32{tagComputeLimit: 300, tagLoadedDataLimit: 128} {
		for _, value := range []uint32{1, minimum - 1, minimum} {
			setting := uncompiledInstruction{computeBudgetProgram, nil, binary.LittleEndian.AppendUint32([]byte{tag}, value)}
			encoding := compileMessage(wallet, []uncompiledInstruction{setting, transfer}, [32]byte{})
			if _, reason := New().Check(encoding, native, defaultLimits); (reason == nil) != (value == minimum) {
				t.Errorf("setting %d is %d: reason is %v, expected one below %d", tag, value, reason, minimum)
			}
			if _, reason := New().Check(encoding, native, formerLimits); reason != nil {
				t.Errorf("setting %d is %d: the rules of entry version 2 give %v, expected no reason", tag, value, reason)
			}
		}
	}
}
