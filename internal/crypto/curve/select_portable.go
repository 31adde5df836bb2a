//go:build !amd64 || purego

package curve

func selectBackend() backend { return portableBackend{} }
