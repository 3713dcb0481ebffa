"""Many threads, or many names of one file, cost what they do elsewhere. Each test compares the CPU time of two runs,
which differ tenfold or more if the cost is quadratic."""

import os
import random
import resource

import pytest

from support.small_programs import compile_c

MIB = 1 << 20
THREADS = """
#include <pthread.h>
#include <unistd.h>
static void* rest(void* unused) { sleep(2); return unused; }
int main(int count, char** words) {
  pthread_attr_t small;
  pthread_attr_init(&small);
  pthread_attr_setstacksize(&small, 65536);
  for (int made = 0; made < 24000; ++made) {
    pthread_t thread;
    if (pthread_create(&thread, &small, rest, 0) != 0) return 1;
  }
  return count > 1 ? sleep(4) : 0;
}
"""


def timed(simclock, guest, **options):
    """Returns the run, and the seconds for which its processes have computed outside the host's kernel."""
    before = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
    run = simclock.run({"duration": "1000s", "guests": {"a": guest}}, cores=1, checkpoint_every="1h", **options)
    return run, resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - before


def test_a_process_ends_its_threads_as_cheaply_as_they_end_themselves(simclock):
    program = compile_c(simclock, THREADS)
    _, one_by_one = timed(simclock, {"run": f"{program} waits"})
    _, together = timed(simclock, {"run": str(program)})
    assert together < 2 * one_by_one + 1


@pytest.mark.parametrize("links", ["to a backup", "to each other"])
def test_a_folder_of_the_host_is_searched_for_hard_links_once(simclock, shared, links):
    count = 6000
    folder, backup = shared / "files", shared / "backup"
    for each in folder, backup:
        each.mkdir()
    for number in range(count):
        (folder / str(number)).touch()
    guest = {"cpu": "free", "user": "root", "run": ["sh", "-c", f"stat -c %h {folder}/* | uniq"]}
    _, plain = timed(simclock, guest)
    for number in range(1, count):
        if links == "to a backup":
            os.link(folder / str(number), backup / str(number))
        else:
            os.unlink(folder / str(number))
            os.link(folder / "0", folder / str(number))
    run, linked = timed(simclock, guest)
    assert run.stdout("a").split() == ["1" if links == "to a backup" else str(count)]
    assert linked < 2 * plain + 1


@pytest.mark.parametrize("kind, megabytes, names", [("process", 64, 20000), ("vm", 8, 400)])
def test_a_file_with_many_names_is_saved_once(simclock, request, kind, megabytes, names):
    if kind == "vm":
        request.getfixturevalue("vm_kernel")

    def guest(linked):
        script = f"""
import os, random
for name, size in ("large", {megabytes * MIB + 5}), ("small", 9), ("empty", 0):
    open(name, "wb").write(random.Random(1).randbytes(size))
    os.link(name, name + "-too")
os.mkdir("many")
for number in range({names}):
    os.link("{linked}", f"many/{{number}}")
"""
        return {"kind": kind, "cpu": "free", "keep": "*-too", "run": ["python3", "-c", script]}

    _, plain = timed(simclock, guest("small"))
    run, linked = timed(simclock, guest("large"))
    assert linked < 2 * plain + 1
    for name, size in ("large", megabytes * MIB + 5), ("small", 9), ("empty", 0):
        assert (run.files("a") / f"{name}-too").read_bytes() == random.Random(1).randbytes(size)
