"""Plain typed functions that agent frameworks take as tools."""

import codecs
from collections.abc import Awaitable, Callable, Collection
from typing import Any

import httpx

from cuvane._errors import (
    CuvaneError,
    FailedError,
    OutcomeUnknownError,
    PendingApprovalError,
    RefusedError,
    UnsettledError,
    UnusablePaymentError,
    is_problem,
)
from cuvane._fetcher import Fetcher, ToolRequest
from cuvane._payment import Payment
from cuvane._relay import Relay
from cuvane._runtime import call_application
from cuvane._sync import Wallet, make_blocking
from cuvane._text import describe_error, encode_base64
from cuvane._values import check_id
from cuvane._wallet import AsyncWallet
from cuvane._x402.purchase import Purchase

ToolResult = dict[str, Any]

# It is below the minute that hosts usually allow a tool.
_TIMEOUT_SECONDS = 50
_MAX_WAIT_SECONDS = 30
_MAX_BODY_SIZE = 1 << 20
_REPEAT = "Repeat the call with the same arguments."
_NEXT_STEPS = {
    "pending_approval": "A person must approve it. Call get_payment until it is approved, and then repeat the call.",
    "approved": f"It is approved and not yet signed. {_REPEAT}",
    "signing": f"It may be paid. {_REPEAT}",
    "signed": "It is signed and counted. Do not pay for this purchase again.",
    "settled": "The payee is paid. Do not pay for this purchase again.",
    "refused": "It is refused for good, and nothing was paid. Report the reason.",
    "failed": "It may be paid. Do not pay again, and ask a person to check the chain.",
    "unusable": "It may be paid. Do not pay again, and ask a person to check the chain.",
    "unsettled": "It is counted, and can never execute. Report that.",
    "unknown": f"It may be paid. {_REPEAT} After three failures, ask a person to check the chain.",
    "conflict": "This purchase already has another payment, which may be paid. Call get_payment.",
    "error": "An earlier call may have paid. Remove the cause, and call again.",
}


def _describe_payment(payment: Payment, status: str | None = None) -> ToolResult:
    status = status or payment.status
    reason = {"reason": f"{payment.reason.code}: {payment.reason.message}"} if payment.reason else {}
    transfer = {"payee": payment.intent.payee, "amount": payment.intent.amount}
    return {"status": status, **transfer, **reason, "next_step": _NEXT_STEPS[status]}


def _describe_purchase(purchase: Purchase) -> ToolResult:
    response, content = purchase.response, purchase.response.content
    result: ToolResult = _describe_payment(purchase.payment) if purchase.payment else {"status": "no_payment_requested"}
    result |= {"http_status": response.status_code, "content_type": response.headers.get("Content-Type", "")}
    if len(content) > _MAX_BODY_SIZE:
        result["truncated"] = True
    try:  # A seller's charset could name a codec that takes quadratic time.
        decoder = codecs.getincrementaldecoder("utf-8")()
        return result | {"body": decoder.decode(content[:_MAX_BODY_SIZE], final=len(content) <= _MAX_BODY_SIZE)}
    except UnicodeError:
        return result | {"body_base64": encode_base64(content[:_MAX_BODY_SIZE])}


async def _report_errors(call: Awaitable[ToolResult]) -> ToolResult:
    """A framework would replace an exception with its own text, which does not say whether money may have moved."""
    try:
        return await call
    except (RefusedError, FailedError, PendingApprovalError) as error:
        return _describe_payment(error.payment)
    except (UnsettledError, UnusablePaymentError) as error:
        status = "unsettled" if isinstance(error, UnsettledError) else "unusable"
        return _describe_payment(error.payment, status) | {"error": str(error)}
    except (CuvaneError, httpx.HTTPError, httpx.InvalidURL, ValueError, TypeError) as error:
        status = "conflict" if is_problem(error, "request_id_conflict") else "error"
        status = "unknown" if isinstance(error, OutcomeUnknownError) else status
        return {"status": status, "error": describe_error(error), "next_step": _NEXT_STEPS[status]}


