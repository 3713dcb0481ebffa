"""What the kernel's work is charged, against a profile's arithmetic."""


import pytest
import yaml

from support.harness import PROGRAMS

PROGRAM = PROGRAMS / "priced_work.py"
SINK = """
import socket, time
udp = socket.socket(type=socket.SOCK_DGRAM)
udp.bind(("", 9))
tcp = socket.create_server(("", 9))
time.sleep(10000)
"""
# The work, the one price that is not next to nothing, and how many times it is due.
CASES = [
    ("stats", "path_call", 10),
    ("small_and_large_reads", "descriptor_call", 2),
    ("small_and_large_reads", "byte_copied", 1000 + 65536),
    ("small_and_large_reads", "cold_byte_copied", 100_000 - 65536),
    ("file_written_twice", "file_page", 10),
    ("seven_files_polled", "polled_file", 7),
    ("signals", "signal", 3),
    ("datagrams", "packet_sent", 5),
    ("train", "packet_sent", 1 + 8 / 44),
    ("train", "packet_offloaded", 8),
    ("local_messages", "local_message", 4),
    ("connection", "connection", 1),
    ("thread", "thread", 1),
    ("bare_fork", "fork", 1),
    ("turns_with_a_child", "cache_miss", 20 * 384),
    ("pages_touched_twice", "page_touched", 20_000),
    ("pages_freed", "page_freed", 20_000),
    ("pages_forked", "page_forked", 20_000),
]
PRICES = """
    branch_miss cache_miss memory_miss descriptor_call socket_call poll_call polled_file byte_copied cold_byte_copied
    wake_up context_switch core_wake packet_sent packet_received packet_offloaded local_message connection path_call
    open_call name_call file_page map_call page_touched page_freed page_forked signal thread fork exec exit
""".split()


def unit_of(price):
    return 1000 if "byte" in price or price.startswith(("page_", "cache_")) else 50_000_000


def priced_guests(simclock, model):
    guests = {"sink": {"run": [{"command": ["python3", "-c", SINK]}], "expect": "any", "cpu": "free"}}
    for number, (work, price, _) in enumerate(CASES):
        profile = {"cycle": "0.001ns", "call": "1ns", "clock_read": "1ns", **dict.fromkeys(PRICES, 0)}
        (simclock.folder / f"{price}.yaml").write_text(yaml.safe_dump({**profile, price: f"{unit_of(price)}ns"}))
        guests[f"case{number}"] = {
            "files": [str(PROGRAM)],
            "run": f"python3 -S priced_work.py {work}",
            "start": "1s",
            "cpu": {"model": model, "profile": f"{price}.yaml"},
        }
    return {"duration": "1h", "guests": guests}


def test_each_kind_of_work_costs_its_price_on_any_hosts(simclock):
    scenario = priced_guests(simclock, "modelled")
    run = simclock.run(scenario)
    paid = [int(run.stdout(f"case{number}")) / unit_of(price) for number, (_, price, _) in enumerate(CASES)]
    assert dict(zip(CASES, paid)) == {case: pytest.approx(case[2], rel=0.02) for case in CASES}
    for guest in scenario["guests"].values():
        guest["isolate"] = True
    assert simclock.run(scenario, hosts=2, cores=1).digest == run.digest


def test_a_free_guest_pays_none_of_them(simclock):
    run = simclock.run(priced_guests(simclock, "free"))
    assert max(int(run.stdout(f"case{number}")) for number in range(len(CASES))) < 200_000


def test_calibrate_prints_a_whole_profile_that_a_scenario_takes(simclock):
    printed = simclock("calibrate").stdout
    ns = {key: float(price.removesuffix("ns")) for key, price in yaml.safe_load(printed).items()}
    assert sorted(ns) == sorted([*PRICES, "cycle", "call", "clock_read"])
    # These hold by a wide margin on any machine, however busy.
    assert 0 < ns["cycle"] < ns["call"] < ns["fork"]
    assert 0 < ns["cold_byte_copied"] < ns["page_touched"] < ns["exec"]
    (simclock.folder / "mine.yaml").write_text(printed)
    simclock.run({"duration": "1s", "guests": {"g": {"run": "true", "cpu": {"profile": "mine.yaml"}}}})
