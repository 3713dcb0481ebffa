"""All runs in a study's table are of one experiment, and the table says where one of them differs."""

import json
import shutil
import struct
import subprocess
from pathlib import Path

import pytest

from checker.evidence import read_progress
from support.disk_faults import DiskFault
from support.harness import PATIENCE, SIMCLOCK, Run, wait_for
from support.tables import rows_of

SCENARIO = """
    duration: 10s
    vars: {data: one}
    network: {fabrics: {isp: {file: net.gml}}}
    guests:
      a: {at: isp.0, files: {conf: conf, link: link, data: "{{data}}"}, run: [sh, -c, "cat conf/* link data; sleep {{seed}}"]}
      b: {at: isp.1, run: ./tool}
"""
GRAPH = 'graph [ node [ id 0 ] node [ id 1 ] edge [ source 0 target 1 latency "5ms" ] ]\n'


def lay_out(folder):
    (folder / "conf").mkdir()
    for name in "conf/a", "conf/b", "one", "two":
        (folder / name).write_text(name)
    (folder / "net.gml").write_text(GRAPH)
    (folder / "link").symlink_to("one")
    shutil.copy("/bin/true", folder / "tool")


def swap(folder):
    (folder / "conf/a").write_text("conf/b")
    (folder / "conf/b").write_text("conf/a")


def point_elsewhere(folder):
    (folder / "link").unlink()
    (folder / "link").symlink_to("two")


EDITS = {
    "net.gml": lambda folder: (folder / "net.gml").write_text(GRAPH.replace("5ms", "6ms")),
    "conf": lambda folder: (folder / "conf/c").write_text("more"),
    "conf/a": swap,
    "conf/b": lambda folder: (folder / "conf/b").chmod(0o600),
    "link": point_elsewhere,
    "tool": lambda folder: shutil.copy("/bin/echo", folder / "tool"),
}


@pytest.mark.parametrize("name", EDITS)
def test_no_run_joins_a_study_once_an_input_has_changed(simclock, name):
    lay_out(simclock.folder)
    changed = simclock.folder / name
    with simclock.held_at(1.5):  # The first run ends before that.
        study = simclock.start(SCENARIO, seeds="1..4", cores=4096)
        wait_for((study.dir / "seed-2/progress.jsonl").exists, "the second run")
        EDITS[name](simclock.folder)
    assert f"{changed} has changed" in study.wait(status=1).said
    assert f"{changed} has changed" in simclock("resume", study.dir, status=2).stderr
    assert f"{changed} differs" in simclock.run(SCENARIO, seeds="5", out=study.dir, status=2).said
    assert [row["seed"] for row in rows_of(study)] == ["1", "2"]


def test_no_run_joins_a_study_once_a_program_of_its_host_has_changed(simclock):
    scenario = "{duration: 1s, guests: {g: {run: /bin/true}}}"
    study = simclock.run(scenario, seeds="1")
    replaced = [
        "unshare",
        "--user",
        "--map-root-user",
        "--mount",
        "sh",
        "-c",
        'mount --bind /bin/echo /bin/true && exec "$@"',
        "-",
    ]
    more = ["run", simclock.scenario_file(scenario), "--seeds=2", "--out", study.dir]
    assert simclock.spawn(more, replaced).wait() == 2
    assert simclock.spawn(more).wait() == 0


# What guests ask of a host's folder, how it is changed, and how it is put back.
HOST_EDITS = {
    "contents": ("cat data", "echo wrong >data", "echo sound >data"),
    "presence": ("test -e more; echo $?", "touch more", "rm more"),
    "listing": ("echo *", "touch more", "rm more"),
    "link": ("readlink link", "ln -sf else link", "ln -sf data link"),
}


