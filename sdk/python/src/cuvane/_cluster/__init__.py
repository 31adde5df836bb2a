"""Signed calls to the nodes of a pinned cluster."""
