// Command cuvane-node runs one node. It holds key shares, so it links none of the tools in cuvane and needs no cgo.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/cuvane/cuvane/internal/node"
	"github.com/cuvane/cuvane/internal/node/config"
)

const usage = `Run one Cuvane node until SIGTERM or SIGINT.

Usage:
  cuvane-node --config FILE [--discard-incomplete]
  cuvane-node --version

--discard-incomplete sets aside and rebuilds the replicas that "cuvane operator recover inspect" found damaged.
`

func main() {
	// The first signal stops the node gracefully, and a second one terminates the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)

	if err := runCommand(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "cuvane-node:", err)
		os.Exit(1)
	}
}

func runCommand(ctx context.Context) error {
	configFile, printsVersion := flag.String("config", "", ""), flag.Bool("version", false, "")
	discardsIncomplete := flag.Bool("discard-incomplete", false, "")
	flag.Usage = func() { fmt.Fprint(os.Stderr, usage) }
	switch flag.Parse(); {
	case flag.NArg() > 0:
		return fmt.Errorf("unexpected argument %q: expected only --config FILE", flag.Arg(0))
	case *printsVersion:
		fmt.Println("cuvane-node version", node.GetVersion())
		return nil
	case *configFile == "":
		return errors.New("--config FILE is required")
	}
	settings, err := config.Load(*configFile)
	if err != nil {
		return err
	}
	return node.Run(ctx, settings, node.Options{DiscardsIncomplete: *discardsIncomplete})
}
