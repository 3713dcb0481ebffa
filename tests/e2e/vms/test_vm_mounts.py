"""A VM's mounts and image lie under an overlay, which must not show. Process guests have to agree."""

import os

import pytest

from support.images import busybox_image, file, folder
from support.small_programs import compile_c

pytestmark = [pytest.mark.usefixtures("vm_kernel"), pytest.mark.parametrize("kind", ["vm", "process"])]
however_it_ends = pytest.mark.parametrize("events", [[], [{"at": "1s", "kill": "a"}]], ids=["running", "killed"])


def run_of(simclock, kind, script, events=(), **keys):
    guest = {"kind": kind, "run": ["sh", "-ec", f"{script}; sleep 99"], "expect": "running", **keys}
    return simclock.run({"duration": "2s", "end_early": False, "guests": {"a": guest}, "events": list(events)})


def results_of(run):
    top = run.files("a")
    return {str(path.relative_to(top)): path.read_text() for path in top.rglob("*") if path.is_file()}


@however_it_ends
def test_a_given_folder_can_be_renamed_and_is_whole_in_the_results(simclock, kind, events):
    (simclock.folder / "seed/old/deep").mkdir(parents=True)
    for name in "old/deep/table", "old/gone", "same", "gone":
        (simclock.folder / "seed" / name).write_text("rows")
    keys = {"image": busybox_image(simclock), "workdir": "/work", "mounts": {"/work/data": "seed"}}
    # A copy, which is what mv falls back on, would have another inode.
    script = """cd data; exec 3< old/deep/table; mv old new; rm gone new/gone; sync
        test $(readlink /proc/self/fd/3) = $PWD/new/deep/table"""
    assert results_of(run_of(simclock, kind, script, events, **keys)) == {"data/new/deep/table": "rows"}


@however_it_ends
def test_the_results_follow_a_link_at_the_working_folder(simclock, kind, events):
    script = "cd /; mkdir next; rmdir work; ln -s /next work; echo rows > work/table; sync"
    run = run_of(simclock, kind, script, events, image=busybox_image(simclock), workdir="/work")
    assert results_of(run) == {"table": "rows\n"}


def test_the_results_have_a_file_whose_new_times_a_kill_has_taken(simclock, kind):
    image = busybox_image(
        simclock, folder("work"), *(file(f"work/{name}", "old") for name in ("synced", "hit", "same"))
    )
    source = 'int main() { return write(open("synced", O_WRONLY | O_DSYNC), "new", 3) != 3; }'
    mounts = {"/write": compile_c(simclock, source, "-static", "-includefcntl.h", "-includeunistd.h")}
    events = [{"at": "1s", "kill": "a"}, {"at": "1.5s", "corrupt": "a", "files": "hit", "bits": 1}]
    top = run_of(simclock, kind, "/write", events, image=image, workdir="/work", mounts=mounts).files("a")
    assert sorted(path.name for path in top.iterdir()) == ["hit", "synced"]
    assert (top / "synced").read_text() == "new"


@pytest.mark.parametrize(
    "mounts", [{"/home/guest": {"volume": "home"}, "/tmp": {"volume": "tmp"}}, {"/home": {"empty": True}}]
)
def test_a_mount_leaves_the_guest_its_own_folders(simclock, kind, mounts):
    run = run_of(simclock, kind, "stat -c '%u %a' . /tmp; touch made /tmp/made", mounts=mounts)
    assert run.stdout("a") == "1000 755\n0 1777\n"


def restarted(simclock, kind, script, **keys):
    process = {"command": ["sh", "-c", f"{script}; sleep 1; exit 1"], "restart": "always"}
    guest = {"kind": kind, "run": [process], "expect": "any", "container": {}, "image": busybox_image(simclock), **keys}
    return simclock.run({"duration": "4s", "guests": {"a": guest}}).stdout("a").split()


def test_a_container_that_starts_again_has_the_new_file_in_its_second_place(simclock, kind):
    (simclock.folder / "conf").mkdir()
    (simclock.folder / "conf/port").write_text("1\n")
    mounts = {"/conf": "conf", "/port": {"same_as": "/conf/port", "read_only": True}}
    script = "cat /port; ! echo 9 > /port || exit; sed -i s/1/2/ /conf/port; cat /port"
    assert restarted(simclock, kind, script, mounts=mounts)[:4] == list("1122")


def test_a_container_starts_again_although_a_file_has_replaced_its_volume(simclock, kind):
    (simclock.folder / "app/data").mkdir(parents=True)
    mounts = {"/app": "app", "/data": {"same_as": "/app/data", "volume": "data"}}
    assert (
        restarted(simclock, kind, "ls -d /data/; rm -r /app/data; touch /app/data", mounts=mounts)[:2] == ["/data/"] * 2
    )


def test_a_container_starts_again_with_a_secret_in_its_working_folder(simclock, kind):
    mounts = {"/run": {"tmpfs": True}, "/run/secret": {"text": "word\n", "read_only": True}}
    assert restarted(simclock, kind, "cat secret", mounts=mounts, workdir="/run")[:2] == ["word"] * 2


