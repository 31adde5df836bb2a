"""The text form of Solana's 32-byte values."""

import re

from cuvane._text import format_value

_ALPHABET = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"
_PATTERN = re.compile(f"[{_ALPHABET}]{{32,44}}")


def decode_key(text: object) -> bytes:
    """Raises ValueError unless `text` encodes exactly 32 bytes."""
    if isinstance(text, str) and _PATTERN.fullmatch(text):
        value = 0
        for digit in text:
            value = 58 * value + _ALPHABET.index(digit)
        key = bytes(len(text) - len(text.lstrip("1"))) + value.to_bytes((value.bit_length() + 7) // 8)
        if len(key) == 32:
            return key
    raise ValueError(f"{format_value(text)} must be 32 bytes in base58")


def encode_key(key: bytes) -> str:
    value, text = int.from_bytes(key), ""
    while value:
        value, digit = divmod(value, 58)
        text = _ALPHABET[digit] + text
    return "1" * (len(key) - len(key.lstrip(b"\0"))) + text
