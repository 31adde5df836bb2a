"""Transfers of USDC on Solana."""

import hashlib
from functools import lru_cache
from typing import Literal, NamedTuple

from cuvane._chains.message import Instruction, decode_message, encode_message, encode_transaction
from cuvane._crypto.base58 import decode_key, encode_key
from cuvane._crypto.ed25519 import is_on_curve, verify_strict
from cuvane._payment import Payment
from cuvane._text import Document, encode_base64
from cuvane._values import USDC_DECIMALS, Intent, parse_amount

TOKEN_PROGRAM = "TokenkegQfeZyiNwAJbNbGKPFXCWuBvf9Ss623VQ5DA"
MEMO_PROGRAM_KEY = decode_key("MemoSq4gqABAXKb96qnH8TysNcWxMyWCqXgDLGmfcHr")
GENESIS_HASHES = {
    "mainnet": "5eykt4UsFv8P8NJdTREpY1vzqKqZKvdpKuc147dw2N9d",
    "devnet": "EtWTRABZaYq6iMfeYKouRu166VU2xqa1wcaWoxPkrZBG",
    "testnet": "4uhcVJyU9pJkvQyS88uRDiswHXSCkY3zQawwpjk2NsNY",
}
_USDC_MINTS = {
    "mainnet": "EPjFWdd5AufqSSqeM2qN1xzybapC8G4wEGGkZwyTDt1v",
    "devnet": "4zMMC9srt5Ri5X14GAgXhaHii3GnPAEERYPJgZJDncDU",
}
_TOKEN_PROGRAM_KEY = decode_key(TOKEN_PROGRAM)
_ASSOCIATED_TOKEN_PROGRAM_KEY = decode_key("ATokenGPvbdGVxr1b2hvZbsiqW5xWH25efTNsLJA8knL")
_COMPUTE_BUDGET_PROGRAM_KEY = decode_key("ComputeBudget111111111111111111111111111111")
_SYSTEM_PROGRAM_KEY = bytes(32)
_CREATE_IDEMPOTENT_TAG = b"\x01"
_COMPUTE_LIMIT_TAG = b"\x02"
_COMPUTE_PRICE_TAG = b"\x03"
_TRANSFER_TAG = b"\x03"
_TRANSFER_CHECKED_TAG = b"\x0c"


class TransferOptions(NamedTuple):
    # It must also sign. By default the wallet pays the fee.
    fee_payer: str | None = None
    # The account that funds the payee's token account if that is missing. By default none is created.
    rent_payer: str | None = None
    compute_unit_limit: int = 0
    compute_unit_price: int = 0
    # These are as in SolanaTransfer.
    memo: str | None = None
    is_memo_unique: bool = False


@lru_cache(maxsize=16_384)
def derive_token_account(owner: str, mint: str) -> bytes:
    """Returns the associated token account: the first hash, from bump 255 down, that is not a point on the curve."""
    seeds = decode_key(owner) + _TOKEN_PROGRAM_KEY + decode_key(mint)
    suffix = _ASSOCIATED_TOKEN_PROGRAM_KEY + b"ProgramDerivedAddress"
    candidates = (hashlib.sha256(seeds + bytes([bump]) + suffix).digest() for bump in range(255, -1, -1))
    return next(candidate for candidate in candidates if not is_on_curve(candidate))


class SolanaAccount:
    chain: Literal["solana"] = "solana"

    def __init__(self, address: str, network: str) -> None:
        self.address = address
        self.network = network
        self.mint = _USDC_MINTS[network]
        self._key = decode_key(address)
        self._mint_key = decode_key(self.mint)

    def build_transfer(self, request_id: str, intent: Intent, blockhash: str, options: TransferOptions) -> bytes:
        source, destination = (derive_token_account(owner, self.mint) for owner in (self.address, intent.payee))
        signers = [decode_key(options.fee_payer) if options.fee_payer else self._key, self._key]
        writable = {source, destination}
        instructions = [
            Instruction(_COMPUTE_BUDGET_PROGRAM_KEY, (), tag + value.to_bytes(size, "little"))
            for tag, value, size in (
                (_COMPUTE_LIMIT_TAG, options.compute_unit_limit, 4),
                (_COMPUTE_PRICE_TAG, options.compute_unit_price, 8),
            )
            if value
        ]
        if options.rent_payer:
            writable.add(rent_payer := decode_key(options.rent_payer))
            programs = (_SYSTEM_PROGRAM_KEY, _TOKEN_PROGRAM_KEY)
            creation_accounts = (rent_payer, destination, decode_key(intent.payee), self._mint_key, *programs)
            instructions.append(Instruction(_ASSOCIATED_TOKEN_PROGRAM_KEY, creation_accounts, _CREATE_IDEMPOTENT_TAG))
        accounts = [source, self._mint_key, destination, self._key]
        if options.memo is not None and not options.is_memo_unique:
            accounts.append(hashlib.sha256(f"cuvane-reference-v1\n{self.address}\n{request_id}".encode()).digest())
        data = _TRANSFER_CHECKED_TAG + parse_amount(intent.amount).to_bytes(8, "little") + bytes([USDC_DECIMALS])
        instructions.append(Instruction(_TOKEN_PROGRAM_KEY, accounts, data))
        if options.memo != "":
            instructions.append(Instruction(MEMO_PROGRAM_KEY, (), (options.memo or request_id).encode()))
        return encode_message(signers, writable, decode_key(blockhash), instructions)

    def contains_request_id(self, transaction: bytes, request_id: str) -> bool:
        """A signature of bytes whose final memo is `request_id` cannot be another payment's."""
        # The memo has no accounts, and the message has no lookup tables.
        return transaction.endswith(bytes([0, len(request_id)]) + request_id.encode() + b"\0")

    def verify_signature(self, transaction: bytes, signature: bytes) -> bool:
        return verify_strict(self._key, transaction, signature)

    def encode_payload(self, payment: Payment) -> Document:
        """Returns the transaction in base64. It raises ValueError unless that pays the intent."""
        self.check_transfer(payment.transaction, payment.intent)
        return {"transaction": encode_base64(encode_transaction(payment.transaction, self._key, payment.signature))}

    def check_transfer(self, transaction: bytes, intent: Intent) -> None:
        source, destination = (derive_token_account(owner, self.mint) for owner in (self.address, intent.payee))
        units = parse_amount(intent.amount).to_bytes(8, "little")
        expected_accounts = {
            _TRANSFER_TAG + units: [source, destination, self._key],
            _TRANSFER_CHECKED_TAG + units: [source, self._mint_key, destination, self._key],
        }
        match [item for item in decode_message(transaction).instructions if item.program == _TOKEN_PROGRAM_KEY]:
            case [(_, accounts, data)] if (expected := expected_accounts.get(data[:9])) and (
                accounts[: len(expected)] == expected
            ):
                return
        raise ValueError(
            f"its transaction is not one transfer of {intent.amount} of mint {self.mint} "
            f"to token account {encode_key(destination)} of payee {intent.payee}"
        )
