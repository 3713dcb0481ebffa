"""Backtraces in a failed run's message, and the manual's commands for gdb."""

import re
import subprocess

import pytest

from support.harness import ROOT

MANUAL = ROOT / "docs/guides/debug-a-guest.md"
PROGRAM = """
#include <cstdio>
#include <cstdlib>
#include <thread>
#include <unistd.h>
int ticks;
namespace shop {
void check_out(int* basket, char how) { how == 'a' ? abort() : void(*basket = 1); }
}
void count() { for (;; ++ticks) { usleep(100000); printf("%d\\n", ticks); fflush(stdout); } }
int main(int, char** words) {
  if (words[1][0] == 'f' && fork() != 0) return sleep(2);
  std::thread(count).detach();
  usleep(1050000);
  std::thread(shop::check_out, nullptr, words[1][0]).join();
}
"""
GO_PROGRAM = """
package main
//go:noinline
func checkOut(basket *int) { *basket = 1 }
func main() { checkOut(nil) }
"""


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    program = tmp_path_factory.mktemp("crash") / "shop"
    (source := program.with_suffix(".cpp")).write_text(PROGRAM)
    subprocess.run(["g++", "-g", "-O0", source, "-o", program], check=True)
    return program


def run_to_its_end(simclock, program, *words, options=None, **guest):
    guest = {"files": [str(program)], "run": [f"./{program.name}", *words], **guest}
    run = simclock.start({"duration": "5s", "guests": {"idle": {"run": "true"}, "db": guest}}, **(options or {}))
    run.wait(None)
    return run


def ask_gdb(folder, *commands):
    (line,) = re.findall(r"^gdb .*", MANUAL.read_text(), re.M)
    line += " -nx -batch" + "".join(f" -ex '{command}'" for command in commands)
    return subprocess.run(line, shell=True, cwd=folder, capture_output=True, text=True, check=True).stdout


@pytest.mark.parametrize("how, cpu, hosts", [("segv", "free", 1), ("abort", "modelled", 2), ("segv", "modelled", 2)])
def test_a_crash_is_explained(simclock, shop, how, cpu, hosts):
    run = run_to_its_end(simclock, shop, how, cpu=cpu, host=hosts - 1, options={"hosts": hosts})
    assert run.summary["status"] == "failed"
    assert re.search(r"#\d shop::check_out\(int\*, char\) at shop.cpp:8\n", run.summary["reason"])
    (folder,) = (run.dir / "guests/db/files").glob("simclock-crash.*")
    told = ask_gdb(folder, "bt", "thread apply all bt", "print ticks")
    assert ("SIGABRT" if how == "abort" else "SIGSEGV") in told
    assert all(words in told for words in ("shop::check_out (basket=0x0", "in count ()", "in main (", "$1 = 10"))


def test_a_core_at_an_instant_changes_nothing(simclock, shop):
    plain = run_to_its_end(simclock, shop, "fork")
    watched = run_to_its_end(simclock, shop, "fork", core_at="550ms")
    assert watched.summary["status"] == "completed"
    assert watched.summary["digest"] == plain.summary["digest"]
    parent, child = sorted((watched.dir / "guests/db/files").glob("simclock-core.*"))
    assert "$1 = 0" in ask_gdb(parent, "print ticks")
    assert "$1 = 5" in ask_gdb(child, "print ticks")


def test_a_go_program_s_frames_have_names(simclock, tmp_path):
    (tmp_path / "till.go").write_text(GO_PROGRAM)
    subprocess.run(["go", "build", "till.go"], cwd=tmp_path, check=True)
    run = run_to_its_end(simclock, tmp_path / "till", env={"GOTRACEBACK": "crash"})
    assert "runtime.raise" in run.summary["reason"]
