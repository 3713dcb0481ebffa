# Who is a witness

## Problem
Over two releases, `Witnesses` had grown three rules that each listed ways to fail: `is_needed`, `lags_behind_a_peer` and `has_not_looked`. Whatever none of them listed passed.
Nearly all the wrong verdicts were of processes with `expect: warn`, which every Compose service has, because the scenario does not say whether one is a client or a server.
The rules guessed from how other guests had ended. So a finished set-up vouched for killed clients, and a silent database was taken for a client that hangs.

## Options
| Option | Outcome |
| --- | --- |
| One more case: a set-up is what has ended before the client began | Not built. A second service that is alive would still vouch. |
| Every `warn` process is a client | Not built. Killing one of three database services for good is the commonest experiment. |
| A server is a guest that listens | Not built. A load generator may have a port for debugging, and a VM's init would have to look for ever, which changes the guest's timing. |
| A server is a guest that has answered another | Built. The kernel sees a SYN reach a listener, and the worker sees a VM's SYN-ACK. It is one note for each guest, outside the digest. |
| Fail a client that is killed after its report | Not built. The promise is that a process "ran to its expected end or was ended by a declared event", and that one "ended before it reported" fails. A client that prints each second and is then killed is sound. |

## The rule
Each process first gets a part: client, server or helper. A client must have reported or have run to its end, and what is not listed as such an end fails. Only a peer can stand in for it.
0.14.0 replaced this rule by [declared reporters](declared-reporters.md).

A queue's worker answers nobody, so without `from` a guest that a client starts `after` is a server too. With `from` it is not, since a reader may start after a writer that the check names.

## What cannot be told
Each of these sound runs has the same records as one that hides a failure, so it fails. An `expect` or a report says which it is.

- An `exec` that never ran may be a chore or an audit. Only the text of its command differs.
- A silent client that catches `SIGTERM`, `SIGINT` or `SIGQUIT`, and later exits with 0, may have finished or have left. `trap 'exit 0' QUIT; sleep 30; audit` and `trap true QUIT; sleep 30` both exit when the sleep ends.
  A grace of 10 s was weighed, and would pass the first. A client that ignores the signal has finished.
- A silent `warn` process that has answered nobody may be an idle server or a client that hangs.

One guess errs the other way. A `warn` client that another starts after, or connects to, is taken for a server, and may be killed in silence. Without that guess, each Compose file that kills a service for good would fail.
So may one that has put itself in the background, like a daemon. One that sleeps before it leaves at a `SIGHUP` seems to have survived that, and output that stays in a buffer leaves no sign.
Both kinds have an expected failure.

## The check
test_witnesses.py runs four kinds of `expect` by six endings, silent and not, against a count and a number, with and without `from`. The table of answers was written from the promise before it was run.
0.11.0 gets one of its 24 rows wrong.

A restarted client first had to outlive its longest failed life. A tester of that rule found that a client which lost its server after half of the run, and recovered, then failed its check.
Each event may now explain one failure, and beyond those the shortest life counts. A client that dies by itself no more often than events happen still passes, with a warning.
