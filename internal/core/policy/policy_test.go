package policy

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/passkey/passkeytest"
)

func newPayee(number int) api.Address {
	return api.Address{Chain: api.ChainSolana, Bytes: [32]byte{30: byte(number >> 8), 31: byte(number)}}
}

// newFullWallet and newFullBusiness set every field, as TestEncodingKeepsEveryField checks.
func newFullWallet() *api.WalletPolicy {
	return &api.WalletPolicy{
		Version: 1, Agents: []api.Key{{3}, {2}}, Payees: []api.Address{newPayee(2), newPayee(1)},
		PerPaymentLimit: 2, DailyCap: 3, Approvals: []api.ApprovalTier{{Above: 4, Required: 1, Approvers: []string{api.Key{4}.String()}}}, Frozen: true,
		PayeeLists: []string{"b", "a"}, PayeeDailyCap: new(api.Amount(0)), MonthlyCap: new(api.Amount(5)),
		Rolling24HourCap: new(api.Amount(6)), PaymentsPerMinute: new(uint32(7)), ApprovalTimeoutSeconds: new(uint32(8)),
		DailyFeeCapLamports: new(uint64(21)), DailyFeeCapWei: new(uint64(22)),
		MaxFeeLamports: new(uint64(9)), MaxFeeWei: new(uint64(10)), MaxAuthorizationSeconds: new(uint32(11)),
		AgentExpiry:    map[api.Key]time.Time{{2}: time.UnixMilli(12).UTC(), {3}: time.UnixMilli(13).UTC()},
		AgentLimits:    map[api.Key]api.AgentLimits{{2}: {DailyCap: new(api.Amount(0))}, {3}: {TotalCap: new(api.Amount(14))}},
		UnlistedPayees: &api.UnlistedPayees{PerPaymentLimit: 15, DailyCap: 16, RequiredApprovals: 1}, Group: "a", InternalTransfers: &api.InternalTransfers{},
	}
}

func newFullBusiness() *api.BusinessPolicy {
	return &api.BusinessPolicy{
		Version: 1, Admins: []api.Key{{3}, {2}}, AdminQuorum: 2, Approvers: []api.Key{{4}}, Readers: []api.Key{{6}}, DailyCap: new(api.Amount(5)),
		PayeeLists: map[string][]api.Address{"a": {{Chain: api.ChainBase}, newPayee(1)}, "b": {}}, Frozen: true,
		PayeeNames: map[api.Address]string{newPayee(1): "a", {Chain: api.ChainBase}: "b"},
		MonthlyCap: new(api.Amount(0)), WithdrawalDelaySeconds: 60, WithdrawalPayees: []api.Address{{Chain: api.ChainBase, Bytes: [32]byte{1}}},
		Groups: map[string]api.GroupLimits{"a": {}, "b": {DailyCap: new(api.Amount(0)), MonthlyCap: new(api.Amount(7))}},
		People: map[string]api.Person{
			"a": {Key: &api.Key{3}},
			"b": {Roles: []api.Role{api.RoleReader}, Passkeys: []api.Passkey{passkeytest.NewES256("phone").Passkey}},
		},
	}
}

func checkRoundTrip[T any](t *testing.T, document *T, encode func([]byte, *T) []byte, read func(*codec.Decoder) *T) {
	for field, value := range reflect.ValueOf(*document).Fields() {
		if value.IsZero() && field.Name != "FreezeID" && field.Name != "BaseVersion" { // Those are no part of the policy.
			t.Errorf("the test's document does not set %s", field.Name)
		}
	}
	d := codec.NewDecoder(encode(nil, document))
	if decoded := read(&d); d.Finish() != nil || !reflect.DeepEqual(decoded, document) {
		t.Errorf("decoded %+v with error %v, expected %+v", decoded, d.Err(), document)
	}
}

func TestEncodingKeepsEveryField(t *testing.T) {
	checkRoundTrip(t, newFullWallet(), AppendWallet, ReadWallet)
	checkRoundTrip(t, newFullBusiness(), AppendBusiness, ReadBusiness)
}

func FuzzReadPolicy(f *testing.F) {
	f.Add(AppendWallet(nil, newFullWallet()))
	f.Add(AppendBusiness(nil, newFullBusiness()))
	f.Fuzz(func(t *testing.T, data []byte) {
		walletDecoder, businessDecoder := codec.NewDecoder(data), codec.NewDecoder(data)
		if document := ReadWallet(&walletDecoder); walletDecoder.Finish() == nil && ValidateWallet(document, api.ChainSolana) == nil {
			if again := ReadWallet(new(codec.NewDecoder(AppendWallet(nil, document)))); !reflect.DeepEqual(again, document) {
				t.Fatalf("decoded %+v, expected %+v", again, document)
			}
		}
		if document := ReadBusiness(&businessDecoder); businessDecoder.Finish() == nil && ValidateBusiness(document) == nil {
			if encoded := AppendBusiness(nil, document); len(encoded) > len(data) {
				t.Fatalf("%x encodes again to the longer %x", data, encoded)
			}
		}
	})
}

