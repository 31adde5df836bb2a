"""Finds a transfer that would fail on its chain, before a purchase is signed and counted."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass, field

from cuvane._chains.rpc import BaseRpc, SolanaRpc
from cuvane._errors import CuvaneError, RelayError
from cuvane._relay import Relay, Sender
from cuvane._values import Intent, format_amount, parse_amount

# Just after a delivery, a relay can take seconds to answer.
_TIMEOUT_SECONDS = 5
# The rejections of a relay that also apply to a transfer that a seller sends.
_OBSTACLE_CODES = ("insufficient_funds", "payee_account_missing", "transfer_blocked")


class ObstacleError(Exception):
    """The transfer would fail on the chain."""


class FundsHeldError(Exception):
    """The balance covers the payment only without the wallet's other purchases."""


@dataclass(eq=False)
class FundsHold:
    """The amount of a purchase, from its check until the seller has answered."""

    units: int
    # The sum of the holds at its start. Each other purchase is in that sum, is in the balance, or counts this one.
    earlier_units: int
    has_passed_check: bool = False
    released: asyncio.Event = field(default_factory=asyncio.Event)


@dataclass
class FundsCheck:
    """Asks the RPC server or else the relay, for one purchase. That needs neither, so their failures block nothing."""

    address: str
    rpc: BaseRpc | SolanaRpc | None
    sender: Sender
    relay: Relay | None
    # The holds of all of the wallet's purchases.
    holds: set[FundsHold]
    _hold: FundsHold | None = None

    def add_hold(self, intent: Intent) -> FundsHold:
        self._hold = FundsHold(parse_amount(intent.amount), sum(hold.units for hold in self.holds))
        self.holds.add(self._hold)
        return self._hold

    def release_hold(self) -> None:
        if self._hold:
            self.holds.discard(self._hold)
            self._hold.released.set()

    async def wait_for_other_holds(self) -> None:
        for hold in list(self.holds):
            await hold.released.wait()

    async def check_transfer(self, request_id: str, intent: Intent, earlier_units: int) -> None:
        """Raises ObstacleError or FundsHeldError for a known cause."""
        relay_codes: set[str] = set()
        with suppress(CuvaneError, TimeoutError):
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                if self.rpc:
                    await self._ask_server(self.rpc, intent, earlier_units)
                elif self.relay:
                    await self._ask_relay(self.relay, request_id, intent, relay_codes)
                return
        # If no purchase is earlier or has passed, the relay is busy or holds payments that this wallet cannot wait for.
        if "overloaded" in relay_codes and (earlier_units or any(hold.has_passed_check for hold in self.holds)):
            raise FundsHeldError

    async def _ask_server(self, rpc: BaseRpc | SolanaRpc, intent: Intent, earlier_units: int) -> None:
        obstacle: Exception
        if (balance := await rpc.fetch_balance()) < (units := parse_amount(intent.amount)):
            funds = f"wallet {self.address} has {format_amount(balance)} USDC"
            obstacle = ObstacleError(f"insufficient_funds: {funds}, and the amount is {intent.amount}")
        elif isinstance(rpc, SolanaRpc) and not await rpc.check_payee(intent.payee):
            detail = f"payee {intent.payee} has no USDC account, which the seller must create"
            obstacle = ObstacleError(f"payee_account_missing: {detail}")
        elif balance < units + earlier_units:
            obstacle = FundsHeldError()
        else:
            return
        await rpc.check_server()
        raise obstacle

    async def _ask_relay(self, relay: Relay, request_id: str, intent: Intent, codes: set[str]) -> None:
        try:
            await self.sender.run_preflight(relay, request_id, intent, codes)
        except RelayError as error:
            if error.code in _OBSTACLE_CODES:
                raise ObstacleError(str(error)) from error
            raise
