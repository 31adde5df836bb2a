"""What the SDK needs of a wallet's address on either chain."""

from cuvane._chains.base import BaseAccount, TokenDomain
from cuvane._chains.solana import SolanaAccount
from cuvane._trust.manifest import Manifest
from cuvane._values import parse_address

Account = BaseAccount | SolanaAccount


def create_account(manifest: Manifest, address: str) -> Account:
    chain, address = parse_address(address)
    if chain == "solana":
        return SolanaAccount(address, manifest.solana_network)
    base = manifest.base
    token = TokenDomain(base["token_name"], base["token_version"], base["chain_id"], parse_address(base["token"])[1])
    return BaseAccount(address, token)
