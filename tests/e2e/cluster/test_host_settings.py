"""Ordinary settings of a host fail no run, and one that must is named."""

import os
import subprocess

import pytest

from support.harness import PATIENCE, SIMCLOCK

OPENSSL_SETTINGS = {
    "old protocol": "ssl_conf = s\n[s]\nsystem_default = d\n[d]\nMaxProtocol = TLSv1.2",
    "high level": "ssl_conf = s\n[s]\nsystem_default = d\n[d]\nCipherString = DEFAULT@SECLEVEL=4",
    "no provider": "providers = p\n[p]\nbase = b\n[b]\nactivate = 1",
    "fips": "alg_section = a\n[a]\ndefault_properties = fips=yes",
}


@pytest.mark.parametrize("setting", OPENSSL_SETTINGS)
def test_the_hosts_openssl_configuration_has_no_say(simclock, monkeypatch, tmp_path, setting):
    (tmp_path / "openssl.cnf").write_text(f"openssl_conf = i\n[i]\n{OPENSSL_SETTINGS[setting]}\n")
    monkeypatch.setenv("OPENSSL_CONF", str(tmp_path / "openssl.cnf"))
    assert simclock.run("{duration: 1s, guests: {g: {run: echo hi}}}", hosts=2, timeout=60).stdout("g") == "hi\n"


def run_with_memfd_noexec(simclock, level, kind):
    """The setting is confined to a PID namespace."""
    scenario = simclock.scenario_file({"duration": "1s", "guests": {"g": {"kind": kind, "run": "echo hi"}}})
    script = f'echo {level} > /proc/sys/vm/memfd_noexec || exit 77; exec "$@"'
    command = ["unshare", "-pf", "--mount-proc", "sh", "-c", script, "-", SIMCLOCK, "run", scenario, "--out", "out"]
    return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)


can_set_memfd_noexec = pytest.mark.skipif(
    not os.access("/proc/sys/vm/memfd_noexec", os.W_OK), reason="needs root, and Linux 6.3"
)


@can_set_memfd_noexec
@pytest.mark.parametrize("level, kind", [(1, "vm"), (2, "process")])
def test_guests_run_where_memfds_do_not_by_default(simclock, vm_kernel, level, kind):
    done = run_with_memfd_noexec(simclock, level, kind)
    assert done.returncode == 0, done.stderr
    assert (simclock.folder / "out/guests/g/stdout").read_text() == "hi\n"


@can_set_memfd_noexec
def test_a_ban_on_running_memfds_is_named(simclock, vm_kernel):
    done = run_with_memfd_noexec(simclock, 2, "vm")
    assert done.returncode == 2
    assert "vm.memfd_noexec" in done.stdout + done.stderr
