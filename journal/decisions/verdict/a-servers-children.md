# A server's programs go by their commands

## Problem
A script that outlives its server kept the server "up". But masters lose and replace workers in sound runs, and scripts run many commands that fail on purpose.
[Three rules](../../bugs/verdict/bug-three-ends-of-children-passed.md) had been dropped for that.

## Which child is the server
| Option | Outcome |
| --- | --- |
| Follow the listening socket | Not built. It misses a server that crashes before it listens, which is how recoveries fail, and any that uses UDP. |
| Any child that has run `exec` and crashes | It misses a daemon, which is a bare fork, and a Go or Java server, which exits with a status. It doubts each helper of a server. |
| Those, but not below a listener; bare forks once they are orphans; and any that has listened | Built. |

An exit status counts only for a command that has listened or crashed, in any life. That catches the commonest case: a store that ran, was killed, and exits with 1 as it replays its log.
A program that exits with 1 at its first start, and never listens, has the records of a `grep` that finds nothing. A `ready` tells them apart. Without one it still counts as up, which is a known issue.

## When it is back
| Option | Outcome |
| --- | --- |
| Once anything in the family listens | `./db & exec ./exporter` would pass if `db` crashed first. |
| Once the same file runs again | Every Python or Java program is the same file. |
| Once the same arguments run again | Built first. `db --join \|\| db --bootstrap` stayed in doubt. |
| That, or once another command listens on its port | Built. |

The first plan had only that. A loop whose later starts all fail would then be up between two failures, so the judge keeps a second `Career` for each server, in which a program's failure ends a life and its return begins one. It is the rule for `restart`, unchanged.

The scripts in `test_wrapped_servers.py` are the measure.
