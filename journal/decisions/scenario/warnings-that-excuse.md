# Which warnings excuse a wrong result?

A warning, a caveat or an option is no fix. So a model read every warning in `src/`, every mention of one in `docs/`, and every switch that is off by default. It asked of each:
on the defaults, can a user get status 0 with a result that is wrong, lost or leaked? This is from reading, but for those that were mended.

## Mended

| It said | Now |
| --- | --- |
| `resume`: the folder "does not hold its results" | [Status 1](../../bugs/records/bug-resume-passed-a-folder-that-fails-its-audit.md) |
| A study's short runs "may leave results that look whole and are not" | [They sync](../../bugs/study/bug-a-studys-run-completed-before-its-sync.md) |
| Compose's `blkio_config` and `umask` "have no effect" | [Refused by name](../../bugs/scenario/bug-compose-ignored-a-disks-limits.md) |
| Compose: all services reach each other; `ulimits`, `pids_limit`, `cap_drop` and `stdin_open` have no effect | [They take effect](../../bugs/scenario/bug-compose-keys-that-bound-a-service-did-nothing.md) |
| Compose: two mounts "are two copies" | [Refused by name](../../bugs/files/bug-a-read-only-second-place-missed-writes.md) |
| A VM's files could not be read back | The run fails, since 0.10.0. |
| `isolate` keeps a guest's wild stores from others | The fence does that for all guests. |

## They still excuse a difference

Each is named before the run. To do it rightly needs a new feature, and to refuse it would turn away ordinary files that seldom depend on it.

| Warning | What can differ |
| --- | --- |
| Compose: `tty`, `dns`, a tmpfs's `noexec` and the like have no effect | A program is not stopped by a limit that it would have met, or sees other settings. |
| Compose: services "each have their own copy" of a file | One does not see what is written to the other. |
| Compose: an archive "does not show this digest" | `docker save` drops it, so the name alone chooses the image. |
| Shadow: `bootstrap_end_time` and `experimental` are ignored | Links have their loss and bandwidth from the start. |
| A directed graph's links "carry packets in both directions" | Only where the graph has no other way back. Otherwise it is refused. |

## They excuse nothing

| Warnings | Why |
| --- | --- |
| A call, socket option, io_uring operation, namespace, raw socket, lease, urgent data or multicast is not supported; a guest reached its limit of processes | The program gets an error, or for multicast a network that does not route it. The manual lists each as a limit. |
| Fast Open is off; the OOM killer killed a process; a program could not be loaded; something that is not a folder is in the way | Linux can do the same. |
| "The host had no room for another process" | No path leads to it. A host that is short ends its worker, and the run recovers. |
| `cpu: free` hid a load, or began to charge | It is not the default. Nor are `cpu: measured` and a `window`. |
| A metric leaves out a line, or has no figure | A check of that metric fails. |
| A metric "is so large that it is rounded" | It is the nearest double. |
| An event was missed; a guest never got ready, or was still copying; `restart` hid failures; a service failed under `expect: warn` | The summary says what happened. The run fails if an awaited process is held up, and a check if it lacks a witness. |
| One host, or one rack, was left; a file has too few copies | `saved_until_ns` and `copies` claim no more than is true. |
| A checkpoint was dropped; a host of another kind only keeps copies; a new run starts from time 0 | It costs time. |
| Two histories; records or events "could not be taken" or counted | The command fails, unless the other history had saved nothing. |
| `hosts.json`, `progress.jsonl` or `usage.json` could not be written or synced | They tell of hosts and wall time, and no result rests on them. |
| A folder was copied in mid-run | `verify` fails if it lacks what its summary shows. |
| `shrink`: the run has another digest now | It goes on only if the failure comes again. |
| A variable is not set; a bind source is missing; an empty command; which image fills a volume; `host-gateway` | Docker does the same, leaves it to chance, or leads out of the run. |
| Edges take the default latency; `network.link` has no links to apply to; a check's command cannot be run; generated code has no names | They point out what the input asks for. |

The other switches that are off add a view, such as `--strace` and `trace: full`, or are for tests. `--as-new-run` is off because it is the unsafe way.
