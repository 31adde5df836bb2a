package main

import "github.com/cuvane/cuvane/internal/cli"

func init() { cli.Register(rootCommand) }
