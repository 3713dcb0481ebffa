"""Draws a guest's mounts, disks and files, and events for it. Both kinds of guest must agree with a model about what each
boot finds, and about the results. LAYOUT_SEEDS=0..249 draws more, eight layouts for each seed."""

import itertools
import os
import random

import pytest

from support.images import busybox_layer, file, tar_of
from support.mount_model import Machine, within

FIRST, _, LAST = os.environ.get("LAYOUT_SEEDS", "0..4").partition("..")
LAYOUTS_OF_A_SEED = 8
LIVES = 4
SECONDS_OF_A_LIFE = 3
EPOCH = 1_893_456_000
TOPS = ["/home/guest", "/opt/drawn"]
COPIED = {"/f": "copied", "/a/f": "copied-below"}
PATTERNS = ["f", "a", "a/b", "*/f", "a/*/g", "**/b/f", "b/**/g", "a/f", "b/"]


def folders_below(top, depth):
    return [top + "".join(steps) for size in range(depth + 1) for steps in itertools.product(["/a", "/b"], repeat=size)]


FOLDERS = [folder for top in TOPS for folder in folders_below(top, 3)]


def draw_sources(dice, folder):
    """The two images have the same names, and the guest writes to none of those."""
    in_images = [f"{each}/i" for each in FOLDERS if dice.random() < 0.4]
    sources = {image: {path: f"{image}{path}" for path in in_images} for image in ("old.tar", "new.tar")}
    for image, files in sources.items():
        (folder / image).write_bytes(tar_of(busybox_layer() + [file(path[1:], text) for path, text in files.items()]))
    for name in "sent0", "sent1", "sent2":
        paths = dice.sample([f"{each}/{leaf}" for each in folders_below("", 2) for leaf in "fg"], dice.randint(1, 7))
        sources[name] = {path: name + path for path in paths}
        for path in paths:
            (folder / (name + path)).parent.mkdir(parents=True, exist_ok=True)
            (folder / (name + path)).write_text(name + path)
    (folder / "single").write_text("single")
    return sources | {"single": "single"}


def draw_folder(dice, top=None, depth=3):
    return (top or dice.choice(TOPS[:1] + TOPS)) + "".join(dice.choices(["/a", "/b"], k=dice.randint(0, depth)))


def draw_mount(dice, has_image, volume):
    kinds = [{}, {}, {"empty": True}, {"tmpfs": True}, {"from": f"sent{dice.randrange(3)}"}]
    keys = dice.choice(kinds + [{"from_image": draw_folder(dice, depth=1)}] * has_image)
    if "tmpfs" not in keys and dice.random() < 0.5:
        keys["volume"] = volume
    if not {"tmpfs", "from", "from_image"} & set(keys) and dice.random() < 0.15:
        keys["copy"] = "setup:/tmp/out"
    if not keys or dice.random() < 0.1:
        keys["read_only"] = True
    return keys


def add_second_place(dice, mounts, disks):
    taken = {*mounts, *(keys["at"] for keys in disks.values())}
    holders = [
        path for path in sorted(taken) if not {"tmpfs", "text", "same_as", "read_only"} & set(mounts.get(path, {}))
    ]
    if holders:
        holder = dice.choice(holders)
        first, second = draw_folder(dice, holder, 1), draw_folder(dice)
        firsts = [keys["same_as"] for keys in mounts.values() if "same_as" in keys]
        is_crowded = any(within(path, second) or (path != holder and within(path, first)) for path in taken)
        is_nested = any(
            within(second, path) for path in [first, *firsts, *(p for p in mounts if "same_as" in mounts[p])]
        )
        if not is_crowded and not is_nested:
            mounts[second] = {"same_as": first} | dice.choice(
                [{}, {}, {"volume": f"twice{len(mounts)}"}, {"read_only": True}]
            )


def draw_guest(dice):
    has_image = dice.random() < 0.65
    mounts = {draw_folder(dice): draw_mount(dice, has_image, f"v{number}") for number in range(dice.randint(1, 6))}
    places = {dice.choice([draw_folder(dice, depth=2), dice.choice(list(mounts))]) for _ in range(dice.randint(0, 3))}
    disks = {f"d{number}": {"at": at} for number, at in enumerate(sorted(places)) if "tmpfs" not in mounts.get(at, {})}
    for _ in range(dice.randint(0, 2)):
        mounts[draw_folder(dice) + "/g"] = {"text": "text"} | dice.choice([{}, {"read_only": True}])
    for _ in range(dice.randint(0, 2) * has_image):
        add_second_place(dice, mounts, disks)
    guest = {"user": "root", "mounts": mounts, "disks": disks, "files": {}, "cpu": "free"}
    if has_image:
        guest |= {"image": "old.tar", "workdir": dice.choice([TOPS[0], TOPS[0], TOPS[0] + "/a"])}
        guest |= dice.choice([{}, {"container": {}}])
    machine = Machine(guest, {})
    places = set()
    for _ in range(dice.randint(0, 3)):
        name, source = dice.choice([("/f", "single"), *((f"/{step}", f"sent{dice.randrange(3)}") for step in "ab")])
        name = draw_folder(dice, machine.home, 1) + name
        if machine.first_place(name) not in places:
            places.add(machine.first_place(name))
            guest["files"][name.removeprefix(machine.home + "/")] = source
    return guest | ({"keep": dice.sample(PATTERNS, 2)} if dice.random() < 0.3 else {})


