"""Assertions of the Antithesis SDKs, by each way in which those report."""

import json
import subprocess

import pytest

from support.asserting import OUTPUT, report, says
from support.printing import shell
from support.small_programs import compile_c
from support.tables import rows_of
from support.verdicts import checked, finding

KILL = {"at": "1s", "kill": "db"}


@pytest.fixture(params=["process", "vm"])
def kind(request):
    if request.param == "vm":
        request.getfixturevalue("vm_kernel")
    return request.param


def beside_a_sound_client(guest, *events):
    guests = {"db": guest, "other": shell(f"sleep 3; {says(report(True, 'other'))}")}
    return checked(guests, *events, check={"antithesis": list(guests)})


def assertion(kind, message, condition=None):
    """A line as the Antithesis SDK writes it. With no condition, it only declares the assertion."""
    family = "always" if "Always" in kind else "sometimes" if kind == "Sometimes" else "reachability"
    record = {"assert_type": family, "display_type": kind, "message": message, "id": message, "details": {"key": 7}}
    record |= {"hit": condition is not None, "must_hit": "Unreachable" not in kind, "condition": bool(condition)}
    return json.dumps({"antithesis_assert": record | {"location": {"file": "db.go", "begin_line": 3}}})


def asserting(simclock, *scripts):
    for number, lines in enumerate(scripts):
        (simclock.folder / f"lines{number}").write_text("".join(line + "\n" for line in lines))
    # In pieces, and after emptying the file, as some of the SDKs do.
    script = "out=$ANTITHESIS_SDK_LOCAL_OUTPUT; truncate -s 0 $out && dd if=lines{{n}} bs=50 >>$out; sleep 9"
    return {
        "duration": "2s",
        "vars": {"n": 0},
        "guests": {"db": {"run": ["sh", "-c", script], "files": ["lines{{n}}"], "expect": "running"}},
        "events": [{"at": "1s", "kill": "db"}],
        "checks": {"sdk": {"antithesis": "db"}},
    }


@pytest.mark.parametrize(
    "lines, fault",
    [
        ([("Always", "a", True), ("AlwaysOrUnreachable", "b"), ("Unreachable", "c"), ("Reachable", "d", True)], None),
        ([("Sometimes", "a", False), ("Sometimes", "a", True)], None),
        ([("Always", "a", True), ("Always", "a", False)], "Always 'a' (db.go:3) was false on db at 0."),
        ([("AlwaysOrUnreachable", "a", False)], 'with {"key":7}'),
        ([("Unreachable", "a", False)], "was reached"),
        ([("Always", "a")], "never reached"),
        ([("Reachable", "a")], "never reached"),
        ([("Sometimes", "a", False)], "never true"),
        ([], "no program reported"),
    ],
)
def test_assertions_are_judged_by_the_sdks_rules_despite_a_power_loss(simclock, lines, fault):
    run = simclock.run(asserting(simclock, [assertion(*line) for line in lines]), status=1 if fault else 0)
    assert (fault or "no assertion was broken") in run.summary["checks"]["sdk"]["detail"]


def test_assertions_outlive_a_hosts_crash_and_a_bad_line_fails(simclock, kind):
    scenario = asserting(
        simclock, [assertion("Always", "a", True)], [assertion("Always", "a", True), '{"antithesis_as']
    )
    scenario["guests"]["db"]["kind"] = kind
    plain = simclock.run(scenario)
    assert simclock.check_crash_changes_nothing(scenario, plain).summary["checks"] == plain.summary["checks"]
    assert "cannot be read" in simclock.run(scenario, set="vars.n=1", status=1).said


def test_one_run_of_a_study_is_enough_for_sometimes(simclock):
    scenario = asserting(simclock, *([assertion("Sometimes", "elected", each)] for each in (False, None, True)))
    unmet = simclock.run(scenario, vary="vars.n=0..1", status=1)
    assert "sdk failed over the whole study" in unmet.said and "never true" in (unmet.dir / "junit.xml").read_text()
    assert {row["verdict"] for row in rows_of(unmet)} == {"passed"}
    simclock.run(scenario, vary="vars.n=0..2")


@pytest.mark.parametrize(
    "detail", ["Infinity", "[-Infinity,NaN]", "9" * 400, r'"\udc80 \\ud800 \ud83d\ude00 \" NaN"'], ids=len
)
def test_details_may_hold_whatever_python_writes(simclock, detail):
    def scenario(holds):
        words = report(holds).replace('"hit"', f'"details":{detail},"hit"')
        return {"duration": "1s", "guests": {"c": shell(says(words))}, "checks": {"all": {"antithesis": "c"}}}

    simclock.run(scenario(True))
    assert "was false" in simclock.run(scenario(False), status=1).summary["checks"]["all"]["detail"]


