"""An agent's handle on one wallet."""

from contextlib import AbstractAsyncContextManager, AsyncExitStack
from decimal import Decimal

import httpx

from cuvane._builders import BaseAuthorization, Builder, BuildFunction, SolanaTransfer, adapt_function
from cuvane._chains.base import BaseAccount
from cuvane._chains.rpc import BaseRpc, SolanaRpc
from cuvane._chains.solana import SolanaAccount
from cuvane._cluster.payments import PaymentApi
from cuvane._errors import (
    UnconfirmedWalletError,
    convert_to_unknown_outcome,
    limit_duration,
    raise_for_verdict,
)
from cuvane._payment import Budget, CheckResult, Payment, SettledPayment, parse_budget
from cuvane._relay import Relay, Sender
from cuvane._submission import Payer
from cuvane._text import Document
from cuvane._values import Chain, check_description, check_id, check_seconds, create_intent, parse_amount
from cuvane._x402.funds import FundsCheck, FundsHold
from cuvane._x402.purchase import Buyer, Purchase
from cuvane._x402.seller import Seller, SellerTransport

AnyBuilder = BaseAuthorization | SolanaTransfer | Relay | BuildFunction

_MAX_WAIT_SECONDS = 60
_MAX_TIMEOUT_SECONDS = 365 * 86_400


def _apply_timeout(timeout: float | None) -> AbstractAsyncContextManager[None]:
    seconds = None if timeout is None else check_seconds("timeout", timeout, _MAX_TIMEOUT_SECONDS)
    return limit_duration(seconds, f"the call's timeout of {timeout} s")