@pytest.mark.parametrize("edit, hosts", [*((edit, 1) for edit in HOST_EDITS), ("contents", 2)])
def test_no_run_completes_on_another_version_of_a_hosts_file(simclock, shared, edit, hosts):
    script, change, undo = HOST_EDITS[edit]
    (shared / "link").symlink_to("data")
    scenario = {"duration": "9s", "guests": {"g": {"run": ["sh", "-c", f"sleep 2; cd {shared}; {script}"]}}}
    study = simclock.run(scenario, seeds="1", hosts=hosts)
    subprocess.run(change, shell=True, cwd=shared, check=True)
    more = simclock.run(scenario, seeds="2..3", hosts=hosts, cores=4096, out=study.dir, status=1)
    assert f"since {shared}" in more.said and "not as the study's other runs found it" in more.said
    simclock("resume", study.dir / "seed-2", status=1)
    simclock("resume", study.dir, status=1)
    assert [(row["seed"], row["status"]) for row in rows_of(study)] == [("2", "failed"), ("1", "completed")]
    subprocess.run(undo, shell=True, cwd=shared, check=True)
    simclock("resume", study.dir)
    assert len({(study.dir / f"seed-{seed}/guests/g/stdout").read_text() for seed in (1, 2, 3)}) == 1


@pytest.mark.parametrize("lists_first", [True, False])
@pytest.mark.parametrize(
    "name, change",
    [("more", "touch more"), ("data", "rm data"), ("data", "rm data; mkdir data"), ("more", None), ("data", None)],
)
def test_one_runs_listing_is_held_against_anothers_look_up(simclock, shared, lists_first, name, change):
    script = f"cd {shared}; if [ {{{{seed}}}} = {2 - lists_first} ]; then echo *; else test -e {name}; echo $?; fi"
    scenario = {"duration": "1s", "guests": {"g": {"run": ["sh", "-c", script]}}}
    study = simclock.run(scenario, seeds="1")
    subprocess.run(change or "true", shell=True, cwd=shared, check=True)
    simclock.run(scenario, seeds="2", out=study.dir, status=1 if change else 0)
    assert (f"{shared / name} is not as" in (study.dir / "seed-2.log").read_text()) == bool(change)


@pytest.mark.parametrize("variable, word", [("PATH", "my-tool"), ("HOME", "~/my-tool")])
def test_no_run_joins_a_study_in_which_a_name_meant_another_file(simclock, shared, variable, word):
    for version in "true", "echo":
        (shared / version).mkdir()
        shutil.copy(f"/bin/{version}", shared / version / "my-tool")
    scenario = simclock.scenario_file({"duration": "1s", "guests": {"g": {"run": [word]}}})
    out = simclock.fresh_path("study")

    def command(version, *words):
        return Run(simclock, out, words, ["env", f"{variable}={shared / version}"])

    command("true", "run", scenario, "--seeds=1,2", "--cores=1", "--out", out).wait()
    more = ["run", scenario, "--seeds=3", "--cores=1", "--out", out]
    assert f"'{word}' names another file" in command("echo", *more).wait(status=2).said
    shutil.rmtree(out / "seed-2")
    assert f"'{word}' names another file" in command("echo", "resume", out).wait(status=1).said
    command("true", "resume", out).wait()


def test_a_study_is_refused_the_folder_that_it_sends(simclock):
    folder = simclock.fresh_path("app")
    folder.mkdir()
    (folder / "s.yaml").write_text("{duration: 1s, guests: {g: {files: {app: .}, run: ls app}}}")
    assert "choose another --out" in simclock.run(folder / "s.yaml", seeds="1..2", out=folder, status=2).said
    assert [path.name for path in folder.iterdir()] == ["s.yaml"]


def test_a_value_that_names_another_file_joins_a_study(simclock):
    lay_out(simclock.folder)
    study = simclock.run(SCENARIO, vary="vars.data=one")
    simclock.run(SCENARIO, vary="vars.data=two", out=study.dir)
    assert [row["status"] for row in rows_of(study)] == ["completed"] * 2


def test_a_study_is_not_sent_to_its_own_runs(simclock):
    folder = simclock.fresh_path("app")
    folder.mkdir()
    (folder / "s.yaml").write_text("{duration: 1s, guests: {g: {files: {app: .}, run: ls app}}}")
    study = simclock.run(folder / "s.yaml", seeds="1..3", cores=4096, out=folder / "study")
    assert {path.read_text() for path in study.dir.glob("*/guests/g/stdout")} == {"s.yaml\n"}


