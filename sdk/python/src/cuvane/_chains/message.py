"""The encoding of Solana messages. The SDK writes version 0, and also reads legacy messages and version 1."""

from collections.abc import Sequence
from typing import NamedTuple

from cuvane._bytes import ByteReader

_PREFIX_V0 = b"\x80"
_PREFIX_V1 = b"\x81"


class Instruction(NamedTuple):
    program: bytes
    accounts: Sequence[bytes]
    data: bytes


class Message(NamedTuple):
    is_v1: bool
    # The first signer pays the fee.
    signers: list[bytes]
    blockhash: bytes
    instructions: list[Instruction]


def _encode_array(items: Sequence[bytes]) -> bytes:
    """Prefixes the length as a compact-u16."""
    length, prefix = len(items), b""
    while length >= 0x80:
        length, prefix = length >> 7, prefix + bytes([length & 0x7F | 0x80])
    return prefix + bytes([length]) + b"".join(items)


def _encode_bytes(data: Sequence[int]) -> bytes:
    return _encode_array([bytes([value]) for value in data])


def encode_message(
    signers: Sequence[bytes], writable: set[bytes], blockhash: bytes, instructions: Sequence[Instruction]
) -> bytes:
    """The first of `signers` pays the fee."""
    writable = writable | {signers[0]}
    used = [key for instruction in instructions for key in (*instruction.accounts, instruction.program)]
    keys = sorted(dict.fromkeys([*signers, *used]), key=lambda key: (key not in signers, key not in writable))
    read_only = [key in signers for key in keys if key not in writable]
    header = bytes([len(set(signers)), read_only.count(True), read_only.count(False)])
    encodings = [
        bytes([keys.index(program)]) + _encode_bytes([keys.index(key) for key in accounts]) + _encode_bytes(data)
        for program, accounts, data in instructions
    ]
    return _PREFIX_V0 + header + _encode_array(keys) + blockhash + _encode_array(encodings) + _encode_array([])


def _read_length(reader: ByteReader, name: str) -> int:
    length = 0
    for shift in (0, 7, 14):
        digit = reader.read_byte(name)
        length |= (digit & 0x7F) << shift
        if digit < 0x80:
            return length
    raise ValueError(f"the {name} is no compact-u16")


def _read_array(reader: ByteReader, name: str) -> bytes:
    return reader.read_bytes(name, _read_length(reader, name))


def decode_message(encoding: bytes) -> Message:
    """Raises ValueError if `encoding` is malformed or uses address lookup tables."""
    prefix = encoding[:1] if encoding[:1] >= _PREFIX_V0 else b""
    if prefix > _PREFIX_V1:
        raise ValueError(f"the message has version {prefix[0] - _PREFIX_V0[0]}, expected legacy, 0 or 1")
    reader = ByteReader(encoding[len(prefix) :])
    signer_count = reader.read_bytes("header", 3)[0]
    if prefix == _PREFIX_V1:
        configuration_mask = int.from_bytes(reader.read_bytes("configuration mask", 4), "little")
        blockhash = reader.read_bytes("blockhash", 32)
        instruction_count = reader.read_byte("instruction count")
        keys = [reader.read_bytes("keys", 32) for _ in range(reader.read_byte("key count"))]
        reader.read_bytes("configuration", 4 * configuration_mask.bit_count())
        headers = [reader.read_bytes("instruction headers", 4) for _ in range(instruction_count)]
        compiled = [
            (program, reader.read_bytes("accounts", account_count), reader.read_bytes("data", low | high << 8))
            for program, account_count, low, high in headers
        ]
    else:
        keys = [reader.read_bytes("keys", 32) for _ in range(_read_length(reader, "key count"))]
        blockhash = reader.read_bytes("blockhash", 32)
        compiled = [
            (reader.read_byte("program"), _read_array(reader, "accounts"), _read_array(reader, "data"))
            for _ in range(_read_length(reader, "instruction count"))
        ]
        if prefix and _read_length(reader, "lookup table count"):
            raise ValueError("the message uses address lookup tables, expected none")
    reader.check_end()
    if not 0 < signer_count <= len(keys) or any(
        max([program, *indexes]) >= len(keys) for program, indexes, _ in compiled
    ):
        raise ValueError(f"the message has no signer, or refers to more than its {len(keys)} keys")
    instructions = [Instruction(keys[program], [keys[i] for i in indexes], data) for program, indexes, data in compiled]
    return Message(prefix == _PREFIX_V1, keys[:signer_count], blockhash, instructions)


def encode_transaction(encoding: bytes, signer: bytes, signature: bytes) -> bytes:
    """Returns the wire format of a message, in which the signatures of all other signers are zeros."""
    message = decode_message(encoding)
    signatures = [signature if key == signer else bytes(64) for key in message.signers]
    return encoding + b"".join(signatures) if message.is_v1 else _encode_array(signatures) + encoding
