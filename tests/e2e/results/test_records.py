"""verify, trace, logs and diff on real runs. tshark and a second reader are the referees."""

import json
import shutil
import subprocess
from collections import Counter
from decimal import Decimal
from itertools import islice

import pytest

from checker.headers import HeaderReader
from checker.tapes import Segment, read_packets, whole_segments
from support.captures import pcap_of, tshark
from support.digests import digest_by_the_docs
from support.harness import PATIENCE, SCENARIOS

MIXED = SCENARIOS / "mixed_traffic.yaml"
EPOCH = 1_893_456_000


def virtual_ns(frame):
    return int((Decimal(frame["frame.time_epoch"]) - EPOCH) * 10**9)


def packets_in(pcap):
    data, at = pcap.read_bytes(), 24
    while at < len(data):
        size = int.from_bytes(data[at + 8 : at + 12], "little")
        yield data[at + 16 : at + 16 + size]
        at += 16 + size


@pytest.mark.parametrize("level", ["headers", "full"])
def test_tshark_finds_virtual_times_good_checksums_and_nothing_malformed(simclock, level):
    run = simclock.run(MIXED, set=f"trace={level}")
    checksums = ["ip.checksum.status", "tcp.checksum.status", "udp.checksum.status", "icmp.checksum.status"]
    frames = tshark(pcap_of(simclock, run), "frame.time_epoch", "ip.len", "_ws.malformed", *checksums)

    rows = run.trace()
    assert [(virtual_ns(frame), int(frame["ip.len"])) for frame in frames] == [(r["sent_ns"], r["bytes"]) for r in rows]
    assert {row["protocol"] for row in rows} == {"tcp", "udp", "icmp"}
    assert not [frame for frame in frames if frame["_ws.malformed"]]
    bad, good, unverified = "0", "1", "2"
    for field in checksums:
        seen = {frame[field] for frame in frames}
        assert bad not in seen, field
        if level == "full":
            assert good in seen, field
    assert all(frame["ip.checksum.status"] == good for frame in frames)
    assert level == "headers" or all(frame["tcp.checksum.status"] != unverified for frame in frames)


def test_every_trace_level_has_one_digest_and_headers_are_the_start_of_the_full_packets(simclock):
    runs = {level: simclock.run(MIXED, set=f"trace={level}") for level in ["off", "headers", "full"]}
    assert len({run.digest for run in runs.values()}) == 1
    for run in runs.values():
        run.verify()
    headers, full = (list(packets_in(pcap_of(simclock, runs[level]))) for level in ["headers", "full"])
    assert len(headers) == len(full) == runs["off"].summary["packets"]["sent"]
    assert all(whole.startswith(start) for start, whole in zip(headers, full))
    assert "trace: headers" in simclock("trace", runs["off"].dir, status=2).stderr


def test_a_guests_capture_shows_the_round_trips_that_it_measured(simclock):
    run = simclock.run(MIXED, set="trace=full")
    frames = tshark(pcap_of(simclock, run, "--guest", "pinger"), "icmp.resptime")
    captured = [float(frame["icmp.resptime"]) for frame in frames if frame["icmp.resptime"]]
    printed = [float(line.split("time=")[1].split()[0]) for line in run.stdout("pinger").split("\n") if "time=" in line]
    assert len(printed) > 20
    assert captured == pytest.approx(printed, abs=0.1)


def read_records(results):
    """The packets and their bytes, of a completed run that had one epoch."""
    packets, data = [], []
    for tape in results.glob("records/*.tape"):
        for _, _, whole in whole_segments(tape.read_bytes()):
            segment = Segment(whole)
            if segment.fresh:
                histories, headers = {}, HeaderReader()
            _, window, _, stretches = segment.directory()
            runs = islice(read_packets(segment, window, histories), sum(stretch.counts[0] for stretch in stretches))
            found = [packet for _, run in runs for packet in run]
            packets += found
            data += headers.read(segment, found)
    return packets, data


