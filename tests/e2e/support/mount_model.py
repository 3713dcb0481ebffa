"""What the manual says that a guest finds at each path, and what the results get. It knows files only, by their text."""

from dataclasses import dataclass, field
from fnmatch import fnmatchcase


def within(path, folder):
    return (path + "/").startswith(folder + "/")


def moved(path, old, new):
    return new + path[len(old) :]


def matches(steps, names):
    """Whether the pattern's steps match that path, or a folder that leads to it."""
    if not steps:
        return True
    if steps[0] == "**":
        return any(matches(steps[1:], names[skipped:]) for skipped in range(len(names) + 1))
    return bool(names) and fnmatchcase(names[0], steps[0]) and matches(steps[1:], names[1:])


@dataclass
class Machine:
    """`guest` is its entry in the scenario. `sources` has each sent file's text, and each sent folder's or image's files
    by their paths, which begin with a slash."""

    guest: dict
    sources: dict
    synced: dict = field(default_factory=dict)  # None for a file that was removed.
    unsynced: dict = field(default_factory=dict)

    def __post_init__(self):
        self.home = self.guest.get("workdir", "/home/guest")
        self.image = self.guest.get("image")
        self.disks = {keys["at"]: name for name, keys in self.guest["disks"].items()}
        self.mounts = {path: dict(keys) for path, keys in self.guest["mounts"].items()}
        for path in self.disks:
            keys = self.mounts.setdefault(path, {})
            keys["empty"] = not {"from", "from_image"} & set(keys)
        self.image_when_blank = dict.fromkeys([None, *self.disks.values()], self.image)

    def mounts_over(self, path):
        """From the outermost."""
        return sorted(each for each in self.mounts if within(path, each))

    def keys_at(self, path):
        return next((self.mounts[each] for each in reversed(self.mounts_over(path))), {})

    def disk_of(self, path):
        return next((self.disks[each] for each in reversed(self.mounts_over(path)) if each in self.disks), None)

    def first_place(self, path):
        keys = self.keys_at(path)
        return moved(path, self.mounts_over(path)[-1], keys["same_as"]) if "same_as" in keys else path

    def second_places(self, path):
        twice = {place: keys["same_as"] for place, keys in self.mounts.items() if "same_as" in keys}
        return [moved(path, first, place) for place, first in twice.items() if within(path, first)]

    def mounted_text(self, path):
        """The mount that gives that path its first contents, and the text that it has there."""
        image = self.image
        for mount in reversed(self.mounts_over(path)):
            keys = self.mounts[mount]
            if {"volume", "copy", "from_image"} & set(keys):
                image = self.image_when_blank[self.disk_of(path)]
            if "from" in keys:
                return mount, self.sources[keys["from"]].get(moved(path, mount, ""))
            if "from_image" in keys:
                return mount, self.sources[image].get(moved(path, mount, keys["from_image"]))
            if keys.get("empty") or "tmpfs" in keys or "text" in keys:
                return mount, keys.get("text")
        return "", self.sources.get(image, {}).get(path)

    def first_text(self, path):
        mount, text = self.mounted_text(path)
        sent = {self.first_place(f"{self.home}/{name}"): source for name, source in self.guest["files"].items()}
        place = max((each for each in sent if within(path, each)), default=None)
        hiding = {"from", "from_image", "text"}
        if place is None or any(each > place and hiding & set(self.mounts[each]) for each in self.mounts_over(path)):
            return text
        source = self.sources[sent[place]]
        if isinstance(source, str):
            return source
        name = moved(path, place, "")
        # A folder that is sent to a mount's own path leaves the mount's other entries alone.
        if place == mount and name and not any(each.split("/")[1] == name.split("/")[1] for each in source):
            return text
        return source.get(name)

    def text(self, path):
        path = self.first_place(path)
        return (self.synced | self.unsynced).get(path, self.first_text(path))

    def files(self):
        """Each one's text, by its path."""
        paths = {*self.synced, *self.unsynced, *self.mounts, *self.sources.get(self.image, [])}
        for name, source in self.guest["files"].items():
            names = [""] if isinstance(self.sources[source], str) else self.sources[source]
            paths |= {self.first_place(f"{self.home}/{name}{each}") for each in names}
        for mount, keys in self.mounts.items():
            paths |= {mount + name for name in self.sources.get(keys.get("from"), [])}
            if folder := keys.get("from_image"):
                paths |= {moved(path, folder, mount) for path in self.sources[self.image] if within(path, folder)}
        paths |= {other for path in paths for other in self.second_places(path)}
        return {path: text for path in paths if (text := self.text(path))}

    def write(self, path, text):
        keys = self.keys_at(path)
        if not keys.get("read_only") and (text or ("text" not in keys and self.text(path))):
            self.unsynced[self.first_place(path)] = text

    def take_copies(self, files):
        for mount in (path for path, keys in self.mounts.items() if "copy" in keys):
            self.synced |= {
                mount + name: text for name, text in files.items() if self.mounts_over(mount + name)[-1] == mount
            }

    def sync(self):
        self.synced, self.unsynced = self.synced | self.unsynced, {}

    def forget(self, is_lost):
        self.synced = {path: text for path, text in self.synced.items() if not is_lost(path)}
        self.unsynced = {path: text for path, text in self.unsynced.items() if not is_lost(path)}

    def is_in_memory(self, path):
        return "tmpfs" in self.keys_at(path)

    def follow(self, event):
        self.forget(self.is_in_memory)
        self.unsynced = {} if "kill" in event else self.unsynced
        self.image = event.get("image", self.image)
        emptied = list(self.image_when_blank if "disk" in event else event.get("disks", []))
        self.forget(lambda path: self.disk_of(path) in emptied)
        self.image_when_blank |= dict.fromkeys(emptied, self.image)

    def is_saved_with(self, path, top, only_changes):
        """Whether the results of `top` have that path, in its first place."""
        only_changes &= self.disk_of(top) is None and not self.is_in_memory(top)
        for mount in (each for each in self.mounts_over(path) if not within(top, each)):
            keys = self.mounts[mount]
            is_secret = self.is_in_memory(mount.rpartition("/")[0]) and ("text" in keys or keys.get("read_only"))
            if "tmpfs" in keys or "volume" in keys or is_secret:
                return False
            if "same_as" in keys:
                return not keys.get("read_only") and not self.is_saved_anywhere(keys["same_as"])
            only_changes &= mount not in self.disks
        return not only_changes or path in self.synced | self.unsynced

    def is_saved_anywhere(self, folder):
        tops = [self.first_place(self.home), *(path for path, keys in self.mounts.items() if "volume" in keys)]
        return any(within(folder, top) and self.is_saved_with(folder, top, False) for top in tops)

    def is_kept(self, names):
        patterns = [
            (each.rstrip("/") if "/" in each else "**/" + each).split("/") for each in self.guest.get("keep", ["*"])
        ]
        return any(matches(pattern, name.split("/")) for pattern in patterns for name in names)

    def results(self):
        tops = {f"simclock-volume.{keys['volume']}/": path for path, keys in self.mounts.items() if "volume" in keys}
        results = {}
        for prefix, place in {**tops, "": self.home}.items():
            top = self.first_place(place)
            for path, text in self.files().items():
                if within(path, top) and self.is_saved_with(path, top, bool(self.image) and not prefix):
                    name = moved(path, top + "/", prefix)
                    results[name] = text, [name, *self.names_for_keep(path, top, place)]
        return {name: text for name, (text, names) in results.items() if self.is_kept(names)}

    def names_for_keep(self, path, top, place):
        """Its paths from the working folder, through the mounts that lie in that."""
        seen = [moved(path, top, place)] if within(place, self.home) else []
        for other in self.second_places(path) if top == place else []:
            mount = self.mounts_over(other)[-1]
            if within(mount, self.home) and "volume" not in self.mounts[mount]:
                seen.append(other)
        return [moved(each, self.home + "/", "") for each in seen]
