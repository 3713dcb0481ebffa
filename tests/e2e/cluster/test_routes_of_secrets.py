"""Each way in which a key, an agent's data or a guest's output could get to where it does not belong."""

import base64
import bz2
import gzip
import io
import lzma
import os
import subprocess
import tarfile
import zipfile
import zlib

import pytest

from support import images
from support.local_cluster import start_cluster
from support.open_bugs import output_of

KEY = "simclock-key-" + "0123456789abcdef0" * 3


def alone(**guest):
    return {"duration": "1s", "guests": {"a": {"run": "true", **guest}}}


@pytest.mark.parametrize(
    "scenario, words",
    [
        (alone(env={"TOKEN": KEY}), []),
        (alone(run=["echo", f"--key={KEY}"]), []),
        (alone(env={"TOKEN": base64.b64encode(KEY.encode()).decode()}), []),
        ({**alone(env={"TOKEN": "{{a}}{{b}}"}), "vars": {"a": KEY[:9], "b": KEY[9:]}}, []),
        ({**alone(), "vars": {"unused": KEY}}, []),
        (alone(env={"TOKEN": "none"}), ["--vary", f"guests.a.env.TOKEN=other,{KEY}"]),
    ],
    ids=["env", "argument", "base64", "template", "variable", "flag"],
)
def test_a_scenario_that_holds_a_key_is_refused(simclock, scenario, words):
    done = simclock("run", simclock.scenario_file(scenario), *words, out="out", status=2)
    assert "holds the cluster's key" in done.stderr and KEY not in done.stderr
    assert not (simclock.folder / "out").exists()


def zipped(contents):
    with zipfile.ZipFile(file := io.BytesIO(), "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("first", os.urandom(100_000))
        archive.writestr("second", contents)
    return file.getvalue()


def tarred(contents):
    with tarfile.open(fileobj=(file := io.BytesIO()), mode="w") as archive:
        entry = tarfile.TarInfo("inner")
        entry.size = len(contents)
        archive.addfile(entry, io.BytesIO(contents))
    return file.getvalue()


FORMS = {
    "gzip": gzip.compress,
    "zlib": zlib.compress,
    "xz": lzma.compress,
    "bzip2": bz2.compress,
    "zstd": lambda contents: subprocess.check_output(["zstd"], input=contents),
    "zip": zipped,
    "nested": lambda contents: lzma.compress(tarred(gzip.compress(contents))),
    "git": lambda contents: b"PACK\0\0\0\2\0\0\0\2\x35"
    + zlib.compress(b"first")
    + b"\xb0\x40"
    + zlib.compress(contents),
    "hex": lambda contents: contents.hex("\n", 30).upper().encode(),
    "utf-16": lambda contents: contents.decode().encode("utf-16"),
    **{f"base64+{skip}": lambda contents, skip=skip: base64.encodebytes(contents[skip:]) for skip in (10, 11, 12, 20)},
}


def is_refused(simclock, contents):
    (simclock.folder / "sent").write_bytes(contents)
    done = simclock.run(alone(files=["sent"]), None, cores=1)
    return done.status == 2 and "holds the cluster's key" in done.said


@pytest.mark.parametrize("form", FORMS)
def test_a_key_is_known_in_its_usual_forms(simclock, form):
    def text_with(key):
        return ("# notes\n" * 50 + f"CLUSTER={key}\n" + "# more\n" * 50).encode()

    assert is_refused(simclock, FORMS[form](text_with(KEY)))
    assert not is_refused(simclock, FORMS[form](text_with(KEY[:-1])))


def test_a_key_is_known_deep_in_an_archive(simclock):
    assert is_refused(simclock, gzip.compress(bytes(17 << 20) + KEY.encode() * 9))


def test_a_key_is_known_in_a_late_member_of_a_large_archive(simclock):
    def zipped(last):
        with zipfile.ZipFile(file := io.BytesIO(), "w", zipfile.ZIP_DEFLATED) as archive:
            archive.writestr("noise", os.urandom(9 << 20))
            archive.writestr("last.xz", lzma.compress(last.encode() * 9))
        return file.getvalue()

    assert is_refused(simclock, zipped(KEY + "\n")) and not is_refused(simclock, zipped(KEY[:-1] + "\n"))


@pytest.mark.parametrize(
    "pack",
    [gzip.compress, lambda contents: tarred(contents[: 9 << 20] + gzip.compress(contents[-999:]))],
    ids=["gzip", "tar"],
)
def test_a_key_is_known_deep_in_an_archive_of_an_image(simclock, pack):
    def run_with(key, status):
        image = images.busybox_image(
            simclock,
            images.file("small", "first"),
            images.file("backup", pack(bytes(17 << 20) + f"{key}\n".encode() * 9)),
        )
        return simclock.run(alone(image=image, run=["sh", "-c", "cat /backup >/dev/null"]), status)

    assert "holds a cluster's key" in run_with(KEY, 2).said
    run_with(KEY[:-1], 0)


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_a_key_is_known_deep_in_an_archive_of_the_hosts(simclock, shared, vm_kernel, kind):
    for name, key in ("with", KEY), ("without", KEY[:-1]):
        (shared / name).write_bytes(gzip.compress(bytes(17 << 20) + f"{key}\n".encode() * 9))
    script = f"for name in with without; do cat {shared}/$name >/dev/null && echo open || echo closed; done"
    assert output_of(simclock, {"kind": kind, "run": ["sh", "-c", script]}).split() == ["closed", "open"]


def test_a_guest_is_not_called_stuck_while_its_hosts_archive_is_searched(simclock, shared):
    (shared / "archive").write_bytes(bz2.compress(os.urandom(800_000)) * 100)
    simclock.run(alone(run=f"head -c 1 {shared}/archive"), stuck_timeout="2s")


def test_an_agents_runs_are_not_sent(simclock):
    (project := simclock.folder / "project").mkdir()
    cluster = start_cluster(simclock, project)
    earlier = simclock.run(alone(), cluster=cluster).summary["run"]
    (project / "key").unlink()
    (project / "link").symlink_to(f"data0/runs/{earlier}/records")
    (project / "runs").mkdir()
    run = simclock.run(alone(run="find project -type d", files=["project"]))
    assert sorted(run.stdout("a").split()) == ["project", "project/data0", "project/runs"]
    assert "an agent's runs" in simclock.run(alone(files=[f"project/data0/runs/{earlier}/setup"]), 2).said


def test_a_study_shows_its_guests_output_to_no_other_user(simclock):
    scenario = simclock.scenario_file(alone(run=["sh", "-c", "echo sword$0 >&2; exit 1", "fish"]))
    simclock("run", scenario, seeds="1,2", cores=1, out="study", status=1)
    study = simclock.folder / "study"
    telling = [file for file in study.rglob("*") if file.is_file() and b"swordfish" in file.read_bytes()]
    assert any(file.suffix == ".log" for file in telling)
    for file in telling:
        assert any(step.stat().st_mode & 0o077 == 0 for step in [file, *file.parents] if study in step.parents), file
