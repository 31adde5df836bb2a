"""Takes a wallet's payments through `cuvane relay` to their settlement. docs/relay.md describes its calls."""

import asyncio
import random
from collections.abc import Coroutine
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import datetime
from functools import partial
from math import inf
from typing import Any

import httpx

from cuvane._builders import BaseAuthorization, Build, Builder, BuildRequest, compute_blockhash_deadline
from cuvane._chains.base import DEFAULT_VALIDITY_SECONDS
from cuvane._chains.solana import SolanaAccount, TransferOptions
from cuvane._cluster.payments import PaymentApi
from cuvane._errors import CuvaneError, OutcomeUnknownError, RelayError, UnsettledError, is_problem
from cuvane._http import ConnectionPool, parse_http_url
from cuvane._payment import Payment, SettledPayment
from cuvane._runtime import read_monotonic_ms, read_unix_ms, sleep_ms
from cuvane._text import Document, decode_object, describe_error, encode_base64, encode_json, format_value
from cuvane._values import Intent, encode_intent

# Exceeds the 10 s for which a relay holds a request.
_ATTEMPT_TIMEOUT_MS = 20_000
_MIN_RETRY_DELAY_MS = 100
_MAX_RETRY_DELAY_MS = 1000
# How long after a preflight its payment may be signed. The relay holds the funds for 10 s.
_PREFLIGHT_LIFETIME_MS = 8000
_RENEWAL_INTERVAL_MS = 3000
_RENEWAL_TIMEOUT_MS = 2000
# Allows for an error in the estimate of the cluster's time.
_SEAL_MARGIN_MS = 2000
# These exceed the time after their signature in which a relayed payment's bytes can execute.
_MAX_VALIDITIES_MS = {"solana": 90_000, "base": 1000 * DEFAULT_VALIDITY_SECONDS}
# The earliest holds stay, because a call that began during an outage cannot have been sealed.
_MAX_ABANDONED_HOLD_COUNT = 256


@dataclass(frozen=True)
class Relay:
    """Names a relay, which sends signed payments to their chains and pays their fees."""

    url: str = field(repr=False)  # It may hold credentials.
    # Lets a Solana payment create the payee's missing USDC account. The wallet pays the rent.
    create_payee_account: bool = False

    def __post_init__(self) -> None:
        parse_http_url("the relay's URL", self.url)


async def _post_once(pool: ConnectionPool, url: str, body: Document) -> Document:
    try:
        response = await pool.send_request(
            "POST",
            url,
            headers={"Content-Type": "application/json"},
            body=encode_json(body),
            timeout_ms=_ATTEMPT_TIMEOUT_MS,
            max_size=1 << 20,
        )
        if response.status == 200:
            return decode_object(response.body)
    except (httpx.HTTPError, OSError, ValueError) as error:
        raise RelayError("unavailable", describe_error(error)) from error
    problem = {
        "code": "not_found" if response.status == 404 else "unavailable",
        "detail": f"HTTP status {response.status}",
    }
    with suppress(ValueError):
        problem |= decode_object(response.body)
    raise RelayError(str(problem["code"]), str(problem["detail"]))


