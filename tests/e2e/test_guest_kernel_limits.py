"""What a guest's kernel does under floods, with stalled peers, at a crash and at a kill."""

import json
import subprocess

import pytest

HEADERS = "arpa/inet.h errno.h fcntl.h poll.h pthread.h stdio.h stdlib.h string.h sys/file.h sys/mman.h time.h unistd.h"
PRELUDE = "".join(f"#include <{header}>\n" for header in HEADERS.split())


@pytest.fixture
def build(simclock):
    def compile_program(source):
        command = ["gcc", "-D_GNU_SOURCE", "-w", "-O1", "-pthread", "-xc", "-", "-o", simclock.folder / "program"]
        subprocess.run(command, input=(PRELUDE + source).encode(), check=True)

    return compile_program


FLOODED = r"""
double now(void) { struct timespec time; clock_gettime(CLOCK_MONOTONIC, &time); return time.tv_sec * 1e3 + time.tv_nsec / 1e6; }
int main(int count, char** words) {
  struct sockaddr_in address = {AF_INET, htons(9000), {count > 1 ? inet_addr("10.0.0.1") : 0}};
  const int sink = socket(AF_INET, SOCK_DGRAM, 0);
  char bytes[64] = {0};
  if (count > 1) {
    connect(sink, (void*)&address, sizeof address);
    for (const double began = now(); now() < began + 40;) send(sink, bytes, sizeof bytes, 0);
    return 0;
  }
  bind(sink, (void*)&address, sizeof address);
  recv(sink, bytes, sizeof bytes, 0);
  const clock_t before = clock();
  for (const double began = now(); now() < began + 30;) for (volatile int round = 0; round < 1000; ++round) {}
  printf("%f\n", (clock() - before) / 30e3);
}
"""


def test_threads_keep_a_share_of_their_core_in_a_flood_of_any_rate(simclock, build):
    build(FLOODED)
    shares = []
    for megabits in range(400, 701, 20):
        sender = {
            "cpu": "free",
            "access": {"bandwidth": f"{megabits}Mbps"},
            "run": [{"command": "./program send", "start": "50ms"}],
        }
        run = simclock.run({"duration": "1s", "guests": {"sink": {"run": "./program"}, "sender": sender}}, cores=1)
        shares.append(float(run.stdout("sink")))
    assert 0.15 < min(shares) < 0.4, shares


STALLED = r"""
char bytes[1 << 16];
int main(void) {
  struct sockaddr_in address = {AF_INET, htons(8080), {htonl(INADDR_LOOPBACK)}};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  bind(listener, (void*)&address, sizeof address);
  listen(listener, 16);
  int readers[200], writers[200];
  long written[200] = {0}, total = 0, count;
  for (int index = 0; index < 200; ++index) {
    connect(readers[index] = socket(AF_INET, SOCK_STREAM, 0), (void*)&address, sizeof address);
    writers[index] = accept4(listener, 0, 0, SOCK_NONBLOCK);
    while (poll(&(struct pollfd){writers[index], POLLOUT}, 1, 1) == 1) {
      if ((count = write(writers[index], bytes, sizeof bytes)) <= 0) return 1;
      written[index] += count;
    }
    total += written[index];
  }
  /* The last connection still moves 4 MiB while all the others stall, and then nothing of theirs is lost. */
  if (fork() == 0) {
    fcntl(writers[199], F_SETFL, 0);
    for (int round = 0; round < 64; ++round) if (write(writers[199], bytes, sizeof bytes) != sizeof bytes) abort();
    return 0;
  }
  written[199] += 64 * sizeof bytes;
  for (int index = 199; index >= 0; --index) {
    while (written[index] > 0) if ((count = read(readers[index], bytes, sizeof bytes)) > 0) written[index] -= count; else return 2;
  }
  printf("%ld\n", total >> 20);
}
"""


def test_all_tcp_buffers_together_keep_to_a_part_of_the_guests_memory(simclock, build):
    build(STALLED)
    run = simclock.run({"duration": "600s", "guests": {"server": {"memory": "256MiB", "run": "./program"}}})
    # Half as much again as the limit of 24 MiB, and what the receivers' windows take.
    assert 24 <= int(run.stdout("server")) <= 36 + 200 * 128 // 1024


