"""Many files, or large ones, ask no more of a VM's memory and clock than they would of a real machine's."""

import contextlib
import os
import signal
from pathlib import Path

import pytest

from support.harness import family_of, wait_for
from support.images import busybox_image, file
from support.small_programs import compile_c

pytestmark = pytest.mark.usefixtures("vm_kernel")
SMALL = {"kind": "vm", "memory": "64MiB", "keep": "none"}
HEADERS = "".join(f"#include <{name}.h>\n" for name in ("fcntl", "pthread", "stdio", "unistd"))


def run_vm(simclock, guest, *events, **flags):
    return simclock.run({"duration": "99s", "guests": {"a": SMALL | guest}, "events": list(events)}, **flags)


def test_a_cache_of_small_files_gives_way_to_threads(simclock):
    source = """
void* rest(void* nothing) { return pause(), nothing; }
int main(void) {
  char name[16];
  for (int number = 0; number < 30000; ++number) {
    sprintf(name, "/x%d", number);
    int file = creat(name, 0600);
    if (write(file, "x", 1) != 1 || close(file)) return 1;
  }
  pthread_t thread;
  for (int number = 0; number < 300; ++number) if (pthread_create(&thread, 0, rest, 0)) return 2;
  puts("alive");
}
"""
    guest = {"image": busybox_image(simclock), "workdir": "/w", "run": compile_c(simclock, HEADERS + source, "-static")}
    assert run_vm(simclock, guest).stdout("a") == "alive\n"


def test_a_moved_folder_of_many_files_outlasts_an_upgrade(simclock):
    image = busybox_image(simclock, *(file(f"old/{number // 400}/{number}") for number in range(40_000)))
    guest = {"image": image, "run": ["sh", "-c", "mv /old /new; sync; ls /new/99 | wc -l; sleep 2"], "workdir": "/w"}
    upgrade = {"at": "1s", "kill": "a", "for": "1s", "image": busybox_image(simclock)}
    assert run_vm(simclock, guest, upgrade).stdout("a").split() == ["400", "400"]


def test_the_results_have_a_folder_whose_names_outgrow_the_memory(simclock):
    source = """
int main(void) {
  char name[256], first[256];
  for (int number = 0; number < 180000; ++number) {
    sprintf(name, "%0255d", number);
    sprintf(first, "%0255d", number - number % 60000);
    if (number % 60000 ? link(first, name) : close(creat(name, 0600))) return 1;
  }
  return write(creat("unsynced", 0600), "kept", 4) != 4;
}
"""
    run = run_vm(simclock, {"run": compile_c(simclock, HEADERS + source), "keep": ["unsynced"], "cpu": "free"})
    assert (run.files("a") / "unsynced").read_text() == "kept"


def test_a_disk_may_begin_with_more_levels_than_init_has_descriptors(simclock):
    path = "d/" * 1050 + "leaf"
    guest = {"image": busybox_image(simclock, file(path, "deep")), "run": f"cat /{path}", "workdir": "/w"}
    guest |= {"mounts": {"/d": {"from_image": "/d"}}, "disks": {"d": {"at": "/d"}}, "memory": "512MiB"}
    assert run_vm(simclock, guest).stdout("a") == "deep"


def test_a_boot_that_fills_a_disk_is_not_stuck(simclock):
    (simclock.folder / "seed").mkdir()
    with open(simclock.folder / "seed/large", "wb") as large:
        large.truncate(2 << 30)
    guest = {"mounts": {"/d": "seed"}, "disks": {"d": {"at": "/d"}}, "run": "stat -c %s /d/large"}
    assert run_vm(simclock, guest, stuck_timeout="2s").stdout("a") == f"{2 << 30}\n"


def kernel_among(pids):
    for pid in pids:
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/cmdline").read_bytes().startswith(b"linux\0"):
                return pid
    return None


def make_spin(pid):
    """Puts a jump to itself where the process is."""
    os.kill(pid, signal.SIGSTOP)
    wait_for(lambda: "T (stopped)" in Path(f"/proc/{pid}/status").read_text(), "the kernel to stop")
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        memory.seek(int(Path(f"/proc/{pid}/syscall").read_text().split()[-1], 16))
        memory.write(b"\xeb\xfe")
    os.kill(pid, signal.SIGCONT)


def test_a_boot_that_hangs_is_stuck(simclock):
    (simclock.folder / "seed").mkdir()
    with open(simclock.folder / "seed/large", "wb") as large:
        large.truncate(1 << 30)  # It makes the boot long.
    guest = {"mounts": {"/d": "seed"}, "disks": {"d": {"at": "/d"}}, "run": ["sh", "-c", "while sleep 1; do :; done"]}
    run = simclock.start({"duration": "99h", "guests": {"a": SMALL | guest}}, stuck_timeout="2s")
    wait_for(lambda: kernel_among(family_of(run.process.pid)), "the kernel")
    make_spin(kernel_among(family_of(run.process.pid)))
    assert "without its clock moving" in run.wait(status=1).summary["reason"]
