"""Sends a request, and sends it again with a payment if the seller answers 402."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime

import httpx

from cuvane._builders import Build, Builder, BuildRequest
from cuvane._chains.base import decode_authorization
from cuvane._errors import (
    CuvaneError,
    NoPayableOfferError,
    OutcomeUnknownError,
    PayeeIsNoOwnerError,
    PendingApprovalError,
    ProblemError,
    RpcError,
    UnusablePaymentError,
    convert_to_unknown_outcome,
    is_problem,
    raise_for_verdict,
    states_outcome,
)
from cuvane._payment import Payment
from cuvane._runtime import sleep_ms
from cuvane._submission import RESUBMIT_DELAY_MS, Payer
from cuvane._text import describe_error
from cuvane._values import Intent
from cuvane._x402.funds import FundsCheck, FundsHeldError, FundsHold, ObstacleError
from cuvane._x402.offer import Offer, parse_offers
from cuvane._x402.seller import Seller, has_lost_method, is_failure
from cuvane._x402.wire import describe_rejection, read_payment_required

# The statuses with which sellers reject a payment. After any other, a retry may still succeed.
_REJECTION_STATUSES = (400, 402)


@dataclass(frozen=True)
class Purchase:
    """A seller's response, whose body has been read. `payment` is None if the seller asked this call for none."""

    response: httpx.Response
    payment: Payment | None


