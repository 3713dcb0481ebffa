"""A server is down while a program that its script has started is, and a master's workers are its own affair."""

import pytest

from support.printing import shell
from support.projects import both_kinds
from support.small_programs import compile_c
from support.verdicts import checked, finding

pytestmark = pytest.mark.usefixtures("vm_kernel")
# Each letter of its argument is a step. An argument is for each start, and the last for all later ones.
PROGRAM = r"""
#include <fcntl.h>
#include <netinet/in.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int count, char** arguments) {
  const int starts = open("starts", O_WRONLY | O_CREAT | O_APPEND | O_SYNC, 0600);
  const int start = write(starts, ".", 1) * lseek(starts, 0, SEEK_CUR);
  struct sockaddr_in any = {AF_INET, htons(8000)};
  sync();
  for (const char* step = arguments[start < count ? start : count - 1]; *step; ++step) {
    if (*step == 'l') {
      const int listener = socket(AF_INET, SOCK_STREAM, 0);
      if (bind(listener, (void*)&any, sizeof any) || listen(listener, 1)) return 9;
    }
    if (*step == 'p') any.sin_port = htons(8001);
    if (*step == 'o' && !fork()) sleep(3), exit(1);
    if (*step == 's') sleep(1);
    if (*step == 'a') abort();
    if (*step == 'x') return 1;
    if (*step == '0') return 0;
    if (*step == 'd' && fork()) return 0;
    if (*step == 'w' && !fork()) abort();
    if (*step == 'h') system("sh -c 'kill -ABRT $$'");
  }
  pause();
}
"""
ONCE, LOOP = "$0 %s; sleep 99", "while :; do $0 %s; sleep 0.3; done"
STRIKE = {"at": "2s", "exec": "db", "command": "sh -c 'kill -KILL $(cat pid)'", "expect": "any"}
REBOOT = {"at": "2s", "kill": "db", "for": "1s"}
# The server's script, its events, and whether it is up at the end.
WRAPPERS = {
    "runs on": (ONCE % "l", [], True),
    "aborts at once": (ONCE % "a", [], False),
    "aborts later": (ONCE % "lssa", [], False),
    "gives up": (ONCE % "lsx", [], False),
    "is a shell that aborts": ("sh -c 'kill -ABRT $$'; sleep 99", [], False),
    "aborts in a pipeline": ("$0 lsa | cat; sleep 99", [], False),
    "aborts under another wrapper": ("timeout 99 " + ONCE % "lsa", [], False),
    "aborts beside one that listens": ("$0 sa & sleep 2; $0 l", [], False),
    "is a daemon": (ONCE % "ld", [], True),
    "is a daemon that aborts": (ONCE % "ldsa", [], False),
    "is a daemon that gives up": (ONCE % "ldsx", [], False),
    "is a daemon that forks twice, and gives up": (ONCE % "dldsx", [], False),
    "is a daemon that cannot recover": (ONCE % "dl dx", [REBOOT], False),
    "is started twice": ("$0 l & sleep 1; $0 l; sleep 99", [], True),
    "is a daemon that is started twice": ("$0 ld; $0 ld; sleep 99", [], True),
    "detaches before it finds that it runs already": ("$0 dl; sleep 1; $0 dl; sleep 99", [], True),
    "has left, and gives up at its next start": ("$0 l0 x; $0 l0 x; sleep 99", [], False),
    "aborts, and its worker keeps the port": ("$0 loa l; $0 loa l; sleep 99", [], False),
    "falls back on other arguments": ("$0 lx || $0 l l", [], True),
    "recovers by other arguments": ("$0 l a || exec $0 l l l", [REBOOT], True),
    "aborts before another listens elsewhere": ("$0 lsa; $0 pl pl", [], False),
    "is killed, and then its worker gives up": ("$0 lo & echo $! >pid; sleep 99", [STRIKE], True),
    "is started again": (LOOP % "lsa l", [], True),
    "is started again, and never listens": (LOOP % "sa s", [], True),
    "aborts at each start": (LOOP % "lssa", [], False),
    "then gives up at each start": (LOOP % "a x", [], False),
    "is back after a reboot": (ONCE % "a l", [REBOOT], True),
    "cannot recover": (ONCE % "l x", [REBOOT], False),
    "aborts before a crash": (ONCE % "a", [{"at": "2s", "crash": "db"}], False),
    "is crashed": (ONCE % "l", [{"at": "2s", "crash": "db"}], True),
    "is killed by an exec": ("$0 l & echo $! >pid; sleep 99", [STRIKE], True),
    "is ended by its script": ("$0 l & sleep 1; kill $!; wait; exec $0 l 1", [], True),
    "loses a worker": (ONCE % "lwsw", [], True),
    "loses a helper": (ONCE % "lh", [], True),
    "comes after commands that fail": ("grep -q x /dev/null; yes | head -1; " + ONCE % "l", [], True),
}


@both_kinds
@pytest.mark.parametrize("case", WRAPPERS)
def test_a_server_is_down_if_its_wrapper_outlives_it(simclock, kind, case):
    script, events, is_up = WRAPPERS[case]
    program = compile_c(simclock, PROGRAM)

    server = {
        "run": ["sh", "-c", script, program],
        "files": [program],
        "expect": "running",
        "kind": kind,
    }
    found = finding(simclock, checked({"db": server, "c": shell("true")}, *events))
    assert found.startswith(
        "passed" if is_up else "inconclusive: the server sh on db had started a program that failed"
    )