@pytest.mark.parametrize("settings", [["trace=headers", "window=300us"], ["trace=full"]])
def test_a_reader_written_to_the_docs_agrees(simclock, settings):
    run = simclock.run(MIXED, hosts=2, set=settings)
    names = ["db", "load", "pinger", "talker"]
    packets, data = read_records(run.dir)
    assert digest_by_the_docs(run) == run.digest
    assert Counter(data) == Counter(packets_in(pcap_of(simclock, run)))
    end = json.loads((run.dir / "records/manifest.json").read_text())["end_ns"]
    fates = [packet.drop or ("delivered" if packet.delivered < end else "in_flight") for packet in packets]
    assert Counter(
        (p.sent, p.delivered if fate == "delivered" else "", names[p.source], names[p.destination], p.size, fate)
        for p, fate in zip(packets, fates)
    ) == Counter((r["sent_ns"], r["delivered_ns"], r["src"], r["dst"], r["bytes"], r["fate"]) for r in run.trace())


def test_link_figures_add_up_to_the_trace(simclock):
    run = simclock.run(MIXED, hosts=2)
    rows, samples = run.trace(), run.trace(format="links")
    fates = Counter(row["fate"] for row in rows)
    assert fates["queue_full"] and fates["loss"] and fates["partition"]
    assert sum(sample["drops"] for sample in samples) == fates["queue_full"] + fates["loss"]
    to_load = sum(row["bytes"] for row in rows if row["dst"] == "load" and row["fate"] == "delivered")
    assert sum(sample["bytes"] for sample in samples if sample["to"] == "load") == to_load


def test_verify_fails_on_damaged_and_missing_records(simclock):
    run = simclock.run(MIXED, hosts=2)
    assert run.digest in run.verify().stdout
    tape = max((run.dir / "records").glob("*.tape"), key=lambda file: file.stat().st_size)
    data = bytearray(tape.read_bytes())
    data[len(data) // 2] ^= 1
    tape.write_bytes(data)
    assert tape.name in simclock("verify", run.dir, status=1).stdout
    assert tape.name in simclock("trace", run.dir, status=1).stderr
    shutil.rmtree(run.dir / "records")
    simclock("verify", run.dir, status=1)
    assert "not a results folder" in simclock("verify", simclock.folder, status=2).stderr


def test_following_logs_ends_when_the_coordinator_is_killed(simclock):
    endless = {"run": ["sh", "-c", "while sleep 1; do echo tick; done"], "expect": "running"}
    run = simclock.start({"duration": "10000h", "guests": {"ticker": endless}})
    follower = simclock.spawn(["logs", run.dir, "--follow"], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    assert follower.stdout.readline().endswith("tick\n")
    run.process.kill()
    assert "simclock resume" in follower.communicate(timeout=PATIENCE)[1]
    assert follower.returncode == 1


def test_logs_merge_output_and_can_follow_a_run(simclock):
    run = simclock.start(MIXED)
    followed = simclock("logs", run.dir, follow=True).stdout
    run.wait()
    assert followed == simclock("logs", run.dir).stdout

    lines = [line.split(maxsplit=3) for line in followed.splitlines()]
    times = [Decimal(line[0]) for line in lines]
    assert times == sorted(times)
    assert {line[1] for line in lines} == {"db", "load", "pinger", "talker"}
    assert ["talker", "stderr", "trouble"] in [line[1:] for line in lines]
    only_pinger = simclock("logs", run.dir, "ping*").stdout.splitlines()
    assert [line.partition(" stdout ")[2] for line in only_pinger] == run.stdout("pinger").splitlines()


def test_diff_finds_the_first_packet_that_a_change_touches(simclock):
    plain, again = simclock.run(MIXED), simclock.run(MIXED, hosts=2)
    assert "the same" in simclock("diff", plain.dir, again.dir).stdout
    changed = simclock.run(MIXED.read_text().replace("at: 2s", "at: 1900ms"))
    first = next(row for row in changed.trace() if row["fate"] == "partition")
    said = simclock("diff", plain.dir, changed.dir, status=1).stdout
    assert f"part at {first['sent_ns'] / 1e9:.9f} s, in a packet" in said
    assert "pinger" in said and "partition" in said