@dataclass
class Buyer:
    """Makes one call for one purchase."""

    payer: Payer
    seller: Seller
    funds: FundsCheck
    purchase_id: str
    max_units: int
    description: str
    waits_for_approval: bool
    # The latest state of a payment that this call or an earlier one has made.
    _payment: Payment | None = None

    async def fetch_resource(self, request: httpx.Request) -> Purchase:
        while True:
            try:
                response = await self.seller.send_request(request, {})
                if response.status_code != 402:
                    return await self._accept_unpaid_response(response)
                payment, headers = await self._sign_payment(response)
            except Exception as error:
                await self._raise_for_earlier_payment(error)
                raise
            if payment.status == "signed":
                # The payment goes to the URL that asked for it, because a redirect may lead elsewhere the next time.
                return await self._deliver_payment(response.request, payment, headers)
            if not self.waits_for_approval:
                raise PendingApprovalError(payment)
            # The offer can change while approvers decide, so the next iteration fetches it again.
            with convert_to_unknown_outcome():
                await sleep_ms(RESUBMIT_DELAY_MS if payment.status == "approved" else 0)
                self._payment = raise_for_verdict(await self.payer.api.poll_decision(self.purchase_id))

    async def _accept_unpaid_response(self, response: httpx.Response) -> Purchase:
        failure = f"the seller answered with HTTP status {response.status_code}"
        if is_failure(response) and (payment := await self._load_payment(failure)):
            detail = f'payment "{self.purchase_id}" is {payment.status}, and {failure}'
            raise OutcomeUnknownError(detail, response=response)
        return Purchase(response, None)

    async def _sign_payment(self, response: httpx.Response) -> tuple[Payment, dict[str, str]]:
        """Returns the payment, with its headers if it is signed.

        An expired payment is returned too, because a seller that has already settled it may still deliver.
        """
        account, required = self.payer.api.account, read_payment_required(response)
        if has_lost_method(response):
            url = response.url.copy_with(userinfo=b"", query=None, fragment=None)
            reason = f"a redirect turned the request into a GET of {url} without its body: send the request to that URL"
            raise NoPayableOfferError([reason])
        offers = parse_offers(account, required, self.max_units, self.description)
        offer, payment = await self._pay_cheapest_offer(offers)
        self._payment = payment
        if payment.status != "signed":
            self.funds.release_hold()
            return payment, {}
        try:
            if mismatch := offer.terms.find_mismatch(payment.transaction):
                raise ValueError(mismatch)
            payload = account.encode_payload(payment)
        except ValueError as error:
            raise UnusablePaymentError(payment, str(error)) from None
        return payment, required.encode_payment_header(offer.index, payment, payload)

    async def _pay_cheapest_offer(self, offers: list[Offer]) -> tuple[Offer, Payment]:
        """Tries the next allowed offer if a transfer would fail."""
        with convert_to_unknown_outcome():
            offer: Offer | None = offers[0] if len(offers) == 1 else await self._select_offer(offers)
        reasons: list[str] = []
        while offer:
            builder = self._add_funds_check(offer.terms.builder, self.funds.add_hold(offer.intent))
            try:
                return offer, await self.payer.start_payment(self.purchase_id, offer.intent, builder)
            except PayeeIsNoOwnerError as error:
                raise NoPayableOfferError([*reasons, str(error)]) from error
            except FundsHeldError:  # The balance may already show some of the other purchases, and others may fail.
                self.funds.release_hold()
                await self.funds.wait_for_other_holds()
            except ObstacleError as error:
                self.funds.release_hold()
                reasons.append(str(error))
                offers = [other for other in offers if other.intent.payee != offer.intent.payee]
                with convert_to_unknown_outcome():
                    offer = await self._find_allowed_offer(offers)
        raise NoPayableOfferError(reasons)

    def _add_funds_check(self, builder: Builder, hold: FundsHold) -> Builder:
        """Overlaps the check with a Solana builder's reads. An authorization has none, and ages from its build."""

        async def build_transaction(request: BuildRequest) -> Build:
            if hold.has_passed_check:
                return await builder(request)
            check = self.payer.api.session.tasks.start_task(self._check_funds(request.intent, hold))
            try:
                if self.payer.api.account.chain == "base":
                    await asyncio.wait([check])
                build = await builder(request)
                await asyncio.wait([check])
                if check.cancelled():
                    raise OutcomeUnknownError("the client was closed")
                check.result()
                return build
            finally:
                check.cancel()

        return build_transaction

    async def _check_funds(self, intent: Intent, hold: FundsHold) -> None:
        """Passes a purchase that is already decided, whose own payment may have spent the funds."""
        try:
            await self.funds.check_transfer(self.purchase_id, intent, hold.earlier_units)
        except (ObstacleError, FundsHeldError) as error:
            with convert_to_unknown_outcome():
                stored = await self.payer.api.find_payment(self.purchase_id)
            if stored and stored.status in ("pending_approval", "approved") and isinstance(error, ObstacleError):
                raise NoPayableOfferError([str(error)]) from error  # The open payment excludes every other offer.
            if stored is None or stored.status in ("pending_approval", "approved"):
                raise
        hold.has_passed_check = True

    async def _select_offer(self, offers: list[Offer]) -> Offer:
        """Returns the offer of the stored payment, or else the first that the policy allows.

        If there is none, or the cluster rejects a read, the answer to the cheapest offer gives the reason.
        """
        with suppress(ProblemError):
            if stored := await self.payer.api.find_payment(self.purchase_id):
                matching = [offer for offer in offers if offer.intent == stored.intent] or offers
                if stored.status == "signed":
                    matching.sort(key=lambda offer: offer.terms.find_mismatch(stored.transaction) is not None)
                return matching[0]
        return await self._find_allowed_offer(offers) or offers[0]

    async def _find_allowed_offer(self, offers: list[Offer]) -> Offer | None:
        api, rpc = self.payer.api, self.payer.rpc
        for offer in offers:
            with suppress(ProblemError, PayeeIsNoOwnerError):
                if (await api.check_intent(offer.intent)).allowed:
                    if rpc:
                        with suppress(RpcError):  # The builder repeats a failed read, and reports its error.
                            await rpc.check_payee(offer.intent.payee)
                    return offer
        return None

    async def _deliver_payment(self, request: httpx.Request, payment: Payment, headers: dict[str, str]) -> Purchase:
        with convert_to_unknown_outcome(f'payment "{self.purchase_id}" is signed, and the seller may hold it: '):
            response = await self.seller.send_request(request, headers)
        if not is_failure(response):  # The reference seller settles for any status below 400.
            return Purchase(response, payment)
        rejection = describe_rejection(response)
        if response.status_code in _REJECTION_STATUSES and (expiry := await self._find_expiry()):
            raise UnusablePaymentError(payment, f"{expiry} and {rejection}, so do not retry")
        raise OutcomeUnknownError(rejection, response=response)

    async def _find_expiry(self) -> str | None:
        """After a failed lookup the outcome is unknown, and the seller's reason is the more useful message."""
        with suppress(CuvaneError, ValueError, KeyError):
            stored = await self.payer.api.fetch_payment(self.purchase_id)
            if self.payer.rpc and stored.status == "signed":
                return await self.payer.rpc.find_expiry(stored)
            authorization = decode_authorization(stored.transaction)
            if authorization and stored.document.get("transaction_expired"):
                expired_at = datetime.fromtimestamp(authorization.valid_before, UTC).isoformat()
                return f"its authorization expired at {expired_at} (validBefore)"
        return None

    async def _load_payment(self, failure: str) -> Payment | None:
        """Returns the purchase's payment, unless the cluster says that there is none or has refused it."""
        with convert_to_unknown_outcome(f'{failure}, and the read of payment "{self.purchase_id}" failed: '):
            stored = await self.payer.api.find_payment(self.purchase_id) or self._payment
        return None if stored is None or stored.status == "refused" else stored

    async def _raise_for_earlier_payment(self, error: Exception) -> None:
        """Replaces an error that would deny a payment of this call or of an earlier one."""
        if states_outcome(error):
            return
        if isinstance(error, NoPayableOfferError):
            failure = f"no offer is payable now: {'; '.join(error.reasons)}"
        elif is_problem(error, "request_id_conflict"):
            failure = "the offer's price or payee, or the purchase's description, has changed"
        else:
            # The cluster's own rejection already says to keep the ID.
            if self._payment or (
                not isinstance(error, ProblemError) and await self._load_payment(describe_error(error))
            ):
                with convert_to_unknown_outcome():
                    raise error
            return
        if payment := await self._load_payment(failure):
            if raise_for_verdict(payment).status == "signed":
                raise UnusablePaymentError(payment, failure) from error
            if isinstance(error, NoPayableOfferError):
                raise NoPayableOfferError(error.reasons, payment) from error
