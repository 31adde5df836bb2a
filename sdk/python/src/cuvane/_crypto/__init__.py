"""The hashes and signature checks that `cryptography` lacks. They handle only public values."""