def test_a_container_starts_again_with_its_name_and_no_ipc_objects(simclock, kind):
    source = """int main() {
        return shmget(5, 1, IPC_CREAT | IPC_EXCL) < 0 || semget(5, 1, IPC_CREAT | IPC_EXCL) < 0 ||
               msgget(5, IPC_CREAT | IPC_EXCL) < 0 || mq_open("/queue", O_CREAT | O_EXCL, 0, 0L) < 0; }"""
    mounts = {"/make": compile_c(simclock, source, "-static", "-w", "-includefcntl.h", "-includesys/ipc.h")}
    assert restarted(simclock, kind, "/make && hostname; hostname other", mounts=mounts)[:2] == ["a"] * 2


def test_corruption_reaches_a_read_only_mount(simclock, kind):
    events = [{"at": "0.5s", "corrupt": "a", "files": "/table", "bits": 1}]
    mounts = {"/table": {"text": "rows", "read_only": True}}
    assert run_of(simclock, kind, "sleep 1; grep -c rows /table || :", events, mounts=mounts).stdout("a") == "0\n"


def test_a_mapping_of_a_mounted_file_shows_later_writes(simclock, kind):
    source = """import mmap, os
table = os.open("/table", os.O_RDONLY)
view = mmap.mmap(table, 0, prot=mmap.PROT_READ)
before = view[:]
os.system("printf new 1<> /table")
print((before + view[:] + mmap.mmap(table, 0, prot=mmap.PROT_READ)[:]).decode())"""
    assert (
        run_of(simclock, kind, f"/usr/bin/python3 -c '{source}'", mounts={"/table": {"text": "old"}}).stdout("a")
        == "oldnewnew\n"
    )


def test_a_volume_outlasts_a_try_to_rename_its_parent(simclock, kind):
    mounts = {
        "/app/data": {"volume": "data"},
        "/move": compile_c(simclock, 'int main() { rename("/app", "/old"); }', "-static", "-w"),
    }
    keys = {"image": busybox_image(simclock), "workdir": "/work", "mounts": mounts}
    run = run_of(simclock, kind, "echo rows > /app/data/table; /move; sync", **keys)
    assert results_of(run) == {"simclock-volume.data/table": "rows\n"}


def test_a_container_starts_again_in_a_second_place(simclock, kind):
    mounts = {"/app": {"empty": True}, "/data": {"same_as": "/app/data"}}
    assert restarted(simclock, kind, "/bin/pwd -P", mounts=mounts, workdir="/data")[:2] == ["/data"] * 2


def test_the_results_outlast_the_first_place_of_a_file(simclock, kind):
    (simclock.folder / "app").mkdir()
    (simclock.folder / "app/conf").touch()
    keys = {
        "image": busybox_image(simclock),
        "workdir": "/work",
        "mounts": {"/app": "app", "/conf": {"same_as": "/app/conf"}},
    }
    run = run_of(simclock, kind, "echo rows > table; rm /app/conf; sync", [{"at": "1s", "kill": "a"}], **keys)
    assert results_of(run) == {"table": "rows\n"}


def test_the_results_have_a_working_folder_in_memory_but_no_secret_in_it(simclock, kind):
    mounts = {"/work": {"tmpfs": True}, "/work/secret": {"text": "word"}}
    run = run_of(simclock, kind, "echo rows > table", image=busybox_image(simclock), workdir="/work", mounts=mounts)
    assert results_of(run) == {"table": "rows\n"}


def test_a_private_mapping_of_a_mounted_file_shows_later_writes_where_it_has_not_stored(simclock, kind):
    source = """import mmap, os
view = mmap.mmap(os.open("/table", os.O_RDONLY), 0, mmap.MAP_PRIVATE)
view[4096:4099] = b"own"
before = view[:3]
os.write(os.open("/table", os.O_WRONLY), b"new" * 2000)
print((before + view[:3] + view[4096:4099]).decode())"""
    run = run_of(simclock, kind, f"/usr/bin/python3 -c '{source}'", mounts={"/table": {"text": "old" * 2000}})
    assert run.stdout("a") == "oldnewown\n"


def after_a_kill(simclock, kind, before, after, events=(), **keys):
    """What the second boot prints. Its folder is a mount, with a file `table`."""
    (simclock.folder / "data").mkdir()
    (simclock.folder / "data/table").write_text("old\n" * 500_000)
    script = f"cd /data; if [ -e began ]; then {after}; exit; fi; touch began; sync; {before}; sleep 99"
    guest = {"kind": kind, "cpu": "free", "run": ["bash", "-ec", script], "mounts": {"/data": "data"}, **keys}
    events = [*events, {"at": "3s", "kill": "a", "for": "1s"}]
    return simclock.run({"duration": "30s", "guests": {"a": guest}, "events": events}).stdout("a").split()


@pytest.mark.parametrize(
    "replace", ["echo new > next; mv next table", "echo new > table", "exec 3< table; { cat <&3; echo new; } > table"]
)
def test_a_mounted_file_that_is_replaced_is_saved_by_the_next_commit(simclock, kind, replace):
    # ext4 leaves zeros if the commit comes while the page is being written.
    assert after_a_kill(simclock, kind, f"{replace}; sleep 0.1; sync .", "head -2 table") == ["new"]


