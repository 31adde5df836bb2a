"""The Ed25519 key that signs a caller's requests."""

import os
from collections.abc import Awaitable
from pathlib import Path
from typing import Protocol

from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey


class Signer(Protocol):
    """Signs requests with an Ed25519 key that may be held elsewhere, as in a KMS or an HSM."""

    @property
    def public_key(self) -> str:
        """The public key in hex, as policies list it."""

    def sign(self, message: bytes, /) -> bytes | Awaitable[bytes]:
        """Returns the 64-byte signature. Calls can overlap, and a blocking method runs in worker threads."""


class Key:
    """A signer whose private key is in this process. Its `repr` shows only the public key."""

    def __init__(self, private_key: Ed25519PrivateKey) -> None:
        self._private_key = private_key
        self.public_key = private_key.public_key().public_bytes_raw().hex()

    def __repr__(self) -> str:
        return f"Key(public_key={self.public_key!r})"

    def sign(self, message: bytes, /) -> bytes:
        return self._private_key.sign(message)


def parse_key(pem: bytes | str) -> Key:
    """Parses an unencrypted PKCS#8 PEM block, as `cuvane key generate` writes."""
    try:
        private_key = serialization.load_pem_private_key(pem.encode() if isinstance(pem, str) else pem, password=None)
    except (TypeError, ValueError, UnsupportedAlgorithm) as error:
        raise ValueError(f"expected an unencrypted Ed25519 private key in PKCS#8 PEM: {error}") from None
    if not isinstance(private_key, Ed25519PrivateKey):
        raise ValueError(f"the key has the type {type(private_key).__name__}, expected an Ed25519 private key")
    return Key(private_key)


def load_key(path: str | os.PathLike[str]) -> Key:
    """Reads a file with the content that `parse_key` accepts."""
    if "PRIVATE KEY-----" in str(path):  # The error of a missing file would quote it.
        raise ValueError("path is the content of a key, expected the name of a file: use parse_key")
    try:
        return parse_key(Path(path).read_bytes())
    except ValueError as error:
        raise ValueError(f'key file "{path}": {error}') from None
