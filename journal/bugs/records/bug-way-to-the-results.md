# The way to the results was misread, and not all of it was synced

**How it showed.** `run --out link/../R` wrote where `verify link/../R` did not look, and a study there called its completed
runs failed. A Shadow configuration in a linked folder got the file beside the link for `../`. No sync named the folder that held
a link on the way, or a parent that could be written but not listed.

**Cause.** `lexically_normal` drops `link/..` as text. Only the folders above the resolved path were synced, and only if they
could be opened.

**Fix.** `without_dots` follows a link before it climbs, and is used wherever a path on this machine was normalised. Folders are
made along the path as it was given, so `new/../R` stays usable too. `sync_way_to` syncs the folder of every name that Linux looks up,
through chains of links. For one that cannot be listed it syncs the file system.

**Tests.** tests/e2e/test_results_paths.py. They watch the calls; no real power was cut.

**Cost.** Below a parent that cannot be listed, a command's start and each call to an agent wait for the whole file system.

**Tries at breaking:** by a review of the fix, model-run. One broke it. With `--out new/../R`, the checks of `R` were made before `new` was
there, and so found nothing: a run went into a study's folder, a study into a run's, and `collect` wrote through a link. They now look where the path will lead.
A loop of links gave status 1, and two of a study's messages still dropped `link/..` as text. The last four tests show these. `R/`, `R/.`, `a/b/..`,
`a/../b/../c`, a dangling link and a file on the way were all handled rightly, for runs and studies.
