package frost

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/crypto/curve"
	"github.com/cuvane/cuvane/internal/crypto/curve/curvetest"
	"github.com/cuvane/cuvane/internal/crypto/party"
	"github.com/cuvane/cuvane/internal/crypto/zip215"
)

var firstQuorum = party.NewOperatorSet(1, 2, 3)

func decodeScalar(tb testing.TB, encoding []byte) *curve.Scalar {
	tb.Helper()
	scalar, err := new(curve.Scalar).SetCanonicalBytes(encoding)
	if err != nil {
		tb.Fatalf("scalar %x: %v", encoding, err)
	}
	return scalar
}

func computePublicKey(secret *curve.Scalar) [32]byte {
	return [32]byte(new(curve.Point).ScalarBaseMult(secret).Bytes())
}

// generateTasks shares a new key and returns the three tasks of one signature.
func generateTasks(tb testing.TB, random *rand.ChaCha8, signers party.OperatorSet, messageLength int) []Task {
	tb.Helper()
	secret, linear, quadratic := curvetest.GenerateScalar(random), curvetest.GenerateScalar(random), curvetest.GenerateScalar(random)
	nonces := make([]Nonce, party.Threshold)
	if err := GenerateNonces(random, [32]byte{1}, nonces); err != nil {
		tb.Fatal(err)
	}
	task := Task{Signers: signers, PublicKey: computePublicKey(secret), Message: curvetest.GenerateBytes(random, messageLength)}
	for i := range nonces {
		task.Commitments[i] = nonces[i].Commitment()
	}
	var tasks []Task
	for signer := range signers.All() {
		x := newScalar(uint16(signer))
		share := new(curve.Scalar).MultiplyAdd(quadratic, x, linear)
		task.Signer, task.Nonce, task.KeyShare = signer, &nonces[len(tasks)], [32]byte(share.MultiplyAdd(share, x, secret).Bytes())
		tasks = append(tasks, task)
	}
	return tasks
}

// checkSignature aggregates the shares of three signed tasks and verifies the signature.
func checkSignature(t *testing.T, tasks []Task) {
	t.Helper()
	var response curve.Scalar
	for _, task := range tasks {
		if task.Err != nil || task.R != tasks[0].R {
			t.Fatalf("signer %d: error %v and R %x, expected no error and %x", task.Signer, task.Err, task.R, tasks[0].R)
		}
		response.Add(&response, decodeScalar(t, task.Share[:]))
	}
	signature := slices.Concat(tasks[0].R[:], response.Bytes())
	if !ed25519.Verify(tasks[0].PublicKey[:], tasks[0].Message, signature) {
		t.Fatalf("crypto/ed25519 rejects the signature of signers %#b", tasks[0].Signers)
	}
	item := zip215.Item{PublicKey: tasks[0].PublicKey, Message: tasks[0].Message, Signature: [64]byte(signature)}
	items, valid := []zip215.Item{item, item}, make([]bool, 2)
	items[1].Signature[32] ^= 1
	if VerifySignatures(items, valid); !valid[0] || valid[1] {
		t.Fatalf("VerifySignatures returned %v, expected [true false]", valid)
	}
}

func TestEveryQuorumSignsAtEveryBatchSize(t *testing.T) {
	curvetest.RunBackends(t, func(t *testing.T) {
		random := rand.NewChaCha8([32]byte{1})
		for _, batchSize := range []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 16, 17, 63, 64, 65, 90} {
			var tasks []Task
			for signers := range party.AllOperators + 1 {
				for i := 0; i <= batchSize/30 && signers.IsQuorum(); i++ {
					tasks = append(tasks, generateTasks(t, random, signers, int(random.Uint64()%1300))...)
				}
			}
			for batch := range slices.Chunk(tasks, batchSize) {
				Sign(batch)
			}
			for signatureTasks := range slices.Chunk(tasks, party.Threshold) {
				checkSignature(t, signatureTasks)
			}
		}
	})
}

