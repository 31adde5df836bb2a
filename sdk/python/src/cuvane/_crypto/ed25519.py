"""Ed25519 by the rules of ZIP 215, which the nodes apply to operators' signatures."""

import hashlib

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

_P: int = 2**255 - 19
_ORDER: int = 2**252 + 27742317777372353535851937790883648493
_D = -121665 * pow(121666, -1, _P) % _P
_SQRT_MINUS_ONE = pow(2, (_P - 1) // 4, _P)

# The extended coordinates X, Y, Z and T of RFC 8032.
_Point = tuple[int, int, int, int]


def _decode_point(encoding: bytes) -> _Point | None:
    """Also accepts the encodings that are not canonical."""
    sign, y = divmod(int.from_bytes(encoding, "little"), 2**255)
    square = (y * y - 1) * pow(_D * y * y + 1, -1, _P) % _P
    x = pow(square, (_P + 3) // 8, _P)
    if x * x % _P != square:
        x = x * _SQRT_MINUS_ONE % _P
    if x * x % _P != square:
        return None
    x = x if x & 1 == sign else -x % _P
    return x, y % _P, 1, x * y % _P


def _add_points(first: _Point, second: _Point) -> _Point:
    (x1, y1, z1, t1), (x2, y2, z2, t2) = first, second
    a, b = (y1 - x1) * (y2 - x2) % _P, (y1 + x1) * (y2 + x2) % _P
    c, d = 2 * _D * t1 * t2 % _P, 2 * z1 * z2 % _P
    e, f, g, h = b - a, d - c, d + c, b + a
    return e * f % _P, g * h % _P, f * g % _P, e * h % _P


def _multiply_point(scalar: int, point: _Point) -> _Point:
    product = (0, 1, 1, 0)
    for bit in f"{scalar:b}":
        product = _add_points(product, product)
        if bit == "1":
            product = _add_points(product, point)
    return product


def _has_small_order(point: _Point) -> bool:
    x, y, z, _ = _multiply_point(8, point)
    return x == 0 and y == z


def is_on_curve(encoding: bytes) -> bool:
    return _decode_point(encoding) is not None


def is_valid_public_key(key: bytes) -> bool:
    """Reports whether `key` is the canonical encoding of a point that is not of small order."""
    point = _decode_point(key)
    return int.from_bytes(key, "little") % 2**255 < _P and point is not None and not _has_small_order(point)


def verify_strict(key: bytes, message: bytes, signature: bytes) -> bool:
    """Verifies without the cofactor, as Solana does."""
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, message)
    except InvalidSignature:
        return False
    return True


def verify_zip215(key: bytes, message: bytes, signature: bytes) -> bool:
    """OpenSSL accepts only a subset, so one operator could otherwise make a certificate that only the nodes accept."""
    if verify_strict(key, message, signature):
        return True
    response = int.from_bytes(signature[32:], "little")
    commitment, public_point = _decode_point(signature[:32]), _decode_point(key)
    negated_base = _decode_point(b"\x58" + 30 * b"\x66" + b"\xe6")
    if len(signature) != 64 or response >= _ORDER or not (commitment and public_point and negated_base):
        return False
    challenge = int.from_bytes(hashlib.sha512(signature[:32] + key + message).digest(), "little") % _ORDER
    expected = _add_points(commitment, _multiply_point(challenge, public_point))
    return _has_small_order(_add_points(expected, _multiply_point(response, negated_base)))
