import textwrap

from support.images import busybox_layer, convert, make_layout

HEAD = "services: {a: {image: 'lab/a:1', command: sleep 9}}\nx-simclock:\n  duration: 2s\n"


def test_the_printed_events_mean_the_same_in_the_compose_file(simclock):
    (simclock.folder / "images").mkdir()
    archive = convert(simclock, make_layout(simclock, busybox_layer()), "docker-archive", name="lab/a:1")
    archive.rename(simclock.folder / "images/a.tar")
    run = simclock.run(HEAD + "  events: [{at: 0.5s..1s, exec: a, command: [sh, -c, 'echo $$PWD']}]", images="images")
    again = simclock.run(HEAD + textwrap.indent(simclock("events", run.dir).stdout, "  "), images="images")
    assert again.stdout("a") == "/\n"
    assert again.digest == run.digest == simclock.run(run.dir / "records/scenario.yaml").digest
