# One file cost a whole fetch, and `collect` needed room for all files twice

**Found by** a tester of the operator's commands.

**How it showed.** `files --out` brought nothing if one file did not fit, stopped at one that lay across a mount, and named neither. A killed fetch left its hidden folder for ever, and a killed `collect` left a folder that was refused. `collect` failed in a sound folder whose files took over half of the disk. Without `summary.json`, `files` said that no host had a copy.

**The cause.** All files were fetched aside, even those that were in place, and any error of the disk ended that. Nothing could tell an abandoned hidden folder from one in use. The reserve counted as a sign of another run.

**The fix.** After a lack of room, a second pass leaves alone each file that has its content id. The first pass still compares bytes, since ids can be made to collide. In that second pass, `files` gives up only what does not fit. The hidden folder is locked, and the next fetch removes it if it is not.

**The test.** The first six tests in `test_hindered_commands.py`.

**The cost.** On a disk that is too small, part of the files are fetched twice, and the second pass of `files` takes one file at a time.
