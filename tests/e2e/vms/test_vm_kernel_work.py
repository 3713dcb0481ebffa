"""A VM's kernel works at a process guest's prices."""

import pytest

from support.small_programs import compile_c
from support.vm_harness import python

pytestmark = pytest.mark.usefixtures("vm_kernel")

TIMED = """
#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
static char bytes[1 << 16];
static int pair[2], there[2], back[2];
static struct pollfd watched[100];
static struct sockaddr_in address = {AF_INET, 7, {0x100007f}};
static void* nothing(void* unused) { return NULL; }
static void connect_once(int listener) {
  const int client = socket(AF_INET, SOCK_STREAM, 0);
  connect(client, (void*)&address, sizeof address);
  close(accept(listener, NULL, NULL));
  close(client);
}
static void touch_pages(void) {
  char* pages = mmap(NULL, 1 << 20, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (int at = 0; at < 1 << 20; at += 4096) pages[at] = 1;
  munmap(pages, 1 << 20);
}
int main(void) {
  const int file = creat("file", 0600), listener = socket(AF_INET, SOCK_STREAM, 0);
  bind(listener, (void*)&address, sizeof address);
  listen(listener, 1);
  socketpair(AF_UNIX, SOCK_DGRAM, 0, pair);
  pipe(there), pipe(back);
  for (int index = 0; index < 100; ++index) watched[index] = (struct pollfd){back[0], POLLIN};
  signal(SIGUSR1, (void*)nothing);
  if (fork() == 0) {
    for (close(there[1]); read(there[0], bytes, 1) == 1;) write(back[1], bytes, 1);
    return 0;
  }
  usleep(1000);
  pthread_t thread;
  struct timespec began, ended;
  clock_gettime(CLOCK_MONOTONIC, &began);
  for (int turn = 0; turn < 100; ++turn) {
    WORK;
  }
  clock_gettime(CLOCK_MONOTONIC, &ended);
  printf("%.9f", ended.tv_sec - began.tv_sec + (ended.tv_nsec - began.tv_nsec) / 1e9);
}
"""
WORK = {
    "cheap call": "getppid()",
    "clock": "for (int read = 0; read < 20; ++read) clock_gettime(CLOCK_REALTIME, &ended), time(NULL)",
    "cpu clock": "clock_gettime(CLOCK_THREAD_CPUTIME_ID, &ended)",
    "clock by a call": "syscall(SYS_clock_gettime, CLOCK_REALTIME, &ended)",
    "names": 'mkdir("folder", 0700), rmdir("folder")',
    "growing file": "write(file, bytes, sizeof bytes)",
    "poll": "poll(watched, 100, 0)",
    "unix socket": "send(pair[0], bytes, 1, 0), recv(pair[1], bytes, 1, 0)",
    "connection": "connect_once(listener)",
    "switch": "write(there[1], bytes, 1), read(back[0], bytes, 1)",
    "signal": "kill(getpid(), SIGUSR1)",
    "pages": "touch_pages()",
    "thread": "pthread_create(&thread, NULL, nothing, NULL), pthread_join(thread, NULL)",
    "fork": "if (fork() == 0) _exit(0); wait(NULL)",
}


@pytest.mark.parametrize("work", WORK)
def test_the_kernels_work_takes_as_long_as_in_a_process_guest(simclock, work):
    program = compile_c(simclock, TIMED, "-w", f"-DWORK={WORK[work]}")
    run = simclock.run(
        {"duration": "9s", "guests": {kind: {"kind": kind, "run": program} for kind in ("vm", "process")}}
    )
    assert float(run.stdout("vm")) == pytest.approx(float(run.stdout("process")), rel=0.15)


def served_by(simclock, kind, server, client):
    guests = {
        "server": python(server, kind, expect="running"),
        "client": python(client, "process", cpu="free", start="100ms"),
    }
    return simclock.run({"duration": "200ms", "guests": guests})


def test_a_server_answers_datagrams_as_late_as_a_process_guest(simclock):
    server = """
port = socket.socket(type=socket.SOCK_DGRAM)
port.bind(("", 7))
while True:
    port.sendto(*port.recvfrom(9))
"""
    client = """
port = socket.socket(type=socket.SOCK_DGRAM)
port.connect(("server", 7))
began = time.monotonic()
for turn in range(200):
    port.send(b"x"), port.recv(1)
print(time.monotonic() - began)
"""
    in_vm, in_process = (
        float(served_by(simclock, kind, server, client).stdout("client")) for kind in ("vm", "process")
    )
    assert in_vm == pytest.approx(in_process, rel=0.05)


def test_a_flood_takes_only_a_share_of_the_core_and_leaves_no_debt(simclock):
    server = """
port = socket.socket(type=socket.SOCK_DGRAM)
port.bind(("", 7))
port.recv(1)
longest, last = 0, time.monotonic()
for turn in range(300):
    time.sleep(0.0001)
    longest, last = max(longest, time.monotonic() - last), time.monotonic()
print(longest)
time.sleep(9)
"""
    client = """
port = socket.socket(type=socket.SOCK_DGRAM)
port.connect(("server", 7))
for turn in range(20000):
    port.send(b"x")
"""
    assert 0.001 < float(served_by(simclock, "vm", server, client).stdout("server")) < 0.003


@pytest.mark.parametrize("kind", ["vm", "process"])
def test_every_ping_of_a_flood_is_answered(simclock, kind):
    guests = {
        "server": {"kind": kind, "run": "sleep 9", "expect": "running"},
        "client": {"run": "ping -fq -c 3000 -l 30 -s 2000 server", "start": "100ms", "cpu": "free", "user": "root"},
    }
    assert "3000 received" in simclock.run({"duration": "5s", "guests": guests}).stdout("client")
