"""All the runs in a study's table have one build of each image."""

import shutil

from support.images import busybox_layer, convert, file, make_layout
from support.projects import project, service


def test_a_rebuilt_image_is_known_under_any_file_name(simclock):
    scenario = simclock.scenario_file(project({"s": service("cat /word", image="app")}))
    old, new = (
        convert(simclock, make_layout(simclock, busybox_layer(), [file("word", word)]), "docker-archive")
        for word in "ab"
    )

    def study(archive, name, seeds, status):
        shutil.rmtree(simclock.folder / "images", ignore_errors=True)
        (simclock.folder / "images").mkdir()
        shutil.copy(archive, simclock.folder / "images" / name)
        return simclock("run", scenario, images="images", seeds=seeds, out="study", cores=1, status=status).stderr

    study(old, "v1.tar", "1..2", 0)
    study(old, "renamed.tar", "3..4", 0)
    assert "the image app is not what it was" in study(new, "v2.tar", "5..6", 2)
