package policyfile

import (
	"regexp"

	"github.com/cuvane/cuvane/api"
)

// baseHashPrefix starts a comment, so that the document keeps exactly the API's keys.
const baseHashPrefix = "# base_hash: "

var baseHashComment = regexp.MustCompile(baseHashPrefix + `(\w+)`)

// FormatBaseHash returns the comment line that identifies the policy from which a file was made.
func FormatBaseHash(hash api.Hash) string { return baseHashPrefix + hash.String() + "\n" }

func findBaseHash(text []byte) string {
	if match := baseHashComment.FindSubmatch(text); match != nil {
		return string(match[1])
	}
	return ""
}
