"""A guest's files under changing images, as docs/events.md has them. It also draws the images and the changes."""

import itertools
from dataclasses import dataclass, field

NAMES = "abcd"
PADDING = "\n" * 5000  # A VM's overlay treats a file that is larger than a page differently.
FILE_MODES, FOLDER_MODES, OWNERS = [0o644, 0o600, 0o755], [0o755, 0o750, 0o777], [0, 70, 71]
numbers = itertools.count()


@dataclass(eq=False)
class Node:
    kind: str  # "file", "link" or "folder"
    mode: int
    owner: int = 0
    text: str = ""
    entries: dict = field(default_factory=dict)
    removed: set = field(default_factory=set)
    # Until the next image: what this is a copy of, and the path and the names that the image has given to a folder.
    source: "Node | None" = None
    home: "tuple | None" = None
    given: dict = field(default_factory=dict)
    is_own: bool = False


def fresh_line():
    return f"{next(numbers):07}\n"


def walk(folder, path=()):
    for name, node in sorted(folder.entries.items()):
        yield (*path, name), folder, node
        yield from walk(node, (*path, name))


def draw_image(draw, earlier=None):
    """It mostly has the shape of the earlier one."""
    files = []

    def node(like, depth):
        kinds = ["file"] * 5 + ["link"] + ["folder"] * (6 - 3 * depth)
        kind = like.kind if like and draw.random() < 0.85 else draw.choice(kinds)
        if kind == "link":
            return Node(kind, 0o777, text="to" + fresh_line().strip())
        if kind == "file" and files and draw.random() < 0.3:
            return draw.choice(files)
        made = Node(kind, draw.choice(FILE_MODES if kind == "file" else FOLDER_MODES), draw.choice(OWNERS))
        if kind == "file":
            made.text = fresh_line() + draw.choice(["", PADDING])
            files.append(made)
        return fill(made, like, depth + 1) if kind == "folder" else made

    def fill(folder, like, depth):
        for name in NAMES:
            before = like.entries.get(name) if like else None
            if draw.random() < (0.8 if before else 0.45):
                folder.entries[name] = node(before, depth)
        return folder

    return fill(Node("folder", 0o755), earlier, 0)


class Disk:
    def __init__(self, image):
        self.top = Node("folder", 0o755)
        self.image = Node("folder", 0o755)
        self.change_image(image)

    def change_image(self, image):
        if image is self.image:
            return
        carried = []
        self._strip(self.top, self.image, (), carried)
        self._fill(self.top, image, (), {})
        self.image = image
        present = {path: (folder, node) for path, folder, node in walk(self.top)}
        for path, old, left in sorted(carried, key=lambda each: "/".join(each[0])):
            folder, node = present.get(path, (None, None))
            if node and node.source and node.source is folder.given.get(path[-1]) and node.kind == old.kind:
                if node.kind == "folder":
                    node.mode, node.owner = node.source.mode, node.source.owner
                node.mode = left.mode if left.mode != old.mode else node.mode
                node.owner = left.owner if left.owner != old.owner else node.owner

    @staticmethod
    def is_images(path, folder, node):
        if node.is_own or not node.source:
            return False
        if node.kind == "folder":
            return node.home == path
        return folder.home == path[:-1] and folder.given.get(path[-1]) is node.source

    def _strip(self, folder, old, path, carried):
        """Leaves only what is the guest's."""
        folder.removed |= old.entries.keys() - folder.entries.keys()
        for name, node in list(folder.entries.items()):
            is_images = self.is_images((*path, name), folder, node)
            if node.kind == "folder":
                self._strip(node, old.entries.get(name, Node("folder", 0)), (*path, name), carried)
                node.is_own = not is_images
            if is_images:
                carried.append(((*path, name), node.source, Node(node.kind, node.mode, node.owner)))
                if not node.entries and not node.removed:
                    del folder.entries[name]

    def _fill(self, folder, new, path, copies):
        folder.home, folder.given = path, new.entries
        for name, node in folder.entries.items():
            source = new.entries.get(name)
            node.source = source if source and source.kind == node.kind == "folder" else None
        for name in new.entries.keys() - folder.entries.keys() - folder.removed:
            source = new.entries[name]
            copy = Node(source.kind, source.mode, source.owner, source.text, source=source)
            folder.entries[name] = copies.setdefault(source, copy)
        for name, node in folder.entries.items():
            if node.kind == "folder":
                self._fill(node, node.source or Node("folder", 0), (*path, name), copies)

    def changed_paths(self):
        """Of the files and links that are not just as the image has them."""
        return {
            "/".join(path)
            for path, folder, node in walk(self.top)
            if node.kind != "folder"
            and not (
                self.is_images(path, folder, node) and (node.mode, node.owner) == (node.source.mode, node.source.owner)
            )
        }

    def draw_change(self, draw):
        """Makes it, and gives the shell's command for it."""
        nodes = list(walk(self.top))
        folders = [((), self.top), *((path, node) for path, _, node in nodes if node.kind == "folder")]
        (into_path, into), name = draw.choice(folders), draw.choice(NAMES)
        target, there = "/".join((*into_path, name)), into.entries.get(name)

        def put(node):
            into.entries[name] = node
            into.removed.discard(name)

        if not nodes or not there and draw.random() < 0.4:
            put(draw.choice([Node("folder", 0o755), Node("file", 0o644, text=fresh_line())]))
            text = into.entries[name].text
            return f"echo {text.strip()} >{target}" if text else f"mkdir {target}"
        path, folder, node = draw.choice(nodes)
        chosen = "/".join(path)

        def remove():
            del folder.entries[path[-1]]
            folder.removed |= {path[-1]} & folder.given.keys()

        match draw.choice(["move", "move", "link", "remove", "chmod", "chown", "touch", "open", "write", "write"]):
            case "move" if into_path[: len(path)] != path and (
                not there or there is not node and "folder" not in (there.kind, node.kind) and there.kind != "link"
            ):
                remove()
                put(node)
                return f"mv {chosen} {target}"
            case "link" if not there and node.kind == "file":
                put(node)
                return f"ln {chosen} {target}"
            case "remove":
                remove()
                return f"rm -r {chosen}"
            case "chmod" if node.kind != "link":
                node.mode = draw.choice(FILE_MODES if node.kind == "file" else FOLDER_MODES)
                return f"chmod {node.mode:o} {chosen}"
            case "chown":
                node.owner = draw.choice(OWNERS)
                return f"chown -h {node.owner} {chosen}"
            case "touch" if node.kind != "link":
                return f"touch {chosen}"
            case "open" if node.kind == "file":
                return f": >>{chosen}"
            case "write" if node.kind == "file":
                return self._draw_write(draw, node, chosen)
        return self.draw_change(draw)

    @staticmethod
    def _draw_write(draw, node, path):
        node.is_own = True
        line = draw.choice([fresh_line(), node.text[:8] or fresh_line()])  # It may be what the file has already.
        node.text, command = draw.choice(
            [
                (line + node.text[8:], f"echo {line.strip()} 1<>{path}"),
                (line, f"echo {line.strip()} >{path}"),
                (node.text + line, f"echo {line.strip()} >>{path}"),
                ("", f": >{path}"),
            ]
        )
        return command

    def draw_lost_write(self, draw):
        """One that a power loss is about to undo."""
        paths = ["/".join(path) for path, _, node in walk(self.top) if node.kind == "file" and node.text]
        return f"echo {fresh_line().strip()} 1<>{draw.choice(paths)}" if paths else ":"
