# The files of an ended run are mended without a coordinator

**The problem.** Guests' files stay on two hosts for as long as a user likes, which is longer than any build is installed.
Repairs needed a coordinator of the run's build, and nothing looked for damage.

**Options.**

- *Let `collect` mend what it finds.* That still needs a user, and `collect` is the one way to look without changing the hosts.
- *Let the warden call a coordinator for damage too.* An agent may not vote in a run of another build, so that ends at an upgrade.
- *Let each agent fetch its own copies.* This was chosen. Final files never change and the ledger has their checksums, so a
  copy needs no vote. Each agent surveys the hosts, rereads what it has, and fetches what is damaged. For a file with too few
  copies, all agents work out the same host, by rack, then machine, then a hash.

The mender gives way as soon as a coordinator calls its agent. It has its own thread, since a day's reading may take hours,
and the warden must not wait for that.

It was tried on real agents, with the rests cut to 3 s, on runs of 0.16.0 and of this build. Damaged and removed files were
back within 8 s, as were a lost host's copies of a run of 0.16.0, and no file gained a third copy.

**What it leaves.** It does not touch logs. A log's file goes on past the length in the ledger, with the ledgers that prove it
saved, and a plain fetch would cut those off. A host that is rebooting at the moment of a round can cause one extra copy
of a run of another build.

## Why `discard` still leaves earlier ids

A rule was sought by which `discard` of a run from `resume --as-new-run` could remove the run that it went on from. The
hosts can show that the old run is at rest and has saved nothing later. They cannot show that nobody wants it: a user may
have copied the folder, tried a new run in the copy, and discarded that with `--yes`. The original must then still resume,
and the copy looks just like the old run's only folder. Leaving the data costs only room, so it stays.

## Second thoughts, for 0.18.0

**One repair for `collect` and the mender.** An agent that decided only for itself could not know that the chosen host had
no room, so nobody made the copy. Having each host wait longer before it steps in was considered, but that takes a day for
each full disk. So deciding and fetching are now apart. Whoever has surveyed the hosts asks one to make the copy, and asks the
next if it cannot. `collect` uses the same code, so it now changes the hosts, but only by adding sound copies.

Logs are covered too. The host that has fetched a last log puts its own ledger behind it, as it did when the end was saved.
A test finds the new copy equal to the lost one, byte for byte.

A host that has lost its vote is not written to. It may have been emptied by a `discard` that missed the others, and without
a ledger it cannot tell this history's files from another's. It takes `resume` to bring it back.

**Spare copies.** Removing one is safe only if two hosts cannot each count on the other. A lock would need a majority, and
a vote needs the run's build. So the hosts have a fixed order for each file, and one relies only on those before it, which
must read and sync their copies first. Ordering by number was dropped, since it would keep neighbours, which often share a
rack. The order is the hash that chooses a new keeper, so the copy that goes is most often the one that was added. Logs are
never removed, since a run may have good reasons for a further copy of one.

**Earlier ids.** The first try removed the old run whenever the new ledger descended from all that the old hosts could
prove. That is the rule which was turned down above, and it would have destroyed the original of a copied folder. The copy can
be told after all: `summary.json` already had the folder's identity for `--save`. It is now kept, and the old run goes only
with the folder that `run` began it in.