func TestValidationNamesTheField(t *testing.T) {
	checkError := func(err error, expected string) {
		t.Helper()
		if err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("error is %v, expected one that starts with %q", err, expected)
		}
	}
	if ValidateWallet(newFullWallet(), api.ChainSolana) != nil || ValidateBusiness(newFullBusiness()) != nil ||
		NewBusiness(newFullBusiness()).CheckWallet(newFullWallet()) != nil {
		t.Fatal("the unedited documents are invalid")
	}
	for expected, edit := range map[string]func(*api.WalletPolicy){
		"agents[1] 0100":                func(p *api.WalletPolicy) { p.Agents[1] = api.Key{1} },
		"agents contains 03":            func(p *api.WalletPolicy) { p.Agents[1] = p.Agents[0] },
		"payees has 10001 items":        func(p *api.WalletPolicy) { p.Payees = make([]api.Address, MaxPayees+1) },
		"payees[1] 0x":                  func(p *api.WalletPolicy) { p.Payees[1].Chain = api.ChainBase },
		"approvals[0].required is 0":    func(p *api.WalletPolicy) { p.Approvals[0].Required = 0 },
		`payee_lists contains "b"`:      func(p *api.WalletPolicy) { p.PayeeLists[1] = "b" },
		"approval_timeout_seconds is 0": func(p *api.WalletPolicy) { *p.ApprovalTimeoutSeconds = 0 },
		"agent_expiry has key 09":       func(p *api.WalletPolicy) { p.AgentExpiry[api.Key{9}] = time.Unix(1, 0) },
		"agent_expiry of key 02":        func(p *api.WalletPolicy) { p.AgentExpiry[api.Key{2}] = time.Time{} },
		"agent_limits has key 09":       func(p *api.WalletPolicy) { p.AgentLimits[api.Key{9}] = p.AgentLimits[api.Key{2}] },
		"agent_limits of key 02":        func(p *api.WalletPolicy) { p.AgentLimits[api.Key{2}] = api.AgentLimits{} },
	} {
		document := newFullWallet()
		edit(document)
		checkError(ValidateWallet(document, api.ChainSolana), expected)
	}
	unmet := &api.WalletPolicy{UnlistedPayees: &api.UnlistedPayees{RequiredApprovals: 2}}
	checkError(NewBusiness(newFullBusiness()).CheckWallet(unmet), "unlisted_payees.required_approvals is 2")
	for expected, edit := range map[string]func(*api.BusinessPolicy){
		"admins is empty":        func(p *api.BusinessPolicy) { p.Admins = nil },
		"admins contains 03":     func(p *api.BusinessPolicy) { p.Admins[1] = p.Admins[0] },
		"approvers[0] 0000":      func(p *api.BusinessPolicy) { p.Approvers[0] = api.Key{} },
		"admin_quorum is 3":      func(p *api.BusinessPolicy) { p.AdminQuorum = 3 },
		`payee_lists name "a b"`: func(p *api.BusinessPolicy) { p.PayeeLists["a b"] = nil },
		"payee_lists hold 50002": func(p *api.BusinessPolicy) { p.PayeeLists["b"] = make([]api.Address, MaxListedPayees) },
	} {
		document := newFullBusiness()
		edit(document)
		checkError(ValidateBusiness(document), expected)
	}
}

func TestEveryRefusalHasAStoredFormAndItsOwnMessage(t *testing.T) {
	codeByMessage := make(map[string]api.ReasonCode)
	for _, code := range reasonCodes {
		refusal := &Refusal{Code: code, Limit: 2, Remaining: 1, Detail: "detail"}
		if refusal.isFromChain() {
			refusal = &Refusal{Code: code, ChainLimits: NewWallet(newFullWallet()).GetChainLimits(5)}
		} else {
			message := refusal.Describe(nil, nil, chain.Transfer{Payee: newPayee(1)}).Message
			if other, found := codeByMessage[message]; found || strings.Contains(message, "rule of its chain") {
				t.Errorf("%s has the message %q, which is generic or that of %s", code, message, other)
			}
			codeByMessage[message] = code
		}
		d := codec.NewDecoder(refusal.Append(nil))
		if decoded := ReadRefusal(&d); d.Finish() != nil || *decoded != *refusal {
			t.Errorf("decoded %+v with error %v, expected %+v", decoded, d.Err(), refusal)
		}
	}
}

// The windows must count at least the payments of their length, and at most one bucket width more.
func TestWindowsCountWithinTheirMargins(t *testing.T) {
	for _, c := range []struct {
		document                  *api.WalletPolicy
		amountMargin, countMargin int64
		maxSize                   int
	}{
		{&api.WalletPolicy{}, hour, 15 * second, 512},
		{newFullWallet(), 5 * minute, second / 4, 4096},
	} {
		random, now := rand.New(rand.NewPCG(1, 2)), int64(1_800_000_000_000)
		var spending Spending
		var times []int64
		countSince := func(start int64) (count uint64) {
			for i := len(times) - 1; i >= 0 && times[i] > start; i-- {
				count++
			}
			return count
		}
		for i := range 6000 {
			now += random.Int64N([]int64{second / 2, 5 * second, 10 * minute}[i/300%3])
			for _, w := range []struct {
				window         window
				length, margin int64
			}{{spending.amountWindow, day, c.amountMargin}, {spending.countWindow, minute, c.countMargin}} {
				sum, low, high := w.window.sum(now, w.length), countSince(now-w.length), countSince(now-w.length-w.margin)
				if sum < low || sum > high {
					t.Fatalf("payment %d: window of %d ms has sum %d, expected %d to %d", i, w.length, sum, low, high)
				}
			}
			spending.Charge(NewWallet(c.document), &api.Intent{Payee: newPayee(random.IntN(1000)), Amount: 1}, now)
			times = append(times, now)
			encoded := spending.Append(nil)
			spending = Spending{}
			if spending.Read(new(codec.NewDecoder(encoded))); len(encoded) > c.maxSize || !bytes.Equal(spending.Append(nil), encoded) {
				t.Fatalf("payment %d: stored form %x is longer than %d bytes or does not decode", i, encoded, c.maxSize)
			}
		}
	}
}
