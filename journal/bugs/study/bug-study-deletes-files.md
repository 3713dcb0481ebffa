# A study deleted a run that had lost its summary, and replaced the user's own files

**How it showed.** `resume` of a study removed the whole folder of a run with no `summary.json`, both copies included.
`--out` replaced a `runs.csv`, `seeds.csv` or `report.html` that was there. A single run could be put into a study's
folder, and spoilt it.

**Cause.** A missing summary was taken to mean that nothing was saved, and nothing asked whose the names in the folder
were.

**Fix.** A run that must begin again is renamed to `NAME.set-aside-N` if it may hold any record. Otherwise only
simclock's own names are removed. A study refuses names that it would replace, and a single run refuses a study's folder
and the folders of its runs.

**Tests.** `test_keeping_files.py`.

**Cost.** A folder that was set aside stays until the user removes it. Its run is made again, which under `cpu:
measured` gives other figures.

**Tries at breaking it.** A study with a warm-up was interrupted 25 times at random moments, and another killed 25
times. Both ended with the digests of an undisturbed one, and every run verified. Some folders that were set aside
stayed, a warm-up's among them.
