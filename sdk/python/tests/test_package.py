"""Installs the package outside the checkout, and runs its example against the reference seller."""

import shutil
import sys
from contextlib import ExitStack

import httpx
import pytest

from support.cluster import PACKAGE_DIRECTORY, PAYEES, run_program
from support.node import format_command, run_process

# The build uses this environment's packages, and no registry.
PIP_OPTIONS = "--no-index", "--no-deps", "--no-build-isolation", "--no-cache-dir"


@pytest.fixture(scope="module")
def market(typescript_directory):
    with ExitStack() as stack:
        chains = stack.enter_context(run_process(["node", "build/test/chains/main.js"], typescript_directory))
        urls = {name: chains.stdout.readline().split()[-1] for name in ("solanaUrl", "baseUrl", "faucetUrl")}
        command = format_command("seller.mjs", urls | {"payees": PAYEES})
        yield urls | {
            "sellerUrl": stack.enter_context(run_process(command, typescript_directory)).stdout.readline().strip()
        }


def install_package(source, directory):
    repository = directory / "repository"
    shutil.copytree(PACKAGE_DIRECTORY, repository / "sdk/python", ignore=shutil.ignore_patterns(".*", "__pycache__"))
    if source == "wheel":
        run_program(sys.executable, "-m", "pip", "wheel", *PIP_OPTIONS, repository / "sdk/python", cwd=directory)
        [requirement] = directory.glob("cuvane-*.whl")
    else:
        for arguments in ["init"], ["add", "."], ["commit", "--message", "Add the package"]:
            run_program("git", "-c", "user.name=test", "-c", "user.email=test@example.com", *arguments, cwd=repository)
        requirement = f"git+{repository.as_uri()}#subdirectory=sdk/python"
    run_program(sys.executable, "-m", "pip", "install", *PIP_OPTIONS, "--target", directory / "agent", requirement)
    return directory / "agent"


@pytest.mark.parametrize(("chain", "source"), [("base", "wheel"), ("solana", "git")])
def test_example_buys_a_post_resource_from_the_reference_seller(cluster, market, tmp_path, chain, source):
    def call_faucet(method, *parameters):
        return httpx.post(market["faucetUrl"], json={"method": method, "params": parameters}, timeout=120).json()[
            "result"
        ]

    directory, business = install_package(source, tmp_path), cluster.create_business(chain)
    assert (directory / "cuvane/py.typed").exists()
    address = business.send_call("GET")["address"]
    call_faucet("setUsdcBalance", address, "1")
    call_faucet("setUsdcBalance", business.payee, "0")
    example = shutil.copy(PACKAGE_DIRECTORY / "examples/buy_resource.py", directory)
    options = (
        "--dev",
        cluster.dev_file,
        "--business",
        business.id,
        "--key",
        business.key_file,
        "--rpc-url",
        market[f"{chain}Url"],
    )
    command = sys.executable, example, "buyer", "order", market["sellerUrl"], *options
    assert run_program(*command, cwd=directory) == f"Paid $0.012500 to {business.payee}\n200 results for weather\n"
    run_program(*command, cwd=directory, exit_codes=(0, 1))  # The seller decides whether to deliver twice.
    assert [call_faucet("getUsdcBalance", owner) for owner in (address, business.payee)] == ["0.987500", "0.012500"]
    assert business.get_signed_total() == "0.012500"
