"""Finds a transfer that would fail on its chain, before a purchase is signed and counted."""

import asyncio
from contextlib import suppress
from dataclasses import dataclass

from cuvane._chains.rpc import BaseRpc, SolanaRpc
from cuvane._errors import CuvaneError, RelayError
from cuvane._relay import Relay, Sender
from cuvane._values import Intent, format_amount, parse_amount

# Just after a delivery, a relay can take seconds to answer.
_TIMEOUT_SECONDS = 5
# The rejections of a relay that also apply to a transfer that a seller sends.
_OBSTACLE_CODES = ("insufficient_funds", "payee_account_missing", "transfer_blocked")


@dataclass(frozen=True)
class FundsCheck:
    """Asks the RPC server or else the relay. A purchase needs neither, so their failures block nothing."""

    address: str
    rpc: BaseRpc | SolanaRpc | None
    sender: Sender
    relay: Relay | None

    async def find_obstacle(self, request_id: str, intent: Intent) -> str | None:
        """Describes a known cause for which the transfer would fail."""
        with suppress(CuvaneError, TimeoutError):
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                if self.rpc:
                    return await self._ask_server(self.rpc, intent)
                if self.relay:
                    return await self._ask_relay(self.relay, request_id, intent)
        return None

    async def _ask_server(self, rpc: BaseRpc | SolanaRpc, intent: Intent) -> str | None:
        if (balance := await rpc.fetch_balance()) < parse_amount(intent.amount):
            funds = f"wallet {self.address} has {format_amount(balance)} USDC"
            obstacle = f"insufficient_funds: {funds}, and the amount is {intent.amount}"
        elif isinstance(rpc, SolanaRpc) and not await rpc.check_payee(intent.payee):
            obstacle = f"payee_account_missing: payee {intent.payee} has no USDC account, which the seller must create"
        else:
            return None
        await rpc.check_server()
        return obstacle

    async def _ask_relay(self, relay: Relay, request_id: str, intent: Intent) -> str | None:
        try:
            await self.sender.run_preflight(relay, request_id, intent)
        except RelayError as error:
            if error.code in _OBSTACLE_CODES:
                return str(error)
        return None
