"""The purchase of the tool `fetch_paid`, by the rules of `cuvane mcp`."""

import asyncio
import hashlib
import json
from collections.abc import Collection
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NamedTuple

import httpx

from cuvane._errors import CuvaneError, OutcomeUnknownError, ProblemError, limit_duration
from cuvane._relay import Relay
from cuvane._text import format_value
from cuvane._wallet import AsyncWallet
from cuvane._x402.purchase import Purchase
from cuvane._x402.seller import SellerTransport

_METHODS = ("GET", "POST", "PUT", "PATCH", "DELETE")
# These keep a purchase's description within the cluster's limit.
_MAX_URL_LENGTH = 400
_MAX_DESCRIPTION_SIZE = 500


class ToolRequest(NamedTuple):
    """The model's arguments."""

    url: str
    method: str
    body: str
    content_type: str
    description: str

    def build_request(self) -> httpx.Request:
        method, content_type = str(self.method or ("POST" if self.body else "GET")).upper(), self.content_type
        if method not in _METHODS:
            raise ValueError(f"method is {format_value(self.method)}, expected one of {_METHODS}")
        if method == "GET" and self.body:
            raise ValueError("method is GET and the request has a body, expected another method or no body")
        if self.body and not content_type:
            content_type = "text/plain; charset=utf-8"
            with suppress(ValueError, RecursionError):
                json.loads(self.body)
                content_type = "application/json"
        headers = {"Content-Type": content_type} if content_type else {}
        return httpx.Request(method, self.url, headers=headers, content=self.body)

    def describe_purchase(self, request: httpx.Request) -> str:
        """Shows approvers what is bought. The hash makes another request under the ID a conflict."""
        suffix = f": {self.description}" if self.description else ""
        if (size := len(suffix[2:].encode())) > _MAX_DESCRIPTION_SIZE:
            raise ValueError(f"description has {size} bytes, expected at most {_MAX_DESCRIPTION_SIZE}")
        lines = request.method, self.url, request.headers.get("Content-Type", ""), ""
        digest = hashlib.sha256("\n".join(lines).encode() + request.content).hexdigest()[:32]
        location = str(request.url.copy_with(userinfo=b"", query=None, fragment=None))
        if len(location) > _MAX_URL_LENGTH:
            location = location[:_MAX_URL_LENGTH] + "\u2026"
        return f"{request.method} {location}{suffix} #{digest}"


@dataclass
class Fetcher:
    """Completes a purchase whose call is canceled, and keeps its response: a paid seller may not deliver again."""

    wallet: AsyncWallet
    purchase_id: str
    relay: Relay | None
    private_sellers: Collection[str]
    timeout_seconds: float
    # By description, the running purchases and the one that was paid and delivered.
    _tasks: dict[str, asyncio.Task[Purchase]] = field(default_factory=dict)

    async def fetch_resource(self, arguments: ToolRequest, max_amount: str) -> Purchase:
        request, session = arguments.build_request(), self.wallet._api.session
        description = arguments.describe_purchase(request)
        if description not in self._tasks:
            session.check_usable()
            self._tasks[description] = session.tasks.start_task(self._buy_resource(request, description, max_amount))
        await asyncio.wait([task := self._tasks[description]])
        if task.cancelled():
            raise OutcomeUnknownError("the client was closed")
        return task.result()

    async def _buy_resource(self, request: httpx.Request, description: str, max_amount: str) -> Purchase:
        purchase = None
        try:
            async with (
                limit_duration(self.timeout_seconds, f"the tool's timeout of {self.timeout_seconds} s"),
                SellerTransport(self.private_sellers) as transport,
            ):
                purchase = await self.wallet.fetch_purchase(
                    self.purchase_id,
                    request,
                    max_amount=max_amount,
                    description=await self._select_description(description),
                    wait_for_approval=False,
                    relay=self.relay,
                    transport=transport,
                )
            return purchase
        finally:
            if purchase is None or purchase.payment is None:
                del self._tasks[description]

    async def _select_description(self, description: str) -> str:
        """The cluster would find a conflict too, but only after the seller has got the request."""
        stored = None
        with suppress(CuvaneError):
            stored = await self.wallet.get_payment(self.purchase_id)
        if stored is None or stored.status == "failed":
            return description
        if stored.intent.description not in (description, ""):  # `fetch_purchase` records no request to compare.
            actual = f"status {stored.status} and description {format_value(stored.intent.description)}"
            detail = f'payment "{self.purchase_id}" is for another request, and has {actual}'
            raise ProblemError({"status": 409, "code": "request_id_conflict", "detail": detail})
        return stored.intent.description