HELD_BACK = """
import os, select, socket, time
listener = socket.create_server(("127.0.0.1", 8080))
connect = lambda: (socket.create_connection(("127.0.0.1", 8080)), listener.accept()[0])
stalled = [connect() for _ in range(200)]
for writer, _ in stalled:
    while select.select([], [writer], [], 0.001)[1]:
        writer.send(bytes(1 << 16), socket.MSG_DONTWAIT)
for cork, flags, piece in [(1, 0, 1 << 20), (0, socket.MSG_MORE, 1 << 20), (1, 0, 4096)]:
    writer, reader = connect()
    writer.setsockopt(socket.SOL_TCP, socket.TCP_CORK, cork)
    began = time.monotonic()
    if os.fork() == 0:
        for _ in range((1 << 20) // piece):
            writer.sendall(bytes(piece), flags)
        os._exit(0)
    writer.close()
    assert len(reader.makefile("rb").read()) == 1 << 20
    print(time.monotonic() - began)
"""


def test_a_corked_sender_that_lacks_memory_does_not_wait_for_its_cork(simclock):
    guest = {"memory": "128MiB", "cpu": "free", "run": ["/usr/bin/python3", "-uc", HELD_BACK]}
    seconds = simclock.run({"duration": "600s", "guests": {"server": guest}}).stdout("server").split()
    assert len(seconds) == 3 and max(map(float, seconds)) < 0.2  # One wait for a cork.


def test_a_users_pipes_may_not_all_be_large(simclock):
    script = "import fcntl, os; [fcntl.fcntl(os.pipe()[0], fcntl.F_SETPIPE_SZ, 1 << 20) for _ in range(100)]"
    run = simclock.run(
        {"duration": "1s", "guests": {"user": {"run": ["/usr/bin/python3", "-c", script], "expect": "any"}}}
    )
    assert "PermissionError" in run.stderr("user")


def test_a_core_file_costs_only_the_shared_memory_that_was_used(simclock, build):
    build(
        r"""
int main(void) {
  char* pool = mmap(0, 2L << 30, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  for (int index = 0; index < 8; ++index) pool[(1L << 30) + index] = 'p' + index;
  abort();
}
"""
    )
    run = simclock.run({"duration": "1s", "guests": {"server": {"run": "./program", "expect": "SIGABRT"}}})
    assert (
        max(host["peak_memory_bytes"] for host in json.loads((run.dir / "usage.json").read_text())["hosts"]) < 1 << 29
    )
    (core,) = run.files("server").glob("simclock-crash.*/core")
    commands = ["-ex", "info files"]
    listing = subprocess.run(["gdb", "-batch", "-c", core, *commands], capture_output=True, text=True).stdout
    spans = [
        (int(words[0], 16), int(words[2], 16)) for words in map(str.split, listing.splitlines()) if words[1:2] == ["-"]
    ]
    (pool,) = [start for start, end in spans if end - start == 2 << 30]
    shown = subprocess.run(
        ["gdb", "-batch", "-c", core, "-ex", f"x/s {pool + (1 << 30)}"], capture_output=True, text=True
    )
    assert '"pqrstuvw"' in shown.stdout


def test_descriptors_in_flight_end_with_a_kill(simclock, build):
    build(
        r"""
int main(void) {
  int ends[2], lock = open("lock", O_RDWR | O_CREAT, 0600), listener = socket(AF_INET, SOCK_STREAM, 0);
  fsync(lock);
  struct sockaddr_in address = {AF_INET, htons(8080)};
  printf("%d %d\n", flock(lock, LOCK_EX | LOCK_NB), bind(listener, (void*)&address, sizeof address) + listen(listener, 1));
  fflush(stdout);
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
  int files[] = {lock, listener, ends[1]};
  long room[CMSG_SPACE(sizeof files) / sizeof(long)] = {0};
  struct msghdr message = {.msg_iov = &(struct iovec){"x", 1}, .msg_iovlen = 1, .msg_control = room, .msg_controllen = sizeof room};
  *CMSG_FIRSTHDR(&message) = (struct cmsghdr){CMSG_LEN(sizeof files), SOL_SOCKET, SCM_RIGHTS};
  memcpy(CMSG_DATA(CMSG_FIRSTHDR(&message)), files, sizeof files);
  if (sendmsg(ends[0], &message, 0) == 1) pause();
}
"""
    )
    guest = {"run": "./program", "expect": "running"}
    run = simclock.run(
        {"duration": "3s", "guests": {"server": guest}, "events": [{"at": "1s", "kill": "server", "for": "1s"}]}
    )
    assert run.stdout("server") == "0 0\n0 0\n"