func TestVerifySignaturesRejectsSmallOrderR(t *testing.T) {
	secret := curvetest.GenerateScalar(rand.NewChaCha8([32]byte{9}))
	for _, torsion := range curvetest.ListTorsionPoints() {
		item, valid := zip215.Item{PublicKey: computePublicKey(secret)}, []bool{true}
		digest := sha512.Sum512(slices.Concat(torsion.Bytes(), item.PublicKey[:]))
		challenge, _ := new(curve.Scalar).SetUniformBytes(digest[:])
		item.Signature = [64]byte(slices.Concat(torsion.Bytes(), challenge.Multiply(challenge, secret).Bytes()))
		if VerifySignatures([]zip215.Item{item}, valid); valid[0] || !zip215.Verify(item.PublicKey, nil, item.Signature) {
			t.Errorf("R = %x: VerifySignatures returned %t, expected only ZIP 215 to accept", torsion.Bytes(), valid[0])
		}
	}
}

func TestSignConsumesNonce(t *testing.T) {
	task := generateTasks(t, rand.NewChaCha8([32]byte{2}), firstQuorum, 10)[0]
	tasks := []Task{task, task}
	Sign(tasks)
	if tasks[0].Err != nil || !errors.Is(tasks[1].Err, ErrNonceConsumed) || *task.Nonce != (Nonce{}) {
		t.Fatalf("errors are %v and %v, expected nil, ErrNonceConsumed and an erased nonce", tasks[0].Err, tasks[1].Err)
	}
	Sign(tasks)
	if !errors.Is(tasks[0].Err, ErrNonceConsumed) || tasks[0].Share != [32]byte{} {
		t.Fatalf("second Sign returned share %x and error %v, expected ErrNonceConsumed", tasks[0].Share, tasks[0].Err)
	}
}

func TestInvalidTaskFailsAlone(t *testing.T) {
	random := rand.NewChaCha8([32]byte{3})
	for _, test := range []struct {
		expectedError string
		corrupt       func(*Task)
	}{
		{"nonce is missing", func(task *Task) { task.Nonce = nil }},
		{"nonce is missing", func(task *Task) { task.Nonce = new(Nonce) }},
		{"signer 0 is not in", func(task *Task) { task.Signer = 0 }},
		{"signer 4 is not in", func(task *Task) { task.Signer = 4 }},
		{"signer set 0b11 ", func(task *Task) { task.Signers = 0b11 }},
		{"signer set 0b10000011 ", func(task *Task) { task.Signers = 0b10000011 }},
		{"nonce of signer 1", func(task *Task) { task.Commitments[0] = task.Commitments[1] }},
		{"invalid commitment from signer 3", func(task *Task) { task.Commitments[2] = Commitment{} }},
		{"key share", func(task *Task) { task.KeyShare[31] = 0xff }},
	} {
		invalid := generateTasks(t, random, firstQuorum, 10)[0]
		test.corrupt(&invalid)
		tasks := slices.Insert(generateTasks(t, random, firstQuorum, 10), 1, invalid)
		Sign(tasks)
		if invalid = tasks[1]; invalid.Err == nil || !strings.Contains(invalid.Err.Error(), test.expectedError) {
			t.Errorf("error is %v, expected %q", invalid.Err, test.expectedError)
		}
		if invalid.R != [32]byte{} || invalid.Share != [32]byte{} || invalid.Nonce != nil && *invalid.Nonce != (Nonce{}) {
			t.Errorf("after %q, R, the share or the nonce is not zero", test.expectedError)
		}
		checkSignature(t, slices.Delete(tasks, 1, 2))
	}
}

func TestTorsionInCommitmentIsRemoved(t *testing.T) {
	random := rand.NewChaCha8([32]byte{4})
	for _, torsion := range curvetest.ListTorsionPoints() {
		tasks := generateTasks(t, random, firstQuorum, 10)
		for encoding := range slices.Chunk(tasks[0].Commitments[1][:64], 32) {
			point, err := new(curve.Point).SetBytes(encoding)
			if err != nil {
				t.Fatal(err)
			}
			copy(encoding, point.Add(point, &torsion).Bytes())
		}
		Sign(tasks)
		checkSignature(t, tasks)
	}
}

