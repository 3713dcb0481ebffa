"""The rarer counters of /proc/net/snmp, in a process guest and in a VM."""

import json

from support.eventful import KINDS, python

COUNTING = """
    until(45)
    rows = [line.split() for line in open("/proc/net/snmp")]
    counters = {names[0] + name: value for names, values in zip(rows[::2], rows[1::2]) for name, value in zip(names, values)}
    print(json.dumps(counters))
"""
TROUBLING = """
    raw, udp = socket.socket(socket.AF_INET, socket.SOCK_RAW, 1), socket.socket(type=socket.SOCK_DGRAM)
    for second in (1, 5):
        until(second)
        raw.sendto(b"\\x08\\x00\\x12\\x34" + bytes(4), ("a", 0))
        raw.sendto(b"\\x08\\x00\\xf7\\xff", ("a", 0))
        raw.sendto(b"\\x11\\x00\\xee\\xff" + bytes(8), ("a", 0))
        udp.sendto(b"", ("a", 9))
        time.sleep(0.5)
        udp.sendto(bytes(20_000), ("a", 9))
"""
EXPECTED = {
    "Ip:ReasmTimeout": 1,
    "Ip:ReasmFails": 1,
    "Icmp:InMsgs": 3,
    "Icmp:InErrors": 2,
    "Icmp:InCsumErrors": 1,
    "Icmp:InAddrMasks": 1,
    "Udp:NoPorts": 1,
}


def test_they_count_what_has_come_since_the_last_boot(simclock):
    for kind in KINDS:
        guests = {
            "a": python(COUNTING, kind, access={"bandwidth": "10Mbps", "queue": "5 packets"}),
            "b": python(TROUBLING),
        }
        run = simclock.run({"duration": "1min", "guests": guests, "events": [{"at": "2s", "kill": "a", "for": "1s"}]})
        counters = json.loads(run.stdout("a"))
        assert {name: int(counters[name]) for name in EXPECTED} == EXPECTED, kind
