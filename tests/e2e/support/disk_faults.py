"""Makes one kind of an agent's or a command's calls on some files fail or hang, through checker/disk_faults.c."""

import mmap

from support.harness import BUILD

ALWAYS = 10**9


class DiskFault:
    def __init__(self, tool):
        self._file = tool.fresh_path("fault")
        self._log = tool.fresh_path("calls")
        self._log.touch()
        library = BUILD / "tests/checker/libdisk_faults.so"
        assert library.exists(), f"{library} is not built, and the loader would go on without it"
        self.wrapper = ["env", f"LD_PRELOAD={library}", f"DISK_FAULT={self._file}", f"DISK_FAULT_LOG={self._log}"]

    def restart_agent(self, rig, host):
        rig.kill_agent(host)
        rig.start_agent(host, self.wrapper)
        return self

    def begin(self, call, pattern, error=0, times=ALWAYS):
        """Without an error, the call hangs."""
        self._file.write_text(f"{call} {pattern} {error} {times}\n")
        return self

    def end(self):
        self._file.unlink()

    @property
    def calls(self):
        """For each call that matched, ("hit" or "passed", its path)."""
        return [tuple(line.split(" ", 1)) for line in self._log.read_text().splitlines()]

    @property
    def has_struck(self):
        return any(what == "hit" for what, _ in self.calls)


def rot(file, at):
    """Flips a bit. On tmpfs, a write to a page that is mapped already leaves the file's times alone, as rot does."""
    with file.open("r+b") as opened, mmap.mmap(opened.fileno(), at + 1) as mapped:
        mapped[at] ^= 1
