"""What a service mounts twice is one thing, but two mounts."""

import pytest

from support.projects import add_files, add_image, both_kinds, project, service, words_of

pytestmark = pytest.mark.usefixtures("vm_kernel")


def names_after(simclock, kind, script):
    add_image(simclock, "box")
    add_files(simclock, {"src/data/a": "a\n"})
    one = service(f"{script}; ls /view", "./src:/app", "./src/data:/view:ro")
    return words_of(simclock, project({"s": one}, kind))["s"]


@both_kinds
def test_no_file_is_renamed_out_of_a_read_only_place(simclock, kind):
    assert names_after(simclock, kind, "mv /view/a /app/data/b; mv /app/data/b /app/data/c") == ["a", "c"]


@both_kinds
def test_no_hard_link_crosses_between_two_places(simclock, kind):
    assert names_after(simclock, kind, "ln /view/a /app/data/b") == ["a"]
