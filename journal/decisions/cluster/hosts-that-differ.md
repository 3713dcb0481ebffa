# Hosts that differ

## The problem

Guests read their programs and libraries from whichever host runs them. If two hosts have different versions, the result
depends on placement, and a restored guest maps code that is not what it was running. Sending every file with the run
would avoid that, but nobody knows beforehand which files a shell script or a JVM will open.

## What is compared

1. **Before the start:** the scenario's programs, their interpreters and what the loader lists for them. Each host takes
   checksums, and the odd one out is named. This was the whole first version, and `sh -c uname` went straight past it.
2. **As the run goes:** workers list each host file that they open, and the agent sends checksums ahead of the records
   that they affect. Programs and libraries go into the checkpoint's manifest, so that a host is checked before it
   restores, even under another coordinator.

Two versions of a program fail the run. Two versions of any other file are a warning, since installing a package generates
files, such as Python's bytecode, that can differ between equal hosts. That let wrong results through, and the second step
has since been [replaced](checking-what-guests-read.md).

## The loader's cache

We meant to ignore `/etc/ld.so.cache`: it differs wherever any package does, and we guessed that it could not matter,
since the same libraries are found either way. Then a package was installed in the middle of a long series of fault runs,
and every later run had a new digest. `simclock diff` put the first difference at 25 ns, one clock read, in a Redis server.
The run that spanned the installation had a third digest. The likely path is that the loader maps the cache before the
libraries, so its size moves their addresses.

Refusing hosts whose caches differ would refuse most real clusters. Hiding the cache would lose libraries outside the
default folders. So the run carries the coordinator's cache, padded to 1 MiB.

## Builds

Hashing `simclock` and `simclock-worker` whole reads 62 MB in the coordinator and in every agent. The linker has already
hashed each, and its note is in the first page, so we hash that page and the size.
