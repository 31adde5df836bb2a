"""IDs, amounts, addresses and intents, as the cluster spells them."""

import re
from dataclasses import dataclass
from decimal import Decimal
from functools import lru_cache
from typing import Literal

from cuvane._crypto.base58 import decode_key
from cuvane._crypto.keccak import hash_keccak
from cuvane._text import Document, format_value

Chain = Literal["solana", "base"]

USDC_DECIMALS = 6
_MAX_UNITS = 2**64 - 1
_MAX_DESCRIPTION_SIZE = 1024
_ID_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._:-]{0,127}")
_AMOUNT_PATTERN = re.compile(r"([0-9]{1,64})(?:\.([0-9]{1,6}))?")


@dataclass(frozen=True)
class Intent:
    """What an agent says that a transaction does. `amount` is in dollars, with six decimals."""

    payee: str
    amount: str
    description: str = ""
    asset: str = "USDC"


def encode_intent(intent: Intent, *, has_description: bool = True) -> Document:
    description = {"description": intent.description} if intent.description and has_description else {}
    return {"asset": intent.asset, "payee": intent.payee, "amount": intent.amount, **description}


def create_intent(chain: Chain, payee: str, amount: str | Decimal, description: str) -> Intent:
    units = parse_amount(amount)
    if units == 0:
        raise ValueError(f"amount {format_value(amount)} must be greater than zero")
    payee_chain, address = parse_address(payee)
    if payee_chain != chain:
        raise ValueError(f"payee {address} is not on chain {chain}, which the wallet pays on")
    return Intent(address, format_amount(units), check_description(description))


def check_description(description: str) -> str:
    if not isinstance(description, str) or len(description.encode()) > _MAX_DESCRIPTION_SIZE:
        raise ValueError(
            f"description {format_value(description)} must be a string of at most {_MAX_DESCRIPTION_SIZE} bytes"
        )
    return description


def check_id(name: str, value: str) -> str:
    """A valid business, wallet or request ID needs no escaping in a path."""
    if not isinstance(value, str) or not _ID_PATTERN.fullmatch(value):
        raise ValueError(
            f"{name} {format_value(value)} must be 1 to 128 characters of A-Z a-z 0-9 . _ : - "
            "and start with a letter or digit"
        )
    return value


def check_seconds(name: str, value: float, maximum: float, *, allows_zero: bool = False) -> float:
    if not isinstance(value, int | float) or not (0 < value <= maximum or (allows_zero and value == 0)):
        lower_bound = "from 0 to" if allows_zero else "above 0 and at most"
        raise ValueError(f"{name} {format_value(value)} must be a number of seconds {lower_bound} {maximum}")
    return value


def parse_amount(amount: str | Decimal) -> int:
    """Converts dollars to micro-dollars. It refuses a float, which may already be rounded."""
    if not isinstance(amount, str | Decimal):
        raise TypeError(f'amount {format_value(amount)} must be a str such as "12.50", or a Decimal')
    if isinstance(amount, Decimal) and abs(amount.adjusted()) < 64:
        whole, _, fraction = f"{amount:f}".partition(".")
        amount = f"{whole}.{fraction.rstrip('0') or 0}"
    match = _AMOUNT_PATTERN.fullmatch(str(amount))
    if match is None:
        raise ValueError(f'amount {format_value(amount)} must be dollars with at most 6 decimals, such as "12.50"')
    units = int(match[1] + (match[2] or "").ljust(USDC_DECIMALS, "0"))
    if units > _MAX_UNITS:
        raise ValueError(f"amount {format_value(amount)} exceeds the maximum {format_amount(_MAX_UNITS)}")
    return units


def format_amount(units: int) -> str:
    """Converts micro-dollars to dollars with six decimals."""
    if units < 0:
        raise ValueError(f"units {units} must not be negative")
    return "{}.{:06}".format(*divmod(units, 10**USDC_DECIMALS))


@lru_cache(maxsize=16_384)
def parse_address(text: str) -> tuple[Chain, str]:
    """Returns an address's chain and canonical text. On Base, mixed case must carry a correct EIP-55 checksum."""
    if not isinstance(text, str) or not re.fullmatch("0[xX][0-9a-fA-F]{40}", text):
        try:
            decode_key(text)
        except ValueError:
            raise ValueError(
                f"address {format_value(text)} must be 32 bytes in base58, or 0x and 40 hex digits"
            ) from None
        return "solana", text
    digits = text[2:].lower()
    checksum = hash_keccak(digits.encode()).hex()
    canonical = "".join(digit.upper() if checksum[index] >= "8" else digit for index, digit in enumerate(digits))
    if text[2:] not in (canonical, digits, digits.upper()):
        raise ValueError(f"address {text} has a wrong EIP-55 checksum")
    return "base", "0x" + canonical
