"""Validates a seller's offers without calling the cluster."""

import re
import secrets
from dataclasses import dataclass
from functools import partial

from cuvane._builders import BaseAuthorization, Build, Builder, BuildRequest, SolanaTransfer
from cuvane._chains.account import Account
from cuvane._chains.base import DEFAULT_VALIDITY_SECONDS, BaseAccount
from cuvane._chains.message import decode_message
from cuvane._chains.solana import GENESIS_HASHES, MEMO_PROGRAM_KEY, TOKEN_PROGRAM, SolanaAccount
from cuvane._crypto.base58 import decode_key, encode_key
from cuvane._errors import NoPayableOfferError
from cuvane._runtime import read_monotonic_ms
from cuvane._text import Document, check_type, format_value
from cuvane._values import USDC_DECIMALS, Intent, create_intent, format_amount, parse_amount
from cuvane._x402.wire import PaymentRequired

# Bounds the dry runs, and the reasons in an error, that one seller can cause.
_MAX_OFFER_COUNT = 100
# The values of extra.paymentFlow that the reference client accepts, with the default first.
_PAYMENT_FLOWS = ("authorization", "upfront", "escrow")
_V1_NETWORKS = {8453: "base", 84532: "base-sepolia", "mainnet": "solana", "devnet": "solana-devnet"}
# The validity that the reference facilitator requires an authorization to have left.
_FACILITATOR_MARGIN_SECONDS = 6
# The part of an offer's time that comes on top of that margin.
_MAX_SHORT_OFFER_SECONDS = 8
# The compute budget and the memo's limit are those of the reference client.
_COMPUTE_UNIT_LIMIT = 20_000
_COMPUTE_UNIT_PRICE = 1
_MAX_MEMO_SIZE = 256


@dataclass(frozen=True)
class Terms:
    """What an offer requires of a transaction, besides the payee and the amount."""

    builder: Builder
    fee_payer: str = ""
    memo: str = ""

    def find_mismatch(self, transaction: bytes) -> str | None:
        """Describes a term that a stored transaction does not meet."""
        if not self.fee_payer:
            return None
        message = decode_message(transaction)
        if (fee_payer := encode_key(message.signers[0])) != self.fee_payer:
            return f"its fee payer is {fee_payer}, and the seller's extra.feePayer is now {self.fee_payer}"
        if message.is_v1 or len(message.signers) != 2:
            return "its transaction is no legacy or v0 message with 2 signers"
        memos = [instruction.data for instruction in message.instructions if instruction.program == MEMO_PROGRAM_KEY]
        if self.memo and memos != [self.memo.encode()]:
            return f"its memos are {format_value(memos)}, and the seller's extra.memo is now {format_value(self.memo)}"
        return None


@dataclass(frozen=True)
class Offer:
    """An offer that the wallet can pay if its policy allows `intent`."""

    index: int
    intent: Intent
    flow_index: int
    terms: Terms


def parse_offers(account: Account, required: PaymentRequired, max_units: int, description: str) -> list[Offer]:
    """Returns the valid offers, cheapest first, and raises NoPayableOfferError if there is none."""
    offers, reasons = [], []
    for index, document in enumerate(required.accepts):
        try:
            offer = _parse_offer(account, required.version, index, check_type("the offer", document, dict), description)
            if parse_amount(offer.intent.amount) > max_units:
                limit = f"max_amount {format_amount(max_units)} (raise it to accept)"
                raise ValueError(f"the seller's price {offer.intent.amount} exceeds {limit}")
            offers.append(offer)
        except ValueError as error:
            reasons.append(str(error))
    if not offers:
        raise NoPayableOfferError(reasons[:_MAX_OFFER_COUNT])
    return sorted(offers, key=lambda offer: (parse_amount(offer.intent.amount), offer.flow_index))[:_MAX_OFFER_COUNT]


def _parse_integer(name: str, value: object) -> int:
    if type(value) not in (int, str) or not re.fullmatch("[0-9]{1,20}", str(value)) or int(str(value)) == 0:
        raise ValueError(f"the seller's {name} {format_value(value)} must be a positive decimal integer")
    return int(str(value))


def _fold_address(value: object) -> object:
    """x402 clients and facilitators ignore the EIP-55 checksum."""
    return value.lower() if isinstance(value, str) and value.startswith("0x") else value


