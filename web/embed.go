// Package web embeds the console's browser modules, which need no build step.
package web

import "embed"

// Files holds the directory "static".
//
//go:embed static
var Files embed.FS
