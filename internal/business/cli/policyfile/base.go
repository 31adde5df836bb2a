package policyfile

import (
	"fmt"
	"maps"
	"regexp"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
)

// baseHashPrefix starts a comment, so that the document keeps exactly the API's keys.
const baseHashPrefix = "# base_hash: "

// objectItemSeparator stands between the path of a list and an item that is an object, such as an approval tier.
const objectItemSeparator = "//"

var baseHashComment = regexp.MustCompile(baseHashPrefix + `(\w+)`)

// FormatBaseHash returns the comment line that identifies the policy from which a file was made.
func FormatBaseHash(hash api.Hash) string { return baseHashPrefix + hash.String() + "\n" }

func findBaseHash(text []byte) string {
	if match := baseHashComment.FindSubmatch(text); match != nil {
		return string(match[1])
	}
	return ""
}

// IsBasedOnPrevious reports whether edited has the content of an edit of previous rather than of current: it
// keeps no change from previous to current, undoes at least one, and is not simply a rollback to previous.
func IsBasedOnPrevious[P Policy](previous, current, edited *P) (bool, error) {
	var settings [3]map[string]any
	for index, policy := range []*P{previous, current, edited} {
		encoded, err := api.Encode(policy)
		if err != nil {
			return false, err
		}
		var document map[string]any
		if err := json.Unmarshal(encoded, &document); err != nil {
			return false, err
		}
		delete(document, "version")
		settings[index] = make(map[string]any)
		flattenValue(settings[index], "", document)
	}
	previousSettings, currentSettings, editedSettings := settings[0], settings[1], settings[2]
	undoesChange := false
	for _, paths := range settings[:2] {
		for path := range paths {
			if previousSettings[path] == currentSettings[path] {
				continue
			}
			if editedSettings[path] == currentSettings[path] {
				return false, nil
			}
			undoesChange = undoesChange || editedSettings[path] == previousSettings[path] && !isEditedItem(path, previousSettings, currentSettings, editedSettings)
		}
	}
	return undoesChange && !maps.Equal(editedSettings, previousSettings), nil
}

// isEditedItem reports whether path is an object that current added to a list, and edited has a new object in that list.
func isEditedItem(path string, previous, current, edited map[string]any) bool {
	listPath, _, isObject := strings.Cut(path, objectItemSeparator)
	if !isObject || current[path] == nil {
		return false
	}
	for editedPath := range edited {
		if previous[editedPath] == nil && current[editedPath] == nil && strings.HasPrefix(editedPath, listPath+objectItemSeparator) {
			return true
		}
	}
	return false
}

// flattenValue stores each scalar of a decoded JSON value under its path. A list counts as a set of items.
func flattenValue(settings map[string]any, path string, value any) {
	switch value := value.(type) {
	case map[string]any:
		for key, member := range value {
			if path != "" { // The name of a payee list counts even if the list is empty.
				settings[path+"/"+key] = true
			}
			flattenValue(settings, path+"/"+key, member)
		}
	case []any:
		for _, item := range value {
			separator := "/"
			if _, isObject := item.(map[string]any); isObject {
				separator = objectItemSeparator
			}
			settings[path+separator+fmt.Sprint(item)] = true
		}
	default:
		settings[path] = value
	}
}
