# The cluster's key reached the results

**How it showed.** A guest's `tar` of the project's folder, or `files: {app: .}`, put the key in a file of mode 644. Guests
could read other runs' data too.

**Cause.** Guests see all that the agent's user can.

**Fix.** Workers get the key's length and hash, and a host's file that begins with it is closed to guests of both kinds. The
coordinator refuses to send such a file. A `runs` folder beside an agent's mark is hidden.

**Not taken.** Hiding by path. Two agents on one machine would then list a folder differently, which fails a run, and a copy of
the key would stay open.

**Wrong guess.** The mark first lay inside `runs`, where it broke whatever takes `runs/*` for runs.

**Tests.** The first two of tests/e2e/test_secrets.py.

**Cost.** One more read when a host's file is first opened. A key inside an archive, or another cluster's, is not recognised.

**Tries at breaking it.** Two broke it. A run with `--hosts` has a key of its own, so it sent and showed the project's
`cluster.key`; and a key in the middle of a file, as in a tar archive, passed everywhere. So `keygen` starts a key with
`simclock-key-`, and that shape is looked for in every byte that a worker or the coordinator sums anyway. The key keeps its 64
characters, and has 204 random bits for 256. Other keys are still known only at a file's start and to their own cluster: a
phrase that a user thought up may well occur in a library. A compressed or encoded key is not found.

The search for keys closes neither simclock's own program nor its manual. It does close a file in which `simclock-key-` is followed
by a longer run of digits, such as a SHA-256, since a key may have anything after it.

**Keys of earlier releases, and bind mounts.** Workers have only a key's length and hash. Earlier releases made 64 random hexadecimal digits,
so for such a key every stretch of 64 digits in a file is hashed. That costs only clusters with such a key. A bind mount shows `runs`
under any name and without the mark beside it, so its mode, 1700, marks it too. An extended attribute was not taken, since not every file
system has them. A user's own folder with that mode is hidden as well, and a listing now looks at each folder in it. Each run's
own folder has the mode too. `test_an_earlier_releases_key_is_known_inside_a_file` and
`test_a_bind_mount_shows_no_runs` show both.

**Tries at breaking:** by a review of the fix, model-run. Keys from `openssl rand -hex 16`, `-base64 32` or `uuidgen` were known only at a
file's start. The search now takes any one word of their characters that has a digit and neither repeats nor counts:
`test_a_random_key_from_another_tool`. It hashes more stretches of each file, and only for clusters with such a key.

**What no search can do.** A phrase may be in any file by chance, and the bytes do not say whether it got there as the key. The C library
holds `No such file or directory` and the alphabet, so to search for such a key would close it to every guest. Nor can a search know every encoding: any bytes are the key's under some
pad, and a guest that has the pad can turn them back. Trying gzip and base64 would only move that line.

A second review tried four keys, from `openssl rand`, a UUID and one typed with digits. Each was known in the middle of a file, and closed no other.

## Only `keygen`'s keys

Three rounds of searching for other keys still left a phrase readable in the middle of a file. Now no other key is accepted. The workers no longer
get a key's length and hash, and the search for random words, its guesses at what is random, and their tests are gone: about 90 lines of the product.
A cluster with an older key needs a new one, which loses nothing, since no stored data depends on it.

An encoded copy stays readable, and has a test that is expected to fail. These ways to put it out of reach were weighed:

| option | why not |
| --- | --- |
| Hide from guests every file that others may not read | A git object is 0444 and an archive 0644, so the copies that matter stay open, while guests lose the user's own programs and data. |
| Run workers as another user | That needs root, which a run must not. The packaged service already gives the agent a user of its own. |
| Hide the folder that holds the key | It is often the project's, from which guests run programs, and a copy elsewhere stays open. |
