//go:build !amd64 || purego

package dkls

func listBackends() []backend { return []backend{portableBackend{}} }