def test_a_combination_that_is_no_scenario_stops_no_other(simclock):
    scenario = """
        duration: 2s
        vars: {size: 3, victim: 0}
        guests: {db: {count: "{{size}}", run: sleep 1}}
        events: [{at: 500ms, kill: "db{{victim}}"}]
    """
    study = simclock.run(scenario, vary=["vars.size=3,2,4", "vars.victim=0,2"], cores=4096, status=1)
    assert "vars.size=2 vars.victim=2 was refused" in study.said
    assert [row["status"] for row in rows_of(study)] == ["failed", *["completed"] * 5]
    assert (rows_of(study)[0]["vars.size"], rows_of(study)[0]["vars.victim"]) == ("2", "2")


def test_a_study_tells_of_runs_whose_event_did_not_happen(simclock):
    scenario = """
        duration: 10s
        vars: {when: 1s}
        guests:
          db: {run: [sh, -c, "sleep 2; echo leading; sleep 99"], expect: running}
          client: {run: sleep 5}
        events: [{at: "{{when}}", kill: {last_printed: leading, among: db}}]
    """
    study = simclock.run(scenario, vary="vars.when=1s,3s,8s")
    assert [(row["status"], row["missed_events"]) for row in rows_of(study)] == [("completed", n) for n in "101"]
    assert list(rows_of(study)[0])[-1] == "folder"
    assert "in 2 runs, an event was missed" in study.said
    assert "before the event at 8 s" in (study.dir / "when-8s/summary.json").read_text()


def test_a_scenario_that_is_called_study_json_makes_no_study_of_its_folder(simclock):
    scenario = simclock.folder / "study.json"
    scenario.write_text('{"duration": "1s", "guests": {"g": {"run": "true"}}}')
    assert simclock.run(scenario).summary["status"] == "completed"


def shadow_study(simclock, folder, script, seeds, *flags, cwd=None):
    """Runs a configuration that lies in `folder`."""
    process = {"path": "/bin/sh", "args": ["-c", script]}
    network = {"graph": {"type": "1_gbit_switch"}}
    hosts = {"h": {"network_node_id": 0, "processes": [process]}}
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "s.yaml").write_text(json.dumps({"general": {"stop_time": "1s"}, "network": network, "hosts": hosts}))
    command = [SIMCLOCK, "run", folder / "s.yaml", "--seeds", seeds, "--cores", "1", *flags]
    command += ["--out", simclock.folder / "study"]
    return subprocess.run(command, cwd=cwd or folder, capture_output=True, text=True, timeout=PATIENCE)


def put(file, text):
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_text(text)


@pytest.mark.parametrize("later, status", [("one", 0), ("two", 2)])
@pytest.mark.parametrize("template", ["tpl", "./tpl/"])
def test_a_template_that_is_found_from_another_folder_must_hold_the_same(simclock, template, later, status):
    for place, text, seeds, expected in ("a", "one", "1", 0), ("b", later, "2", status):
        put(simclock.folder / place / "tpl/hosts/h/f", text)
        flag = f"--template-directory={template}"
        done = shadow_study(simclock, simclock.folder, "cat f", seeds, flag, cwd=simclock.folder / place)
        assert done.returncode == expected, done.stderr
    assert (simclock.folder / "study/seed-2").exists() == (status == 0)


@pytest.mark.parametrize("changed, status", [(None, 0), ("app.conf", 2), ("beside", 2)])
def test_what_a_copy_of_a_shadow_configuration_names_must_hold_the_same(simclock, changed, status):
    for place, seeds, expected in ("a", "1", 0), ("b", "2", status):
        for name in "app.conf", "beside":
            put(simclock.folder / place / "conf" / name, "two" if (place, name) == ("b", changed) else "one")
        done = shadow_study(simclock, simclock.folder / place / "own", "cat ../../../../conf/app.conf", seeds)
        assert done.returncode == expected, done.stderr


def test_a_file_that_a_shadow_configuration_names_may_not_appear_in_mid_study(simclock):
    file = simclock.folder / "conf/app.conf"
    script = "cat ../../../conf/app.conf || echo defaults"
    assert shadow_study(simclock, simclock.folder, script, "1").returncode == 0
    put(file, "tuned")
    done = shadow_study(simclock, simclock.folder, script, "2")
    assert done.returncode == 2 and str(file) in done.stderr
    assert str(file) in simclock("resume", simclock.folder / "study", status=2).stderr
    file.unlink()
    assert shadow_study(simclock, simclock.folder, script, "2").returncode == 0


