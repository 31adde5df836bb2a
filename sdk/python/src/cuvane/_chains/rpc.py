"""The reads of an RPC server that keep a payment from expiring, lacking funds or losing them."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from datetime import datetime
from functools import partial
from math import inf
from typing import Any, TypeVar

import httpx

from cuvane._chains.base import BaseAccount
from cuvane._chains.message import decode_message
from cuvane._chains.solana import GENESIS_HASHES, TOKEN_PROGRAM, SolanaAccount, derive_token_account
from cuvane._crypto.base58 import decode_key, encode_key
from cuvane._errors import PayeeIsNoOwnerError, RpcError
from cuvane._http import ConnectionPool, parse_http_url
from cuvane._payment import Payment
from cuvane._runtime import read_monotonic_ms
from cuvane._text import Document, check_type, decode_base64, decode_object, describe_error, encode_json, format_value

T = TypeVar("T")

_TIMEOUT_MS = 10_000
_MAX_RESPONSE_SIZE = 64 << 10
_SLOT_SAMPLE_TIMEOUT_MS = 1000
_SLOT_SAMPLE_LIFETIME_MS = 60_000
# The JSON-RPC error of a server that is behind its cluster.
_NODE_UNHEALTHY_CODE = -32005
_TOKEN_PROGRAMS = (TOKEN_PROGRAM, "TokenzQdBNbLqP5VEhdkAS6EPFLC1PHnBqCXEpPxuEb")
_TOKEN_ACCOUNT_SIZE = 165
_MULTISIG_SIZE = 355
_BALANCE_OF_SELECTOR = "0x70a08231"


def _parse_token_owner(result: Document) -> str | None:
    """Returns None unless the account is a token account, which starts with its mint and its owner."""
    account = result["value"]
    if account is None or account["owner"] not in _TOKEN_PROGRAMS:
        return None
    data = decode_base64(account["data"][0])
    is_multisig = account["owner"] == TOKEN_PROGRAM and len(data) == _MULTISIG_SIZE
    return None if is_multisig or len(data) < _TOKEN_ACCOUNT_SIZE else encode_key(data[32:64])


def _parse_slot_duration(samples: list[Document]) -> float:
    duration_ms = 1000 * float(samples[0]["samplePeriodSecs"]) / float(samples[0]["numSlots"])
    return duration_ms if duration_ms > 0 else inf


def _parse_token_amount(result: Document) -> int:
    """A new wallet has no token account. The amount follows the mint and the owner."""
    if result["value"] is None:
        return 0
    if len(data := decode_base64(result["value"]["data"][0])) < _TOKEN_ACCOUNT_SIZE:
        raise ValueError(f"the token account has {len(data)} bytes, expected {_TOKEN_ACCOUNT_SIZE}")
    return int.from_bytes(data[64:72], "little")


def _parse_word(result: str) -> int:
    """A call to an address without a contract returns no bytes."""
    if len(word := bytes.fromhex(result.removeprefix("0x"))) != 32:
        raise ValueError(f"the result has {len(word)} bytes, expected 32")
    return int.from_bytes(word)


class _RpcClient:
    """No error quotes the URL, because providers put an API key in it."""

    def __init__(self, pool: ConnectionPool, url: str) -> None:
        self._pool = pool
        self._url = parse_http_url("rpc_url", url)

    async def _call_method(
        self, method: str, parse_result: Callable[[Any], T], *parameters: object, timeout_ms: float = _TIMEOUT_MS
    ) -> T:
        try:
            response = await self._pool.send_request(
                "POST",
                self._url,
                headers={"Content-Type": "application/json"},
                body=encode_json({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}),
                timeout_ms=timeout_ms,
                max_size=_MAX_RESPONSE_SIZE,
            )
            if response.status != 200:
                raise ValueError(f"HTTP status {response.status}")
            answer = decode_object(response.body)
            if failure := answer.get("error"):
                detail = format_value(failure.get("message"))
                raise RpcError(f"call {method} at rpc_url: error {detail}", failure.get("code"))
            return parse_result(answer["result"])
        except (httpx.HTTPError, OSError, ValueError, TypeError, LookupError, AttributeError, ArithmeticError) as error:
            raise RpcError(f"call {method} at rpc_url: {describe_error(error)}") from error


class BaseRpc(_RpcClient):
    def __init__(self, pool: ConnectionPool, url: str, account: BaseAccount) -> None:
        super().__init__(pool, url)
        self._account = account

    async def fetch_balance(self) -> int:
        """Returns the wallet's USDC in micro-dollars."""
        call = {"to": self._account.token.contract, "data": _BALANCE_OF_SELECTOR + self._account.address[2:].zfill(64)}
        return await self._call_method("eth_call", _parse_word, call, "latest")

    async def check_server(self) -> None:
        """Raises RpcError if the server has another network."""
        chain_id, expected = await self._call_method("eth_chainId", partial(int, base=16)), self._account.token.chain_id
        if chain_id != expected:
            raise RpcError(f"the RPC server has chain ID {chain_id}, expected {expected}")


