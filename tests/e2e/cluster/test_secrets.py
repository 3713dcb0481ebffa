"""The cluster's key and the agents' data reach neither guests, nor results, nor other users."""

import base64
import gzip
import os
import shutil
import struct
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.harness import flags
from support.local_cluster import start_agent, start_cluster


@pytest.fixture
def project():
    """A folder that guests can see, which /tmp is not."""
    folder = Path(tempfile.mkdtemp(dir=Path.home()))
    yield folder
    shutil.rmtree(folder, ignore_errors=True)


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_guests_read_neither_the_key_nor_any_agents_runs(simclock, project, kind):
    cluster = start_cluster(simclock, project, hosts=2)
    (project / "copy").write_bytes((project / "key").read_bytes() + b"# for rack 2\n")
    (project / "runs").mkdir()
    (project / "runs/own").write_text("no secret\n")
    script = f"cd {project}; cat key copy runs/own; find . -type f ! -name '.*' | sort; ls data0/runs data1/runs"
    guests = {f"g{host}": {"kind": kind, "host": host, "run": ["sh", "-c", script], "expect": "any"} for host in (0, 1)}
    run = simclock.run({"duration": "5s", "guests": guests}, cluster=cluster)
    for guest in guests:
        assert run.stdout(guest) == "no secret\n./copy\n./key\n./runs/own\n"
        assert run.stderr(guest).count("Permission denied") == 2 and run.stderr(guest).count("No such file") == 2


@pytest.mark.parametrize("padding", [0, 1 << 20])
def test_the_key_is_not_sent_as_a_file_of_the_scenario(simclock, padding):
    cluster = start_cluster(simclock, simclock.folder)
    (simclock.folder / "app").mkdir()
    (simclock.folder / "app/copy").write_bytes((simclock.folder / "key").read_bytes() + b"\n" * padding)
    run = simclock.run({"duration": "1s", "guests": {"a": {"run": "true", "files": ["app"]}}}, 2, cluster=cluster)
    assert "app/copy holds the cluster's key" in run.said


# The second and third lie across the chunks in which a worker and a coordinator read.
@pytest.mark.parametrize("offset", [7, (1 << 16) - 30, (1 << 20) - 5])
def test_a_key_is_known_anywhere_in_a_file_and_by_any_run(simclock, project, offset):
    simclock("keygen", project / "key")
    key = (project / "key").read_bytes().strip()
    (project / "archive").write_bytes(b"x" * offset + key + b"x" * 100)
    (project / "manual").write_bytes(b"x" * offset + key[:-1] + b"...")
    script = f"cd {project}; cat key archive; cat manual | wc -c"
    run = simclock.run({"duration": "5s", "guests": {"a": {"run": ["sh", "-c", script]}}})
    assert run.stderr("a").count("Permission denied") == 2 and int(run.stdout("a")) == offset + len(key) + 2
    for name, status in [("key", 2), ("archive", 2), ("manual", 0)]:
        sender = {"duration": "1s", "guests": {"a": {"run": "true", "files": {"sent": str(project / name)}}}}
        assert ("holds the cluster's key" in simclock.run(sender, status).said) == (status == 2)


@pytest.mark.parametrize(
    "key",
    ["a phrase that was thought up", "9f3c1e7ab2d04856" * 4, "simclock-key-" + "a" * 50, "simclock-key-" + "z" * 51],
)
def test_a_key_that_could_not_be_kept_from_guests_is_refused(simclock, key):
    (simclock.folder / "key").write_text(key + "\n")
    agent = start_agent(simclock, "data", "key")
    assert agent.stdout.readline() == b"" and agent.wait() == 2 and b"`simclock keygen FILE`" in agent.stderr.read()
    cluster = simclock.scenario_file({"key_file": "key", "hosts": ["127.0.0.1:1"]})
    refused = simclock.run({"duration": "1s", "guests": {"a": {"run": "true"}}}, 2, cluster=cluster)
    assert "`simclock keygen FILE`" in refused.said and key not in refused.said


def test_a_key_is_the_same_however_an_editor_saved_it(simclock):
    cluster = start_cluster(simclock, simclock.folder)
    key = simclock.folder / "key"
    key.write_bytes(b"\xef\xbb\xbf " + key.read_bytes().strip() + b"\r\n\r\n")
    simclock.run({"duration": "1s", "guests": {"a": {"run": "true"}}}, cluster=cluster)


def is_read_by_a_guest(simclock, project, contents):
    (project / "notes").write_bytes(contents)
    scenario = {"duration": "1s", "guests": {"a": {"run": f"cp {project}/notes .", "expect": "any"}}}
    return "Permission denied" not in simclock.run(scenario, cluster=start_cluster(simclock, project)).stderr("a")


@pytest.mark.parametrize("encode", [gzip.compress, base64.b64encode], ids=["gzip", "base64"])
def test_a_key_is_known_once_it_is_encoded(simclock, project, encode):
    simclock("keygen", project / "key")
    assert not is_read_by_a_guest(simclock, project, encode((project / "key").read_bytes() * 9))


@pytest.mark.parametrize("mount", ["data/runs view", "view data/runs"])
def test_a_bind_mount_shows_no_runs(simclock, project, mount):
    for name in ["data/runs", "view", "other"]:
        (project / name).mkdir(parents=True)
    simclock("keygen", "key")
    wrapper = ["unshare", "-Urm", "sh", "-c", f'(cd {project} && mount --bind {mount}) && exec "$@"', "sh"]
    words = ["agent", *flags(dict(listen="127.0.0.1:0", data=project / "data", key_file="key"))]
    address = simclock.spawn(words, wrapper, stdout=subprocess.PIPE).stdout.readline().split()[-1].decode()
    cluster = simclock.scenario_file({"key_file": str(simclock.folder / "key"), "hosts": [address]})
    guest = {"run": ["sh", "-c", f"cd {project}; ls; ls view"], "expect": "any"}
    run = simclock.run({"duration": "1s", "guests": {"a": guest}}, cluster=cluster)
    assert run.stdout("a") == "data\nother\n" and "No such file" in run.stderr("a")


