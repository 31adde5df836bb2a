"""What a client verifies: the chain of manifests, address proofs and receipts."""
