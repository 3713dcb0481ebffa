"""The results that earlier releases wrote."""

import shutil
import struct

from support.harness import ROOT

RELEASED = ROOT / "tests/samples"
OF_0_12_0, OF_0_13_0, OF_0_14_0 = "format-1-agents-9", "format-1-agents-9-halts", "format-1-agents-10"
OF_0_15_0, OF_0_16_0, OF_0_17_0 = "format-1-agents-11", "format-1-agents-12", "format-1-agents-12-children"
# Those that have runs with checks, and a study.
WITH_VERDICTS = [OF_0_12_0, OF_0_13_0, OF_0_14_0, OF_0_15_0, OF_0_16_0, OF_0_17_0]


def without_votes(folder):
    for file in [*folder.glob("agents/*/runs/*/vote"), *folder.glob("agents/*/runs/*/ledger")]:
        file.unlink()
    return folder


def without_ledgers(log):
    kept = b""
    while log:
        length, worker = struct.unpack_from("<QI", log)
        kept += log[: 16 + length] if worker != 2**32 - 3 else b""
        log = log[16 + length :]
    return kept


def as_before_0_4_0(run):
    """Takes the votes from a run's local hosts, and the ledgers from their logs."""
    without_votes(run.dir)
    for parity in run.dir.glob("agents/*/runs/*/parity"):
        shutil.rmtree(parity)
    for log in run.dir.glob("agents/*/runs/*/records/*.log"):
        log.write_bytes(without_ledgers(log.read_bytes()))
    return run
