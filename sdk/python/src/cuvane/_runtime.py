"""Clocks, background tasks, and calls of the application's functions."""

import asyncio
import inspect
import time
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar

T = TypeVar("T")
Argument = TypeVar("Argument")


def read_monotonic_ms() -> float:
    return 1000 * time.monotonic()


def read_unix_ms() -> int:
    return time.time_ns() // 1_000_000


async def sleep_ms(delay_ms: float) -> None:
    await asyncio.sleep(delay_ms / 1000)


async def call_application(function: Callable[[Argument], T | Awaitable[T]], argument: Argument) -> T:
    """Runs a function that may block in a thread, so that other calls keep their deadlines."""
    is_async = inspect.iscoroutinefunction(function)
    result = function(argument) if is_async else await asyncio.to_thread(function, argument)
    return await result if isinstance(result, Awaitable) else result


class TaskSet:
    """Owns the tasks that outlive the call that started them. Their errors matter only to whoever awaits them."""

    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[Any]] = set()

    def start_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._discard_task)
        return task

    async def cancel_tasks(self) -> None:
        while self._tasks:
            for task in self._tasks:
                task.cancel()
            await asyncio.wait(self._tasks, timeout=0.1)

    def _discard_task(self, task: asyncio.Task[Any]) -> None:
        self._tasks.remove(task)
        if not task.cancelled():
            task.exception()
