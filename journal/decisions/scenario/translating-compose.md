# Compose files are translated into scenarios

## The problem

A trial with Patroni needed 33 lines of glue, and of nine public Compose files for fault tests all use `depends_on`, five use health checks and three have fixed addresses.

## Options

| design | why not, or why |
| --- | --- |
| A third reader that fills in `Scenario`, as Shadow's does | It would need events, networks, metrics and every guest key again for `x-simclock`. |
| A command that prints a scenario | Errors would name lines of a file that the user never wrote, and the copy would go stale. |
| Calling `docker compose config` | It needs Docker on the coordinator, and loses the lines too. |
| **A tree of our own keys, made in memory** | The native reader does the rest. Each node keeps its line, and points at the Compose key that it came from. |

Only the last was built. A flag on such a node says that its `{{` is text, which is simpler than escaping it.

`--set` was first to be applied to the file's text, as for scenarios. Then `services.db.environment.A=1` would fail wherever `environment` is a list, and could not reach
an included file. So it is applied to the merged project, in its long forms.

## The oracle

Docker Compose's `config` needs no daemon. 900 drawn files were given to both: 300 nested `${...}`, 300 commands and 300 env files.
860 agreed. In the other 40 the last line of an env file is a bare name with no newline, for which that build of Compose makes a variable with an empty name.
Probing it first showed three things that the specification does not say, and which we follow since users' systems have been running with them:

- A command is cut at the first unquoted `;`, `&`, `|`, `<` or `>`. We warn.
- A backslash escapes any character inside double quotes, so our own splitting of words would not do.
- An unquoted `010` reaches a program as `8`, `1.10` as `1.1` and `True` as `true`. We leave dates and numbers from a million up with a fraction as they are written.

Of the 39 files in `docker/awesome-compose`, 34 gave the commands, environments, dependencies and mount points that Compose prints. Five are refused:
two mount Docker's socket, two are for WebAssembly, and one uses the host's network.

## Where we differ on purpose

**Retries.** The first version gave health checks Docker's default of three. The Patroni file of the trial checks each second, with no `start_period`, and its replicas
need longer than three. In Docker that is a race which the machine's speed decides, and a guest with one core would lose it on every run. So only a written `retries` is a limit.

**A service that fails.** Services first had `expect: any`, and a run whose entrypoint failed at once said only that it had completed. Failing the run would be stricter than Docker,
so `expect: warn` was added.

**Shared files.** That file also mounts one configuration into four services without `:ro`, as most files do. Refusing that would refuse nearly everything, so a shared file
is a warning and only a shared folder or volume an error.

**A volume that one service fills before another starts** was refused at first, and is now [handed on](handing-volumes-on.md).

**An image's digest.** A mismatch proves the wrong image only if the archive has the registry's own manifests. `docker save` without containerd's store writes its own, so refusing
there would refuse every pinned project that follows our first command. Those get a warning, and OCI archives an error.

**Links in a bound folder** were followed on the coordinator's machine. A write through one then missed its target, a link to `/etc/hostname` brought the host's, and one that
led nowhere was refused. They now stay links. Hosts unpack them as plain files, and workers are told what they are, so nothing on a host can be reached through one.

## The nine public files

Each ran with stand-in images of busybox, whose programs sleep and whose health checks pass. So this shows that the files are read and their services start in order, and
nothing about the real programs. The first four were used as published. The other five were typed again from their text, with the same keys and shorter values, and of
Materialize's only the first four services.

| file | services | how far it gets |
| --- | --- | --- |
| etcd | 5 | Refused: its checker reads the servers' data folders while they run. |
| Jepsen's for etcd; for NATS | 4; 4 | All start, at their fixed addresses. `./volumes/store` does not exist, and begins empty. |
| HashiCorp's Raft | 5 | All start. |
| Cassandra | 14 | All start, along a chain of seven health checks. |
| Percona XtraDB | 4 | All start. A warning names `stop_grace_period` and `ulimits`. |
| Spock | 5 | All start. A warning names `stop_grace_period`. |
| Kafka | 4 | All start. |
| Materialize | 4 | All start. A warning names `ports`. |

## The real systems

With Debian 13's packages, the trial's Patroni file ran with only `x-simclock` added, and had a new leader after the old one was killed. It had one digest on one
host, on three, and on four through the loss of one. Its first run failed to start PostgreSQL: `mmdebstrap` empties `/run`, where the package had made a folder.

Our own Patroni example hung at first, and simclock was suspected. HAProxy had marked the dead leader down while a session was still connecting to it, and then never ended
that session. The same binary does so natively, against a listener whose backlog is full. The client now has a timeout.

## A review from the manual

Three layers with whiteouts, a static program with no `/etc`, emptied entrypoints and commands, and a read-only root behaved as the manual says. These did not:

- Of two archives with one `NAME:TAG`, the first by file name ran, which was the old build. Taking the newer file was not chosen, since copying changes times. It is refused.
- A folder that two services wrote to, one through a symbolic link, was not seen to be shared. Sources are now compared by their real paths.
- A file that one service mounts, inside a folder that another writes to, got no warning. It now gets that of a shared file.