def test_a_report_without_a_newline_keeps_its_time(simclock):
    script = f"exec >>{OUTPUT}; sleep 1; printf '{report(False)}'; sleep 7; printf '{report(True)}'"
    scenario = {"duration": "9s", "guests": {"c": shell(script)}, "checks": {"safe": {"antithesis": "c"}}}
    assert "on c at 1." in simclock.run(scenario, status=1).summary["checks"]["safe"]["detail"]


CPP_SDK = """
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int count, char** words) {
  FILE* out = fopen(getenv("ANTITHESIS_SDK_LOCAL_OUTPUT"), "w");
  if (fchmod(fileno(out), 0644) == 0 && (getuid() != 0 || setuid(7) == 0) && (out = fopen(getenv("ANTITHESIS_SDK_LOCAL_OUTPUT"), "w")))
    fprintf(out, "%s\\n", words[1]);
  pause();
}
"""


@pytest.mark.parametrize("user", ["guest", "root"])
def test_an_sdk_that_sets_its_outputs_mode_and_never_flushes_is_heard(simclock, kind, user):
    guest = {"kind": kind, "run": [compile_c(simclock, CPP_SDK), report(False)], "user": user, "expect": "running"}
    assert "'sound' was false" in finding(simclock, beside_a_sound_client(guest, KILL))


def test_the_reports_of_two_processes_are_not_spliced(simclock, kind):
    half = len(report(True)) // 2
    both = f"printf '{report(True)[:half]}'; sleep 1; echo '{report(True)[half:]}'"
    simclock.run(beside_a_sound_client(shell(f"exec >>{OUTPUT}; ({both}) & ({both}); wait", kind=kind)))


def test_a_studys_run_that_reports_nothing_fails(simclock):
    scenario = beside_a_sound_client(shell(f"test {{{{seed}}}} = 2 || {says(report(True))}"))
    del scenario["guests"]["other"]
    study = simclock.run(scenario | {"checks": {"safe": {"antithesis": "db"}}}, seeds="1..2", status=1)
    assert [(row["seed"], row["verdict"]) for row in rows_of(study)] == [("2", "failed"), ("1", "passed")]


# The script, and the outcome if it is a server's, and if it is a client's that the kill cuts short.
@pytest.mark.parametrize(
    "script, words, of_a_server, of_a_client",
    [
        (says(report(False), ""), "was false", "failed", "failed"),
        (says(report(True), "") + ";" + says(report(False), ""), "was false", "failed", "failed"),
        (says(report(False)[:40], ""), "cannot be read", "failed", "inconclusive"),
        (says(report(True), "\\0") + ";" + says(report(False)), "cannot be read", "failed", "inconclusive"),
        (says("[" + report(False) + "]"), "cannot be read", "failed", "inconclusive"),
        (says(report(True)) + ";" + says(report(False, family="sometimes")), "never true", "failed", "inconclusive"),
        (says(report(True)) + "; sleep 2;" + says(report(False)), "no assertion was broken", "passed", "inconclusive"),
    ],
    ids=["no newline", "two", "half", "zero", "list", "namesake", "too late"],
)
def test_every_byte_of_a_report_counts(simclock, script, words, of_a_server, of_a_client):
    found = finding(simclock, beside_a_sound_client(shell(script + "; sleep 9", expect="running"), KILL))
    assert found.startswith(of_a_server) and words in found
    assert finding(simclock, beside_a_sound_client(shell(script + "; sleep 9"), KILL)).startswith(of_a_client)


# It chooses its outlet as the SDKs do.
SDK = """
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(int count, char** words) {
  const char *library = "/usr/lib/libvoidstar.so", *file = getenv("ANTITHESIS_SDK_LOCAL_OUTPUT");
  if (access(library, F_OK) == 0) {
    void* handle = dlopen(library, RTLD_NOW);
    ((void (*)(unsigned*))dlsym(handle, "__sanitizer_cov_trace_pc_guard_internal"))(0);
    ((void (*)(const char*, size_t))dlsym(handle, "fuzz_json_data"))(words[1], strlen(words[1]));
    ((void (*)(void))dlsym(handle, "fuzz_flush"))();
  } else if (file) {
    fprintf(fopen(file, "a"), "%s\\n", words[1]);
  }
}
"""
STUB = "void fuzz_json_data(const char* text, unsigned long size) {} void fuzz_flush(void) {}"
# What comes before the SDK's command, and its guest's keys.
SURROUNDINGS = {
    "a stub of the library": ("", {"mounts": {"/usr/lib/libvoidstar.so": "stub.so"}}),
    "an empty environment": ("env -i", {}),
    "a script's own variable": ("ANTITHESIS_SDK_LOCAL_OUTPUT=/dev/null", {}),
    "the scenario's own variable": ("", {"env": {"ANTITHESIS_SDK_LOCAL_OUTPUT": "reports"}}),
}


