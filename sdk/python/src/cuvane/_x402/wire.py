"""The headers and bodies of x402. A seller's JSON is repeated byte for byte, because the seller compares it."""

import base64
import hashlib
import json
import re
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import httpx

from cuvane._errors import NoPayableOfferError
from cuvane._payment import Payment
from cuvane._text import Document, check_type, encode_base64, format_value

PAYMENT_HEADERS = {1: "X-Payment", 2: "Payment-Signature"}
_OFFER_HEADER = "Payment-Required"
_PAYMENT_IDENTIFIER = "payment-identifier"
_SEPARATORS = re.compile(r"[\s,:]*")


def _parse_number(text: str) -> int | float:
    """JSON has one type of number, so 60.0 and 6e1 are integers."""
    value = float(text)
    return int(value) if value.is_integer() and abs(value) < 2**53 else value


_DECODER = json.JSONDecoder(parse_float=_parse_number, parse_int=_parse_number)


def _iterate_elements(text: str) -> Iterator[str]:
    """Yields the text of each element of a valid JSON array, or of each name and value of an object."""
    text, start = text.strip(), 1
    while (separators := _SEPARATORS.match(text, start)) and text[separators.end()] not in "]}":
        start = _DECODER.raw_decode(text, separators.end())[1]
        yield text[separators.end() : start]


def _split_object(text: str) -> dict[str, str]:
    """Maps each member's name to the text of its last value. Any other JSON value has no members."""
    elements = _iterate_elements(text if text.lstrip().startswith("{") else "{}")
    return {json.loads(name): value for name, value in zip(elements, elements, strict=True)}


def _join_object(members: dict[str, str]) -> str:
    return "{" + ",".join(f"{json.dumps(name)}:{value}" for name, value in members.items()) + "}"


def _decode_text(encoding: bytes) -> str:
    return encoding.decode("utf-8-sig", "surrogateescape")


def _decode_header(value: str) -> str:
    return _decode_text(base64.b64decode(value.rstrip("=") + "==", altchars="-_"))


def _get_member(value: object, *names: str) -> Any:
    for name in names:
        value = value.get(name) if isinstance(value, dict) else None
    return value


@dataclass(frozen=True)
class PaymentRequired:
    """The content of a response with status 402."""

    version: int
    accepts: list[object]
    text: str

    def encode_payment_header(self, offer_index: int, payment: Payment, payload: Document) -> dict[str, str]:
        members, offer = _split_object(self.text), self.accepts[offer_index]
        content = {"x402Version": str(self.version), "payload": json.dumps(payload)}
        if self.version == 1:
            content |= {name: json.dumps(_get_member(offer, name)) for name in ("scheme", "network")}
        else:
            content["accepted"] = list(_iterate_elements(members["accepts"]))[offer_index]
            if "resource" in members:
                content["resource"] = members["resource"]
            if extensions := _split_object(members.get("extensions", "")):
                content["extensions"] = _join_object(_add_payment_identifier(extensions, payment))
        return {PAYMENT_HEADERS[self.version]: encode_base64(_join_object(content).encode(errors="surrogateescape"))}


def _add_payment_identifier(extensions: dict[str, str], payment: Payment) -> dict[str, str]:
    """The identifier derives from the signature, so each retry has the same one, and nobody can use it first."""
    if extensions.get(_PAYMENT_IDENTIFIER, "null") == "null":
        return extensions
    text = f"cuvane-payment-identifier-v1\n{payment.request_id}\n{encode_base64(payment.signature)}"
    extension = _split_object(extensions[_PAYMENT_IDENTIFIER])
    identifier = f'"pay_{hashlib.sha256(text.encode()).hexdigest()[:32]}"'
    extension["info"] = _join_object(_split_object(extension.get("info", "")) | {"id": identifier})
    return extensions | {_PAYMENT_IDENTIFIER: _join_object(extension)}


def _read_document(response: httpx.Response) -> tuple[str, Document]:
    """Version 2 puts the offers in a header, and its body need not be JSON. Version 1 puts them in the body."""
    header = response.headers.get(_OFFER_HEADER)
    try:
        text = _decode_header(header) if header else _decode_text(response.content)
        document = check_type("the JSON document", _DECODER.decode(text), dict)
        if not header and document.get("x402Version") != 1:
            raise ValueError(f"x402Version is {format_value(document.get('x402Version'))}")
    except (ValueError, RecursionError) as error:
        defect = (
            f"an invalid header {_OFFER_HEADER}"
            if header
            else f"neither the header {_OFFER_HEADER} of x402 version 2 nor a body of version 1"
        )
        raise NoPayableOfferError([f"the response with HTTP status 402 has {defect}: {error}"]) from error
    return text, document


def read_payment_required(response: httpx.Response) -> PaymentRequired:
    """Raises NoPayableOfferError if the seller would reject every payment of this SDK."""
    text, document = _read_document(response)
    version, accepts, extensions = (document.get(name) for name in ("x402Version", "accepts", "extensions"))
    if type(version) is not int or version not in PAYMENT_HEADERS:
        raise NoPayableOfferError([f"x402Version is {format_value(version)}, expected 1 or 2"])
    if not isinstance(accepts, list) or not accepts:
        raise NoPayableOfferError(["the seller's accepts must be an array of at least one offer"])
    for name in extensions if isinstance(extensions, dict) else ():
        if name != _PAYMENT_IDENTIFIER and _get_member(extensions, name, "info", "required") is True:
            reason = f"the seller requires the extension {format_value(name)}"
            raise NoPayableOfferError([f'{reason}, and only "{_PAYMENT_IDENTIFIER}" is supported'])
    return PaymentRequired(version, accepts, text)


def describe_rejection(response: httpx.Response) -> str:
    """Includes the reason that the seller gives in its settlement header or with its new offers, if any."""
    settlement = response.headers.get("Payment-Response") or response.headers.get("X-Payment-Response")
    reason = None
    with suppress(ValueError, RecursionError, NoPayableOfferError):
        if settlement:
            reason = _get_member(json.loads(_decode_header(settlement)), "errorReason")
        elif response.status_code == 402:
            reason = _read_document(response)[1].get("error")
    suffix = f" and reason {format_value(reason)}" if reason else ""
    return f"the seller answered the payment with HTTP status {response.status_code}{suffix}"
