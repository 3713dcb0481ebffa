# Guests' files stay on the hosts

## The problem

All that a guest left went through the records. A byte was written to its live file, two hosts' logs, `records/` and `guests/`, so 1 GiB wrote 5.1 GiB and took 19 to 22 CPU seconds.
That was 30% of corvid-ceph's wall time, and the coordinator needed twice the size of all the files.

## The design

[The manual](../../../docs/internals/files.md) has the steps. These were the choices.

| Question | Options | Why |
| --- | --- | --- |
| Where the list goes | **In the tape, with only ids**; or on the hosts with the places | `verify`, `diff`, the comparison of a repeated end and the listing all work from the folder as before. |
| Where the places go | In the tape; or **in a catalog on the hosts** | Readers take a guest's files from the *earliest* tape that reached the end, whose packs may be lost with their host. Pooled data also has a place for each 4 KiB, which is bulk again. |
| How packs are kept | A last checkpoint that pruning spares; or **second names in `files/EPOCH`** | A worker ends without an order, so it cannot know whether its last checkpoint will be committed. With hard links nothing races with pruning, and a survivor's `Done` is just sealed again in the next epoch. |
| Who names them | The end's manifest; or **the outcome** | The outcome is in every ledger, vote and logged proof. One function, `Ledger::results`, then puts them under the rules of copies, racks and repair. |
| How a fetch finds them | By the ledger; or **by asking the hosts** | It works after every vote is lost, and after a repair has moved the copies. Ids check the result. |
| Small files | In the records, below some size; or **in packs like the rest** | A million files of 4 KiB are bulk too, and there is one path. |
| What counts against 1 GiB | **Sizes**; or the bytes that are not zero | The second would copy a sparse terabyte, as before. But then a user cannot tell from `ls` what will come, and a file of zeros would count for nothing. |
| Packs that are mostly other data | Link them all; or **copy the blocks out of those that are under half used** | A log that grows beside a raw disk has blocks in every pack, and would keep the whole disk twice. |
| Core files | Like the others; or **always copied** | A failure's backtrace is made from one, and it is seldom among the smallest. |

## What each step gained

CPU seconds of the whole command for eight guests that each write and leave 128 MiB of random bytes, on two local hosts. All of it is within the default limit, so it is also copied into the folder.
The machine had a load of 57 to 114, so each is beside a run of 0.14.0 that was made just before.

| Step | 0.14.0 | Then | Ratio | GiB written |
| --- | --- | --- | --- | --- |
| Packs and catalogs in place of the logs | 18.8 | 7.1 | 2.7 | 4.1 |
| Local hosts copy packs without TLS, and parity uses vectors | 22.4 | 6.2 | 3.6 | 4.2 |
| The packs are those of the live files | 25.7 | 8.4 | 3.1 | 3.2 |

The last row had twice the load of the others, which slows the spinning of idle workers and every fresh page, so its ratio cannot be set against theirs. **The target of 6 is not shown.**

50,000 files of 4 KiB took 10.0 CPU seconds against 17.9, and 7.8 s of wall time against 18.8. The two hosts end with 2.16 times the distinct bytes, of which 0.14 is parity. The folder's records take 1 MB for the GiB, and 2 MB for the small files.

### What stands in the way

The default still writes each of these bytes three times: the pack, its second copy and the folder. Writing and syncing a GiB through the page cache takes 0.65 to 0.7 CPU seconds here, and up to 3.2 when the pages are fresh.
Each copy also reads it once, and the owner reads it to check it. With the guest's own work, that is about 3 s on a quiet machine, which is just a sixth of 0.14.0. In the last profile, the agents and the coordinator spent half of the
command's time in Linux, and parity and hashes took 7%. Beyond the first GiB, the third write goes.

## What failed, and wrong guesses

- **Packs without sums.** The first ones were raw, and only the whole file's id was checked. Damage then could not be traced to a copy, and a test with one spoilt host failed. Each block's sum now picks the next copy.
- **A run that ended although its fetch had failed.** The storm cut every host's power in the fetch. The summary said `failed` and `ended`, so `resume` only repeated that. A coordinator now fails without ending the run if hosts are silent,
  and the cause `missing_files` makes `resume` and `attach` collect again.
- **A partner without room** was first a shortage of copies, which failed the run. When files were records, a host much smaller than the others was left out instead, and a test relied on that. It is a shortage of records again.
- **`O_DIRECT` for the second copy and the folder.** Writing 1 GiB took 0.25 to 0.4 CPU seconds against 0.65 to 0.7, but about three times the wall time, and the fetch would then read from the disk. It was not built.

## Images

The cache held an image once, and once more for each local host. The second host's copy is now the cache's own file. The first keeps its own, so that no two hosts share one and damage to one file never takes them all.

## What is left

- A partner is chosen as for a log. After guests have moved, it may lack packs that a third host has, and then fetches them.
- A content id is made of 64-bit sums with a known key. A guest that crafts two files with one id gets one's contents for both in the results, as it did before.
- Metrics cannot yet be commands or read files. When they can, `find_left_out` says whose must be null.
