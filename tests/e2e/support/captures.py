"""Captures: their packets, and what tshark reads in them."""

import struct
import subprocess


def pcap_of(simclock, run, *options):
    file = simclock.fresh_path("capture")
    with file.open("wb") as out:
        assert simclock.spawn(["trace", run.dir, "--format", "pcap", *options], stdout=out).wait() == 0
    return file


def packets_in(file):
    with file.open("rb") as capture:
        capture.seek(24)
        while record := capture.read(16):
            yield capture.read(struct.unpack("<4I", record)[2])


def tshark(file, *fields):
    checks = [word for protocol in ("ip", "tcp", "udp") for word in ("-o", f"{protocol}.check_checksum:TRUE")]
    words = [word for field in fields for word in ("-e", field)]
    command = ["tshark", "-n", "-r", file, *checks, "-T", "fields", "-E", "occurrence=f", *words]
    lines = subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()
    return [dict(zip(fields, line.split("\t"))) for line in lines]
