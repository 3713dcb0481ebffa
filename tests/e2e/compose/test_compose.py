"""Compose files, run with images that are made from busybox."""

import csv
import json
import signal

import pytest

from support.harness import wait_for
from support.images import busybox_layer, convert, file, folder, make_layout

SHOP = """
name: shop
x-app: &app {image: "lab/shop:${TAG:?}", init: true}
services:
  setup: {<<: *app, command: sleep 1}
  web:
    <<: *app
    user: app
    restart: always
    deploy: {replicas: 2}
    depends_on: {setup: {condition: service_completed_successfully}}
    volumes: [./pages:/www:ro]
    healthcheck: {test: wget -qO- localhost:8080, interval: 500ms, retries: 3}
  customer:
    <<: *app
    hostname: till
    extra_hosts: [bank=192.168.7.7]
    networks: {default: {ipv4_address: 172.30.0.50}}
    depends_on: {web: {condition: service_healthy}}
    environment: {VISITS: "${VISITS:-20}"}
    secrets: [pin]
    configs: [{source: motto, target: /etc/motto}]
    volumes: [bags:/bags]
    command:
      - sh
      - -c
      - |
        hostname; hostname -i; cat /run/secrets/pin /etc/motto; grep bank /etc/hosts | cut -c1-11
        for visit in $$(seq $$VISITS); do wget -qO- shop-web-2:8080 >>/bags/bag || echo closed; sleep 0.2; done
        echo visits $$VISITS
    x-simclock: {expect: 0}
networks: {default: {ipam: {config: [{subnet: 172.30.0.0/24}]}}}
volumes: {bags: }
secrets: {pin: {file: pin.txt}}
configs: {motto: {content: "{{buy}} ${TAG}\\n"}}
x-simclock:
  duration: 60s
  events: [{when: {started: customer}, delay: 1s, crash: web1}]
  metrics: {visits: {from: customer, match: "visits ([0-9]+)"}}
"""


@pytest.fixture
def shop(simclock):
    more = [folder("bags"), file("bags/bag", "empty\n")]
    layout = make_layout(simclock, busybox_layer(), more, cmd=["sh", "-c", "date +%s; exec httpd -f -p 8080 -h /www"])
    for name in "images", "pages":
        (simclock.folder / name).mkdir()
    convert(simclock, layout, "docker-archive", name="lab/shop:7").rename(simclock.folder / "images/saved.tar")
    for name, text in {
        ".env": "TAG=7\n",
        "pin.txt": "1234\n",
        "pages/index.html": "apple\n",
        "c.yaml": SHOP,
    }.items():
        (simclock.folder / name).write_text(text)
    return simclock.folder / "c.yaml"


def test_a_project_runs_alike_on_any_hosts_and_through_a_crash(simclock, shop):
    run = simclock.run(shop, images="images")
    said = run.stdout("customer").splitlines()
    assert said[:5] == ["till", "172.30.0.50", "1234", "{{buy}} 7", "192.168.7.7"]
    bag = (run.files("customer") / "simclock-volume.bags/bag").read_text().split()
    assert bag == ["empty"] + ["apple"] * (20 - said.count("closed")) and said.count("closed") <= 1
    first, second = (int(line) % 100 for line in run.stdout("web1").split())
    assert (first, second, run.stdout("web0").count("\n")) == (1, 2, 1)
    assert run.summary["virtual_seconds"] < 7 and run.warnings == []
    assert simclock.run(shop, images="images", hosts=3).digest == run.digest
    simclock.check_crash_changes_nothing(shop, run, images="images")


def test_a_run_is_resumed(simclock, shop):
    plain = simclock.run(shop, images="images")
    with simclock.held_at(3):
        run = simclock.start(shop, images="images", hosts=2, checkpoint_every="50ms")
        wait_for(lambda: any(line["checkpoint_ns"] >= 2e9 for line in run.progress), "a checkpoint")
        run.process.send_signal(signal.SIGKILL)
        run.wait(status=None)
    assert simclock.start_resume(run.dir).wait().digest == plain.digest


def test_a_study_varies_variables_and_notices_when_the_shell_changes_one(simclock, shop, monkeypatch):
    study = ["run", shop, "--images", "images", "--out", "study", "--cores", "2"]
    simclock(*study, "--vary", "env.VISITS=1,2")
    with (simclock.folder / "study/runs.csv").open() as table:
        assert [(row["env.VISITS"], row["visits"]) for row in csv.DictReader(table)] == [("1", "1"), ("2", "2")]
    monkeypatch.setenv("COMPOSE_PROJECT_NAME", "mall")
    assert "COMPOSE_PROJECT_NAME" in simclock(*study, "--vary", "env.VISITS=3,4", status=2).stderr


