package config

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
)

// ListKeyFileAliases returns keyFile, and each other value of key_file that loads the same key files and with which the name of
// some file begins. A node's bans and approvals are named after the value that key_file had when they were stored.
func ListKeyFileAliases(keyFile string) []string {
	directory, name := filepath.Split(keyFile)
	pattern := regexp.MustCompile(`^(` + regexp.QuoteMeta(numberSuffix.ReplaceAllString(name, "")) + `(\.[0-9]+)?)\.`)
	aliases := []string{keyFile}
	entries, _ := os.ReadDir(filepath.Dir(keyFile)) // A node in its first key epoch needs no permission for that.
	for _, entry := range entries {
		if match := pattern.FindStringSubmatch(entry.Name()); match != nil && !slices.Contains(aliases, directory+match[1]) {
			aliases = append(aliases, directory+match[1])
		}
	}
	return aliases
}
