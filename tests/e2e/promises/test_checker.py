"""The checker must catch a planted violation of each promise, and find nothing in a sound run."""

import json
import shutil
import subprocess
import sys

import pytest

from checker.evidence import Evidence, Glimpse, Silence, read_disk
from checker.tapes import INTERVAL, Chapter, whole_segments
from checker.timing import UDP
from checker.topology import Topology
from checker.verdict import CHECKS, violations
from support.harness import ROOT, Simclock, wait_for
from support.recovering import until
from support.watched_rig import WITNESS, WITNESS_PROGRAM

SHORT = dict(set=WITNESS_PROGRAM, duration="1s")


@pytest.fixture(scope="module")
def sound(tmp_path_factory):
    return Simclock(tmp_path_factory.mktemp("sound")).run(WITNESS, hosts=3, cores=1, window="300us", **SHORT).dir


@pytest.fixture
def results(sound, tmp_path):
    return shutil.copytree(sound, tmp_path / "results")


def evidence_of(results):
    evidence = Evidence(results)
    disks = {disk.name: read_disk(evidence.library, disk) for disk in results.glob("agents/host*")}
    evidence.glimpses.append(Glimpse("at the end", evidence.claim, disks))
    return evidence


def edit_json(file, change):
    document = json.loads(file.read_text())
    change(document)
    file.write_text(json.dumps(document))


def edit_lines(file, change):
    lines = file.read_text().splitlines(keepends=True)
    change(lines)
    file.write_text("".join(lines))


