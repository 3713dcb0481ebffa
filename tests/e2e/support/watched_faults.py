"""Faults for a WatchedRig, which must be told of damage to a disk, and which knows what has been synced."""

import contextlib
import os
import shutil
import signal
import tempfile
from functools import partial

from support import faults
from support.faults import copy_live_folder, flip_bytes
from support.harness import live_glob
from support.rig import DESKS, PORT


def damage(trial, host, change, **when):
    """Under the running agent, or across a restart of it."""
    restart = trial.random.random() < 0.5
    if restart:
        trial.rig.kill_agent(host)
    with trial.rig.damaging(host, **when):
        change(trial.rig.data(host))
    if restart:
        trial.rig.start_agent(host)


def disk_emptied(trial):
    damage(trial, trial.victim(), lambda data: shutil.rmtree(data, ignore_errors=True))


def disk_rolled_back(trial):
    rig, host = trial.rig, trial.victim()
    backup = rig.data(host).with_name("backup")
    copy_live_folder(rig.data(host), backup)
    with rig.sync_file(host, "log").open("a") as log:
        log.write("".join(f"{file.stat().st_ino} {file.stat().st_size}\n" for file in backup.rglob("*")))
    trial.wait(1)

    def restore(data):
        if backup.exists():
            data.rename(tempfile.mkdtemp(dir=data.parent))
            backup.rename(data)

    damage(trial, host, restore)


def disk_corrupted(trial):
    damage(trial, trial.victim(), lambda data: flip_bytes(data, trial.random), noticed_in_next_epoch=True)
    faults.worker_killed(trial)


def zero_start(file):
    with file.open("r+b") as damaged:
        damaged.write(bytes(20))


def earlier_logs_removed(trial):
    """Under the agent, once it has checked them for the new epoch. Nothing else makes it look at them again."""
    trial.until_progress("saved_until_ns", 1)
    faults.worker_killed(trial)
    trial.until_progress("epoch", 2)
    trial.until_progress("saved_until_ns", trial.rig.frontier() + 1)
    host = trial.victim()
    if trial.run.status is None and trial.run.progress[-1]["activity"] != "finishing":
        with trial.rig.damaging(host):
            for log in trial.rig.data(host).glob("runs/*/records/000001-*"):
                trial.random.choice([log.unlink, partial(os.truncate, log, 20), partial(zero_start, log)])()


def after_checkpoints(trial, count):
    for _ in range(count):
        trial.until_progress(
            "checkpoint_ns", max((line["checkpoint_ns"] for line in trial.run.progress), default=0) + 1
        )


def packs_damaged(trial):
    """Old ones and new, on one host, just before they are needed."""
    after_checkpoints(trial, 2)
    for pack in live_glob(trial.rig.data(trial.victim()), "runs/*/checkpoints/*/pack-*"):
        with contextlib.suppress(OSError):  # Pruned meanwhile.
            trial.random.choice([pack.unlink, partial(os.truncate, pack, 20), partial(zero_start, pack)])()
    faults.worker_killed(trial)


def power_lost_while_pruning(trial):
    """As soon as a host has removed any of its last checkpoint. All must then go on from what is left."""
    after_checkpoints(trial, 2)
    pieces = [
        piece for host in trial.rig.hosts for piece in trial.rig.data(host).glob("runs/*/checkpoints/*/network-*")
    ]
    trial.until(lambda: not all(piece.exists() for piece in pieces), "a host to prune")
    power_lost_everywhere(trial)


def scratch_removed(trial):
    """As a cleaner of temporary files might. The records stay."""
    data = trial.rig.data(trial.victim())
    trial.until(lambda: any(data.glob("runs/*/scratch/*")), "guests' live files")
    for folder in list(data.glob("runs/*/scratch")):
        shutil.rmtree(folder, ignore_errors=True)


def change_scratch(trial, pattern, change):
    """With the times put back."""
    data = trial.rig.data(trial.victim())
    trial.until(lambda: live_glob(data, f"runs/*/scratch/*/{pattern}"), "guests' live files")
    for file in live_glob(data, f"runs/*/scratch/*/{pattern}"):
        with contextlib.suppress(OSError), file.open("r+b") as opened:
            before = file.stat()
            change(opened, before.st_size)
            opened.flush()
            os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))