def draw_event(dice, machine):
    if "container" in machine.guest and dice.random() < 0.3:
        return {"crash": None}
    copied = {machine.disk_of(path) for path, keys in machine.mounts.items() if "copy" in keys}
    choices = [{}, {}, *({"disks": {name: "empty"}} for name in machine.guest["disks"] if name not in copied)]
    event = {"kill": None} | dice.choice(choices + [{"disk": "empty"}] * (not copied))
    return event | ({"image": dice.choice(["old.tar", "new.tar"])} if machine.image and dice.random() < 0.4 else {})


def draw_writes(dice, machine, life, may_stay_unsynced):
    """Does them in the model too. ext4 may keep an unsynced change by itself, unless it is a new file of this life."""
    commands = []
    near = [*machine.mounts, machine.home]

    def write(name, text):
        folder = dice.choice([dice.choice(FOLDERS), draw_folder(dice, dice.choice(near).removesuffix("/g"), 1)])
        path = f"{folder}/{name}"
        commands.append(f"mkdir -p {folder}; echo {text} > {path}" if text else f"rm {path}")
        machine.write(path, text)

    if dice.random() < 0.8:
        for number in range(8):
            write(dice.choice("fg"), f"life{life}-{number}" if dice.random() < 0.8 else None)
        commands.append("sync")
        machine.sync()
    if may_stay_unsynced:
        write(f"u{life}", "unsynced")
    return "; ".join(commands)


def draw_story(dice, sources):
    """Gives the guest, its events, what it finds in each life, and its results."""
    guest = draw_guest(dice)
    machine = Machine(guest, sources)
    machine.take_copies(COPIED)
    events, found, cases = [], [], ""
    for life in range(LIVES):
        found.append(machine.files())
        event = draw_event(dice, machine)
        cases += f"{life}) {draw_writes(dice, machine, life, 'kill' in event)};;\n"
        if life < LIVES - 1:
            events.append(event | {"at": f"{(life + 1) * SECONDS_OF_A_LIFE}s", "for": "100ms"})
            machine.follow(events[-1])
    if dice.random() < 0.3:
        events.append({"kill": None, "at": f"{LIVES * SECONDS_OF_A_LIFE}s"})
        machine.follow(events[-1])
    script = f"""exec 2> /dev/null; echo life; grep -rH . {" ".join(TOPS)}
        case $((($(date +%s) - {EPOCH}) / {SECONDS_OF_A_LIFE})) in\n{cases}esac; sleep 99"""
    guest["run"] = [{"command": ["sh", "-c", script], "expect": "any"}]
    return guest, events, found, machine.results()


def with_text(files):
    """A file that was never synced may come back empty, or as zeros. One that the model has must have its text."""
    return {path: text for path, text in files.items() if text.strip("\0")}


@pytest.mark.usefixtures("vm_kernel")
@pytest.mark.parametrize("kind", ["process", "vm"])
@pytest.mark.parametrize("seed", range(int(FIRST), int(LAST or FIRST) + 1))
def test_guests_agree_with_the_model(simclock, kind, seed):
    dice = random.Random(seed)
    sources = draw_sources(dice, simclock.folder)
    stories = {f"g{number}": draw_story(dice, sources) for number in range(LAYOUTS_OF_A_SEED)}
    fill = "mkdir -p /tmp/out/a; " + "; ".join(f"echo {text} > /tmp/out{name}" for name, text in COPIED.items())
    guests, all_events = {"setup": {"run": ["sh", "-c", fill]}}, []
    for name, (guest, events, _, _) in stories.items():
        guests[name] = guest | {"kind": kind}
        all_events += [{key: name if value is None else value for key, value in event.items()} for event in events]
    duration = f"{LIVES * SECONDS_OF_A_LIFE + 1}s"
    run = simclock.run({"duration": duration, "end_early": False, "guests": guests, "events": all_events}, cores=1)
    for name, (_, _, found, results) in stories.items():
        lives = [dict(line.split(":") for line in life.splitlines()) for life in run.stdout(name).split("life\n")[1:]]
        assert len(lives) == LIVES, name
        for life in range(LIVES):
            assert with_text(lives[life]) == found[life], f"{name} in life {life}"
        top = run.files(name)
        left = {str(path.relative_to(top)): path.read_text().strip() for path in top.rglob("*") if path.is_file()}
        assert with_text(left) == results, f"{name}'s results"