class AsyncWallet:
    """A wallet whose address three operators confirmed. Every signature that it returns is valid for that address.

    A call's `timeout`, in seconds, ends it with OutcomeUnknownError. Neither that nor the cancellation of its task
    undoes a payment, so repeat the call with the same ID.
    """

    def __init__(self, api: PaymentApi, details: Document, rpc_url: str | None, allows_unconfirmed: bool) -> None:
        """Use `open_wallet`."""
        self.business: str = api.business
        self.id: str = api.wallet
        self.chain: Chain = api.account.chain
        # The address that transactions name, even if only three operators hold its key. Fund only `address`.
        self.payer_address: str = api.account.address
        self.unconfirmed_operators: list[int] = details["unconfirmed_operators"]
        account, policy, pool = api.account, details["policy"], api.session.service_pool
        self._rpc: BaseRpc | SolanaRpc | None = None
        solana_rpc = None
        if rpc_url is not None and isinstance(account, SolanaAccount):
            self._rpc = solana_rpc = SolanaRpc(pool, rpc_url, account)
        elif rpc_url is not None and isinstance(account, BaseAccount):
            self._rpc = BaseRpc(pool, rpc_url, account)
        self._api = api
        self._holds: set[FundsHold] = set()
        self._allows_unconfirmed = allows_unconfirmed
        self._payer = Payer(api, solana_rpc, policy.get("max_authorization_seconds", 0), policy.get("version", 0))
        self._sender = Sender(api, details["address_proof"])

    @property
    def address(self) -> str:
        """Raises UnconfirmedWalletError if only three operators held the wallet's key when it was opened."""
        if len(self.unconfirmed_operators) > 1 and not self._allows_unconfirmed:
            raise UnconfirmedWalletError(self.id, self.unconfirmed_operators)
        return self.payer_address

    async def pay(
        self,
        request_id: str,
        *,
        payee: str,
        amount: str | Decimal,
        description: str = "",
        builder: AnyBuilder | None = None,
        timeout: float | None = None,
    ) -> Payment:
        """Has a transfer of `amount` dollars signed, after any approvals. It does not broadcast the transaction.

        `request_id` identifies the purchase. Another call with the same ID and intent, even concurrently or from
        another process, resumes that payment or returns its stored transaction and signature. With another intent
        it raises a ProblemError with the code request_id_conflict. A refusal raises RefusedError.
        """
        intent = create_intent(self.chain, payee, amount, description)
        async with _apply_timeout(timeout):
            return await self._payer.complete_payment(
                check_id("request_id", request_id), intent, self._adapt_builder(builder)
            )

    async def start_payment(
        self,
        request_id: str,
        *,
        payee: str,
        amount: str | Decimal,
        description: str = "",
        builder: AnyBuilder | None = None,
        timeout: float | None = None,
    ) -> Payment:
        """Is like `pay`, but returns an open payment instead of waiting for approvers, so check its status."""
        intent = create_intent(self.chain, payee, amount, description)
        async with _apply_timeout(timeout):
            return await self._payer.start_payment(
                check_id("request_id", request_id), intent, self._adapt_builder(builder)
            )

    async def send(
        self,
        request_id: str,
        *,
        payee: str,
        amount: str | Decimal,
        relay: Relay,
        description: str = "",
        timeout: float | None = None,
    ) -> SettledPayment:
        """Is `pay` with `relay` as the builder, followed by `deliver`. The wallet needs no SOL or ETH."""
        async with _apply_timeout(timeout):
            payment = await self.pay(request_id, payee=payee, amount=amount, description=description, builder=relay)
            return await self.deliver(payment, relay)

    async def deliver(self, payment: Payment, relay: Relay, *, timeout: float | None = None) -> SettledPayment:
        """Gives a signed payment to `relay`, and waits until a finalized block decides it.

        It raises UnsettledError or OutcomeUnknownError. The relay continues after the call has ended.
        """
        self._check_signed(payment)
        async with _apply_timeout(timeout):
            return await self._sender.deliver_payment(payment, relay)

    async def fetch_purchase(
        self,
        purchase_id: str,
        request: httpx.Request | str,
        *,
        max_amount: str | Decimal = "1",
        description: str = "",
        wait_for_approval: bool = True,
        relay: Relay | None = None,
        max_response_size: int = 256 << 20,
        transport: httpx.AsyncBaseTransport | None = None,
        timeout: float | None = None,
    ) -> Purchase:
        """Sends `request`, or a GET for a URL, and pays the x402 seller's cheapest allowed offer up to `max_amount`.

        `purchase_id` is the payment's request ID, so a retry sends the same payment. Once the seller may hold it, a
        network error or a status of 400 or more is an OutcomeUnknownError. Without `wait_for_approval`, a payment
        that needs approvers raises PendingApprovalError. The default `transport` connects to any address.

        If the wallet's `rpc_url`, or else `relay`, shows that the transfer would fail, it raises NoPayableOfferError.
        That check takes at most 5 s, and the wallet's concurrent purchases share its balance.
        """
        terms = check_id("purchase_id", purchase_id), parse_amount(max_amount), check_description(description)
        self._api.session.check_usable()
        async with AsyncExitStack() as stack, _apply_timeout(timeout):
            if transport is None:
                transport = await stack.enter_async_context(SellerTransport())
            seller = Seller(transport, max_response_size)
            funds = FundsCheck(self.payer_address, self._rpc, self._sender, relay, self._holds)
            stack.callback(funds.release_hold)
            buyer = Buyer(self._payer, seller, funds, *terms, wait_for_approval)
            return await buyer.fetch_resource(await seller.prepare_request(request))

    async def wait_for_decision(self, request_id: str, *, timeout: float | None = None) -> Payment:
        """Returns once a payment is approved or signed, and raises RefusedError if it is rejected or expires."""
        check_id("request_id", request_id)
        async with _apply_timeout(timeout):
            with convert_to_unknown_outcome():
                return raise_for_verdict(await self._api.poll_decision(request_id))

    async def get_payment(self, request_id: str, *, wait: float = 0) -> Payment:
        """Returns a payment in any status. It waits up to `wait` seconds while that is pending_approval or signing."""
        wait_ms = 1000 * check_seconds("wait", wait, _MAX_WAIT_SECONDS, allows_zero=True)
        return await self._api.fetch_payment(check_id("request_id", request_id), wait_ms)

    async def cancel_payment(self, request_id: str) -> Payment:
        """Cancels a payment that is pending_approval or approved. It returns any other unchanged: check the status."""
        return await self._api.cancel_payment(check_id("request_id", request_id))

    async def check_payment(self, *, payee: str, amount: str | Decimal) -> CheckResult:
        """Returns what the policy would say to a payment now. It reserves nothing."""
        return await self._api.check_intent(create_intent(self.chain, payee, amount, ""))

    async def get_budget(self) -> Budget:
        """Reads the wallet's use of its caps."""
        return parse_budget((await self._api.fetch_wallet())["budget"])

    async def get_policy(self) -> Document:
        """Reads the wallet's policy, with the keys of docs/policy.md."""
        return dict((await self._api.fetch_wallet())["policy"])

    def encode_payment(self, payment: Payment) -> Document:
        """Returns a signed payment as its chain takes it, after checking its transaction against its intent.

        On Base that is the `authorization` and `signature` for `transferWithAuthorization`. On Solana it is the
        `transaction` in base64 for `sendTransaction`, in which another fee payer's signature is zeros.
        """
        self._check_signed(payment)
        try:
            return self._api.account.encode_payload(payment)
        except ValueError as error:
            raise ValueError(f'payment "{payment.request_id}" is signed, but {error}') from None

    def _check_signed(self, payment: Payment) -> None:
        if (payment.status, payment.wallet) != ("signed", self.id):
            actual = f'status {payment.status} in wallet "{payment.wallet}"'
            raise ValueError(f'payment "{payment.request_id}" has {actual}, expected signed in "{self.id}"')

    def _adapt_builder(self, builder: AnyBuilder | None) -> Builder:
        if builder is None:
            builder = BaseAuthorization() if self.chain == "base" else SolanaTransfer()
        if isinstance(builder, Relay):
            return self._sender.create_builder(builder)
        if isinstance(builder, BaseAuthorization | SolanaTransfer):
            return builder.build_transaction
        if not callable(builder):
            raise TypeError("builder must be a BaseAuthorization, a SolanaTransfer, a Relay or a function")
        return adapt_function(builder)
