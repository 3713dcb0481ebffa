# Handing a volume from a finished service to a later one

## The problem

Many Compose files have a service that makes certificates, formats a data folder or only runs `chown`, and exits. Others wait for it and mount the same volume.
Each service is a machine with its own disk, perhaps on another host, so we refused those files.

## Options

| design | why not, or why |
| --- | --- |
| Carry the files through the engine, beside the news of the exit | News is a few words that anyone may repeat. Files of any size would be a new kind of state for relays, checkpoints, replays and VMs' logs. |
| Run as far as the exit, and send its files with a second run | It repeats the start for each link of a chain and each run of a study, and is wrong under `cpu: measured`. The results also keep no owners. |
| Run the first service inside each later guest | Three servers would get three certificate authorities. |
| **A program in both guests, over the simulated network** | All its state is the guests' own, so checkpoints, moves and VMs needed no change. It is also what separate machines would have to do. |

Only the last was built. Its price is that the copy takes virtual time, shows in the trace, and needs a route. `simclock-carrier` is static, since an image may have no `tar` or shell.
It does not use libarchive, whose static form needs a library that Debian ships only as a shared one.

## What it forced

- **Read-only mounts** are the usual takers. In a VM the carrier remounts them in a namespace of its own. A process guest protects them only once its own programs start.
- **Docker fills a new volume from any service's image,** before the first starts. So the copy goes over the taker's own folder, and a top folder that is still root's with mode 0755
  keeps the taker's owner. The taker begins empty if an earlier service's image had files there, so that removals count. At first that held only if both named one image,
  and so removed files came back from any other. The first service could not see or `chown` files that only the later image has, until volumes were [planned for the whole project](services-as-containers.md#volumes).
- **The giver may come back with another address,** and at first the taker then called the old one for ever. It now asks its name server after each failed try. A list of all the giver's
  addresses was not built, since the carrier's arguments would then depend on later events, which a shared warm-up forbids.
- **The program itself may be in the volume,** so one that is not found before the run is taken on trust if its path lies there.

## A wrong guess

The carrier was first treated like any process that nobody awaits. A guest that was still copying then counted as settled, and the run ended under its programs. Most tests passed, since their
programs took less than the 100 ms that an ending does.
