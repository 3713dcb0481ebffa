"""Does one kind of the kernel's work, named by its argument, and prints the nanoseconds that it took."""

import mmap
import os
import select
import signal
import socket
import sys
import threading
import time

PAGE = 4096


def timed(work, *arguments):
    began = time.monotonic_ns()
    work(*arguments)
    return time.monotonic_ns() - began


def times(count, work, *arguments):
    return timed(lambda: [work(*arguments) for _ in range(count)])


def untouched(pages):
    return mmap.mmap(-1, pages * PAGE, flags=mmap.MAP_PRIVATE)


def touch(memory):
    for offset in range(0, len(memory), PAGE):
        memory[offset] = 0
    return memory


def fork():
    if os.fork() == 0:
        os._exit(0)


def stats():
    return times(10, os.stat, "/")


def small_and_large_reads():
    zeros = os.open("/dev/zero", os.O_RDONLY)
    return timed(os.read, zeros, 1000) + timed(os.read, zeros, 100_000)


def file_written_twice():
    file = os.open("file", os.O_CREAT | os.O_WRONLY)
    return times(2, os.pwrite, file, bytes(10 * PAGE), 5 * PAGE)


def seven_files_polled():
    pipes = [os.pipe()[0] for _ in range(7)]
    return timed(select.select, pipes, [], [], 0)


def signals():
    signal.signal(signal.SIGUSR1, lambda *_: None)
    return times(3, signal.raise_signal, signal.SIGUSR1)


def datagrams():
    sender = socket.socket(type=socket.SOCK_DGRAM)
    return times(5, sender.sendto, b"x", (socket.gethostbyname("sink"), 9))


def train():
    sender = socket.create_connection(("sink", 9))
    return timed(sender.send, bytes(8 * 1448 + 100))


def local_messages():
    one, _other = socket.socketpair()
    return times(4, one.send, b"x")


def connection():
    return timed(socket.create_connection, ("sink", 9))


def thread():
    return timed(threading.Thread(target=time.sleep, args=[1]).start)


def bare_fork():
    return timed(fork)


def turns_with_a_child():
    one, other = socket.socketpair()
    if os.fork() == 0:
        while True:
            other.send(other.recv(1))

    def exchange():
        one.send(b"x")
        one.recv(1)

    exchange()
    return times(10, exchange)


def pages_touched_twice():
    memory = untouched(20_000)
    return times(2, touch, memory)


def pages_freed():
    return timed(touch(untouched(20_000)).close)


def pages_forked():
    def fork_sleeper():
        if os.fork() == 0:
            signal.pause()

    small = timed(fork_sleeper)
    with touch(untouched(20_000)):
        return timed(fork_sleeper) - small


print(globals()[sys.argv[1]]())
