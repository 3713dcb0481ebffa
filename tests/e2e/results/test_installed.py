"""The Debian package, away from the checkout and as an ordinary user, and the tutorial's commands."""

import os
import re
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.harness import BUILD, PATIENCE, ROOT

NOBODY = {"user": 65534, "group": 65534, "extra_groups": []} if os.geteuid() == 0 else {}


@pytest.fixture(scope="module")
def installed():
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        folder.chmod(0o755)
        subprocess.run(["cpack", "--config", BUILD / "CPackConfig.cmake", "-B", "made"], check=True, cwd=folder)
        (package,) = (folder / "made").glob("simclock_*.deb")
        subprocess.run(["dpkg-deb", "--extract", package, folder / "root"], check=True)
        yield folder / "root/usr"


def shell(installed, script, files=()):
    """Runs in a new, empty folder. Returns what was printed on both streams."""
    with tempfile.TemporaryDirectory(dir=installed.parents[1]) as home:
        for name, text in files:
            Path(home, name).write_text(text)
        os.chmod(home, 0o777)
        environment = {"PATH": f"{installed}/bin:/usr/bin:/bin", "HOME": home}
        done = subprocess.run(
            ["bash", "-euc", script],
            cwd=home,
            env=environment,
            text=True,
            timeout=PATIENCE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            **NOBODY,
        )
        assert done.returncode == 0, done.stdout
        return done.stdout


def test_the_package_runs_the_main_job(installed):
    example = installed / "share/simclock/examples/corvid/small.yaml"
    assert "completed" in shell(installed, f"simclock run {example} --hosts 2 --cores 1 --out r; simclock verify r")
    for name in [
        "lib/systemd/system/simclock-agent.service",
        "share/bash-completion/completions/simclock",
        "share/simclock/scenario.schema.json",
        "share/doc/simclock/copyright",
        "share/doc/simclock/docs/tutorial.md",
        "share/doc/simclock/docs/guides/run-a-cluster.md",
        "share/doc/simclock/docs/internals/architecture.md",
    ]:
        assert (installed / name).stat().st_size > 0


def test_the_tutorial_works_as_written(installed):
    """A yaml block whose first line is `# NAME` is a file. An sh block is run, and a text block is in its output."""
    blocks = re.findall(r"^```(\w+)\n(.*?)^```$", (ROOT / "docs/tutorial.md").read_text(), re.MULTILINE | re.DOTALL)
    files = [(text.split()[1], text) for kind, text in blocks if kind == "yaml"]
    said = shell(installed, "".join(text for kind, text in blocks if kind == "sh"), files)
    shown = [line for kind, text in blocks if kind == "text" for line in text.splitlines()]
    assert shown
    for line in shown:
        assert re.search(".*".join(r"\s+".join(map(re.escape, part.split())) for part in line.split("...")), said), line
