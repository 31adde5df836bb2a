import os
from contextlib import ExitStack
from pathlib import Path

import pytest

import cuvane
from support.cluster import CHAINS, REPOSITORY, Cluster, build_executable, run_program
from support.servers import Proxies


@pytest.fixture(autouse=True)
def remove_proxy_settings(monkeypatch):
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)


@pytest.fixture(scope="session")
def executable(tmp_path_factory):
    return build_executable(tmp_path_factory.mktemp("bin"))


@pytest.fixture(scope="session")
def typescript_directory():
    """The built TypeScript SDK. `.ci/python` supplies a copy, because another step reinstalls the original."""
    if "CUVANE_TYPESCRIPT_DIRECTORY" in os.environ:
        return Path(os.environ["CUVANE_TYPESCRIPT_DIRECTORY"])
    run_program("npm", "run", "build", cwd=REPOSITORY / "sdk/typescript")
    return REPOSITORY / "sdk/typescript"


@pytest.fixture(scope="session")
def cluster(executable, tmp_path_factory):
    with Cluster(executable, tmp_path_factory.mktemp("cluster")) as started:
        yield started


@pytest.fixture
def stack():
    with ExitStack() as exit_stack:
        yield exit_stack


@pytest.fixture(params=CHAINS)
def business(cluster, request):
    return cluster.create_business(request.param)


@pytest.fixture
def base_business(cluster):
    return cluster.create_business("base")


@pytest.fixture
def solana_business(cluster):
    return cluster.create_business("solana")


@pytest.fixture
def proxies(stack, cluster):
    return Proxies(stack, cluster)


@pytest.fixture
def open_wallet(stack):
    def open_with_settings(business, rpc_url=None, **settings):
        client = stack.enter_context(cuvane.connect(**business.get_settings(**settings)))
        return client.open_wallet(business.id, "buyer", rpc_url=rpc_url or business.cluster.rpc_url)

    return open_with_settings


@pytest.fixture
def wallet(open_wallet, business):
    return open_wallet(business)
