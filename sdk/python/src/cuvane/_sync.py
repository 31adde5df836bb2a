"""The synchronous interface. It runs the asynchronous one on an event loop in one background thread."""

import asyncio
import inspect
import os
import threading
from collections.abc import Callable, Coroutine
from contextlib import suppress
from functools import wraps
from typing import Any, Concatenate, Generic, ParamSpec, Self, TypeVar

from cuvane import _client
from cuvane._client import AsyncClient
from cuvane._payment import Payment
from cuvane._text import Document
from cuvane._wallet import AsyncWallet

P = ParamSpec("P")
T = TypeVar("T")
Target = TypeVar("Target")
Result = TypeVar("Result")


def _run_loop(loop: asyncio.AbstractEventLoop) -> None:
    """A callback's SystemExit or KeyboardInterrupt stops the loop, which must still pass it on to the caller."""
    while True:
        with suppress(SystemExit, KeyboardInterrupt):
            loop.run_forever()


class _LoopThread:
    """A forked process starts its own thread."""

    _loop: asyncio.AbstractEventLoop | None

    def __init__(self) -> None:
        self._reset_state()
        if hasattr(os, "register_at_fork"):
            os.register_at_fork(after_in_child=self._reset_state)

    def run_coroutine(self, function: Callable[[], Coroutine[Any, Any, T]]) -> T:
        with self._lock:
            if self._loop is None:
                self._loop = asyncio.new_event_loop()
                self._thread = threading.Thread(target=_run_loop, args=[self._loop], name="cuvane", daemon=True)
                self._thread.start()
        if threading.current_thread() is self._thread:
            raise RuntimeError(
                "a synchronous call from on_recovery, or from an async signer or builder, would deadlock"
            )
        future = asyncio.run_coroutine_threadsafe(function(), self._loop)
        try:
            return future.result()
        finally:
            future.cancel()  # The call ends with its caller's wait, as after a KeyboardInterrupt.

    def _reset_state(self) -> None:
        self._lock = threading.Lock()
        self._loop = None


_LOOP_THREAD = _LoopThread()


def make_blocking(function: Callable[P, Coroutine[Any, Any, T]], convert: Callable[[T], Result]) -> Callable[P, Result]:
    """Keeps the name, the docstring and the signature, from which agent frameworks derive a tool's schema."""

    @wraps(function)
    def call_blocking(*arguments: P.args, **keywords: P.kwargs) -> Result:
        return convert(_LOOP_THREAD.run_coroutine(lambda: function(*arguments, **keywords)))

    # A framework that follows __wrapped__ would take the function for a coroutine function.
    del call_blocking.__wrapped__
    call_blocking.__dict__["__signature__"] = inspect.signature(function)
    return call_blocking


class _Wrapper(Generic[Target]):
    def __init__(self, target: Target) -> None:
        self._target = target


def _wrap_method(
    method: Callable[Concatenate[Target, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate[_Wrapper[Target], P], T]:
    @wraps(method)
    def call_method(wrapper: _Wrapper[Target], /, *arguments: P.args, **keywords: P.kwargs) -> Coroutine[Any, Any, T]:
        return method(wrapper._target, *arguments, **keywords)

    return make_blocking(call_method, lambda result: result)


class Wallet(_Wrapper[AsyncWallet]):
    """The blocking form of AsyncWallet. Any number of threads can share it."""

    def __init__(self, wallet: AsyncWallet) -> None:
        """Use `open_wallet`."""
        super().__init__(wallet)
        self.business = wallet.business
        self.id = wallet.id
        self.chain = wallet.chain
        self.payer_address = wallet.payer_address
        self.unconfirmed_operators = wallet.unconfirmed_operators

    @property
    def address(self) -> str:
        """See `AsyncWallet.address`."""
        return self._target.address

    def encode_payment(self, payment: Payment) -> Document:
        """See `AsyncWallet.encode_payment`."""
        return self._target.encode_payment(payment)

    pay = _wrap_method(AsyncWallet.pay)
    start_payment = _wrap_method(AsyncWallet.start_payment)
    send = _wrap_method(AsyncWallet.send)
    deliver = _wrap_method(AsyncWallet.deliver)
    fetch_purchase = _wrap_method(AsyncWallet.fetch_purchase)
    wait_for_decision = _wrap_method(AsyncWallet.wait_for_decision)
    get_payment = _wrap_method(AsyncWallet.get_payment)
    cancel_payment = _wrap_method(AsyncWallet.cancel_payment)
    check_payment = _wrap_method(AsyncWallet.check_payment)
    get_budget = _wrap_method(AsyncWallet.get_budget)
    get_policy = _wrap_method(AsyncWallet.get_policy)


class Client(_Wrapper[AsyncClient]):
    """The blocking form of AsyncClient. Any number of threads can share it, and a forked process needs its own."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    @property
    def public_key(self) -> str:
        """See `AsyncClient.public_key`."""
        return self._target.public_key

    @property
    def manifest_hash(self) -> str:
        """See `AsyncClient.manifest_hash`."""
        return self._target.manifest_hash

    @property
    def recovery_times(self) -> dict[int, int]:
        """See `AsyncClient.recovery_times`."""
        return self._target.recovery_times

    def open_wallet(
        self, business: str, wallet: str, *, rpc_url: str | None = None, allow_unconfirmed_address: bool = False
    ) -> Wallet:
        """See `AsyncClient.open_wallet`."""
        open_blocking = make_blocking(self._target.open_wallet, Wallet)
        return open_blocking(business, wallet, rpc_url=rpc_url, allow_unconfirmed_address=allow_unconfirmed_address)

    close = _wrap_method(AsyncClient.close)


connect = make_blocking(_client.connect, Client)
