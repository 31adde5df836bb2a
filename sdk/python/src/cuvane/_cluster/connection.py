"""Signs the calls of one key, and checks what all their answers have in common."""

import hashlib
from collections.abc import Callable
from functools import partial
from typing import TypeVar

from cuvane._cluster.clock import MAX_CLOCK_SKEW_MS
from cuvane._cluster.discovery import Discovery
from cuvane._cluster.execution import Call, Execution
from cuvane._cluster.session import Session, decode_response
from cuvane._errors import ProblemError
from cuvane._http import Response
from cuvane._keys import Key, Signer
from cuvane._retry.call import CallKind
from cuvane._runtime import call_application, read_unix_ms
from cuvane._text import Document, encode_json, format_value
from cuvane._trust.manifest import Manifest, normalize_hex
from cuvane._trust.proofs import UnknownEpochError, hash_recovery_leaf, verify_receipt

T = TypeVar("T")
RecoveryListener = Callable[[dict[int, int]], None]

# Allows for a wallet with the largest policy.
_MAX_WALLET_SIZE = 32 << 20


class Connection:
    def __init__(
        self, session: Session, discovery: Discovery, signer: Signer, on_recovery: RecoveryListener | None
    ) -> None:
        self.session = session
        self.public_key = normalize_hex("key.public_key", signer.public_key)
        # The number of running long polls, each of which occupies a connection.
        self.poll_count = 0
        self._discovery = discovery
        self._signer = signer
        self._on_recovery = on_recovery

    @property
    def manifest(self) -> Manifest:
        return self._discovery.chain[-1]

    def locate_shard(self, business: str) -> int:
        return int.from_bytes(hashlib.sha256(business.encode()).digest()[:8]) % self.manifest.shard_count

    async def send_call(
        self,
        kind: CallKind,
        method: str,
        business: str,
        wallet: str,
        suffix: str,
        parse_answer: Callable[[Document, str | None], T],
        *,
        body: Document | None = None,
        wait_ms: int = 0,
        latest_timestamp: int = 0,
        requires_receipt: bool = False,
    ) -> T:
        """Calls the wallet's path with `suffix`.

        `parse_answer` also gets the receipt, and an error that it raises sends the call on to another node.
        `latest_timestamp` is that of an earlier request, perhaps from another clock, which this one must follow.
        """
        self.session.check_usable()
        self._discovery.refresh_periodically()
        shard, path = self.locate_shard(business), f"/v1/businesses/{business}/wallets/{wallet}"
        encoding = b"" if body is None else encode_json(body)
        call = Call(
            kind,
            method,
            path + suffix,
            partial(self._accept_response, shard, parse_answer),
            partial(self._sign_request, method, encoding, latest_timestamp, requires_receipt),
            shard=shard,
            wallet=path if kind == "payment" else None,
            body=encoding,
            wait_ms=wait_ms,
            max_response_size=Call.max_response_size if suffix else _MAX_WALLET_SIZE,
            has_large_response=not suffix,
        )
        return await Execution(self.session, call).run_call()

    async def _sign_request(
        self, method: str, body: bytes, latest_timestamp: int, requires_receipt: bool, target: str
    ) -> dict[str, str]:
        # No two clocks that the cluster accepts differ by more than twice the skew, whatever a node says.
        now = read_unix_ms()
        timestamp = str(max(now, min(latest_timestamp, now + 2 * MAX_CLOCK_SKEW_MS) + 1))
        lines = ("cuvane-v1", self.manifest.cluster_id, method, target, timestamp, hashlib.sha256(body).hexdigest())
        message, signer = "\n".join(lines).encode(), self._signer
        signature = signer.sign(message) if type(signer) is Key else await call_application(signer.sign, message)
        if not isinstance(signature, bytes) or len(signature) != 64:
            raise ValueError(f"key.sign returned {format_value(signature)}, expected an Ed25519 signature of 64 bytes")
        return {
            "Content-Type": "application/json",
            "Cuvane-Key": self.public_key,
            "Cuvane-Timestamp": timestamp,
            "Cuvane-Signature": signature.hex(),
            **({"Cuvane-Require-Receipt": "true"} if requires_receipt else {}),
        }

    def _accept_response(
        self, shard: int, parse_answer: Callable[[Document, str | None], T], response: Response, node: str
    ) -> T:
        try:
            try:
                document = decode_response(response)
            except ProblemError as problem:
                self._adopt_recovery(shard, problem.document.get("recovery"))
                raise
            return parse_answer(document, response.headers.get("Cuvane-Receipt"))
        except ValueError as error:
            # The call goes on to other nodes meanwhile, so an invented epoch cannot stall it.
            if isinstance(error.__cause__ or error, UnknownEpochError):
                self._discovery.start_chain_read(node)
            raise

    def _adopt_recovery(self, shard: int, proof: Document | None) -> None:
        times = self.session.recovery_times
        if proof and type(time := proof["time"]) is int and time > times.get(shard, 0):
            verify_receipt(self.manifest, shard, proof.get("receipt"), hash_recovery_leaf(time))
            if self._on_recovery:
                self._on_recovery({**times, shard: time})
            times[shard] = time
