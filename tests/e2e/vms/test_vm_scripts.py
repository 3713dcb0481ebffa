"""A VM reads a script as it does any program: without its disk."""


def test_a_script_starts_after_a_kill_although_the_disk_fails(simclock, vm_kernel):
    (script := simclock.folder / "up").write_text("#!/bin/sh\nprintf 'up '; exec sleep 2\n")
    script.chmod(0o755)
    events = [{"at": "0.5s", "guest": "a", "set": {"disk": {"errors": "100%"}}}, {"at": "1s", "kill": "a", "for": "1s"}]
    guest = {"kind": "vm", "run": "./up"}
    assert simclock.run({"duration": "5s", "guests": {"a": guest}, "events": events}).stdout("a") == "up up "
