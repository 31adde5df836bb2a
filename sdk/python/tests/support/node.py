"""Runs this directory's scripts with the packages of the TypeScript SDK."""

import json
import subprocess
from contextlib import contextmanager
from pathlib import Path


def format_command(script_name, settings):
    return [
        "node",
        "--input-type=module",
        "--eval",
        Path(__file__).with_name(script_name).read_text(),
        json.dumps(settings),
    ]


@contextmanager
def run_process(command, directory):
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()