def create_tools(
    wallet: Wallet | AsyncWallet,
    purchase_id: str,
    *,
    relay: Relay | None = None,
    private_sellers: Collection[str] = (),
    on_purchase: Callable[[Purchase], object] | None = None,
) -> list[Callable[..., Any]]:
    """Returns the tools `pay`, `fetch_paid`, `get_payment` and `get_budget`, which are async for an AsyncWallet.

    All of them use `purchase_id`, which the model cannot choose, so together they make at most one payment.
    Each answers within 50 s with a `status` and a `next_step`. `fetch_paid` finishes a canceled call's purchase, and
    keeps the paid response for a retry. Only its `https` URLs use a proxy.

    Args:
        wallet: The wallet that pays.
        purchase_id: The application's own ID of the purchase.
        relay: Settles what `pay` has signed. Without it, the application submits the transaction. It also shows
            `fetch_paid` the balance of a wallet without `rpc_url`.
        private_sellers: The private or loopback addresses, as IP:PORT, to which `fetch_paid` may connect.
        on_purchase: Gets each whole response of `fetch_paid`, of which the model gets only the first MiB.
    """
    check_id("purchase_id", purchase_id)
    if isinstance(private_sellers, str):
        raise TypeError(f"private_sellers is the string {private_sellers!r}, expected a list")
    target = wallet._target if isinstance(wallet, Wallet) else wallet
    fetcher = Fetcher(target, purchase_id, relay, private_sellers, _TIMEOUT_SECONDS)

    async def pay(payee: str, amount: str, description: str = "") -> ToolResult:
        """Pay for this purchase in USDC, or resume its payment. Check the result's status, and follow its next_step.

        Args:
            payee: The address that receives the money.
            amount: US dollars with at most six decimals, such as 12.50.
            description: What is bought, for the people who approve payments.
        """

        async def run_call() -> ToolResult:
            timeout = _TIMEOUT_SECONDS / (2 if relay else 1)
            payment = await target.start_payment(
                purchase_id, payee=payee, amount=amount, description=description, builder=relay, timeout=timeout
            )
            if relay is None or payment.status != "signed":
                return _describe_payment(payment)
            settled = await target.deliver(payment, relay, timeout=timeout)
            return _describe_payment(payment, "settled") | {"transaction_id": settled.transaction_id}

        return await _report_errors(run_call())

    async def fetch_paid(
        url: str, max_amount: str, method: str = "", body: str = "", content_type: str = "", description: str = ""
    ) -> ToolResult:
        """Send an HTTP request, and pay its x402 seller for this purchase if the seller asks for that.

        Args:
            url: The http or https URL.
            max_amount: The highest price to accept, in US dollars with at most six decimals, such as 0.05.
            method: GET, POST, PUT, PATCH or DELETE. The default is GET, or POST with a body.
            body: The request's body.
            content_type: The media type of the body. The default is JSON or plain text, by its content.
            description: What is bought, for the people who approve payments.
        """

        async def run_call() -> ToolResult:
            purchase = await fetcher.fetch_resource(
                ToolRequest(url, method, body, content_type, description), max_amount
            )
            result = _describe_purchase(purchase)
            try:
                if on_purchase:
                    await call_application(on_purchase, purchase)
            except Exception as error:
                result["error"] = f"the application did not take the response: {describe_error(error)}"
            return result

        return await _report_errors(run_call())

    async def get_payment(wait_seconds: int = 0) -> ToolResult:
        """Read the status of this purchase's payment.

        Args:
            wait_seconds: How long to wait for an approver's decision, up to 30.
        """

        async def run_call() -> ToolResult:
            return _describe_payment(await target.get_payment(purchase_id, wait=min(wait_seconds, _MAX_WAIT_SECONDS)))

        return await _report_errors(run_call())

    async def get_budget() -> ToolResult:
        """Read the wallet's chain, and how many US dollars it has spent today and may still spend."""

        async def run_call() -> ToolResult:
            return {"chain": target.chain, **(await target.get_budget()).document}

        return await _report_errors(run_call())

    tools: list[Callable[..., Any]] = [pay, fetch_paid, get_payment, get_budget]
    return tools if target is wallet else [make_blocking(tool, lambda result: result) for tool in tools]
