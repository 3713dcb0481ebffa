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
