"""Socket scripts as guests of both kinds."""

import pytest

both_kinds = pytest.mark.parametrize("kind", ["vm", "process"])

PRELUDE = """
import errno, os, select, socket, struct, time
from socket import *
import socket
SO_NO_CHECK, SO_TIMESTAMP, SO_LOCK_FILTER, SO_DETACH_FILTER, SO_MAX_PACING_RATE, SO_INCOMING_CPU = 11, 29, 44, 27, 47, 49
IP_PKTINFO, IP_MTU_DISCOVER, IP_RECVERR, IP_FREEBIND, IP_MINTTL, IP_RECVFRAGSIZE = 8, 10, 11, 15, 21, 25
IPV6_MTU_DISCOVER, IPV6_MTU, IPV6_RECVERR, IPV6_MINHOPCOUNT, SOL_NETLINK = 23, 24, 25, 73, 270
HOME = "127.0.0.1"
OWN = "10.0.0.1"

def error_of(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        return errno.errorcode.get(error.errno, "timeout")

def new(*options, type=SOCK_DGRAM, family=AF_INET, at=None):
    made = socket.socket(family, type)
    for option in options:
        made.setsockopt(*option)
    if at:
        made.bind(at)
    return made

def on(device):
    return SOL_SOCKET, SO_BINDTODEVICE, device

def has_data(receiver):
    return bool(select.select([receiver], [], [], 0.1)[0])

def listen(*options, at=("", 8080), family=AF_INET):
    listener = new(*options, type=SOCK_STREAM, family=family, at=at)
    listener.listen()
    return listener

def dial(host, *options, family=AF_INET):
    client = new(*options, type=SOCK_STREAM, family=family)
    client.settimeout(2)
    return error_of(client.connect, (host, 8080))

def connect(*options):
    listener = listen(*options)
    return create_connection((HOME, 8080)), listener.accept()[0]

def later(*steps):
    if os.fork() == 0:
        for step in steps:
            time.sleep(0.1)
            step()
        os._exit(0)
"""


def python(script, **settings):
    return {"cpu": "free", "user": "root", "run": ["/usr/bin/python3", "-uc", PRELUDE + script], **settings}