def overwrite_some(trial):
    return lambda file, size: os.pwrite(file.fileno(), b"spoilt", trial.random.randrange(max(size - 6, 1)))


def live_files_changed(trial):
    change_scratch(trial, "work/blocks-*/*", overwrite_some(trial))


def live_files_truncated(trial):
    change_scratch(trial, "work/blocks-*/*", lambda file, size: file.truncate(trial.random.randrange(size + 1)))


def mapped_program_overwritten(trial):
    change_scratch(trial, "bundle/**/witness", lambda file, size: file.write(bytes(size)))


def host_destroyed(trial):
    host = trial.victim()
    trial.rig.kill_agent(host)
    with trial.rig.damaging(host):
        shutil.rmtree(trial.rig.data(host), ignore_errors=True)


def power_lost(trial):
    host = trial.victim()
    trial.rig.kill_agent(host)
    trial.rig.drop_unsynced(host, trial.rig.data(host))
    trial.rig.start_agent(host)


def power_lost_everywhere(trial):
    """And one host stays down."""
    for agent in trial.rig.agents.values():
        agent.kill()
    trial.kill_coordinator()
    for host in trial.rig.hosts:
        trial.rig.kill_agent(host)
        trial.rig.drop_unsynced(host, trial.rig.data(host))
    trial.victim()
    for host in trial.unhurt:
        trial.rig.start_agent(host)
    trial.resume(fresh_folder=trial.random.random() < 0.5)


def syncs_fail(trial):
    broken = trial.rig.sync_file(trial.victim(), "broken")
    broken.touch()
    if trial.random.random() < 0.5:
        trial.wait(1)
        broken.unlink()


def worker_paused(trial):
    """Its agent still answers."""
    workers = trial.rig.workers(trial.victim())[:1]
    for how in (signal.SIGSTOP, signal.SIGCONT):
        for worker in workers:
            try:
                os.kill(worker, how)
            except ProcessLookupError:
                return
        trial.wait(faults.LONG if how == signal.SIGSTOP else 0)


def worker_stopped_for_good(trial):
    for worker in trial.rig.workers(trial.victim())[:1]:
        try:
            os.kill(worker, signal.SIGSTOP)
        except ProcessLookupError:
            return


def syncs_hang(trial):
    """All of them, or those of one kind of file."""
    trial.rig.sync_file(trial.victim(), "hung").write_text(trial.random.choice(["", "vote", "records", "checkpoints"]))


def syncs_hang_until_left_out(trial):
    syncs_hang(trial)
    (host,) = set(trial.rig.hosts) - set(trial.unhurt)
    address = f"{trial.rig.address(host)}:{PORT}"
    trial.until(
        lambda: any(it["address"] == address and it["state"] != "member" for it in trial.run.hosts),
        "the host to be left out",
    )


def no_room_for_checkpoints(trial):
    """The records still fit."""
    host = trial.victim()
    trial.rig.resize_disk(host, shutil.disk_usage(trial.rig.data(host).parent).used + (23 << 20))
    trial.wait(2)
    faults.worker_killed(trial)


def restarted_again_and_again(trial):
    host = trial.victim()
    for _ in range(8):
        trial.rig.kill_agent(host)
        trial.rig.start_agent(host)
        trial.wait(0.6)


def coordinator_loses_power(trial):
    trial.kill_coordinator()
    trial.rig.drop_unsynced(DESKS[0], trial.run.dir)
    trial.resume()


def resumes_killed(trial):
    """Each dies at another point of taking over."""
    for _ in range(4):
        trial.kill_coordinator()
        trial.resume()
        trial.wait(0.4)


def interrupted_twice(trial):
    trial.run.process.send_signal(signal.SIGINT)
    trial.wait(0.1)
    faults.coordinator_interrupted(trial)


