package main

import (
	"bufio"
	"io"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/devclustertest"
	"github.com/cuvane/cuvane/internal/dev/mockchain/chainapi"
)

func TestAgentWaitsForApprovalAndPaysOnce(t *testing.T) {
	binary := devclustertest.BuildBinary(t)
	directory := t.TempDir()
	t.Chdir(directory)
	t.Setenv("CUVANE_CONFIG_DIR", filepath.Join(directory, "config"))
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{Directory: "dev", Binary: binary, ShardCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	runCommand := func(arguments string) {
		if output, err := exec.Command(binary, strings.Fields(arguments)...).CombinedOutput(); err != nil {
			t.Fatalf("cuvane %s: %v\n%s", arguments, err, output)
		}
	}
	payee := api.Address{Chain: api.ChainSolana, Bytes: client.GenerateKey().Public()}
	runCommand("key generate admin agent.pem")
	runCommand("profile set dev --dev dev/dev.json --key admin --business acme")
	runCommand("business create acme --admin admin --approver admin")
	runCommand("wallet create purchasing --agent agent.pem --per-payment-limit 500 --daily-cap 1000 --approval-above 250 --payee " + payee.String())
	runCommand("wallet fund purchasing 1000")

	for _, expected := range []string{
		`^po-1001: .* executed\npo-1002: waiting .*\npo-1002: .* executed\npo-1003: refused: per_payment_limit_exceeded`,
		`^po-1001: .* duplicate\npo-1002: .* duplicate\npo-1003: refused`,
	} {
		reader, writer := io.Pipe()
		go func() {
			writer.CloseWithError(runAgent(t.Context(), options{"dev/dev.json", "agent.pem", "acme", "purchasing", payee}, writer))
		}()
		var output strings.Builder
		lines := bufio.NewScanner(reader)
		for lines.Scan() {
			output.WriteString(lines.Text() + "\n")
			if _, command, isWaiting := strings.Cut(lines.Text(), "person: cuvane "); isWaiting {
				runCommand(command + " --yes --amount 300 --to " + payee.String())
			}
		}
		if lines.Err() != nil || !regexp.MustCompile(expected).MatchString(output.String()) {
			t.Fatalf("got error %v and output:\n%s\nexpected %s", lines.Err(), &output, expected)
		}
	}
	if balance, err := chainapi.NewClient(cluster.Description().VerifierURL).GetBalance(t.Context(), payee); err != nil || balance != 312*api.Dollar {
		t.Errorf("the payee has $%s (error %v), expected $312", balance, err)
	}
}
