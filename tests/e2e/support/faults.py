"""The faults of the seeded fault test. Each takes a Trial in mid-run, and returns once it has done its harm."""

import os
import shutil
import signal
import time

from checker.tapes import INTERVAL
from support.harness import live_glob, wait_for
from support.rig import DESKS

HOST_TIMEOUT = 3
LONG = HOST_TIMEOUT + 1


class Trial:
    """One run on a rig, and the coordinators that have worked on it."""

    def __init__(self, rig, run, random, gate=None):
        self.rig = rig
        self.random = random
        self.run = run  # The coordinator that is expected to finish it.
        self.coordinators = [run]
        self.unhurt = list(rig.hosts)
        self.gate = gate  # If the run is held at one.
        self.missed = []  # What was waited for until the run ended.

    def victim(self):
        return self.unhurt.pop(self.random.randrange(len(self.unhurt)))

    def wait(self, most):
        time.sleep(self.random.uniform(0, most))

    def until(self, condition, what):
        """Also returns if the run ends first. A run that has done all it can at its gate may go one interval on."""

        def is_over():
            if self.run.status is not None:
                self.missed.append(what)
                return True
            is_stuck = self.gate and self.has_reached("checkpoint_ns", self.gate.nanoseconds)
            if not (is_met := condition()) and is_stuck:
                self.gate.move_to(self.gate.nanoseconds + INTERVAL)
            return is_met

        wait_for(is_over, what)

    def has_reached(self, key, least):
        return any(line[key] >= least for line in self.run.progress[-1:])

    def until_progress(self, key, least):
        self.until(lambda: self.has_reached(key, least), f"{key} to reach {least}")

    def kill_coordinator(self):
        self.run.process.kill()
        self.run.wait(status=None)

    def mend_everything(self):
        """But for what is gone from the disks."""
        self.rig.mend()
        self.unhurt = list(self.rig.hosts)

    def resume(self, fresh_folder=False, **options):
        if fresh_folder:
            run_id = self.coordinators[0].summary["run"]
            self.run = self.rig.resume(self.rig.tool.fresh_path("resumed"), run=run_id, **options)
        else:
            self.run = self.rig.resume(self.run.dir, **options)
        self.coordinators.append(self.run)
        return self.run


def flip_bytes(folder, random):
    for file in live_glob(folder, "**"):
        if "scratch" not in file.parts and random.random() < 0.7:
            try:
                with file.open("r+b") as damaged:
                    damaged.seek(random.randrange(max(file.stat().st_size, 1)))
                    damaged.write(random.randbytes(8))
            except OSError:
                continue  # A folder, or a file that the agent has since removed.


def copy_live_folder(source, target):
    try:
        shutil.copytree(source, target, ignore=shutil.ignore_patterns("scratch"), dirs_exist_ok=True)
    except OSError:
        pass  # The agent goes on adding and removing files, so the copy is torn, as a real backup would be.


def change_disk(trial, host, change):
    """Under the running agent, or across a restart of it."""
    if trial.random.random() < 0.5:
        change()
    else:
        trial.rig.kill_agent(host)
        change()
        trial.rig.start_agent(host)


def agent_killed(trial):
    trial.rig.kill_agent(trial.victim())


def agent_restarted(trial):
    host = trial.victim()
    trial.rig.kill_agent(host)
    trial.wait(1)
    trial.rig.start_agent(host)


def worker_killed(trial):
    def kill_one():
        for worker in trial.rig.workers(trial.random.choice(trial.unhurt))[:1]:
            try:
                os.kill(worker, signal.SIGKILL)
            except ProcessLookupError:
                return False
            return True
        return False

    trial.until(kill_one, "a worker to kill")


def data_deleted(trial):
    host = trial.victim()
    change_disk(trial, host, lambda: shutil.rmtree(trial.rig.data(host), ignore_errors=True))


def data_rolled_back(trial):
    host = trial.victim()
    backup = trial.rig.data(host).with_name("backup")
    copy_live_folder(trial.rig.data(host), backup)
    trial.wait(1)

    def restore():
        shutil.rmtree(trial.rig.data(host), ignore_errors=True)
        copy_live_folder(backup, trial.rig.data(host))

    change_disk(trial, host, restore)


def data_corrupted(trial):
    host = trial.victim()
    change_disk(trial, host, lambda: flip_bytes(trial.rig.data(host), trial.random))
    worker_killed(trial)  # So that the damaged files are needed.


def pause_for(trial, seconds):
    host = trial.victim()
    trial.rig.pause(host)
    time.sleep(seconds)
    trial.rig.unpause(host)


