"""What a new image does with a file of the old one that a `corrupt` event has damaged."""

import pytest

from support.eventful import KINDS, shell
from support.images import busybox_image, file

pytestmark = [pytest.mark.usefixtures("vm_kernel"), pytest.mark.parametrize("kind", KINDS)]

SIZE = 200_000
# It prints the file's size, and how many of its bytes are not dots.
LOOK = "sleep 2; cat /server | wc -c; cat /server | tr -d . | wc -c; sleep 99"
CORRUPT = {"at": "1s", "corrupt": "a", "files": "/server", "bits": 5}
KILL = {"at": "3s", "kill": "a", "for": "1s"}


def image_of(simclock, size):
    return busybox_image(simclock, file("server", "." * size))


def looks(simclock, kind, first_deed, *events, image=None):
    script = f"test -e /ran || {{ >/ran; {first_deed}; sync; }}; {LOOK}"
    guest = shell(script, kind, image=image or image_of(simclock, SIZE), expect="running")
    run = simclock.run({"duration": "9s", "end_early": False, "guests": {"a": guest}, "events": list(events)})
    return [int(word) for word in run.stdout("a").split()]


@pytest.mark.parametrize("size", [20, SIZE])
def test_a_new_image_replaces_a_file_that_was_only_damaged(simclock, kind, size):
    new = busybox_image(simclock, file("server", "." * size), file("other", ""))
    assert looks(simclock, kind, "true", CORRUPT, KILL | {"image": new}) == [SIZE, 5, size, 0]


@pytest.mark.parametrize(
    "deed, size", [("printf . 1<>/server", SIZE), ("truncate -s 1000 /server", 1000)], ids=["written", "truncated"]
)
def test_a_damaged_file_stays_if_the_guest_has_changed_it_too(simclock, kind, deed, size):
    assert looks(simclock, kind, deed, CORRUPT, KILL | {"image": image_of(simclock, 20)}) == [size, 5] * 2


def test_damage_outlasts_a_new_command(simclock, kind):
    assert looks(simclock, kind, "true", CORRUPT, KILL | {"run": ["sh", "-c", LOOK]}) == [SIZE, 5] * 2


def test_damage_outlasts_the_same_image_before_another(simclock, kind):
    same = image_of(simclock, SIZE)
    later = {"at": "6.5s", "kill": "a", "for": "100ms", "image": image_of(simclock, 20)}
    assert looks(simclock, kind, "true", CORRUPT, KILL | {"image": same}, later, image=same) == [SIZE, 5] * 2 + [20, 0]


def test_damage_outlasts_the_same_image_after_another(simclock, kind):
    upgrade = {"kill": "a", "for": "100ms", "image": image_of(simclock, 20)}
    assert (
        looks(simclock, kind, "true", upgrade | {"at": "0.5s"}, CORRUPT | {"bits": 1}, upgrade | {"at": "3s"})
        == [20, 1] * 2
    )
