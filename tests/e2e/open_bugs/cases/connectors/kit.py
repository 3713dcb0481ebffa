"""Shared by the cases in this folder. Importing it enters a fresh temporary folder, which is removed at exit."""

import atexit
import json
import os
import shutil
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

CONTROL = sys.argv[1:] == ["control"]
HOME = tempfile.mkdtemp(prefix="case-")
atexit.register(shutil.rmtree, HOME, True)


def give_up(why):
    print("cannot set up:", " ".join(str(why).split()))
    sys.exit(2)


def _on_exception(*error):
    traceback.print_exception(*error)
    shutil.rmtree(HOME, True)
    print("cannot set up:", repr(error[1]), flush=True)
    os._exit(2)


sys.excepthook = _on_exception
PROGRAM = os.path.abspath(shutil.which(os.environ.get("SIMCLOCK", "")) or give_up("SIMCLOCK must name the program"))
os.chdir(HOME)


def need(*programs):
    """The paths of Debian's own builds."""
    paths = [shutil.which(each, path="/usr/bin:/bin") or give_up(f"{each} is not installed") for each in programs]
    return paths[0] if len(paths) == 1 else paths


def simclock(*words, **options):
    return subprocess.run(
        [PROGRAM, *map(str, words)], capture_output=True, text=True, errors="replace", timeout=150, **options
    )


def run(scenario, out, *flags, **options):
    Path("scenario.json").write_text(json.dumps(scenario))
    return simclock("run", "scenario.json", *(["--out", out] if out else []), "--cores", 1, *flags, **options)


def script(name, text):
    Path(name).write_text(text)
    Path(name).chmod(0o755)


def summary(out):
    return json.loads(Path(out, "summary.json").read_text())


def sh(line, **keys):
    return {"run": ["sh", "-c", line], **keys}


def finish(is_wrong, saw):
    print("WRONG:" if is_wrong else "right:", " ".join(saw.split()))
    sys.exit(1 if is_wrong else 0)


def must_not_pass(scenario, fact, *flags):
    """Something in the scenario is broken. `failed`, `inconclusive` and a refusal are all right."""
    done = run(scenario, "out", *flags)
    if done.returncode == 2:
        give_up(done.stderr) if CONTROL else finish(False, "refused: " + done.stderr)
    result = summary("out")
    if CONTROL and result["status"] != "completed":
        give_up(done.stderr)
    details = [check["detail"][:150] for check in result.get("checks", {}).values()]
    has_passed = done.returncode == 0 or result.get("verdict") == "passed"
    finish(
        has_passed,
        f"{fact + ', yet ' if has_passed else ''}the verdict is {result.get('verdict')} with status "
        f"{done.returncode}: {details}, warnings {result['warnings']}",
    )


# A store that answers one read wrongly at 2 s, since its key is deleted behind the client's back, and is mended at 2.5 s.
REDIS = {"run": "redis-server --protected-mode no --save ''", "expect": "running"}
BUG = [
    {"at": "500ms", "exec": "db", "command": "redis-cli set key 1", "expect": "any"},
    {"at": "1500ms", "exec": "db", "command": "redis-cli del key", "expect": "any"},
    {"at": "2500ms", "exec": "db", "command": "redis-cli set key 1", "expect": "any"},
]
NO_STALE_LINE = {
    "metrics": {"stale": {"from": "client", "match": "stale", "reduce": "count"}},
    "checks": {"fresh": {"metric": "stale", "at_most": 0}},
}


def use_own_cache():
    """Images are then packed into the temporary folder. The VM kernel is taken from where it was built."""
    usual = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "simclock")
    own = Path(HOME, "cache", "simclock")
    own.mkdir(parents=True)
    for kernel in usual.glob("vm-kernel-*"):
        if kernel.suffix != ".lock":
            (own / kernel.name).symlink_to(kernel)
    os.environ["XDG_CACHE_HOME"] = str(own.parent)


def make_image(folder, files):
    """A root file system with Debian's shell, a few of its commands, and `files`."""
    for program in need("sh", "cat", "mv", "sync", "true"):
        listing = subprocess.run(["ldd", program], capture_output=True, text=True).stdout
        places = {word: word for word in listing.split() if word.startswith("/")} | {
            "/bin/" + Path(program).name: program
        }
        for place, source in places.items():
            Path(folder + place).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(source, folder + place)
    for place, text in files.items():
        Path(folder + place).parent.mkdir(parents=True, exist_ok=True)
        Path(folder + place).write_text(text)


def need_vms():
    done = run({"duration": "1s", "guests": {"a": {"kind": "vm", "run": "true"}}}, "probe")
    if done.returncode != 0:
        give_up(done.stderr)
