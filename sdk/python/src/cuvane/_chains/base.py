"""EIP-3009 authorizations, and the signatures of both formats of docs/base.md."""

from functools import lru_cache
from typing import Literal, NamedTuple

from cuvane._crypto.keccak import hash_keccak
from cuvane._crypto.secp256k1 import AddressVerifier
from cuvane._payment import Payment
from cuvane._text import Document, decode_object, encode_json
from cuvane._values import Intent, parse_address, parse_amount

DEFAULT_VALIDITY_SECONDS = 600
_PRIMARY_TYPE = "TransferWithAuthorization"
_FIELD_TYPES = {
    "from": "address",
    "to": "address",
    "value": "uint256",
    "validAfter": "uint256",
    "validBefore": "uint256",
    "nonce": "bytes32",
}
_TYPES = {_PRIMARY_TYPE: [{"name": name, "type": kind} for name, kind in _FIELD_TYPES.items()]}
_TYPE_HASH = hash_keccak(
    f"{_PRIMARY_TYPE}({','.join(f'{kind} {name}' for name, kind in _FIELD_TYPES.items())})".encode()
)
_DOMAIN_TYPE = b"EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)"
_EIP1559_PREFIX = b"\x02"
# A token contract expects this added to the recovery ID.
_RECOVERY_ID_OFFSET = 27


class TokenDomain(NamedTuple):
    """The EIP-712 domain of a token contract."""

    name: str
    version: str
    chain_id: int
    contract: str


class Authorization(NamedTuple):
    """The fields are in the order of `_FIELD_TYPES`, each as the integer of its EIP-712 word."""

    payer: int
    payee: int
    value: int
    valid_after: int
    valid_before: int
    nonce: int


def _parse_word(value: object) -> int:
    """Accepts a JSON number, a decimal string and a 0x string."""
    text = str(value)
    return int(text, 16 if text[:2] in ("0x", "0X") else 10)


def _encode_words(*values: int) -> bytes:
    return b"".join(value.to_bytes(32) for value in values)


@lru_cache(maxsize=16)
def _hash_domain(token: TokenDomain) -> bytes:
    hashes = b"".join(map(hash_keccak, (_DOMAIN_TYPE, token.name.encode(), token.version.encode())))
    return hash_keccak(hashes + _encode_words(token.chain_id, _parse_word(token.contract)))


@lru_cache(maxsize=4096)  # A payment needs it when its bytes are built, and when they are submitted.
def _derive_nonce(request_id: str) -> str:
    return "0x" + hash_keccak(f"cuvane-nonce-v1\n{request_id}".encode()).hex()


def decode_authorization(transaction: bytes) -> Authorization | None:
    """Returns None for any other bytes."""
    try:
        message = decode_object(transaction)["message"]
        authorization = Authorization(*(_parse_word(message[name]) for name in _FIELD_TYPES))
    except (ValueError, KeyError, TypeError):
        return None
    return authorization if all(0 <= word < 2**256 for word in authorization) else None


class BaseAccount:
    chain: Literal["base"] = "base"

    def __init__(self, address: str, token: TokenDomain) -> None:
        self.address = address
        self.token = token
        self._verifier = AddressVerifier(bytes.fromhex(address[2:]))

    def build_authorization(self, request_id: str, intent: Intent, valid_before: int) -> bytes:
        """Returns typed data as JSON, in the spelling that takes the least space in the cluster's log."""
        name, version, chain_id, contract = self.token
        domain = {"name": name, "version": version, "chainId": chain_id, "verifyingContract": contract}
        message = self._format_message(intent, 0, valid_before, _derive_nonce(request_id))
        return encode_json({"types": _TYPES, "primaryType": _PRIMARY_TYPE, "domain": domain, "message": message})

    def contains_request_id(self, transaction: bytes, request_id: str) -> bool:
        """A signature of bytes with the nonce that derives from `request_id` cannot be another payment's."""
        return _derive_nonce(request_id).encode() in transaction

    def verify_signature(self, transaction: bytes, signature: bytes) -> bool:
        """The cluster signs an authorization only under the manifest's domain."""
        if transaction.startswith(_EIP1559_PREFIX):
            return self._verifier.verify_signature(hash_keccak(transaction), signature)
        if (authorization := decode_authorization(transaction)) is None:
            return False
        message_hash = hash_keccak(_TYPE_HASH + _encode_words(*authorization))
        digest = hash_keccak(b"\x19\x01" + _hash_domain(self.token) + message_hash)
        return self._verifier.verify_signature(digest, signature)

    def encode_payload(self, payment: Payment) -> Document:
        """Returns the arguments of `transferWithAuthorization`. It raises ValueError unless they pay the intent."""
        stored, intent = decode_authorization(payment.transaction), payment.intent
        if stored is None:
            raise ValueError("its transaction is no EIP-3009 authorization")
        if stored[:3] != (_parse_word(self.address), _parse_word(intent.payee), parse_amount(intent.amount)):
            actual = f"{stored.value} units from {stored.payer:#042x} to {stored.payee:#042x}"
            raise ValueError(f"its authorization transfers {actual}, expected {intent} from {self.address}")
        signature = payment.signature[:64] + bytes([payment.signature[64] + _RECOVERY_ID_OFFSET])
        message = self._format_message(intent, stored.valid_after, stored.valid_before, f"{stored.nonce:#066x}")
        return {"authorization": message, "signature": "0x" + signature.hex()}

    def _format_message(self, intent: Intent, valid_after: int, valid_before: int, nonce: str) -> dict[str, str]:
        payee = parse_address(intent.payee)[1]
        values = (self.address, payee, parse_amount(intent.amount), valid_after, valid_before, nonce)
        return dict(zip(_FIELD_TYPES, map(str, values), strict=True))