def test_a_bind_mount_of_one_runs_folder_is_hidden_too(simclock, project):
    (view := project / "view").mkdir()
    [folder] = simclock.run({"duration": "1s", "guests": {"a": {"run": "true"}}}).dir.glob("agents/*/runs/*")
    scenario = simclock.scenario_file({"duration": "1s", "guests": {"a": {"run": f"ls {view}", "expect": "any"}}})
    wrapper = ["unshare", "-Urm", "sh", "-c", f'mount --bind {folder} {view} && exec "$@"', "sh"]
    assert simclock.spawn(["run", scenario, "--cores", "1", "--out", "out"], wrapper).wait() == 0
    assert "No such file" in (simclock.folder / "out/guests/a/stderr").read_text()


def test_runs_are_closed_to_other_users(simclock):
    scenario = {"duration": "1s", "guests": {"a": {"run": "true"}}}
    (simclock.folder / "data1/runs").mkdir(0o755, parents=True)  # As an earlier release left it.
    simclock.run(scenario, cluster=start_cluster(simclock, simclock.folder, hosts=2))
    local = simclock.run(scenario)
    for data in [simclock.folder / "data0", simclock.folder / "data1", local.dir / "agents/host0"]:
        assert (data / "runs").stat().st_mode & 0o777 == 0o700


def test_an_agent_refuses_a_folder_that_others_control(simclock):
    simclock("keygen", "key")
    folders = {name: simclock.folder / name for name in ["open", "theirs", "their-runs", "their-link"]}
    for name in ["open", "theirs", "their-runs"]:
        (folders[name] / "runs").mkdir(parents=True)
    folders["open"].chmod(0o777)
    folders["their-link"].symlink_to(simclock.folder)
    (simclock.folder / "linked-runs").mkdir()
    (simclock.folder / "linked-runs/runs").symlink_to(folders["open"] / "runs")
    complaints = {"open": "other users may write", "linked-runs": "is a symbolic link"}
    if os.geteuid() == 0:  # Nobody else can give a file away.
        for path in [folders["theirs"], folders["their-runs"] / "runs", folders["their-link"]]:
            os.lchown(path, 65534, -1)
        complaints |= dict.fromkeys(["theirs", "their-runs", "their-link", "their-link/."], "belongs to another user")
    for name, complaint in complaints.items():
        agent = start_agent(simclock, f"{name}/", "key")
        assert agent.stdout.readline() == b"" and agent.wait() == 2
        assert complaint in agent.stderr.read().decode()


def test_an_agent_refuses_a_folder_that_others_can_move_away(simclock):
    simclock("keygen", "key")
    for name in ["open/inner/data", "theirs/data", "safe/data"]:
        (simclock.folder / name).mkdir(0o700, parents=True)
    (simclock.folder / "open").chmod(0o777)
    (simclock.folder / "open/link").symlink_to("../safe")
    (simclock.folder / "link").symlink_to("open/inner")
    complaints = dict.fromkeys(["open/inner", "open/link", "link"], f"other users may write to {simclock.folder}/open,")
    if os.geteuid() == 0:  # Nobody else can give a file away.
        os.chown(simclock.folder / "theirs", 65534, -1)
        complaints["theirs"] = "theirs belongs to another user"
    for name, complaint in complaints.items():
        agent = start_agent(simclock, f"{name}/data", "key")
        assert agent.stdout.readline() == b"" and agent.wait() == 2
        assert complaint in agent.stderr.read().decode()


def test_an_agent_takes_a_folder_below_a_sticky_one_or_one_whose_owner_it_cannot_know(simclock):
    simclock("keygen", "key")
    (simclock.folder / "sticky").mkdir()
    (simclock.folder / "sticky").chmod(0o1777)
    assert start_agent(simclock, "sticky/all/new/data", "key").stdout.readline().startswith(b"Listening on")
    # For any other user, the namespace leaves root's folders above without an owner.
    (simclock.folder / "unmapped/data").mkdir(parents=True)
    (simclock.folder / "unmapped").chmod(0o755)
    if os.geteuid() == 0:
        os.chown(simclock.folder / "unmapped", 1234, -1)
    words = ["agent", *flags(dict(listen="127.0.0.1:0", data="unmapped/data", key_file="key"))]
    assert simclock.spawn(words, ["unshare", "-Ur"], stdout=subprocess.PIPE).stdout.readline().startswith(b"Listening")


@pytest.mark.parametrize("tag, rights, is_refused", [(2, 7, True), (8, 7, True), (2, 5, False)])
def test_an_agent_refuses_a_folder_whose_access_list_lets_others_write(simclock, tag, rights, is_refused):
    simclock("keygen", "key")
    (simclock.folder / "listed").mkdir()
    # For the owner, the group, the mask and others, and then for a named user (2) or group (8).
    entries = sorted([(1, 7, -1), (4, 5, -1), (16, 7, -1), (32, 5, -1), (tag, rights, 54321)])
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    os.setxattr(simclock.folder / "listed", "system.posix_acl_access", acl)
    assert (start_agent(simclock, "listed/data", "key").stdout.readline() == b"") == is_refused
