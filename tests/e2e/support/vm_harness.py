"""What the tests of VM guests share."""

import contextlib
import re
import subprocess
from pathlib import Path

from support.harness import PROGRAMS
from support.small_programs import compile_c


def vm(script, **keys):
    return {"kind": "vm", "run": ["sh", "-c", script], **keys}


def python(script, kind="vm", **keys):
    return {"kind": kind, "run": ["/usr/bin/python3", "-uc", "import os, socket, threading, time\n" + script], **keys}


def one_vm(script, events=(), **keys):
    return {"duration": "60s", "guests": {"box": vm(script, **keys)}, "events": list(events)}


def compile_into(folder, name):
    subprocess.run(["cc", "-O1", "-o", folder / name, PROGRAMS / f"{name}.c"], check=True)
    return folder / name


def check_conformance(simclock, name, **keys):
    """Runs one of the process guests' conformance programs in a VM."""
    folder = PROGRAMS.parents[1] / "conformance"
    source = folder / f"{name}.c"
    program = compile_c(simclock, source.read_text(), "-w", f"-I{folder}", f"-I{source.parent}")
    simclock.run({"duration": "60s", "guests": {"box": {"kind": "vm", "run": program, **keys}}})


def kernels_of(run):
    """The host processes that are this run's guest kernels or their programs."""
    found = []
    for folder in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (folder / "cwd").readlink().is_relative_to(run.dir):
                found.append(int(folder.name))
    return found


def status_of(pid, field):
    return int(re.search(rf"^{field}:\s*(\d+)", Path(f"/proc/{pid}/status").read_text(), re.MULTILINE)[1])