DISK_LOSSES = [host_destroyed, disk_emptied, disk_rolled_back, disk_corrupted]
HOST_FAULTS = [
    faults.agent_killed,
    faults.agent_restarted,
    faults.worker_killed,
    worker_paused,
    worker_stopped_for_good,
    syncs_hang,
    no_room_for_checkpoints,
    restarted_again_and_again,
    faults.short_pause,
    faults.long_pause,
    faults.host_cut_off,
    faults.host_cut_off_one_way,
    faults.host_cut_from_its_peers,
    faults.two_hosts_cut_one_way,
    faults.disk_full,
    syncs_fail,
    scratch_removed,
    live_files_changed,
    live_files_truncated,
    mapped_program_overwritten,
    power_lost,
    *DISK_LOSSES,
]
COORDINATOR_FAULTS = [
    faults.coordinator_paused,
    faults.coordinator_killed,
    faults.coordinator_interrupted,
    interrupted_twice,
    coordinator_loses_power,
    resumes_killed,
    faults.two_resumes,
]


def fault_during_checkpoint(trial):
    faults.until_checkpoint_is_being_written(trial)
    trial.random.choice(HOST_FAULTS + COORDINATOR_FAULTS)(trial)


def coordinator_fault_during_recovery(trial):
    trial.random.choice([faults.agent_killed, faults.worker_killed, host_destroyed])(trial)
    trial.wait(0.4)
    trial.random.choice(COORDINATOR_FAULTS)(trial)


def host_lost_while_interrupting(trial):
    trial.run.process.send_signal(signal.SIGINT)
    trial.wait(0.2)
    trial.random.choice([faults.agent_killed, host_destroyed, power_lost])(trial)
    trial.run.wait(status=None)
    trial.resume()


def hosts_destroyed_in_turn(trial):
    """The second goes once more has been saved, so the copies of the first must have been made again."""
    host_destroyed(trial)
    recorded = trial.rig.frontier()
    trial.until_progress("saved_until_ns", recorded + 1)
    host_destroyed(trial)


def second_fault_during_checkpoint(trial):
    faults.agent_killed(trial)
    trial.until_progress("epoch", 2)
    faults.until_checkpoint_is_being_written(trial)
    trial.random.choice(HOST_FAULTS)(trial)


def second_fault_during_recovery(trial):
    trial.random.choice([faults.agent_killed, power_lost])(trial)
    trial.wait(0.3)
    trial.random.choice(HOST_FAULTS)(trial)


def most_hosts_killed(trial):
    while len(trial.unhurt) > len(trial.rig.hosts) // 2:
        faults.agent_killed(trial)


def storm(trial):
    """One fault after another, with no time to get over them. None takes anything that was synced."""
    kinds = [fault for fault in HOST_FAULTS if fault not in DISK_LOSSES] + [power_lost, faults.coordinator_killed] * 2
    for _ in range(8):
        if trial.run.status == 1:
            trial.resume()
        trial.random.choice(kinds)(trial)
        trial.wait(0.3)
        trial.mend_everything()
        trial.wait(0.3)


def disks_lost_in_turn(trial):
    """Each host comes back, and the next disk goes once more has been saved with every host a member."""
    for _ in range(4):
        trial.random.choice(DISK_LOSSES)(trial)
        epoch = max((line["epoch"] for line in trial.run.progress), default=1)
        trial.mend_everything()
        faults.worker_killed(trial)
        trial.until_progress("epoch", epoch + 1)
        trial.until(lambda: all(host["state"] == "member" for host in trial.run.hosts), "every host to be back")
        trial.until_progress("saved_until_ns", trial.rig.frontier() + 1)
        if trial.run.status is not None or trial.run.progress[-1]["activity"] == "finishing":
            return


SURVIVABLE = [
    *HOST_FAULTS,
    *COORDINATOR_FAULTS,
    power_lost_everywhere,
    syncs_hang_until_left_out,
    fault_during_checkpoint,
    coordinator_fault_during_recovery,
    host_lost_while_interrupting,
    hosts_destroyed_in_turn,
    disks_lost_in_turn,
    earlier_logs_removed,
    packs_damaged,
    power_lost_while_pruning,
]
# These may take both copies of something, or the majority, for a while.
GRAVE = [
    faults.two_resumes_across_even_split,
    second_fault_during_checkpoint,
    second_fault_during_recovery,
    most_hosts_killed,
    storm,
]
