"""Keccak-256 as Ethereum uses it. Its padding differs from that of SHA3-256."""

import hashlib
import struct

_RATE = 136
_MASK = 2**64 - 1
_BLOCK = struct.Struct("<17Q")


def _derive_round_constants() -> list[int]:
    """Runs the shift register of FIPS 202, algorithm 5."""
    constants, register = [], 1
    for _ in range(24):
        constant = 0
        for index in range(7):
            constant |= (register & 1) << (2**index - 1)
            register = (register << 1) ^ (0x171 if register & 0x80 else 0)
        constants.append(constant)
    return constants


def _derive_moves() -> list[tuple[int, int, int, int]]:
    """Returns, for each lane after rho and pi, its source lane, that lane's column, and both shifts of its rotation."""
    moves = [(0, 0, 0, 64)] * 25
    x, y = 1, 0
    for step in range(24):
        rotation = (step + 1) * (step + 2) // 2 % 64
        source, column = x + 5 * y, x
        x, y = y, (2 * x + 3 * y) % 5
        moves[x + 5 * y] = (source, column, rotation, 64 - rotation)
    return moves


_ROUND_CONSTANTS = _derive_round_constants()
_MOVES = _derive_moves()
_ROW_NEIGHBORS = [(row + x, row + (x + 1) % 5, row + (x + 2) % 5) for row in range(0, 25, 5) for x in range(5)]
_COLUMN_NEIGHBORS = [((x - 1) % 5, (x + 1) % 5) for x in range(5)]


def _permute_lanes(a: list[int]) -> list[int]:
    for constant in _ROUND_CONSTANTS:
        c = [a[x] ^ a[x + 5] ^ a[x + 10] ^ a[x + 15] ^ a[x + 20] for x in range(5)]
        d = [c[left] ^ (c[right] << 1 & _MASK | c[right] >> 63) for left, right in _COLUMN_NEIGHBORS]
        b = [(lane := a[source] ^ d[x]) << left & _MASK | lane >> right for source, x, left, right in _MOVES]
        a = [b[i] ^ (~b[j] & b[k]) for i, j, k in _ROW_NEIGHBORS]
        a[0] ^= constant
    return a


def hash_keccak(data: bytes) -> bytes:
    """OpenSSL has the algorithm from version 3.2, which halves the CPU time of a payment on Base."""
    try:
        return hashlib.new("keccak-256", data).digest()
    except ValueError:
        return compute_sponge(data, 0x01)


def compute_sponge(data: bytes, padding_byte: int) -> bytes:
    """A `padding_byte` of 0x01 gives Keccak-256, and 0x06 gives SHA3-256."""
    padded = bytearray(data)
    padded.append(padding_byte)
    padded.extend(bytes(-len(padded) % _RATE))
    padded[-1] |= 0x80
    lanes = [0] * 25
    for block in _BLOCK.iter_unpack(padded):
        lanes = _permute_lanes([lane ^ word for lane, word in zip(lanes, block, strict=False)] + lanes[len(block) :])
    return struct.pack("<4Q", *lanes[:4])
