"""A prefork server on an IPv6 socket, and its client. Each answer depends on all the memory that a restore must bring
back: pages that the forks still share, pages that one has changed, a shared mapping, and memory outside the slot."""

import mmap
import os
import random
import socket
import sys
import time
import zlib

PORT = 8000
SIZE = 1 << 20
MAP_32BIT = 0x40


def answer(listener, areas):
    for _ in range(random.randrange(5, 40)):
        connection, peer = listener.accept()
        with connection:
            try:
                question = connection.recv(8)
                area, at = random.choice(areas), random.randrange(SIZE - 8)
                area[at : at + len(question)] = question
                sums = [zlib.crc32(area) for area in areas]
                print(os.getpid(), peer[0], time.monotonic_ns(), sums, flush=True)
                connection.sendall(areas[0][: random.randrange(60_000)])
            except OSError as error:
                print(error, flush=True)


def serve():
    listener = socket.create_server(("::", PORT), family=socket.AF_INET6, dualstack_ipv6=True)
    areas = [mmap.mmap(-1, SIZE, flags) for flags in (mmap.MAP_PRIVATE, mmap.MAP_PRIVATE | MAP_32BIT, mmap.MAP_SHARED)]
    for area in areas:
        area.write(os.urandom(SIZE))
    for forks in range(sys.maxsize):
        if forks >= 3:
            os.wait()
        areas[forks % 2][random.randrange(SIZE)] ^= 1
        if os.fork() == 0:
            answer(listener, areas)
            os._exit(0)


def ask(servers):
    while True:
        time.sleep(random.uniform(0, 0.02))
        try:
            with socket.create_connection((random.choice(servers), PORT), timeout=0.3) as connection:
                connection.sendall(os.urandom(8))
                print(time.monotonic_ns(), zlib.crc32(connection.makefile("rb").read()), flush=True)
        except OSError as error:
            print(time.monotonic_ns(), error, flush=True)


ask(sys.argv[1:]) if sys.argv[1:] else serve()
