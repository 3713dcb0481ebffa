# An earlier release's equal files could not be fetched

**Found by:** a tester of the operator's tools.

**How it showed.** For results of 0.14.0, the second of two equal files gave "contents that are not there".

**Cause.** Those records hold equal contents once, with the first file, and that one had not been asked for.

**Fix.** A second pass gives the first file's contents to a wanted one in its place.

**Test.** `GuestsFiles.OfEarlierReleasesCanBeHadWithoutTheFirstThatHasTheirContents`. No sample has such files, so the test records them as those releases did.

**Cost.** None.
