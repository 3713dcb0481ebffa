# Verdicts from evidence

## Problem
Testers found ten ways to a false pass in 0.9.0. In each, a check passed because nothing bad had reached it: the client was dead, its report was in a buffer, or its file was gone.

## Options
| Option | Outcome |
| --- | --- |
| Warn in more cases | Not built. A script reads the status, and a study of 1,000 runs has 1,000 logs. |
| Every guest must report | Not built. Only the leader prints that it leads, and a `count` of errors is sound at 0. |
| Fail if any awaited process is killed | Not built. A guest that writes, is killed, starts again and counts its losses is the commonest test of a disk. |
| Each process has reported, or has run to its end | Built. |

`Judge` in coordinator/checks.cpp makes each check from the records, and `has_passed` is the one test of a run.

## Where the evidence is
A guest's last report could have carried it, but that is part of the hosts' ledger, whose format would have changed. Notes are saved and repeated as output is, and are outside the digest.
Init notes each end, and `Witnesses` reads them. The evidence is by process, since one of a guest's two clients must not speak for the other. We first noted ends in every run, and a test
that adds up a segment's text found 44 bytes too many. They are now noted only if there are checks, or if the state is saved. Earlier releases' records have none, and miss nobody.

## Who is a client
[A later entry](who-is-a-witness.md) has the rule. At first, a guest with `any` or `warn` counted as a client only if a peer both reported and
finished.

## `first` and `last`
Failing whenever guests' figures differ would fail most checks of a latency. Each guest's own figure is held to the bounds instead, so the check fails only if the order of printing would have mattered.

## What still passes
A client that reports once and is then killed by an event has been heard, although it might have said more. A command cannot be known to need a killed client's history, unless the client left nothing.

## The check from outside
test_disturbed_failures.py takes four kinds of failure, alone and in a study. It draws a fault in the guest, a changed input, a signal or a lost host, and damage between commands.
