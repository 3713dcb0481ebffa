# Four seeds of the storm failed

They were found in the 36,000 seeds from 600000 up, after the last change to 0.14.0's cluster code. Three were the product's, and one was the storm's.

## 612221: a lone host took back what `attach` had called saved

Both hosts had synced ledger B, which proves a commit, and `attach` announced it. Neither had ledger C, which says that both have B. `host0` then went on alone, and rightly kept only what it knew the other to prove. A new `collect` said 0.

| Option | Outcome |
| --- | --- |
| Readers go only by ledger C | Not built. A reader that hears one host must still go by B, or a disk that is rolled back by one ledger would lose announced records. |
| The lone host calls saved all that it can prove | Not built. That is [an earlier bug](bug-lone-host-saves-an-uncommitted-ledger.md). |
| The lone host's ledger keeps its old proof in a new field | Not built. `collect` from that host would then claim, for as long as the host is alone, what the other may not be able to prove. |
| A reader tells the hosts, once two have the proof | Built. It uses the file `confirmed`, which so always means that two hosts can prove a commit. |

Following the kind showed three more ways to the same fall, and each is mended:

- A proof that a reader had given to the lone host, or that the other host still had, was passed over because it was older than the lone host's ledger.
- A coordinator that dismissed the other host kept only what it had announced itself, although its ledger C showed more.
- The second host could have C while the first had only B. C now goes first to the host that could go on alone. That adds one sync to the latency of a commit with exactly two voters.

**A wrong guess:** any vote's proof may raise the figure. A newer proof that only one host has then got past the rule that as many must prove it as keep a copy, and `CollectShowsAllThatWasAnnouncedAndNothingThatAVoterLacks` failed.

**Test:** `Saving.WhatCollectCallsSavedStaysSoWhenOneOfTwoGoesOnAlone` cuts two hosts apart after each ledger in turn.

## 620254 and 633750: files in one rack while another rack still voted

The only host of a rack was being drained. A host that is leaving gets no new copies, so the next ledgers named a log, and once a checkpoint, that lay in one rack. In 620254 the drain was then refused.
The first reading blamed the storm, since the run had warned of one rack. But until the host is voted out, `status` lists its rack and nothing says that the drain will succeed. `resume` would also have needed the lost log.

Now such a drain's ledgers name nothing new until the host is voted out. Saving had always waited for the copies to move, so this costs only the time of one commit. The storm's rule is unchanged.

**Test:** `Racks.TheLastHostOfARackHasAllThatALedgerNamesForAsLongAsItVotes`.

## 612334: the storm's own mistake

A `stop` was frozen before it had heard any host, and a `resume --detach` then began term 1. The `stop` woke, and rightly stopped that. The storm had recorded the term at the instant when the command was given.

It now also records the term that the disks have when the `stop` ends its first canvass. The fix first proposed was to excuse any term that begins while a `stop` lives. That would have hidden the bug that `overtake_stop` is there to find.