@pytest.mark.parametrize("first, later", [("s.yaml", "./s.yaml"), ("./s.yaml", "s.yaml")])
def test_another_spelling_of_the_scenario_hides_no_change(simclock, first, later):
    data = simclock.folder / "data"
    data.write_text("one")
    put(
        simclock.folder / "s.yaml",
        json.dumps({"duration": "1s", "guests": {"g": {"run": "true", "files": [str(data)]}}}),
    )
    simclock("run", first, seeds="1", cores=1, out="study")
    simclock("run", later, seeds="2", cores=1, out="study")
    simclock("run", first, seeds="1", cores=1, out="other")
    data.write_text("two")
    assert f"{data} differs" in simclock("run", later, seeds="3", cores=1, out="other", status=2).stderr


def loader_cache(names):
    """In glibc's format, with these paths by name. The loader finds the rest in its usual folders."""
    strings, entries, start = b"", b"", 48 + 24 * len(names)
    for name, path in sorted(names.items(), reverse=True):
        entries += struct.pack("<iIIIQ", 0x303, start + len(strings), start + len(strings) + len(name) + 1, 0, 0)
        strings += f"{name}\0{path}\0".encode()
    return b"glibc-ld.so.cache1.1" + struct.pack("<IIB19x", len(names), len(strings), 2) + entries + strings


@pytest.mark.parametrize("later, status", [("old", 0), ("new", 2), (None, 1)])
def test_no_run_joins_a_study_in_which_a_librarys_name_meant_another_file(simclock, shared, later, status):
    """Only a shell's child uses it, so nothing but the guest's own look-ups shows that it does."""
    for version in "old", "new":
        (shared / version).mkdir()
        gcc = ["gcc", "-xc", "-", "-shared", "-fPIC", "-o", shared / version / "libword.so.1"]
        subprocess.run(gcc, input=f'const char word[] = "{version}";', text=True, check=True)
    guest = {"run": ["sh", "-c", "LD_PRELOAD=libword.so.1 /bin/true"]}
    scenario = simclock.scenario_file({"duration": "1s", "guests": {"g": guest}})
    out, cache = simclock.fresh_path("study"), simclock.fresh_path("cache")
    mounted = ["unshare", "--user", "--map-root-user", "--mount", "sh", "-c"]
    mounted += [f'mount --bind {cache} /etc/ld.so.cache && exec "$@"', "-"]

    def add(seed, version):
        cache.write_bytes(
            loader_cache({"libword.so.1": shared / version / "libword.so.1"} if version else {}) + bytes(seed)
        )
        return Run(simclock, out, ["run", scenario, f"--seeds={seed}", "--cores=1", "--out", out], mounted)

    add(1, "old").wait()
    assert (out / "seed-1/guests/g/stderr").read_text() == ""
    said = add(2, later).wait(status).said + "".join(log.read_text() for log in out.glob("*.log"))
    assert ("libword.so.1" in said) == (status != 0)


def reads_late(shared):
    return {
        "duration": "9s",
        "guests": {"g": {"run": ["sh", "-c", f"sleep 2; read -r word <{shared}/data; echo $word"]}},
    }


def test_a_run_that_loses_the_race_for_a_files_version_commits_nothing_of_its_own(simclock, shared):
    """The other run's entry comes after this one's check, and before its own entry."""
    winner = simclock.run(reads_late(shared), seeds="1", hosts=2)
    (shared / "data").write_text("wrong\n")
    out, fault = simclock.fresh_path("study"), DiskFault(simclock)
    words = ["run", simclock.scenario_file(reads_late(shared)), "--seeds=1", "--cores=1", "--hosts=2", "--out", out]
    with simclock.held_at(1):
        study = Run(simclock, out, words, fault.wrapper)
        progress = out / "seed-1/progress.jsonl"
        wait_for(lambda: progress.exists() and '"saved_until_ns":1000000000' in progress.read_text(), "the gate")
        fault.begin("open", out)  # As taking a turn does first.
    wait_for(lambda: fault.has_struck, "its turn to enter")
    shutil.copy(winner.dir / "inputs.json", out)
    fault.end()
    study.wait(1)
    (shared / "data").write_text("sound\n")
    simclock("resume", out)
    assert (out / "seed-1/guests/g/stdout").read_text() == "sound\n"