def test_a_service_that_stays_unhealthy_fails_the_run(simclock, shop):
    run = simclock.run(shop, images="images", set="services.web.healthcheck.test=false", status=1)
    assert "web" in run.summary["reason"] and run.stdout("customer") == ""


def test_a_service_that_fails_is_named_although_nothing_expects_it_to_succeed(simclock, shop):
    services = {
        name: {"image": "lab/shop:7", "command": ["sh", "-c", command]}
        for name, command in {"good": "true", "bad": "exit 4", "crashed": "sleep 9"}.items()
    }
    own = {"duration": "2s", "events": [{"at": "1s", "crash": "crashed"}]}
    run = simclock.run({"services": services, "x-simclock": own}, images="images")
    assert run.warnings == ["bad: sh exited with status 4"]


def test_a_vm_warns_of_a_failure_too(simclock, vm_kernel):
    run = simclock.run("{duration: 2s, guests: {bad: {kind: vm, run: 'false', expect: warn}}}")
    assert run.warnings == ["bad: false exited with status 1"]


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_mounts_that_begin_empty_hide_the_images_files(simclock, shop, vm_kernel, kind):
    mounts = ["./absent:/bags", "/dev/null:/etc/group"]
    command = ["sh", "-c", "ls /bags; cat /etc/group; echo pear >/bags/new"]
    own = {"kind": kind, "expect": 0}
    service = {"image": "lab/shop:7", "command": command, "volumes": mounts, "x-simclock": own}
    run = simclock.run({"services": {"s": service}}, images="images", duration="5s")
    assert run.stdout("s") == "" and (run.files("s") / "simclock-volume.absent/new").read_text() == "pear\n"
    assert not (simclock.folder / "absent").exists() and "empty folder" in run.warnings[0]


def test_an_old_archive_beside_a_new_one_is_refused_but_a_copy_is_not(simclock, shop):
    images = simclock.folder / "images"
    (images / "copy.tar").write_bytes((images / "saved.tar").read_bytes())
    simclock("check", shop, "--images", images)
    old = make_layout(simclock, busybox_layer(), cmd=["true"])
    convert(simclock, old, "docker-archive", name="lab/shop:7").rename(images / "copy.tar")
    said = simclock("check", shop, "--images", images, status=2).stderr
    assert "copy.tar and " in said and "saved.tar hold different images called 'lab/shop:7'" in said


def test_an_images_digest_chooses_it_and_another_image_of_its_name_is_refused(simclock, shop):
    def project(image):
        return {"services": {"s": {"image": image}}, "x-simclock": {"duration": "1s"}}

    layout = simclock.folder / "images/db"
    for tag in "12":
        make_layout(simclock, busybox_layer(), tag=tag, into=layout, cmd=["echo", tag])
    first, second = (each["digest"] for each in json.loads((layout / "index.json").read_text())["manifests"])
    for image, said in {f"db@{second}": "2\n", f"db:2@{first}": "1\n"}.items():
        run = simclock.run(project(image), images="images")
        assert (run.stdout("s"), run.warnings) == (said, [])
    unknown = "sha256:" + "0" * 64
    refused = simclock("check", simclock.scenario_file(project(f"db:2@{unknown}")), images="images", status=2)
    assert f"has the digest {second}, not {unknown}" in refused.stderr
    doubted = simclock("check", simclock.scenario_file(project(f"lab/shop:7@{unknown}")), images="images")
    assert "saved.tar does not show this digest" in doubted.stderr


def test_sharing_is_seen_through_a_link_and_through_a_files_folder(simclock, shop):
    def check(mount, **expected):
        writer = "services.customer.volumes=[./pages:/out]"
        flags = ["--set", writer, "--set", f"services.web.volumes=['{mount}']"]
        return simclock("check", shop, "--images", simclock.folder / "images", *flags, **expected).stderr

    (simclock.folder / "current").symlink_to("pages")
    assert "customer and web share the folder" in check("./current:/www:ro", status=2)
    assert "customer and web each have their own copy of index.html" in check("./pages/index.html:/www/index.html:ro")


def test_a_failed_project_shrinks_to_a_scenario_of_its_own(simclock, shop):
    checks = "checks={enough: {metric: visits, at_least: 3}}"
    run = simclock.run(shop, images="images", set=["env.VISITS=2", checks], status=1)
    assert simclock.run(run.dir / "records/scenario.yaml", status=1).digest == run.digest
    assert simclock("shrink", run.dir, out="smallest.yaml").stdout.startswith("events: []")
    assert simclock.run(simclock.folder / "smallest.yaml", status=1).summary["status"] == "completed"