class SolanaRpc(_RpcClient):
    def __init__(self, pool: ConnectionPool, url: str, account: SolanaAccount) -> None:
        super().__init__(pool, url)
        self._account = account
        self._slot_duration_ms = inf
        self._sampled_at = -inf
        self._sampling_lock = asyncio.Lock()

    async def fetch_balance(self) -> int:
        """Returns the wallet's USDC in micro-dollars."""
        token_account = encode_key(derive_token_account(self._account.address, self._account.mint))
        return await self._fetch_account(token_account, _parse_token_amount)

    async def check_server(self) -> None:
        """Raises RpcError if the server has another network or is behind."""
        await self._check_network()
        await self.check_health()

    async def check_payee(self, payee: str) -> bool:
        """Reports whether `payee` has a token account. It raises PayeeIsNoOwnerError if funds for it would be lost."""
        await self._check_network()
        if await self._fetch_account(payee, _parse_token_owner):
            raise PayeeIsNoOwnerError(
                f"payee {payee} is a token account, and funds sent to it would be lost: expected the owner's address"
            )
        token_account = encode_key(derive_token_account(payee, self._account.mint))
        if (owner := await self._fetch_account(token_account, _parse_token_owner)) not in (None, payee):
            raise PayeeIsNoOwnerError(
                f"the token account {token_account} of payee {payee} now belongs to {owner}, "
                "and funds sent to it would be lost"
            )
        return owner is not None

    async def check_health(self) -> None:
        """Raises RpcError if the server says that it is behind. Other failures pass: some providers lack the call."""
        try:
            await self._call_method("getHealth", str)
        except RpcError as error:
            if error.code == _NODE_UNHEALTHY_CODE:
                detail = "the RPC server reports that it is unhealthy, so its blockhash may have expired"
                raise RpcError(detail, error.code) from error

    async def fetch_blockhash(self) -> str:
        def parse_result(result: Document) -> str:
            return encode_key(decode_key(result["value"]["blockhash"]))

        return await self._call_method("getLatestBlockhash", parse_result, {"commitment": "confirmed"})

    async def fetch_slot_duration_ms(self) -> float:
        """Returns infinity if the server does not tell."""
        async with self._sampling_lock:
            if read_monotonic_ms() - self._sampled_at > _SLOT_SAMPLE_LIFETIME_MS:
                self._slot_duration_ms = inf
                with suppress(RpcError):
                    self._slot_duration_ms = await self._call_method(
                        "getRecentPerformanceSamples", _parse_slot_duration, 1, timeout_ms=_SLOT_SAMPLE_TIMEOUT_MS
                    )
                self._sampled_at = read_monotonic_ms()
        return self._slot_duration_ms

    async def find_expiry(self, payment: Payment) -> str | None:
        """Describes the expiry of a signed payment's blockhash, if that has expired."""

        def parse_result(result: Document) -> tuple[bool, int]:
            return check_type("value", result["value"], bool), result["context"]["slot"]

        blockhash = encode_key(decode_message(payment.transaction).blockhash)
        is_valid, slot = await self._call_method(
            "isBlockhashValid", parse_result, blockhash, {"commitment": "processed"}
        )
        if is_valid:
            return None
        # A server that is behind does not know the blockhash either. It may lack the time of its newest block.
        with suppress(RpcError):
            signed_at = datetime.fromisoformat(payment.document.get("decided_at") or payment.document["created_at"])
            if await self._call_method("getBlockTime", int, slot) + 1 < signed_at.timestamp():
                return None
        return f"its blockhash {blockhash} has expired"

    async def _check_network(self) -> None:
        genesis_hash = await self._call_method("getGenesisHash", str)
        for network, public_hash in GENESIS_HASHES.items():  # A local validator has another hash.
            if genesis_hash == public_hash and network != self._account.network:
                raise RpcError(f"the RPC server has the network {network}, expected {self._account.network}")

    async def _fetch_account(self, address: str, parse_result: Callable[[Document], T]) -> T:
        data_slice = {"offset": 0, "length": _MULTISIG_SIZE + 1}
        options = {"encoding": "base64", "commitment": "confirmed", "dataSlice": data_slice}
        return await self._call_method("getAccountInfo", parse_result, address, options)
