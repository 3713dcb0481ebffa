"""Drawn changes to files that an image gave several names, with power losses, beside the same on this machine."""

import os
import random
import subprocess

import pytest

from support.images import BUSYBOX, busybox_image, file, folder, hard_link, tar_of
from support.python_guests import BOTH_KINDS

pytestmark = pytest.mark.usefixtures("vm_kernel")
BOOTS, TREES = 4, int(os.environ.get("DRAWN_SEEDS", 6))
GROUPS = [["a", "b", "sub/a"], ["c", "sub/b"], ["d"]]
NAMES = [*sum(GROUPS, []), "e", "sub/c"]
CHANGES = [
    "echo {n} > {one}",
    "echo {n} >> {one}",
    "echo {n} 1<> {one}",
    "truncate -c -s 2 {one}",
    "chmod 6{n:02o} {one}",
    "rm {one}",
    "ln {one} {other}",
    "mv {one} {other}",
    "mv sub moved; echo {n} >> moved/a; mv moved sub",
]
LOOK = f"""look() {{
    for name in {" ".join(NAMES)}; do
        [ -e $name ] || continue
        for first in {" ".join(NAMES)}; do [ $first -ef $name ] && break; done
        echo $name $first $(stat -c '%h %a' $name; cat $name)
    done
}}"""


def members_of(tree):
    yield from (folder(f"data/{tree}"), folder(f"data/{tree}/sub"))
    for first, *others in GROUPS:
        yield file(f"data/{tree}/{first}", f"given {first}")
        yield from (hard_link(f"data/{tree}/{name}", f"data/{tree}/{first}") for name in others)


def changes_of(tree, boot):
    chance = random.Random(f"{tree} {boot}")
    for step in range(4):
        one, other = chance.sample(NAMES, 2)
        yield chance.choice(CHANGES).format(n=4 * boot + step, one=one, other=other)


@BOTH_KINDS
@pytest.mark.parametrize("mounts", [{}, {"/data": {"volume": "data"}}], ids=["image", "volume"])
def test_linked_files_change_as_they_do_on_this_machine(simclock, kind, mounts):
    members = [folder("data"), *(member for tree in range(TREES) for member in members_of(tree))]
    boots = " ".join(
        f"{boot + 1}) "
        + "; ".join(f"cd {tree}; look; {'; '.join(changes_of(tree, boot))}; look; cd .." for tree in range(TREES))
        + ";;"
        for boot in range(BOOTS)
    )
    script = f"{LOOK}; umask 22; cd $0; echo >> boots; case $(wc -l < boots) in {boots} esac"
    subprocess.run(["tar", "-xp", "-C", simclock.folder], input=tar_of(members), check=True)
    native = [BUSYBOX, "sh", "-c", script, simclock.folder / "data"]
    expected = "".join(subprocess.run(native, capture_output=True, text=True).stdout for _ in range(BOOTS))
    guest = {"kind": kind, "cpu": "free", "image": busybox_image(simclock, *members), "mounts": mounts}
    guest |= {"run": ["sh", "-c", f"{script}; sync; sleep 99", "/data"], "expect": "running"}
    events = [{"at": f"{5 * boot}s", "kill": "a", "for": "1s"} for boot in range(1, BOOTS)]
    run = simclock.run({"duration": f"{5 * BOOTS}s", "guests": {"a": guest}, "events": events})
    assert "b a 3" in expected and run.stdout("a") == expected


@BOTH_KINDS
def test_a_given_file_keeps_its_inode_through_a_change_and_a_power_loss(simclock, kind):
    script = "stat -c %i /data; echo more >> /data; sync; stat -c %i /data; sleep 99"
    guest = {"kind": kind, "image": busybox_image(simclock, file("data", "old")), "run": ["sh", "-c", script]}
    events = [{"at": "1s", "kill": "a", "for": "1s"}]
    run = simclock.run({"duration": "4s", "guests": {"a": {**guest, "expect": "running"}}, "events": events})
    first, *later = run.stdout("a").split()
    assert later == [first] * 3


@BOTH_KINDS
@pytest.mark.parametrize("workdir, names", [("/", ["data/b", "data/sub/deep/c"]), ("/data/sub", ["deep/c"])])
def test_the_results_have_every_name_of_a_changed_file(simclock, kind, workdir, names):
    members = [*map(folder, ["data", "data/sub", "data/sub/deep"]), file("data/a", "old"), file("data/sub/same")]
    members += [hard_link("data/b", "data/a"), hard_link("data/sub/deep/c", "data/a")]
    guest = {"kind": kind, "image": busybox_image(simclock, *members), "workdir": workdir}
    guest["run"] = ["sh", "-c", "echo new > /data/a; rm /data/a"]
    top = simclock.run({"duration": "2s", "guests": {"a": guest}}).files("a")
    found = {str(path.relative_to(top)): path.read_text() for path in top.rglob("*") if path.is_file()}
    assert found == dict.fromkeys(names, "new\n")


@BOTH_KINDS
def test_removing_a_name_of_a_large_file_takes_no_room(simclock, kind):
    image = busybox_image(simclock, file("one", "x" * (8 << 20)), hard_link("other", "one"))
    script = "stat -fc %f /; rm /one; stat -fc %f /; wc -c < /other"
    run = simclock.run({"duration": "2s", "guests": {"a": {"kind": kind, "image": image, "run": ["sh", "-c", script]}}})
    before, after, size = map(int, run.stdout("a").split())
    assert before - after < 9 and size == 8 << 20