@pytest.mark.parametrize("holds", [True, False])
@pytest.mark.parametrize("surroundings", SURROUNDINGS)
def test_an_sdk_is_heard_whatever_the_image_or_environment_holds(simclock, kind, surroundings, holds):
    subprocess.run(["cc", "-shared", "-xc", "-", "-o", "stub.so"], input=STUB, text=True, check=True)
    prefix, keys = SURROUNDINGS[surroundings]
    sdk = compile_c(simclock, SDK)
    guests = {"db": shell(f"{prefix} {sdk} '{report(holds)}'", kind=kind, files=[sdk], **keys)}
    found = finding(simclock, checked(guests, check={"antithesis": "db"}))
    assert found.startswith("passed" if holds else "failed") and ("was false" in found) != holds


@pytest.mark.parametrize("folder", [None, "/home/guest", "/var/antithesis"])
def test_a_script_may_append_its_reports_to_sdk_jsonl(simclock, kind, folder):
    script = f"echo '{report(False)}' >>$ANTITHESIS_OUTPUT_DIR/sdk.jsonl; true"
    guest = shell(script, kind=kind, env={"ANTITHESIS_OUTPUT_DIR": folder} if folder else {})
    assert "was false" in finding(simclock, beside_a_sound_client(guest))


@pytest.mark.parametrize("holds", [True, False])
def test_a_report_is_heard_through_links_to_sdk_jsonl(simclock, kind, holds):
    script = f"ln -s /tmp/sdk.jsonl first; ln -s first second; echo '{report(holds)}' >>second"
    found = finding(simclock, beside_a_sound_client(shell(script, kind=kind)))
    assert found.startswith("passed" if holds else "failed") and ("was false" in found) != holds


@pytest.mark.parametrize("naming", ["mv", "ln", "ln -s"])
def test_no_check_passes_once_another_file_is_named_sdk_jsonl(simclock, kind, naming):
    script = f"cd /tmp; echo '{report(False)}' >reports; {naming} reports sdk.jsonl"
    found = finding(simclock, beside_a_sound_client(shell(script, kind=kind)))
    assert found.startswith("failed") and "moved or linked to the name sdk.jsonl" in found


def test_no_check_passes_once_sdk_jsonl_has_a_second_name(simclock, kind):
    script = f"cd /tmp; touch sdk.jsonl; ln sdk.jsonl other; echo '{report(False)}' >>other"
    found = finding(simclock, beside_a_sound_client(shell(script, kind=kind)))
    assert found.startswith("failed") and "hard link" in found


def test_reports_are_heard_that_mv_copies_from_memory(simclock, kind):
    script = f"echo '{report(True)}' >/dev/shm/reports; mv /dev/shm/reports /tmp/sdk.jsonl"
    assert finding(simclock, beside_a_sound_client(shell(script, kind=kind))).startswith("passed")


# It finds its outlet as the SDKs do. Those for Go and C++ ask after the library, and those for Python and Rust load it.
SEEKER = """
import ctypes, os, sys
def loads(library):
    try:
        return ctypes.CDLL(library)
    except OSError:
        return None
{}
if not {}("/usr/lib/libvoidstar.so") and (path := os.getenv("ANTITHESIS_SDK_LOCAL_OUTPUT")):
    open(path, "a").write(sys.argv[1])
"""


@pytest.mark.parametrize(
    "deed, outcome",
    [
        ("", "failed"),
        ("sys.argv[1] = ''", "passed"),
        ("os.environ.clear()", "inconclusive: a program on db looked for libvoidstar.so"),
        (
            "os.environ['ANTITHESIS_SDK_LOCAL_OUTPUT'] = 'own'",
            "inconclusive: a program on db looked for libvoidstar.so",
        ),
    ],
    ids=["kept", "nothing to say", "dropped", "changed"],
)
@pytest.mark.parametrize("look", ["os.path.exists", "loads"])
def test_an_sdk_that_finds_no_outlet_is_not_heard(simclock, kind, look, deed, outcome):
    program = ["/usr/bin/python3", "-BS", "-c", SEEKER.format(deed, look), assertion("Always", "a", False) + "\n"]
    assert finding(simclock, beside_a_sound_client({"run": program, "kind": kind})).startswith(outcome)


def test_an_earlier_life_does_not_vouch_for_an_sdk(simclock, kind):
    deed = "os.environ.clear() if os.path.exists('ran') else (os.mknod('ran'), os.sync())"
    script = SEEKER.format(deed, "os.path.exists") + "import time; time.sleep(99)"
    server = {"run": ["/usr/bin/python3", "-BS", "-c", script, ""], "kind": kind, "expect": "running"}
    scenario = beside_a_sound_client(server, {"at": "2s", "kill": "db", "for": "1s"})
    assert finding(simclock, scenario).startswith("inconclusive: a program on db looked for libvoidstar.so at 3")
