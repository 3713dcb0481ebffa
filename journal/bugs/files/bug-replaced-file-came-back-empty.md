# A file that replaced another came back empty

**How it showed.** Write `conf.tmp`, rename it over a synced `conf`, sync another file and lose power: `conf` was empty, where a VM
had the new contents. Rewriting with `O_TRUNC` did the same. Valkey Cluster lost its `nodes.conf` so in 66 of 100 fault schedules.

**Cause.** We had copied half of ext4. Any sync committed the journal, with its renames and truncations, but no commit took any other
file's bytes along. ext4 starts to write a file's new pages at such a rename, or at the close after a truncation to nothing
(`ext4_alloc_da_blocks`). And whatever has been written, for any reason, has its place and size in the next commit.

**Fix.** `OrderedData` notes the pages that a program has had written early: by those two rules, `sync_file_range`,
`POSIX_FADV_DONTNEED` or `O_DIRECT`. Each becomes a step of the undo log that the next commit finishes. A later step of the same
transaction replaces an earlier one, so a loop that rewrites a file keeps one version and not all.

With Valkey 9.1 and fault seeds 1 to 16, a node lost its identity in 10 runs before, and in none after.

## How far to follow ext4
We first followed it in two more things, in the commit "Follow ext4's journal in what a sync commits, and when writes wait":

- A sync commits only if its own file has a change in the journal. So `fdatasync` after an overwrite saves no rename.
- An append within a page that has its place puts the new size in the journal at once. Another file's sync then leaves a log that ends
  with zeros.

With those, 191 of 200 drawn sequences left the very bytes that a VM did. The other nine had overwritten pages in place with no flush
after, which a VM's disk keeps since it has no cache; one of them also showed that a commit writes the dirty pages of a direct append.

We took both out again, in "Let every sync commit the journal, and save no size without its bytes". They broke two promises, that a name
survives any later sync and that what was not synced is lost, and five of our own tests showed how naturally a script leans on those.
The first rule also needs ext4's commit every 5 s to be fair, and without it a lenient sync leaves a state that ext4 can leave too. The
zeros are a real fault of ext4's, and `crash: torn` gives them to whoever asks.

Linux 6.12 does not make a commit wait for those early pages, so a rename that is followed at once by a sync of the folder can leave
zeros for up to 5 s. We saw that once in 16 VM runs of Valkey. With no timed commit that window would never close, so ours waits, as
ext4 did before `dioread_nolock`.

A longer run of the comparison then found one more. We had taken a dirty page for one that `sync_file_range` had yet to write, so a page
that was written and changed again was lost whole. In 5 of 60 sequences a VM also kept unsynced bytes of one page that we lose. Each time
the file had been truncated there, or extended with a gap. ext4 zeroes the rest of such a page, which makes it ordered data (`__ext4_block_zero_page_range`).
We left that: it keeps more than was synced, and `test_a_power_loss_takes_exactly_what_was_not_synced` holds us to the opposite.

It was built later, in "Let a commit save a page that ext4 zeroes in part", and taken out again. Of 148 drawn sequences, those that differed from a VM by more than
zeros at a file's end fell from nine to six. But three of the six were new in kind, with a file longer than ext4's, and in two more we saved a page beside a direct write that
ext4 did not. And three fault tests failed, since each holds to the byte that a kill takes what was not synced. To stay exact, they would have had to know which pages have their places.
Losing those bytes is the safe side for a test of a store, so it stayed out, [until a second try](bug-a-kill-lost-a-partly-zeroed-page.md).

Pages that Linux would write for their age or for lack of memory still save nothing: see [power-loss.md](../../decisions/files/power-loss.md).

**Test.** `files/test_ext4_beside_linux.py`: `test_drawn_changes_leave_what_ext4_leaves`, and
`test_a_file_that_is_replaced_with_no_sync_is_saved_by_the_next_commit`.
