package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/node/config"
)

func runOperatorCommand(command *cobra.Command, arguments string) (string, error) {
	var output bytes.Buffer
	command.SetArgs(strings.Fields(arguments))
	command.SetOut(&output)
	command.SetErr(io.Discard)
	err := command.Execute()
	return output.String(), err
}

// generateOperatorFiles makes a temporary working directory with N.key and operator-N.json.
func generateOperatorFiles(t *testing.T) {
	t.Helper()
	t.Chdir(t.TempDir())
	for i := 1; i <= 5; i++ {
		if _, err := runOperatorCommand(newOperatorKeygenCommand(), fmt.Sprintf("--operator %d --name company --key-file %d.key", i, i)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestOperatorManifestIgnoresArgumentOrder(t *testing.T) {
	generateOperatorFiles(t)
	first, second := client.GenerateKey().Public(), client.GenerateKey().Public()
	var outputs string
	for _, arguments := range []string{
		fmt.Sprintf("--platform-key %s,%s operator-1.json operator-2.json operator-3.json operator-4.json operator-5.json", first, second),
		fmt.Sprintf("--platform-key %s,%s operator-5.json operator-3.json operator-1.json operator-2.json operator-4.json --output other.json", second, first),
	} {
		output, err := runOperatorCommand(newOperatorManifestCommand(), arguments)
		if err != nil {
			t.Fatal(err)
		}
		outputs += output
	}
	manifest, err := config.LoadManifest("other.json")
	if err != nil || strings.Count(outputs, manifest.ComputeClusterID().String()) != 2 {
		t.Errorf("error = %v, outputs:\n%s", err, outputs)
	}
}

func TestOperatorCommandsRejectBadInputAndChangeNothing(t *testing.T) {
	generateOperatorFiles(t)
	keyBefore, _ := os.ReadFile("1.key")
	fourParts := fmt.Sprintf("--platform-key %s operator-1.json operator-2.json operator-3.json operator-4.json ", client.GenerateKey().Public())
	for _, test := range []struct {
		newCommand          func() *cobra.Command
		arguments, expected string
	}{
		{newOperatorKeygenCommand, "--operator 6 --name x", "operator = 6"},
		{newOperatorKeygenCommand, "--operator 1 --name=", `name = ""`},
		{newOperatorKeygenCommand, "--operator 1 --name x --key-file 1.key", "never overwritten"},
		{newOperatorKeygenCommand, "--operator 1 --name x --public-file 1.key", "1.key already exists"},
		{newOperatorManifestCommand, fourParts + "operator-4.json", "both for operator 4"},
		{newOperatorManifestCommand, fourParts + "5.key", "secret key file"},
		{newOperatorManifestCommand, fourParts + "operator-5.json --shards 0", "shard_count = 0"},
		{newOperatorManifestCommand, fourParts + "operator-5.json --platform-key zz", `--platform-key = "zz"`},
		{newOperatorManifestCommand, fourParts + "operator-5.json --output 1.key", "1.key already exists"},
	} {
		if _, err := runOperatorCommand(test.newCommand(), test.arguments); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: error = %v, expected %q", test.arguments, err, test.expected)
		}
	}
	keyAfter, _ := os.ReadFile("1.key")
	if entries, _ := os.ReadDir("."); len(entries) != 10 || !bytes.Equal(keyAfter, keyBefore) {
		t.Errorf("the files changed: %v", entries)
	}
}

func TestKeygenReplacesOnlyThePublicFileOfThePreviousKey(t *testing.T) {
	generateOperatorFiles(t)
	const arguments = "--operator 2 --name company --previous 2.key --key-file "
	if _, err := runOperatorCommand(newOperatorKeygenCommand(), arguments+"2.key.2"); err != nil {
		t.Fatal(err)
	}
	if _, err := runOperatorCommand(newOperatorKeygenCommand(), arguments+"2.key.3"); err == nil || !strings.Contains(err.Error(), "already exists") {
		t.Errorf("error = %v, expected the public file of 2.key.2 to stay", err)
	}
}
