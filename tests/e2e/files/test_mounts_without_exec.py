"""A tmpfs with `exec: false`, as Compose's are by default."""

import pytest

from support.python_guests import BOTH_KINDS, python

SCRIPT = """
import shutil, subprocess
def error_of(call, *words):
    try:
        call(*words)
    except OSError as error:
        return errno.errorcode[error.errno]
program = shutil.copy("/bin/true", "/mnt")
file = os.open(program, os.O_RDONLY)
print(error_of(subprocess.run, program), os.access(program, os.X_OK), os.access("/mnt", os.X_OK))
print(error_of(mmap.mmap, file, 0, mmap.MAP_PRIVATE, 5))
view = mmap.mmap(file, 0, mmap.MAP_PRIVATE)
print(libc.mprotect(ctypes.byref(ctypes.c_char.from_buffer(view)), 4096, 5))
print(os.statvfs("/mnt").f_flag & os.ST_NOEXEC, any("/mnt " in line and "noexec" in line for line in open("/proc/mounts")))
"""


@BOTH_KINDS
@pytest.mark.parametrize(
    "keys, answers", [({}, "None True True None 0 0 False"), ({"exec": False}, "EACCES False True EPERM -1 8 True")]
)
def test_nothing_in_it_can_be_run_or_mapped_as_code(simclock, vm_kernel, kind, keys, answers):
    guest = {"kind": kind, "cpu": "free", "run": python(SCRIPT), "mounts": {"/mnt": {"tmpfs": True, **keys}}}
    assert simclock.run({"duration": "9s", "guests": {"a": guest}}).stdout("a").split() == answers.split()
