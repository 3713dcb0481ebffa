"""Guests and readings for the tests of events."""

import subprocess
import textwrap

from support.harness import SIMCLOCK

SECOND = 1_000_000_000
KINDS = ["process", "vm"]


def of_kind(kind):
    if kind == "vm":
        subprocess.run([SIMCLOCK, "build-vm-kernel"], check=True, stdout=subprocess.DEVNULL)
    return {"kind": kind}


def python(script, kind="process", **keys):
    start = "import errno, json, os, socket, sys, time\nuntil = lambda t: time.sleep(100 + t - time.monotonic())\n"
    return {**of_kind(kind), "run": ["/usr/bin/python3", "-uc", start + textwrap.dedent(script)], **keys}


def shell(script, kind="process", **keys):
    return {**of_kind(kind), "run": ["sh", "-c", script], **keys}


def happened(run, action):
    return [(event["at_ns"] / SECOND, *event["guests"]) for event in run.summary["events"] if event["action"] == action]


def instants(run, action):
    return [event["at_ns"] for event in run.summary["events"] if event["action"] == action]


def printed_at(run, guest, text):
    """The nanosecond of each of the guest's lines that holds the text."""
    lines = [line.split(maxsplit=2) for line in run.tool("logs", run.dir).stdout.splitlines()]
    return [int(words[0].replace(".", "")) for words in lines if words[1] == guest and text in words[2]]
