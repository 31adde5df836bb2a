"""Each scenario of this directory runs against the Go, TypeScript and Python SDKs."""

from contextlib import ExitStack

import pytest

from support.drivers import SDKS, TIMEOUT_MS, run_driver


@pytest.fixture(scope="session")
def drivers(tmp_path_factory, typescript_directory):
    with ExitStack() as stack:
        directory = tmp_path_factory.mktemp("drivers")
        yield {sdk: stack.enter_context(run_driver(sdk, directory, typescript_directory)) for sdk in SDKS}


@pytest.fixture
def open_session(drivers, stack):
    def open_with_settings(sdk, business, proxies=None, **settings):
        if proxies:  # Without hedges, a call meets the proxies one at a time.
            settings |= {"urls": proxies.urls, "hedgeDelayMs": TIMEOUT_MS}
        session, result = drivers[sdk].connect_session(business, **settings)
        assert result == {"address": business.send_call("GET")["address"]}
        stack.callback(session.send_command, "close")
        return session

    return open_with_settings