class Sender:
    def __init__(self, api: PaymentApi, address_proof: Document) -> None:
        self._api = api
        self._address_proof = address_proof
        self._abandoned_holds: dict[tuple[str, str], asyncio.Task[None]] = {}

    def create_builder(self, relay: Relay) -> Builder:
        return partial(self._build_transaction, relay)

    async def deliver_payment(self, payment: Payment, relay: Relay) -> SettledPayment:
        """Waits until a finalized block decides a signed payment."""
        document = payment.document | {
            "intent": encode_intent(payment.intent, has_description=False),
            "transaction": encode_base64(payment.transaction),
        }
        document.pop("withdrawal", None)
        is_accepted = False
        try:
            while True:
                state = await self.call_relay(
                    relay, "/v1/deliveries", {"payment": document, "honors_retry_after": True}
                )
                is_accepted = True
                outcome, detail = state.get("outcome"), str(state.get("detail", ""))
                transaction_id = str(state.get("transaction_id", ""))
                if outcome == "settled":
                    return SettledPayment(payment, transaction_id)
                if outcome in ("expired", "reverted", "replaced"):
                    await self._api.check_single_signature(payment)
                    break
                if outcome != "open":
                    raise CuvaneError(detail or f"the relay's outcome is {format_value(outcome)}")
                await asyncio.sleep(state.get("retry_after_seconds", 0))
        except Exception as error:
            prefix = f'payment "{payment.request_id}" is signed, and its settlement is unknown: '
            raise OutcomeUnknownError(prefix + describe_error(error)) from error
        finally:
            if not is_accepted:  # The relay may not have the payment, and then has only its preflight's hold.
                self.keep_funds_held(relay, payment.request_id, payment.intent)
        raise UnsettledError(payment, outcome, transaction_id, detail)

    async def run_preflight(
        self, relay: Relay, request_id: str, intent: Intent, codes: set[str] | None = None
    ) -> Document:
        return await self.call_relay(relay, "/v1/preflight", _encode_check(relay, request_id, intent), codes)

    async def call_relay(self, relay: Relay, path: str, fields: Document, codes: set[str] | None = None) -> Document:
        """Retries for the client's timeout, and adds the code of each rejection to `codes`."""
        api, url = self._api, relay.url.rstrip("/") + path
        deadline, delay_ms, has_new_proof = read_monotonic_ms() + api.session.timeout_ms, _MIN_RETRY_DELAY_MS, False
        wallet = {"business": api.business, "id": api.wallet, "address": api.account.address}
        while True:
            api.session.check_usable()
            try:
                body = {"wallet": {**wallet, "address_proof": self._address_proof}, **fields}
                return await _post_once(api.session.service_pool, url, body)
            except RelayError as error:
                if codes is not None:
                    codes.add(error.code)
                if error.code == "forbidden" and not has_new_proof:  # The operators may have replaced their keys.
                    self._address_proof, has_new_proof = (await api.fetch_wallet())["address_proof"], True
                elif not error.is_transient or read_monotonic_ms() > deadline:
                    raise
            await sleep_ms(delay_ms * (0.5 + random.random()))
            delay_ms = min(2 * delay_ms, _MAX_RETRY_DELAY_MS)

    def keep_funds_held(self, relay: Relay, request_id: str, intent: Intent) -> None:
        """Renews the hold of a payment that may be signed although its call has ended, while the client is open."""
        holds = self._abandoned_holds = {key: task for key, task in self._abandoned_holds.items() if not task.done()}
        if earlier := holds.pop((relay.url, request_id), None):
            earlier.cancel()
        if len(holds) < _MAX_ABANDONED_HOLD_COUNT and not self._api.session.is_closed:
            renewal = self._renew_abandoned_hold(relay, request_id, intent)
            holds[relay.url, request_id] = self._api.session.tasks.start_task(renewal)

    async def _renew_abandoned_hold(self, relay: Relay, request_id: str, intent: Intent) -> None:
        """Ends once the payment is delivered, its bytes have expired, or the cluster has not sealed them in time."""
        seal_deadline = read_monotonic_ms() + _PREFLIGHT_LIFETIME_MS + _SEAL_MARGIN_MS
        validity_ms = _MAX_VALIDITIES_MS[self._api.account.chain]
        expires_at: float = read_unix_ms() + validity_ms
        status, has_ended = "signing", False
        while not has_ended and status in ("signing", "signed") and read_unix_ms() < expires_at:
            await sleep_ms(_RENEWAL_INTERVAL_MS - read_monotonic_ms() % _RENEWAL_INTERVAL_MS)
            renewal = await _try_call(self.call_relay(relay, "/v1/holds", _encode_check(relay, request_id, intent)))
            has_ended = isinstance(renewal, RelayError) and not renewal.is_transient
            if status == "signing" and read_monotonic_ms() > seal_deadline:
                stored = await _try_call(self._api.fetch_payment(request_id))
                if isinstance(stored, Payment):
                    status = stored.status
                    if decided_at := stored.document.get("decided_at"):  # It may have been signed long before the call.
                        expires_at = min(
                            expires_at, 1000 * datetime.fromisoformat(decided_at).timestamp() + validity_ms
                        )
                elif isinstance(stored, Exception) and is_problem(stored, "not_found", "forbidden"):
                    return

    async def _build_transaction(self, relay: Relay, request: BuildRequest) -> Build:
        account, request_id, intent = self._api.account, request.request_id, request.intent
        plan = await self.run_preflight(relay, request_id, intent)
        answered_at, hold = read_monotonic_ms(), _RelayHold(self, relay, request_id, intent)
        deadline = answered_at + _PREFLIGHT_LIFETIME_MS
        if not isinstance(account, SolanaAccount):
            return Build((await BaseAuthorization().build_transaction(request)).transaction, deadline, hold)
        try:
            options = TransferOptions(
                fee_payer=plan["fee_payer"],
                rent_payer=account.address if relay.create_payee_account and plan.get("create_payee_account") else None,
                compute_unit_limit=plan["compute_unit_limit"],
                compute_unit_price=int(plan.get("compute_unit_price", 0)),
            )
            deadline = min(deadline, compute_blockhash_deadline(answered_at, plan.get("slot_duration_ms") or inf))
            return Build(account.build_transfer(request_id, intent, plan["blockhash"], options), deadline, hold)
        except (KeyError, ValueError, TypeError, AttributeError, OverflowError) as error:
            raise RelayError("unavailable", f"the preflight's answer is invalid: {error!r}") from error


async def _try_call(call: Coroutine[Any, Any, object]) -> object:
    """Returns the call's result or its error, in time for the next renewal."""
    try:
        return await asyncio.wait_for(call, _RENEWAL_TIMEOUT_MS / 1000)
    except Exception as error:
        return error


def _encode_check(relay: Relay, request_id: str, intent: Intent) -> Document:
    """The relay needs no description."""
    encoding = encode_intent(intent, has_description=False)
    return {"request_id": request_id, "intent": encoding, "create_payee_account": relay.create_payee_account}


@dataclass(frozen=True)
class _RelayHold:
    """A payment that is sealed in time can be signed after an outage, so the relay must hold its funds until then."""

    sender: Sender
    relay: Relay
    request_id: str
    intent: Intent

    async def renew_during_submission(self) -> None:
        body = {**_encode_check(self.relay, self.request_id, self.intent), "renews_hold": True}
        while True:
            await sleep_ms(_RENEWAL_INTERVAL_MS)
            with suppress(CuvaneError):  # A failed renewal does not end the submission.
                await self.sender.call_relay(self.relay, "/v1/preflight", body)

    def keep_after_call(self) -> None:
        self.sender.keep_funds_held(self.relay, self.request_id, self.intent)
