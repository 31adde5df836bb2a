//go:build !linux || !(amd64 || arm64)

package wal

// An asyncQueue exists only on Linux.
type asyncQueue struct{}

func openAsyncQueue() *asyncQueue { return nil }

func (*asyncQueue) release() {}

func selectCopyWriter(files filePair, _ *asyncQueue) copyWriter { return files }
