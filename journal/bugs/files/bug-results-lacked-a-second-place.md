# The results lacked what was written to a second place

**How it showed.** What a guest wrote to a `same_as` mount in its working folder was in no result, if the first place lay outside that folder and was no volume. Nor was a disk or a folder that was
mounted in a working folder in memory.

**Found by:** a tester of connectors, and the last two by the developer of the fix (model-run).

**Cause.** The export showed only a second place's stand-in, and counted on the first place being saved. From a folder in memory it followed no mount.

**Fix.** For each mount, [the layout](../../decisions/files/one-layout.md) says whether the results get it whole, like its surroundings or not at all.

**Tests.** `test_drawn_layouts.py`.

**Cost.** The results are larger by those files.
