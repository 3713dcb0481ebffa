"""A call that is wrong in several ways on a read-only mount gets the error that Linux gives."""

import json

import pytest

from support.open_bugs import beside_linux, output_of
from support.python_guests import python

SCRIPT = """
import itertools, json
paths = ["file", "file/", "file/x", "none", "none/", "none/x", "folder", "folder/", "folder/.", "folder/.."]
paths = [f"/fixed/{path}" for path in [*paths, "empty", "link"]] + ["own", "own-folder", "new"]
def opener(flags):
    return lambda path: os.close(os.open(path, flags))
with_one = {
    "unlink": os.unlink, "rmdir": os.rmdir, "mkdir": os.mkdir, "mkfifo": os.mkfifo, "utime": os.utime,
    "symlink": lambda path: os.symlink("x", path), "chmod": lambda path: os.chmod(path, 0o700),
    "chown": lambda path: os.chown(path, 7, 7), "truncate": lambda path: os.truncate(path, 0),
    "setxattr": lambda path: os.setxattr(path, "user.a", b"b"),
    "trust": lambda path: os.setxattr(path, "trusted.a", b""),
    "removexattr": lambda path: os.removexattr(path, "user.a"),
    "write": opener(os.O_WRONLY), "create": opener(os.O_CREAT), "excl": opener(os.O_CREAT | os.O_EXCL),
    "trunc": opener(os.O_TRUNC), "unnamed": opener(os.O_TMPFILE | os.O_RDWR),
}
calls = [(name, call, [path]) for name, call in with_one.items() for path in paths]
calls += [(call.__name__, call, pair) for call in (os.link, os.rename) for pair in itertools.product(paths, paths)]
open("own", "w").close(), os.mkdir("own-folder")
answers = {}
for name, call, words in calls:
    if any(word.startswith("/fixed") for word in words):
        try:
            call(*words)
            answers[" ".join([name, *words])] = "done"
        except OSError as error:
            answers[" ".join([name, *words])] = errno.errorcode[error.errno]
print(json.dumps(answers))
"""


@pytest.mark.parametrize("user", ["root", "1000"])
def test_errors_come_in_the_same_order(simclock, vm_kernel, tmp_path, user):
    (tmp_path / "fixed/folder/inner").mkdir(parents=True)
    (tmp_path / "fixed/empty").mkdir()
    (tmp_path / "fixed/file").write_text("x")
    (tmp_path / "fixed/link").symlink_to("file")
    mounts = {"/fixed": {"from": str(tmp_path / "fixed"), "read_only": True}}
    guests = {kind: {"kind": kind, "user": user, "run": python(SCRIPT), "mounts": mounts} for kind in ("process", "vm")}
    run = simclock.run({"duration": "60s", "guests": guests})
    ours, theirs = (json.loads(run.stdout(kind)) for kind in guests)
    assert theirs["unlink /fixed/file"] == "EROFS"
    assert {call: (ours[call], error) for call, error in theirs.items() if ours[call] != error} == {}


@beside_linux("a name's length and the right to make a device are checked first")
@pytest.mark.parametrize("call", ["os.unlink('/fixed/' + 'x' * 300)", "os.mknod('/fixed/null', 0o20600, 259)"])
def test_a_long_name_or_a_device_is_refused_as_read_only(simclock, vm_kernel, tmp_path, kind, call):
    (tmp_path / "fixed").mkdir()
    script = f"try: {call}\nexcept OSError as error: print(errno.errorcode[error.errno])"
    mounts = {"/fixed": {"from": str(tmp_path / "fixed"), "read_only": True}}
    assert output_of(simclock, {"kind": kind, "user": "1000", "run": python(script), "mounts": mounts}) == "EROFS"
