"""Routes, TTLs and rare options. Where a VM can, it shows what Linux does."""

import pytest

from support.open_bugs import on_the_way, open_bug, output_of
from support.router_chains import scenario_of
from support.socket_scripts import both_kinds, python

pytestmark = pytest.mark.usefixtures("vm_kernel")

NETLINK = """
own = new((SOL_NETLINK, 11, 1), (SOL_NETLINK, 12, 1), type=SOCK_RAW, family=AF_NETLINK)  # EXT_ACK, GET_STRICT_CHK
def dump_routes(prefix=0, protocol=0):
    own.send(struct.pack("IHHII8BI", 28, 26, 0x301, 1, 0, AF_INET, prefix, 0, 0, 0, protocol, 0, 0, 0))
    return own.recv(9999)
"""

# Each prints True on Linux.
ALONE = {
    "splice_waits_for_a_unix_sockets_low_water_mark": """
writer, reader = socketpair()
reader.setsockopt(SOL_SOCKET, SO_RCVLOWAT, 4)
later(lambda: writer.send(b"ab"), lambda: writer.send(b"cd"))
print(os.splice(reader.fileno(), os.pipe()[1], 9) == 4)
""",
    "a_splice_below_the_mark_ends_with_its_size_a_timeout_or_the_stream": """
writer, reader = socketpair()
reader.setsockopt(SOL_SOCKET, SO_RCVLOWAT, 99)
reader.setsockopt(SOL_SOCKET, SO_RCVTIMEO, struct.pack("qq", 1, 0))
out, into = os.pipe()
later(lambda: writer.send(b"ab"), lambda: writer.send(b"cd"))
counts = [os.splice(reader.fileno(), into, size) for size in (3, 9)]
writer.send(b"e")
counts.append(os.splice(reader.fileno(), into, 9, flags=os.SPLICE_F_NONBLOCK))
later(lambda: writer.send(b"fg"), lambda: writer.shutdown(SHUT_WR))
counts += [os.splice(reader.fileno(), into, 9) for _ in range(2)]
print(counts == [3, 1, 1, 2, 0] and os.read(out, 9) == b"abcdefg")
""",
    "no_address_means_the_bound_one_on_any_device": """
receiver = new(at=("", 8080))
print(error_of(new(on(b"eth0"), at=(HOME, 0)).sendto, b"x", ("0.0.0.0", 8080)) is None and has_data(receiver))
""",
    "a_netlink_error_has_a_text": NETLINK + "print(b'Invalid values' in dump_routes(prefix=8))",
    "a_strict_dump_of_routes_is_filtered": NETLINK
    + "print(struct.unpack_from('IH', dump_routes(protocol=99))[1] == 3)  # NLMSG_DONE",
    "packet_info_without_an_address_overrides_the_bound_one": """
receiver = new(at=("", 8080))
new(at=(HOME, 0)).sendmsg([b"x"], [(SOL_IP, IP_PKTINFO, bytes(12))], 0, (OWN, 8080))
print(receiver.recvfrom(9)[1][0] == OWN)
""",
    "ipv6_packet_info_without_an_address_keeps_the_bound_one": """
receiver = new(at=("::", 8080), family=AF_INET6)
new(at=("::1", 0), family=AF_INET6).sendmsg([b"x"], [(IPPROTO_IPV6, IPV6_PKTINFO, bytes(20))], 0, ("::1", 8080))
print(receiver.recvfrom(9)[1][0] == "::1")
""",
}

# What a VM sends, and what then prints True on Linux.
FROM_A_VM = {
    "urgent_data_is_not_read_in_line": (
        'time.sleep(1); own = create_connection(("a", 8080)); own.send(b"ab", MSG_OOB); own.send(b"c")',
        'reader = listen().accept()[0]; time.sleep(1); print(reader.makefile("rb").read() == b"ac")',
    ),
    "ip_options_are_shown": (
        'time.sleep(1); new((SOL_IP, IP_OPTIONS, b"\\1\\1\\1\\1")).sendto(b"x", ("a", 8080))',
        'print(len(new((SOL_IP, IP_RECVOPTS, 1), at=("", 8080)).recvmsg(9, 99)[1]) == 1)',
    ),
}


@both_kinds
@pytest.mark.parametrize("name", ALONE)
def test_in_one_guest(simclock, name, kind):
    assert output_of(simclock, python(ALONE[name], kind=kind)) == "True"


@both_kinds
@pytest.mark.parametrize("name", FROM_A_VM)
def test_what_only_a_vm_can_send(simclock, name, kind):
    sender, receiver = FROM_A_VM[name]
    with on_the_way():
        run = simclock.run(
            {"duration": "60s", "guests": {"a": python(receiver, kind=kind), "b": python(sender, kind="vm")}}
        )
    assert run.stdout("a") == "True\n"


@both_kinds
def test_fast_open_is_off_as_its_sysctl_says(simclock, kind):
    script = """
own = new(type=SOCK_STREAM)
print(open("/proc/sys/net/ipv4/tcp_fastopen").read().strip())
print(*(error_of(own.setsockopt, SOL_TCP, 30, value) for value in (1, 0, 2)), own.getsockopt(SOL_TCP, 30))
print(error_of(own.sendto, b"x", MSG_FASTOPEN, (HOME, 8080)), error_of(own.setsockopt, SOL_TCP, TCP_FASTOPEN, 5))
"""
    settings = {"sysctl": {"net.ipv4.tcp_fastopen": "0"}} if kind == "vm" else {}
    answers = output_of(simclock, python(script, kind=kind, **settings))
    assert answers.split() == "0 ENOTSUP ENOTSUP EINVAL 0 ENOTSUP None".split()


@open_bug("routers have no addresses to send errors from")
def test_a_router_says_that_a_ttl_ran_out(simclock):
    with on_the_way():
        run = simclock.run(scenario_of("ping -c1 -W1 -t2 b", 4))
    assert "Time to live exceeded" in run.stdout("a")
