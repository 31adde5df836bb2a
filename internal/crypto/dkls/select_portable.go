//go:build !amd64 || purego

package dkls

func selectBackend() backend { return portableBackend{} }