def test_a_sync_of_a_whole_mount_tells_of_a_failed_write(simclock, kind):
    write = "printf new 1<> table; dd if=table iflag=nocache count=0 status=none"
    before = f"echo >> table; sync; sleep 1; {write}; sleep 1; sync -f . && echo confirmed || echo failed"
    events = [{"at": "0.9s", "guest": "a", "set": {"disk": {"errors": "100%"}}, "for": "0.5s"}]
    assert after_a_kill(simclock, kind, before, "head -1 table", events, disk={"failed_sync": "clean"}) == [
        "failed",
        "old",
    ]


def test_a_mounted_file_is_read_at_the_disks_speed_after_a_kill(simclock, kind):
    reads = "; ".join(f"time dd if=table of=/dev/null bs=1M status=none {how}" for how in ("", "", "iflag=direct"))
    after = f"exec 2>&1; TIMEFORMAT=%R; {reads}"
    took = after_a_kill(simclock, kind, ":", after, disk={"bandwidth": "10MBps"})
    assert list(map(float, took)) == pytest.approx([0.2, 0, 0.2], abs=0.02)


def timed(*commands):
    return "exec 2>&1; TIMEFORMAT=%R; " + "; ".join(f"time {command} > /dev/null" for command in commands)


def test_reads_ahead_of_a_cold_mount_overlap(simclock, kind):
    """Of the 16 requests of 128 KiB, two are under way at a time."""
    [took] = after_a_kill(
        simclock,
        kind,
        ":",
        "cat began; " + timed("dd if=table bs=4K status=none"),
        disk={"latency": "10ms", "spread": 0},
    )
    assert 0.07 < float(took) < 0.12


@pytest.mark.parametrize("path", ["/usr/include/elf.h", "/usr/bin/tar"])
def test_the_hosts_packages_are_cold_after_a_kill(simclock, kind, path):
    after = "cat began; " + timed(f"cat {path}", f"cat {path}", "perl -e 1")
    took = after_a_kill(simclock, kind, ":", after, disk={"bandwidth": "2MBps"})
    assert list(map(float, took)) == pytest.approx([os.path.getsize(path) / 2e6, 0, 0], abs=0.04)


@pytest.mark.parametrize("path", ["/data/table", "/scenario/data/table"])
def test_a_given_file_is_warm_until_it_is_made_cold_and_then_cached_again(simclock, kind, path):
    before = timed(f"dd if={path} iflag=nocache count=0 status=none", f"cat {path}", f"cat {path}")
    took = after_a_kill(simclock, kind, before, ":", disk={"bandwidth": "10MBps"})
    assert list(map(float, took)) == pytest.approx([0, 0.2, 0], abs=0.02)


@pytest.mark.parametrize("mounts, counts", [({}, "11"), ({"/etc/hosts": {"text": "::1 own\n"}}, "12")])
def test_a_container_starts_again_with_its_first_hosts_file_unless_that_is_mounted(simclock, kind, mounts, counts):
    script = "echo 10.9.9.9 added >> /etc/hosts; grep -c added /etc/hosts"
    assert restarted(simclock, kind, script, mounts=mounts)[:2] == list(counts)


def test_a_program_starts_after_a_kill_although_the_disk_fails(simclock, kind):
    guest = {"kind": kind, "run": compile_c(simclock, 'int main() { write(1, "up ", 3); sleep(2); }', "-w", "-static")}
    events = [{"at": "0.5s", "guest": "a", "set": {"disk": {"errors": "100%"}}}, {"at": "1s", "kill": "a", "for": "1s"}]
    assert simclock.run({"duration": "5s", "guests": {"a": guest}, "events": events}).stdout("a") == "up up "


def test_direct_reads_of_a_mounted_file_overlap_and_must_be_aligned(simclock, kind):
    source = """#include <liburing.h>
      static _Alignas(4096) char pages[8][4096];
      int main(void) {
        struct io_uring ring;
        const long table = open("/data/table", O_DIRECT), began = time(0);
        io_uring_queue_init(8, &ring, 0);
        for (int at = 0; at < 8; ++at) io_uring_prep_read(io_uring_get_sqe(&ring), table, pages[at], 4096, at * 8192);
        io_uring_submit_and_wait(&ring, 8);
        printf("%d %d %.3s ", time(0) - began, ring.cq.cqes[7].res, pages[7]);
        printf("%d", read(table, pages, 1001));
      }"""
    program = compile_c(simclock, source, "-w", "-Wl,--no-as-needed", "-luring")
    (simclock.folder / "data").mkdir()
    (simclock.folder / "data/table").write_text("old\n" * 20000)
    guest = {"kind": kind, "run": program, "mounts": {"/data": "data"}, "disk": {"latency": "1.2s", "spread": 0}}
    assert simclock.run({"duration": "30s", "guests": {"a": guest}}).stdout("a") == "1 4096 old -1"
