package console

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/display"
)

// maxNamedMemberCount bounds the members of an object, such as people, that the summary of an edit names.
const maxNamedMemberCount = 3

// listEdits returns a phrase for each top-level key in which the policy of after differs from that of before.
func listEdits(before, after *api.Change) (edits []string, _ error) {
	oldValues, oldError := encodeMembers(before)
	newValues, newError := encodeMembers(after)
	for _, key := range listChangedKeys(oldValues, newValues) {
		if !slices.Contains([]string{"version", "base_version", "freeze_id"}, key) {
			edits = append(edits, describeEdit(key, oldValues[key], newValues[key]))
		}
	}
	return edits, errors.Join(oldError, newError)
}

func encodeMembers(change *api.Change) (members map[string]jsontext.Value, _ error) {
	var document any = change.WalletPolicy
	if change.BusinessPolicy != nil {
		document = change.BusinessPolicy
	}
	encoded, err := api.Encode(document)
	if err == nil {
		err = json.Unmarshal(encoded, &members)
	}
	for key, value := range members {
		// Objects with equal members must compare as equal, and a fee limit above 2^53 must keep its digits.
		err = errors.Join(err, value.Format(jsontext.ReorderRawObjects(true)))
		members[key] = value
	}
	return members, err
}

func listChangedKeys(before, after map[string]jsontext.Value) []string {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after))
	slices.Sort(keys)
	return slices.DeleteFunc(slices.Compact(keys), func(key string) bool { return bytes.Equal(before[key], after[key]) })
}

// describeEdit takes nil for the value of an absent key.
func describeEdit(key string, before, after jsontext.Value) string {
	name := strings.ReplaceAll(key, "_", " ")
	var oldMembers, newMembers map[string]jsontext.Value
	var oldItems, newItems []jsontext.Value
	var amount api.Amount
	// A value of another kind fails to decode, and leaves its variable empty.
	_, _ = json.Unmarshal(before, &oldMembers), json.Unmarshal(after, &newMembers)
	_, _ = json.Unmarshal(before, &oldItems), json.Unmarshal(after, &newItems)
	switch members := listChangedKeys(oldMembers, newMembers); {
	case key == "frozen" && after.Kind() == 'f':
		return "unfreeze"
	case key == "frozen":
		return "freeze"
	case len(members) > maxNamedMemberCount:
		return fmt.Sprintf("%s (%d changed)", name, len(members))
	case len(members) > 0:
		return fmt.Sprintf("%s (%s)", name, strings.Join(members, ", "))
	case len(oldItems)+len(newItems) > 0:
		return fmt.Sprintf("%s (%d added, %d removed)", name, countMissing(newItems, oldItems), countMissing(oldItems, newItems))
	case after == nil:
		return "no " + name
	case key != "group" && after.Kind() == '"' && json.Unmarshal(after, &amount) == nil:
		return fmt.Sprintf("%s $%s", name, strings.TrimSuffix(amount.String(), "0000"))
	}
	return name + " " + after.String()
}

// countMissing returns the number of items that others lacks.
func countMissing(items, others []jsontext.Value) (count int) {
	isPresent := make(map[string]bool, len(others))
	for _, other := range others {
		isPresent[string(other)] = true
	}
	for _, item := range items {
		if !isPresent[string(item)] {
			count++
		}
	}
	return count
}

// formatBatchPayees returns a line of a diff for each payee and asset of change, which the lines of 1,000 wallets would bury.
func formatBatchPayees(change *api.Change) string {
	if change.Batch == nil {
		return ""
	}
	var totals []api.Withdrawal
	for _, item := range change.Batch.Withdrawals {
		withdrawal := &item.Withdrawal
		index := slices.IndexFunc(totals, func(total api.Withdrawal) bool {
			return total.Payee == withdrawal.Payee && total.Asset == withdrawal.Asset
		})
		if index < 0 {
			totals = append(totals, *withdrawal)
			continue
		}
		sum, overflows := totals[index].Units.Int().AddOverflow(totals[index].Units.Int(), withdrawal.Units.Int())
		if overflows {
			sum.SetAllOne()
		}
		totals[index].Units = api.Units(*sum)
	}
	var text strings.Builder
	for i := range totals {
		fmt.Fprintf(&text, "+# Payee %d of %d: %s gets %s\n", i+1, len(totals), totals[i].Payee, display.FormatQuantity(&totals[i]))
	}
	return text.String()
}
