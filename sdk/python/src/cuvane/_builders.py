"""Builders make the bytes that carry out an intent: different ones for each request ID, and fresh ones each time."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from math import inf
from typing import Protocol

from cuvane._chains.account import Account
from cuvane._chains.base import DEFAULT_VALIDITY_SECONDS, BaseAccount
from cuvane._chains.rpc import SolanaRpc
from cuvane._chains.solana import SolanaAccount, TransferOptions
from cuvane._runtime import call_application, read_monotonic_ms
from cuvane._text import format_value
from cuvane._values import Intent

# A third of a blockhash's 150 slots, which leaves time to send the signed transaction.
_SIGNABLE_SLOT_COUNT = 50


class Hold(Protocol):
    """A relay's hold on the funds of one payment."""

    async def renew_during_submission(self) -> None:
        """Runs until it is canceled."""

    def keep_after_call(self) -> None:
        """Is called if the bytes may still be signed although their call has ended."""


@dataclass(frozen=True)
class BuildRequest:
    """What a builder gets."""

    request_id: str
    intent: Intent
    # The SDK's estimate of the cluster's time, in Unix milliseconds.
    cluster_time: int
    # The longest validity of an authorization that the cluster is expected to accept.
    max_validity_seconds: int
    _account: Account = field(repr=False)
    _rpc: SolanaRpc | None = field(repr=False)

    @property
    def payer_address(self) -> str:
        return self._account.address


@dataclass(frozen=True)
class Build:
    """A builder's bytes, with the time on the monotonic clock from which they must not be signed."""

    transaction: bytes
    deadline_ms: float = inf
    hold: Hold | None = None


Builder = Callable[[BuildRequest], Awaitable[Build]]


def compute_blockhash_deadline(requested_at: float, slot_duration_ms: float) -> float:
    return requested_at + _SIGNABLE_SLOT_COUNT * slot_duration_ms


@dataclass(frozen=True)
class BaseAuthorization:
    """Builds EIP-3009 authorizations, which anyone can submit to the token until `validity_seconds` have passed.

    The default is 600, or less if the wallet's policy requires it. The nonce derives from the request ID.
    """

    validity_seconds: int | None = None

    def __post_init__(self) -> None:
        seconds = self.validity_seconds
        if seconds is not None and (type(seconds) is not int or not 0 < seconds < 2**32):
            raise ValueError(f"validity_seconds {format_value(seconds)} must be an integer from 1 to {2**32 - 1}")

    async def build_transaction(self, request: BuildRequest) -> Build:
        if not isinstance(account := request._account, BaseAccount):
            raise ValueError(f"BaseAuthorization needs a wallet on base, and this one is on {account.chain}")
        seconds = self.validity_seconds or min(DEFAULT_VALIDITY_SECONDS, request.max_validity_seconds)
        valid_before = request.cluster_time // 1000 + seconds
        return Build(account.build_authorization(request.request_id, request.intent, valid_before))


@dataclass(frozen=True, kw_only=True)
class SolanaTransfer:
    """Builds Solana transfers whose memo is the request ID.

    The wallet's `rpc_url` supplies blockhashes, and shows that the payee still owns its token account.
    """

    # Returns a blockhash in base58 for a request. Without `rpc_url` the caller must check the payee.
    get_blockhash: Callable[[BuildRequest], str | Awaitable[str]] | None = None
    # Pays the fee and any rent, and must also sign. The default is the wallet.
    fee_payer: str | None = None
    # Creates the payee's USDC account unless it exists. Its rent counts toward `max_fee_lamports`.
    create_payee_account: bool = False
    compute_unit_limit: int = 0
    # In micro-lamports for each compute unit.
    compute_unit_price: int = 0
    # Replaces the request ID as the memo, and an empty one omits it. Unless it is unique to this payment, the transfer
    # lists one more account, which keeps the bytes of two payments distinct.
    memo: str | None = None
    is_memo_unique: bool = False

    async def build_transaction(self, request: BuildRequest) -> Build:
        account, rpc = request._account, request._rpc
        if not isinstance(account, SolanaAccount):
            raise ValueError(f"SolanaTransfer needs a wallet on solana, and this one is on {account.chain}")
        slot_duration_ms = inf
        if rpc:
            await rpc.check_payee(request.intent.payee)
            slot_duration_ms = await rpc.fetch_slot_duration_ms()
        if self.get_blockhash:
            requested_at, blockhash = read_monotonic_ms(), await call_application(self.get_blockhash, request)
        elif rpc:
            await rpc.check_health()
            requested_at, blockhash = read_monotonic_ms(), await rpc.fetch_blockhash()
        else:
            raise ValueError("a Solana wallet needs a blockhash: pass rpc_url to open_wallet, or send through a relay")
        rent_payer = (self.fee_payer or account.address) if self.create_payee_account else None
        compute_budget = self.compute_unit_limit, self.compute_unit_price
        options = TransferOptions(self.fee_payer, rent_payer, *compute_budget, self.memo, self.is_memo_unique)
        transaction = account.build_transfer(request.request_id, request.intent, blockhash, options)
        return Build(transaction, compute_blockhash_deadline(requested_at, slot_duration_ms))


# A function that blocks runs in a worker thread.
BuildFunction = Callable[[BuildRequest], bytes | Awaitable[bytes]]


def adapt_function(function: BuildFunction) -> Builder:
    async def build_transaction(request: BuildRequest) -> Build:
        transaction = await call_application(function, request)
        if not isinstance(transaction, bytes):
            raise TypeError(f"the builder returned {format_value(transaction)}, expected bytes")
        return Build(transaction)

    return build_transaction
