"""Queues, retries and hedges, as a state machine without I/O or a clock.

The Go package internal/lib/retry explains the rules, and all SDKs pass its test vectors.
Times are milliseconds on a monotonic clock, and a node is its URL.
"""
