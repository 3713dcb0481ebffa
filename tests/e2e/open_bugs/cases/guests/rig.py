"""What the cases share: a temporary folder, one run of a scenario, small images, and the verdict."""
import atexit
import io
import json
import os
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

CONTROL = sys.argv[1:] == ["control"]
FOLDER = Path(tempfile.mkdtemp(prefix="simclock-case-"))
atexit.register(shutil.rmtree, FOLDER, ignore_errors=True)


def cannot(why):
    print("not set up:", " ".join(str(why).split())[-600:])
    sys.exit(2)


def verdict(is_right, what):
    print(("right: " if is_right else "wrong: ") + what)
    sys.exit(0 if is_right else 1)


SIMCLOCK = os.environ.get("SIMCLOCK") or cannot("$SIMCLOCK is not set")


def python(text):
    """A command that runs that text in a guest. `until(t)` sleeps until t seconds into the run."""
    head = "import os, sys, time\ndef until(t): time.sleep(max(0, 100 + t - time.monotonic()))\n"
    return ["/usr/bin/python3", "-u", "-S", "-c", head + text]


def compile_c(name, text, *flags):
    (FOLDER / f"{name}.c").write_text(text)
    done = subprocess.run(
        ["cc", "-O1", "-w", "-static", "-pthread", "-o", name, f"{name}.c", *flags],
        cwd=FOLDER,
        capture_output=True,
        text=True,
    )
    if done.returncode != 0:
        cannot(done.stderr)
    return f"./{name}"


def image(name, files):
    """A tar of a root file system with a static busybox. A value is a text, None for a folder, or (kind, target)."""
    busybox = shutil.which("busybox") or cannot("busybox-static is not installed")
    with tarfile.open(FOLDER / name, "w") as tar:

        def add(path, kind, data=b"", mode=0o755, target=""):
            entry = tarfile.TarInfo(path)
            entry.type, entry.size, entry.mode, entry.linkname = kind, len(data), mode, target
            tar.addfile(entry, io.BytesIO(data))

        add("bin", tarfile.DIRTYPE)
        add("bin/busybox", tarfile.REGTYPE, Path(busybox).read_bytes())
        for tool in "sh cat ls mkdir sync sleep rm mv ln stat find chmod touch rmdir dd df echo".split():
            add(f"bin/{tool}", tarfile.SYMTYPE, target="busybox")
        for path, value in files.items():
            if value is None:
                add(path, tarfile.DIRTYPE)
            elif isinstance(value, tuple):
                add(path, tarfile.LNKTYPE if value[0] == "hard" else tarfile.SYMTYPE, mode=0o644, target=value[1])
            else:
                add(path, tarfile.REGTYPE, value.encode(), 0o644)
    return name


class Run:
    count = 0

    def __init__(self, scenario, *flags, timeout=150):
        Run.count += 1
        self.out = FOLDER / f"out{Run.count}"
        path = FOLDER / f"scenario{Run.count}.yaml"
        path.write_text(json.dumps(scenario))
        try:
            done = subprocess.run(
                [SIMCLOCK, "run", str(path), "--out", str(self.out), *flags],
                cwd=FOLDER,
                text=True,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                timeout=timeout,
            )
        except subprocess.TimeoutExpired:
            cannot("the run did not end in time")
        self.status = done.returncode
        self.said = "".join(line for line in done.stdout.splitlines(True) if not line.startswith("running"))
        if not (self.out / "summary.json").exists():
            cannot(self.said)
        self.summary = json.loads((self.out / "summary.json").read_text())

    def printed(self, guest, stream="stdout"):
        path = self.out / "guests" / guest / stream
        return path.read_text(errors="replace") if path.exists() else ""

    def must_complete(self):
        if self.summary["status"] != "completed":
            cannot(self.said)
        return self


def refused(scenario):
    """What `simclock check` says of a scenario that it refuses as bad input, or nothing."""
    (FOLDER / "checked.yaml").write_text(json.dumps(scenario))
    done = subprocess.run(
        [SIMCLOCK, "check", "checked.yaml"], cwd=FOLDER, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    return " ".join(done.stdout.split()) if done.returncode == 2 and "files" in done.stdout else ""
