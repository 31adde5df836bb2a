"""Policy-checked USDC payments for agents, on Solana and Base.

    with cuvane.connect(urls=urls, cluster_id=cluster_id, key=cuvane.load_key("agent.pem")) as client:
        payment = client.open_wallet("acme", "buyer").pay("order-17", payee=payee, amount="12.50")

`connect_async` returns a client with the same methods as coroutines.
"""

from cuvane._builders import BaseAuthorization, BuildRequest, SolanaTransfer
from cuvane._client import AsyncClient, connect_async
from cuvane._errors import (
    CuvaneError,
    FailedError,
    InvalidTransactionError,
    ManifestConflictError,
    NoPayableOfferError,
    OutcomeUnknownError,
    PayeeIsNoOwnerError,
    PendingApprovalError,
    ProblemError,
    QuotaError,
    RefusedError,
    RelayError,
    RpcError,
    UnavailableError,
    UnconfirmedWalletError,
    UnsettledError,
    UnusablePaymentError,
)
from cuvane._keys import Key, Signer, load_key, parse_key
from cuvane._payment import Budget, CheckResult, Payment, PaymentStatus, Reason, SettledPayment
from cuvane._relay import Relay
from cuvane._sync import Client, Wallet, connect
from cuvane._tools import create_tools
from cuvane._trace import Attempt
from cuvane._values import Chain, Intent, format_amount, parse_amount
from cuvane._wallet import AsyncWallet
from cuvane._x402.purchase import Purchase

__all__ = [
    "AsyncClient",
    "AsyncWallet",
    "Attempt",
    "BaseAuthorization",
    "Budget",
    "BuildRequest",
    "Chain",
    "CheckResult",
    "Client",
    "CuvaneError",
    "FailedError",
    "Intent",
    "InvalidTransactionError",
    "Key",
    "ManifestConflictError",
    "NoPayableOfferError",
    "OutcomeUnknownError",
    "PayeeIsNoOwnerError",
    "Payment",
    "PaymentStatus",
    "PendingApprovalError",
    "ProblemError",
    "Purchase",
    "QuotaError",
    "Reason",
    "RefusedError",
    "Relay",
    "RelayError",
    "RpcError",
    "SettledPayment",
    "Signer",
    "SolanaTransfer",
    "UnavailableError",
    "UnconfirmedWalletError",
    "UnsettledError",
    "UnusablePaymentError",
    "Wallet",
    "connect",
    "connect_async",
    "create_tools",
    "format_amount",
    "load_key",
    "parse_amount",
    "parse_key",
]
