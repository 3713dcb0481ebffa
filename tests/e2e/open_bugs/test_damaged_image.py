"""What a new image does with a file of the old one that a `corrupt` event has damaged."""

import pytest

from support.eventful import KINDS, shell
from support.images import busybox_image, file
from support.open_bugs import open_bug, output_of


@open_bug("flipped bits count as the guest's own writes")
@pytest.mark.parametrize("kind", KINDS)
def test_a_new_image_replaces_a_file_that_was_only_damaged(simclock, kind):
    old, new = (busybox_image(simclock, file("server", "." * size)) for size in (10, 20))
    events = [
        {"at": "1s", "corrupt": "a", "files": "/server", "bits": 1},
        {"at": "3s", "kill": "a", "for": "1s", "image": new},
    ]
    guest = shell("sleep 2; cat /server | wc -c; sleep 99", kind, image=old, expect="running")
    assert output_of(simclock, guest, events=events).split() == ["10", "20"]
