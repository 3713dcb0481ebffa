# Knowing an archive

Hosts remove records once enough separate archives have them. Testers showed two archives that were one folder, and one that its own run refused. Both came from how an archive was known.

| Option | Outcome |
| --- | --- |
| Inode and birth time, as in 0.15.0 | They differ between views of one folder, so the error is on the unsafe side. |
| The inode alone | FUSE clients may number inodes themselves, and machines that were installed alike give equal ones. |
| A fresh token from each `free`, which a copy would not see | A client's cache can hide the token too, and the folder then counts twice. |
| A stored id that is renewed if the inode has changed on a local disk | A folder that was moved to another machine would count twice. |
| One random id, stored once | Taken. A copy counts as its original until the user removes the id, so the error is on the safe side. |

The id is made with `O_EXCL`, so that two machines which begin together cannot each read back their own. Hosts' folders keep the inode and birth time, since there a clone must be noticed.

For a run that `--as-new-run` makes, we weighed refilling the hosts from the first archive and forgetting the shelf. That needs room for all that was freed, whose lack is why it was freed.
So the new run keeps the shelf, and knows its archives by their ids. The old run's ledger has the same ids, so the id alone would let `--run OLD` take back a folder that has the new run's records.
The ledger must therefore also descend from every epoch in the folder's `origins.json`. An archive of 0.15.0 has no stored id, and is known as that release knew it.
