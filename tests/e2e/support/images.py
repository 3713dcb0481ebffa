"""Makes images with umoci and skopeo, from layers that are written member by member."""

import io
import subprocess
import tarfile
from pathlib import Path

BUSYBOX = Path("/usr/bin/busybox")
MUSL = Path("/usr/lib/x86_64-linux-musl/libc.so")
PASSWD = "root:x:0:0::/root:/bin/sh\napp:x:70:71::/home/app:/bin/sh\n"
GROUP = "root:x:0:\napp:x:71:\nlogs:x:80:other,app\n"
MADE_AT = 1_700_000_000


def member(name, kind, mode, owner=(0, 0), target="", contents=b""):
    info = tarfile.TarInfo(name)
    info.type, info.mode, info.linkname, info.size, info.mtime = kind, mode, target, len(contents), MADE_AT
    info.uid, info.gid = owner
    return info, contents


def file(name, contents="", mode=0o644, owner=(0, 0)):
    contents = contents.read_bytes() if isinstance(contents, Path) else contents
    return member(name, tarfile.REGTYPE, mode, owner, "", contents.encode() if isinstance(contents, str) else contents)


def folder(name, mode=0o755, owner=(0, 0)):
    return member(name, tarfile.DIRTYPE, mode, owner)


def link(name, target):
    return member(name, tarfile.SYMTYPE, 0o777, target=target)


def hard_link(name, existing):
    return member(name, tarfile.LNKTYPE, 0o644, target=existing)


def busybox_layer():
    """Its shell and tools, and the user `app`."""
    tools = subprocess.check_output([BUSYBOX, "--list"], text=True).split()
    return [
        *map(folder, ["bin", "etc", "var"]),
        file("bin/busybox", BUSYBOX, 0o755),
        *(link(f"bin/{tool}", "busybox") for tool in tools if tool != "busybox"),
        file("etc/passwd", PASSWD),
        file("etc/group", GROUP),
    ]


def programs_layer(*programs):
    """Programs of this machine, each at its own path, and their libraries."""
    paths = set(map(str, programs))
    for program in programs:
        paths |= {word for word in subprocess.check_output(["ldd", program], text=True).split() if word[0] == "/"}
    return [file(path, Path(path), 0o755) for path in sorted(paths)]


def tar_of(members):
    packed = io.BytesIO()
    with tarfile.open(fileobj=packed, mode="w") as archive:
        for info, contents in members:
            archive.addfile(info, io.BytesIO(contents))
    return packed.getvalue()


def make_layout(simclock, *layers, tag="latest", into=None, **config):
    """An OCI layout. `config` has umoci's options, such as entrypoint=["sh", "-c"] or architecture="arm64"."""
    layout = into or simclock.fresh_path("layout")
    image = ["--image", f"{layout}:{tag}"]
    if not layout.exists():
        subprocess.run(["umoci", "init", "--layout", layout], check=True)
    subprocess.run(["umoci", "new", *image], check=True)
    for members in layers:
        layer = simclock.fresh_path("layer")
        layer.write_bytes(tar_of(members))
        subprocess.run(["umoci", "raw", "add-layer", *image, layer], check=True)
    options = [
        f"--{'' if key in ('architecture', 'os') else 'config.'}{key}={value}"
        for key, values in config.items()
        for value in (values if isinstance(values, list) else [values])
    ]
    subprocess.run(["umoci", "config", *image, *options], check=True)
    subprocess.run(["umoci", "gc", "--layout", layout], check=True)
    return layout


def convert(simclock, layout, transport, *options, name="app:latest"):
    """`transport` is skopeo's: docker-archive, oci-archive or oci."""
    copy = simclock.fresh_path(transport)
    command = ["skopeo", "--insecure-policy", "--tmpdir", simclock.folder, "copy", "--quiet", *options]
    subprocess.run([*command, f"oci:{layout}:latest", f"{transport}:{copy}:{name}"], check=True)
    return copy


def unpack(simclock, layout):
    """The root file system as umoci makes it. All of it is the caller's."""
    root = simclock.fresh_path("root")
    subprocess.run(
        ["umoci", "raw", "unpack", "--rootless", "--image", f"{layout}:latest", root], check=True, umask=0o22
    )
    return root


def busybox_image(simclock, *members, **config):
    """A layout of busybox, with `members` in a second layer. Returns its path as a scenario names it."""
    return make_layout(simclock, busybox_layer(), members, **config).name