def _parse_offer(account: Account, version: int, index: int, document: Document, description: str) -> Offer:
    if document.get("scheme") != "exact":
        raise ValueError(f'the seller\'s scheme is {format_value(document.get("scheme"))}, expected "exact"')
    if isinstance(account, BaseAccount):
        network, usdc = f"eip155:{account.token.chain_id}", account.token.contract.lower()
        network_v1 = _V1_NETWORKS.get(account.token.chain_id, network)
    else:
        network, usdc = f"solana:{GENESIS_HASHES[account.network][:32]}", account.mint
        network_v1 = _V1_NETWORKS[account.network]
    network, price_name = (network_v1, "maxAmountRequired") if version == 1 else (network, "amount")
    if document.get("network") != network or _fold_address(document.get("asset")) != usdc:
        actual = f"{format_value(document.get('asset'))} on {format_value(document.get('network'))}"
        raise ValueError(f"the seller asks for asset {actual}, expected USDC on {network}")
    extra = {} if document.get("extra") is None else check_type("the seller's extra", document["extra"], dict)
    flow = _PAYMENT_FLOWS[0] if extra.get("paymentFlow") is None else extra["paymentFlow"]
    if flow not in _PAYMENT_FLOWS:
        raise ValueError(f"the seller's extra.paymentFlow is {format_value(flow)}, expected one of {_PAYMENT_FLOWS}")
    if extra.get("splits") not in (None, []):
        raise ValueError("the seller asks for extra.splits, and a payment has one payee")
    amount = format_amount(_parse_integer(price_name, document.get(price_name)))
    payee = check_type("the seller's payTo", _fold_address(document.get("payTo")), str)
    intent = create_intent(account.chain, payee, amount, description)
    terms = (
        _parse_base_terms(account, extra, document.get("maxTimeoutSeconds"))
        if isinstance(account, BaseAccount)
        else _parse_solana_terms(account, extra, version)
    )
    return Offer(index, intent, _PAYMENT_FLOWS.index(flow), terms)


def _check_fields(extra: Document, purpose: str, expected_values: Document, required: tuple[str, ...] = ()) -> None:
    for name, expected in expected_values.items():
        actual = extra.get(name)
        if (actual is not None or name in required) and str(_fold_address(actual)) != str(expected):
            raise ValueError(f"the seller's extra.{name} is {format_value(actual)}, expected {expected!r} {purpose}")


def _parse_base_terms(account: BaseAccount, extra: Document, max_timeout_seconds: object) -> Terms:
    """The seller verifies the signature under the EIP-712 domain in `extra`, so that must be the token's."""
    name, version, chain_id, contract = account.token
    domain = {"name": name, "version": version, "chainId": chain_id, "verifyingContract": contract.lower()}
    expected = {"assetTransferMethod": "eip3009", **domain}
    _check_fields(extra, "for EIP-3009 under USDC's EIP-712 domain", expected, required=("name", "version"))
    return Terms(partial(_build_authorization, _parse_integer("maxTimeoutSeconds", max_timeout_seconds)))


async def _build_authorization(max_timeout_seconds: int, request: BuildRequest) -> Build:
    # validBefore is rounded down to a second, so a short offer needs 1 s more than the margin to get all its time.
    short_seconds = min(max_timeout_seconds, _MAX_SHORT_OFFER_SECONDS) + _FACILITATOR_MARGIN_SECONDS + 1
    seconds = min(max(max_timeout_seconds, short_seconds), DEFAULT_VALIDITY_SECONDS, request.max_validity_seconds)
    seconds = max(seconds, _FACILITATOR_MARGIN_SECONDS + 2)
    build = await BaseAuthorization(seconds).build_transaction(request)
    lifetime_ms = 1000 * (seconds - _FACILITATOR_MARGIN_SECONDS) - request.cluster_time % 1000
    return Build(build.transaction, read_monotonic_ms() + lifetime_ms)


def _parse_solana_terms(account: SolanaAccount, extra: Document, version: int) -> Terms:
    """Ignores extra.recentBlockhash, which is as old as the offer and may have expired."""
    versions = extra.get("transactionVersions", [0])
    if not isinstance(versions, list) or {repr(item) for item in versions} not in ({"0"}, {"0", "1"}):
        expected = "an array with 0 and at most also 1"
        raise ValueError(f"the seller's extra.transactionVersions is {format_value(versions)}, expected {expected}")
    usdc = {"tokenProgram": TOKEN_PROGRAM, "decimals": USDC_DECIMALS}
    _check_fields(
        extra, "for one transfer of USDC", {"assetTransferMethod": "default", "ataCreationRequired": False, **usdc}
    )
    fee_payer, memo = extra.get("feePayer", ""), "" if extra.get("memo") is None else extra["memo"]
    try:
        decode_key(fee_payer)
    except ValueError as error:
        raise ValueError(f"the seller's extra.feePayer {error}") from None
    if fee_payer == account.address:
        raise ValueError("the seller's extra.feePayer is the wallet, expected the address of a facilitator")
    if not isinstance(memo, str) or re.search("[\ud800-\udfff\ufffd]", memo) or len(memo.encode()) > _MAX_MEMO_SIZE:
        expected = f"valid Unicode of at most {_MAX_MEMO_SIZE} bytes"
        raise ValueError(f"the seller's extra.memo is {format_value(memo)}, expected {expected}")
    # A random memo keeps the purchase's ID from the seller. Version 1's facilitator accepts only 3 instructions.
    has_random_memo = not memo and version == 2
    transfer = SolanaTransfer(
        fee_payer=fee_payer,
        compute_unit_limit=_COMPUTE_UNIT_LIMIT,
        compute_unit_price=_COMPUTE_UNIT_PRICE,
        memo=secrets.token_hex(16) if has_random_memo else memo,
        is_memo_unique=has_random_memo,
    )
    return Terms(transfer.build_transaction, fee_payer, memo)