def short_pause(trial):
    pause_for(trial, trial.random.uniform(0.1, 0.5))


def long_pause(trial):
    pause_for(trial, LONG)


def coordinator_paused(trial):
    trial.run.process.send_signal(signal.SIGSTOP)
    time.sleep(LONG)
    trial.run.process.send_signal(signal.SIGCONT)


def heal_or_not(trial):
    """A short cut, a long one, or one for good."""
    if seconds := trial.random.choice([0.3, LONG, None]):
        time.sleep(seconds)
        trial.rig.heal()


def host_cut_off(trial):
    host = trial.victim()
    trial.rig.split([host], trial.rig.everyone_but(host))
    heal_or_not(trial)


def host_cut_off_one_way(trial):
    host = trial.victim()
    sides = [[host], trial.rig.everyone_but(host)]
    trial.random.shuffle(sides)
    trial.rig.cut(*sides)
    heal_or_not(trial)


def host_cut_from_its_peers(trial):
    """The coordinator still reaches every host."""
    trial.rig.split([trial.victim()], trial.rig.hosts)
    heal_or_not(trial)


def two_hosts_cut_one_way(trial):
    trial.rig.cut([trial.victim()], [trial.victim()])
    heal_or_not(trial)


def disk_full(trial):
    host = trial.victim()
    trial.rig.fill_disk(host)
    if trial.random.random() < 0.5:
        trial.wait(2)
        trial.rig.free_disk(host)


def coordinator_killed(trial):
    trial.kill_coordinator()
    trial.resume(fresh_folder=trial.random.random() < 0.5)


def coordinator_interrupted(trial):
    trial.run.process.send_signal(signal.SIGINT)
    trial.run.wait(status=None)
    trial.resume()


def cluster_killed(trial):
    trial.kill_coordinator()
    for host in trial.rig.hosts:
        trial.rig.kill_agent(host)
    absent = trial.victim()
    for host in trial.unhurt:
        trial.rig.start_agent(host)
    # Hosts are known by their disks, not by their order in the file.
    trial.resume(cluster=trial.rig.cluster_file(trial.random.sample([*trial.unhurt, absent], len(trial.rig.hosts))))


def two_resumes(trial):
    if trial.random.random() < 0.5:
        trial.kill_coordinator()
    trial.resume(fresh_folder=True, desk=DESKS[0])
    trial.resume(fresh_folder=True, desk=DESKS[1])


def two_resumes_across_even_split(trial):
    trial.kill_coordinator()
    hosts = trial.random.sample(trial.rig.hosts, len(trial.rig.hosts))
    half = len(hosts) // 2
    trial.rig.split([*hosts[:half], DESKS[0]], [*hosts[half:], DESKS[1]])
    trial.resume(fresh_folder=True, desk=DESKS[0])
    trial.resume(fresh_folder=True, desk=DESKS[1])


HOST_FAULTS = [
    agent_killed,
    agent_restarted,
    worker_killed,
    data_deleted,
    data_rolled_back,
    data_corrupted,
    short_pause,
    long_pause,
    host_cut_off,
    host_cut_off_one_way,
    host_cut_from_its_peers,
    two_hosts_cut_one_way,
    disk_full,
]


def until_checkpoint_is_being_written(trial):
    def writing():
        folders = [sorted(trial.rig.data(host).glob("runs/*/checkpoints/*")) for host in trial.unhurt]
        return any(not (its_own[-1] / "manifest").exists() for its_own in folders if its_own)

    def looking():
        try:
            return writing()
        except OSError:
            return False  # Pruned while we looked.

    trial.until(looking, "a checkpoint")


def fault_during_checkpoint(trial):
    until_checkpoint_is_being_written(trial)
    trial.random.choice(HOST_FAULTS)(trial)


def second_fault_during_checkpoint(trial):
    agent_killed(trial)
    trial.until_progress("epoch", 2)
    fault_during_checkpoint(trial)


def second_fault_during_recovery(trial):
    trial.random.choice([agent_killed, worker_killed])(trial)
    trial.wait(0.1)
    trial.random.choice([*HOST_FAULTS, coordinator_killed])(trial)


# With three hosts or more, the run must survive each of these.
SURVIVABLE = [
    *HOST_FAULTS,
    fault_during_checkpoint,
    coordinator_paused,
    coordinator_killed,
    coordinator_interrupted,
    cluster_killed,
    two_resumes,
]
# These may take both copies of something, or the majority.
GRAVE = [two_resumes_across_even_split, second_fault_during_checkpoint, second_fault_during_recovery]
NEED_A_RECOVERY = [agent_killed, agent_restarted, worker_killed, coordinator_killed, cluster_killed]