def shift_clocks(results, guest, what, by, clocks=(0, 1), onwards=False):
    """Of the middle line of that kind, or of all lines from there on."""

    def change(lines):
        places = [at for at, line in enumerate(lines) if f" {what} " in line]
        middle = places[len(places) // 2]
        for at in range(middle, len(lines) if onwards else middle + 1):
            lines[at] = " ".join(
                str(int(word) + by) if place in clocks else word for place, word in enumerate(lines[at].split(" "))
            )

    edit_lines(results / "guests" / guest / "stdout", change)


def change_a_datagram(evidence, change):
    at, packet = next((at, it) for at, it in enumerate(evidence.packets) if it.protocol == UDP and it.arrival)
    evidence.packets[at : at + 1] = change(packet)


def a_log(results):
    return sorted(results.glob("agents/host0/runs/*/records/*"))[0]


def flip_a_byte(file):
    data = bytearray(file.read_bytes())
    data[len(data) // 2] ^= 1
    file.write_bytes(data)


def drop_last_segment(file):
    data = file.read_bytes()
    file.write_bytes(data[: list(whole_segments(data))[-1][0]])


def stretch_links(results, by):
    edit_json(
        results / "records/network.json",
        lambda it: [spec.update(latency_ns=spec["latency_ns"] + by) for spec in it["specs"]],
    )


def summary_says(**values):
    return lambda results: edit_json(results / "summary.json", lambda summary: summary.update(values))


def edited(name, change):
    return lambda results: edit_lines(results / name, change)


IN_FILES = {
    "a clock goes back": (
        "clocks_never_go_back",
        lambda it: shift_clocks(it, "client1", "woke", -INTERVAL, onwards=True),
    ),
    "only the date goes back": (
        "clocks_never_go_back",
        lambda it: shift_clocks(it, "probe0", "got", -INTERVAL, clocks=[1]),
    ),
    "a clock outruns every grant": (
        "clocks_stay_within_horizons",
        lambda it: shift_clocks(it, "probe0", "got", 10 * INTERVAL),
    ),
    "packets are 2 ns early": ("packets_are_on_time", lambda it: stretch_links(it, 1)),
    "packets are late for the window": (
        "packets_are_on_time",
        lambda it: edit_json(it / "records/run.json", lambda run: run.update(window_ns=run["window_ns"] // 2)),
    ),
    "a guest gets a datagram early": (
        "guests_measure_the_topology",
        lambda it: shift_clocks(it, "probe2", "got", -310_000),
    ),
    "a guest gets a datagram late": (
        "guests_measure_the_topology",
        lambda it: shift_clocks(it, "probe2", "got", 310_000),
    ),
    "links are slower than they should be": ("guests_measure_the_topology", lambda it: stretch_links(it, -10_000)),
    "an answer comes too soon": (
        "guests_measure_the_topology",
        lambda it: shift_clocks(it, "server0", "served", INTERVAL * 5),
    ),
    "a guest oversleeps": ("guests_perceive_no_gap", lambda it: shift_clocks(it, "probe3", "sent", 20_000)),
    "the date jumps": (
        "guests_perceive_no_gap",
        lambda it: shift_clocks(it, "server1", "served", 10**6, [1], onwards=True),
    ),
    "a guest falls silent": (
        "guests_perceive_no_gap",
        edited("guests/probe1/stdout", lambda it: it.__delitem__(slice(-20, None))),
    ),
    "a line is shown twice": ("output_is_shown_once", edited("guests/server0/stdout", lambda it: it.insert(9, it[9]))),
    "a line is lost": ("output_is_shown_once", edited("guests/client0/stdout", lambda it: it.pop(9))),
    "the last line is lost": ("output_is_shown_once", edited("guests/server0/stdout", list.pop)),
    "more is shown than is saved": (
        "output_is_shown_once",
        summary_says(status="interrupted", saved_until_ns=5 * INTERVAL),
    ),
    "a write is done twice": (
        "requests_are_served_once",
        edited("guests/server0/files/ledger", lambda it: it.append(it[9])),
    ),
    "a write is lost": ("requests_are_served_once", edited("guests/server0/files/ledger", lambda it: it.pop(9))),
    "an answer was never served": ("requests_are_served_once", edited("guests/server2/stdout", lambda it: it.pop(9))),
    "a copy is missing": ("saved_survives_any_one_host", lambda it: a_log(it).unlink()),
    "a copy is damaged": ("saved_survives_any_one_host", lambda it: flip_a_byte(a_log(it))),
    "a copy is short": ("saved_survives_any_one_host", lambda it: drop_last_segment(a_log(it))),
    "both copies are on one host": (
        "saved_survives_any_one_host",
        lambda it: [
            log.rename(a_log(it).with_name(f"z{at}"))
            for at, log in enumerate(list(it.glob("agents/host[12]/runs/*/records/*")))
        ],
    ),
    "saved records do not read": ("results_hold_what_is_saved", lambda it: flip_a_byte(it / "records/e1-w0.tape")),
    "the summary takes back what was saved": ("results_hold_what_is_saved", summary_says(saved_until_ns=INTERVAL)),
    "progress goes back": ("progress_is_honest", edited("progress.jsonl", lambda it: it.append(it[0]))),
    "packets are miscounted": ("progress_is_honest", summary_says(packets={"sent": 1})),
    "a failure has no reason": ("the_ending_is_explained", summary_says(status="failed")),
    "a run completes early": ("the_ending_is_explained", summary_says(virtual_seconds=0.5)),
}


def overrun_a_grant(evidence):
    grants = evidence.grants["probe0"]
    grants[9] = grants[9]._replace(latest_read=grants[9].horizon + 1)


def repeat_differently(evidence):
    first = evidence.versions[0, 3][0]
    evidence.versions[0, 3].append(Chapter(first.packets[1:], first.outputs))


def show_what_one_host_has(evidence):
    text = evidence.files["probe0/stdout"]
    evidence.glimpses.append(
        Glimpse("early", 0, {"host0": evidence.gathered, "host1": set()}, {"probe0": (len(text), hash(text))})
    )


def save_without_a_packet_s_fate(evidence):
    """Every interval before the claim is on both hosts, but some packets sent in them arrive in the next."""
    for segment in evidence.library.segments.values():
        segment.until = min(segment.until, 5 * INTERVAL)
    evidence.glimpses = [Glimpse("early", 5 * INTERVAL, evidence.glimpses[0].disks)]


def record_during_silence(evidence):
    line = evidence.progress[0]
    evidence.silences.append(Silence("host0", line, line, set(), evidence.gathered))


IN_EVIDENCE = {
    "a clock passes its horizon": ("clocks_stay_within_horizons", overrun_a_grant),
    "a packet is delivered before it arrives": (
        "packets_are_on_time",
        lambda it: change_a_datagram(it, lambda packet: [packet._replace(delivered=packet.arrival - 1)]),
    ),
    "a packet is 1 ns too late": (
        "packets_are_on_time",
        lambda it: change_a_datagram(it, lambda packet: [packet._replace(delivered=packet.arrival + it.window + 1)]),
    ),
    "a packet has no record": ("records_match_what_guests_saw", lambda it: change_a_datagram(it, lambda packet: [])),
    "a packet has two records": (
        "records_match_what_guests_saw",
        lambda it: change_a_datagram(it, lambda packet: [packet] * 2),
    ),
    "a packet that came is recorded as dropped": (
        "records_match_what_guests_saw",
        lambda it: change_a_datagram(it, lambda packet: [packet._replace(arrival=None, delivered=None)]),
    ),
    "a guest that is off is delivered a packet": (
        "guests_lose_what_their_events_say",
        lambda it: it.run["guests"][1].update(events=[{"at_ns": 1, "kind": "kill"}]),
    ),
    "a repeat differs": ("repeats_are_equal", repeat_differently),
    "output is shown before it is saved": ("saved_survives_any_one_host", show_what_one_host_has),
    "a packet's fate is not saved": ("saved_survives_any_one_host", save_without_a_packet_s_fate),
    "both copies are in one rack": (
        "saved_survives_any_one_host",
        lambda it: it.may_fail_together.extend([["host0", "host1"], ["host0", "host2"]]),
    ),
    "output is taken back": (
        "nothing_shown_is_taken_back",
        lambda it: it.glimpses.append(Glimpse("early", 0, {}, {"probe0": (5, hash(b"other"))})),
    ),
    "the clock runs through a silence": (
        "time_stops_while_a_host_is_silent",
        lambda it: it.silences.append(Silence("host0", it.progress[0], it.progress[-1])),
    ),
    "other hosts run through a silence": ("time_stops_while_a_host_is_silent", record_during_silence),
    "the exit status hides the outcome": ("the_ending_is_explained", lambda it: setattr(it, "exit_status", 1)),
}
IN_REFERENCE = {
    "digest": lambda reference: reference.summary.update(digest="0" * 32),
    "file": lambda reference: reference.files.update({"server0/files/counts": b"other"}),
    "missing file": lambda reference: reference.files.update({"server0/files/more": b""}),
}


def test_a_sound_run_breaks_no_promise(sound):
    evidence = evidence_of(sound)
    evidence.reference = Evidence(sound)
    assert violations(evidence) == {}
    assert all(len(evidence.said(what)) > 100 for what in ("sent", "got", "asked", "served", "answered", "woke"))
    assert any(packet.arrival is None for packet in evidence.packets)


def test_the_arithmetic_of_one_path(sound):
    evidence = Evidence(sound)
    # From probe0 to probe1, 1,038 bytes cross two access links of 10 Gbit/s and two backbone links of 100 Gbit/s.
    assert (
        Topology(evidence.run, evidence.network).idle_time(0, 1, 1000)
        == 2 * (10_000 + 831) + 500_000 + 750_000 + 2 * 84
    )


@pytest.mark.parametrize("case", IN_FILES)
def test_a_violation_in_the_files_is_caught(results, case):
    check, plant = IN_FILES[case]
    plant(results)
    assert check in violations(evidence_of(results))


@pytest.mark.parametrize("case", IN_EVIDENCE)
def test_a_violation_in_the_records_or_on_the_hosts_is_caught(sound, case):
    check, plant = IN_EVIDENCE[case]
    evidence = evidence_of(sound)
    plant(evidence)
    assert check in violations(evidence)


@pytest.mark.parametrize("case", IN_REFERENCE)
def test_a_changed_result_is_caught(sound, case):
    evidence = evidence_of(sound)
    evidence.reference = Evidence(sound)
    IN_REFERENCE[case](evidence.reference)
    assert list(violations(evidence)) == ["faults_change_no_result"]


def show_unevenly(results, behind):
    for name, outputs in Evidence(results).outputs.items():
        until = (5 if name.startswith(behind) else 7) * INTERVAL
        text = b"".join(it.text for it in outputs if it.stream == 0 and it.time < until)
        (results / "guests" / name / "stdout").write_bytes(text)


@pytest.mark.parametrize("behind", ["client", "server"])
@pytest.mark.parametrize(
    "status, saved, is_sound", [("running", 5, True), ("running", 6, False), ("interrupted", 5, False)]
)
def test_only_a_killed_coordinator_may_have_shown_some_guests_more_than_others(
    results, behind, status, saved, is_sound
):
    show_unevenly(results, behind)
    summary_says(status=status, saved_until_ns=saved * INTERVAL)(results)
    found = violations(Evidence(results))
    assert found == {} if is_sound else "requests_are_served_once" in found
    # Nor is a line excused whose counterpart is not in the records.
    evidence = Evidence(results)
    for name, outputs in evidence.outputs.items():
        outputs[:] = [it for it in outputs if it.time < 5 * INTERVAL or not name.startswith(behind)]
    assert "requests_are_served_once" in violations(evidence)


@pytest.mark.parametrize("behind, what", [("client", b" asked "), ("server", b" served ")])
@pytest.mark.parametrize(
    "change, check",
    [
        (lambda words: [], "requests_are_served_once"),
        (lambda words: [*words[:-1], b"%d\n" % (int(words[-1]) + 1)], "requests_are_served_once"),
        (lambda words: [b"%d" % (int(words[0]) + 3 * INTERVAL), *words[1:]], "guests_measure_the_topology"),
    ],
    ids=["not recorded", "another size", "after its effect"],
)
def test_a_line_that_is_not_shown_yet_must_fit_those_that_are(results, behind, what, change, check):
    show_unevenly(results, behind)
    summary_says(status="running", saved_until_ns=5 * INTERVAL)(results)
    evidence = Evidence(results)
    outputs = evidence.outputs[f"{behind}0"]
    at = next(at for at, it in enumerate(outputs) if it.time >= 5 * INTERVAL and what in it.text)
    outputs[at] = outputs[at]._replace(text=b" ".join(change(outputs[at].text.split(b" "))))
    assert list(violations(evidence)) == [check]


def test_every_check_has_a_planted_violation():
    planted = {check for check, _ in [*IN_FILES.values(), *IN_EVIDENCE.values()]}
    assert {check.__name__ for check in CHECKS} - planted == {"faults_change_no_result", "no_process_is_left"}


def test_a_host_that_never_syncs_and_a_process_that_stays_are_caught(watched_rig):
    rig = watched_rig(3, sync_microseconds=0)
    # The agent's syncs now go unrecorded, as if it made none.
    rig.sync_file(1, "log").unlink()
    rig.sync_file(1, "log").symlink_to("/dev/null")
    run = rig.start(WITNESS, **SHORT).wait()
    assert rig.leftovers() == []
    stray = rig.start_stray_process()
    evidence = rig.evidence(run)
    evidence.leftovers = wait_for(rig.strangers, "the stray process")
    stray.kill()
    assert violations(evidence).keys() == {"saved_survives_any_one_host", "no_process_is_left"}


def test_an_abridged_repeat_breaks_no_promise_and_counts_as_no_copy(simclock):
    loud = "guests.hoard={at: hub, cpu: free, expect: any, run: [sh, -c, 'head -c 12M /dev/urandom >&2']}"
    with simclock.held_at(0.8):
        options = dict(hosts=3, cores=1, checkpoint_every="1h", host_timeout="1h", disk="50MB")
        run = simclock.start(WITNESS, set=[WITNESS_PROGRAM, loud], duration="1s", **options)
        until(run, lambda line: line["saved_until_ns"] >= 5 * INTERVAL)
        run.process.kill()
        run.wait(status=None)
    evidence = evidence_of(simclock.start_resume(run.dir).wait().dir)
    assert any(segment.is_abridged for segment in evidence.library.segments.values())
    assert violations(evidence) == {}
    for first in [*run.dir.glob("agents/host*/runs/*/records/000001-*"), *run.dir.glob("records/e1-*.tape")]:
        first.unlink()
    lacking = {"saved_survives_any_one_host", "results_hold_what_is_saved", "repeats_are_equal"}
    assert lacking <= violations(evidence_of(run.dir)).keys()


def test_the_command(sound, results):
    def check(*words):
        command = [
            sys.executable,
            ROOT / "tests/checker/check",
            results,
            "--disks",
            *results.glob("agents/host*"),
            *words,
        ]
        return subprocess.run(command, capture_output=True, text=True)

    done = check("--reference", sound)
    assert done.returncode == 0 and "holds   saved survives any one host" in done.stdout
    assert "BROKEN  time stops while a host is silent" in check("--silent", "0", "1000").stdout
    a_log(results).unlink()
    done = check()
    assert done.returncode == 1 and "BROKEN  saved survives any one host" in done.stdout
    assert check("--reference", "nowhere").returncode == 2
