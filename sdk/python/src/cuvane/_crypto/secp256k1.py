"""Checks the address that `ecrecover` gives a signature. OpenSSL does all scalar multiplications."""

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric import ec, utils
from cryptography.hazmat.primitives.hashes import SHA256

from cuvane._crypto.keccak import hash_keccak

_P: int = 2**256 - 2**32 - 977
_ORDER: int = 2**256 - 0x14551231950B75FC4402DA1732FC9BEBF
_CURVE = ec.SECP256K1()
# The hash's name only states the size of the digest.
_ALGORITHM = ec.ECDSA(utils.Prehashed(SHA256()))


def _decompress_point(x: bytes, parity: int) -> ec.EllipticCurvePublicKey:
    return ec.EllipticCurvePublicKey.from_encoded_point(_CURVE, bytes([2 + parity]) + x)


class AddressVerifier:
    """Verifies the signatures of one address.

    A signature (r, s) with the commitment R recovers the key Q = u·G + v·R, where u = -digest/r and v = s/r. An ECDSA
    verification under the public key R computes such a sum, and compares its x coordinate. The other point with Q's
    x coordinate is -Q, for which only the holder of the private key can sign.
    """

    def __init__(self, address: bytes) -> None:
        self._address = address
        self._key_x: int | None = None

    def verify_signature(self, digest: bytes, signature: bytes) -> bool:
        """`signature` is r, the low s and the recovery ID."""
        r, s = int.from_bytes(signature[:32]), int.from_bytes(signature[32:64])
        if len(signature) != 65 or signature[64] > 1 or not (0 < r < _ORDER and 0 < s <= _ORDER // 2):
            return False
        inverse = pow(r, -1, _ORDER)
        u, v = -int.from_bytes(digest) * inverse % _ORDER, s * inverse % _ORDER
        try:
            commitment = _decompress_point(signature[:32], signature[64])
            self._key_x = self._key_x or self._find_key_x(u, v, commitment)
            # ECDSA with (x, w) and the digest z compares x with that of (z/w)·G + (x/w)·R.
            x = self._key_x % _ORDER
            w = x * pow(v, -1, _ORDER) % _ORDER
            commitment.verify(utils.encode_dss_signature(x, w), (u * w % _ORDER).to_bytes(32), _ALGORITHM)
        except (InvalidSignature, ValueError):
            return False
        return True

    def _find_key_x(self, u: int, v: int, commitment: ec.EllipticCurvePublicKey) -> int:
        """Tries both signs of v·R, because a key exchange returns only its x coordinate."""
        first = ec.derive_private_key(u, _CURVE).public_key().public_numbers()
        second = _decompress_point(ec.derive_private_key(v, _CURVE).exchange(ec.ECDH(), commitment), 0).public_numbers()
        for second_y in (second.y, -second.y):
            slope = (second_y - first.y) * pow(second.x - first.x, -1, _P)
            x = (slope * slope - first.x - second.x) % _P
            y = (slope * (first.x - x) - first.y) % _P
            if hash_keccak(x.to_bytes(32) + y.to_bytes(32))[12:] == self._address:
                return x
        raise InvalidSignature