def test_collect_puts_no_run_of_another_version_in_a_studys_table(simclock, shared):
    """As 0.4.0 could leave one on the hosts."""
    study = simclock.run(reads_late(shared), seeds="1")
    (shared / "data").write_text("wrong\n")
    other = simclock.run(reads_late(shared), seeds="1")
    shutil.copy(study.dir / "inputs.json", other.dir)
    assert f"{shared}/data is not as" in simclock("collect", other.dir / "seed-1", status=1).stderr


def test_a_finished_run_is_collected_although_its_studys_inputs_are_damaged(simclock):
    study = simclock.run({"duration": "1s", "guests": {"g": {"run": "echo kept"}}}, seeds="1")
    (study.dir / "inputs.json").write_text("{")
    shutil.rmtree(study.dir / "seed-1/guests")
    simclock("collect", study.dir / "seed-1")
    assert (study.dir / "seed-1/guests/g/stdout").read_text() == "kept\n"


def test_a_run_reports_progress_while_it_waits_for_its_turn_in_a_study(simclock, shared):
    fault = DiskFault(simclock)
    out = simclock.fresh_path("study")
    words = ["run", simclock.scenario_file(reads_late(shared)), "--seeds=1", "--cores=1", "--hosts=2", "--out", out]
    with simclock.held_at(1):
        study = Run(simclock, out, words, fault.wrapper)
        wait_for(lambda: any(line["saved_until_ns"] == 1e9 for line in read_progress(out / "seed-1")), "the gate")
        fault.begin("open", out)  # As taking a turn does first.
    wait_for(lambda: fault.has_struck, "its turn to enter")
    lines = len(read_progress(out / "seed-1"))
    wait_for(lambda: len(read_progress(out / "seed-1")) > lines + 2, "more progress", patience=60)
    fault.end()
    study.wait()


@pytest.mark.parametrize("padding, status", [(b"", 0), (b"another build", 2)])
def test_no_run_joins_a_study_with_another_vm_kernel(simclock, vm_kernel, padding, status):
    kernel = Path(simclock("build-vm-kernel").stdout.strip())
    (simclock.folder / "cache/simclock").mkdir(parents=True)
    with open(shutil.copy(kernel, simclock.folder / "cache/simclock"), "ab") as copy:
        copy.write(padding)
    scenario = simclock.scenario_file({"duration": "5s", "guests": {"g": {"kind": "vm", "run": "true"}}})
    out = simclock.run(scenario, seeds="1").dir
    words = ["run", scenario, "--seeds=2", "--cores=1", "--out", out]
    added = Run(simclock, out, words, ["env", f"XDG_CACHE_HOME={simclock.folder}/cache"]).wait(status)
    assert ("'vm-kernel' names another file" in added.said) == (status == 2)


def test_a_shadow_study_may_name_the_data_folder_that_it_is_written_to(simclock):
    process = {"path": "/bin/echo", "args": "../../../shadow.data"}
    hosts = {"h": {"network_node_id": 0, "processes": [process]}}
    scenario = {"general": {"stop_time": "1s"}, "network": {"graph": {"type": "1_gbit_switch"}}, "hosts": hosts}
    elsewhere = simclock.run(scenario, seeds="1,2")
    file = simclock.scenario_file(scenario)
    # One after the other, since runs that start together may both see the folder as it is at first.
    for seed in "1", "2":
        study = simclock.run(file, seeds=seed, out=simclock.folder / "shadow.data")
    assert [row["digest"] for row in rows_of(study)] == [row["digest"] for row in rows_of(elsewhere)]


def test_a_shadow_study_is_not_written_to_a_folder_of_its_inputs(simclock):
    process = {"path": "/bin/ls", "args": "../../../inputs"}
    hosts = {"h": {"network_node_id": 0, "processes": [process]}}
    scenario = {"general": {"stop_time": "1s"}, "network": {"graph": {"type": "1_gbit_switch"}}, "hosts": hosts}
    out = simclock.folder / "inputs"
    out.mkdir()
    (out / "data").touch()
    assert "which the study would change" in simclock.run(scenario, seeds="1,2", out=out, status=2).said