func FuzzPeerCommitment(f *testing.F) {
	for i, encoding := range curvetest.ListEdgeEncodings() {
		f.Add(encoding[:], uint8(i))
	}
	f.Fuzz(func(t *testing.T, data []byte, position uint8) {
		var encoding [32]byte
		copy(encoding[:], data)
		tasks := generateTasks(t, rand.NewChaCha8([32]byte{5}), firstQuorum, 10)[:1]
		copy(tasks[0].Commitments[1+position%2][position/2%2*32:], encoding[:])
		Sign(tasks)
		if isRejected := errors.Is(tasks[0].Err, ErrInvalidCommitment); isRejected == curvetest.IsStrict(encoding) {
			t.Fatalf("encoding %x gave error %v, expected rejection: %t", encoding, tasks[0].Err, !isRejected)
		}
	})
}

func TestVerifyShare(t *testing.T) {
	tasks := generateTasks(t, rand.NewChaCha8([32]byte{6}), party.NewOperatorSet(2, 4, 5), 10)
	Sign(tasks)
	for i, task := range tasks {
		publicShare := computePublicKey(decodeScalar(t, task.KeyShare[:]))
		for name, test := range map[string]struct {
			expected error
			edit     func(*Task)
		}{
			"unchanged":          {nil, func(task *Task) { task.Nonce, task.KeyShare = nil, [32]byte{} }},
			"other share":        {ErrInvalidShare, func(task *Task) { task.Share = tasks[(i+1)%3].Share }},
			"unreduced share":    {ErrInvalidShare, func(task *Task) { task.Share[31] = 0xff }},
			"other message":      {ErrInvalidShare, func(task *Task) { task.Message = nil }},
			"invalid commitment": {ErrInvalidCommitment, func(task *Task) { task.Commitments[1] = Commitment{} }},
		} {
			edited := task
			test.edit(&edited)
			if err := VerifyShare(&edited, publicShare); !errors.Is(err, test.expected) {
				t.Errorf("signer %d, %s: error is %v, expected %v", task.Signer, name, err, test.expected)
			}
		}
	}
}

func TestGenerateNoncesIsIndependentOfBatchSize(t *testing.T) {
	batch, single, random := make([]Nonce, 2*maxChunkSize+1), make([]Nonce, 1), rand.NewChaCha8([32]byte{7})
	if err := GenerateNonces(rand.NewChaCha8([32]byte{7}), [32]byte{1}, batch); err != nil {
		t.Fatal(err)
	}
	for i := range batch {
		if err := GenerateNonces(random, [32]byte{1}, single); err != nil || single[0] != batch[i] {
			t.Fatalf("nonce %d differs from the batch's, error %v", i, err)
		}
	}
	err := GenerateNonces(io.LimitReader(random, 2*nonceSeedSize*maxChunkSize+1), [32]byte{1}, batch)
	if !errors.Is(err, io.ErrUnexpectedEOF) || slices.ContainsFunc(batch, func(n Nonce) bool { return n != Nonce{} }) {
		t.Fatalf("short read returned %v, expected io.ErrUnexpectedEOF and only zero nonces", err)
	}
}

func TestSecretsAreRedacted(t *testing.T) {
	task := generateTasks(t, rand.NewChaCha8([32]byte{8}), firstQuorum, 10)[0]
	for _, value := range []any{task, &task, task.Nonce, *task.Nonce} {
		var output bytes.Buffer
		fmt.Fprintf(&output, "%v %+v %#v %d %x", value, value, value, value, value)
		slog.New(slog.NewJSONHandler(&output, nil)).Info("", "value", value)
		if count := strings.Count(output.String(), "(redacted)"); count != 6 {
			t.Errorf("%T is redacted %d times, expected 6", value, count)
		}
	}
}
