# Two damaged copies were not pieced together

**Found by:** a tester of saved data. It was a known issue of 0.16.0.

**Showed as:** `files` said that no host had a sound copy, though the two copies of a file of the scenario, or of a catalog, were damaged in different places.

**Cause:** only packs were read block by block. These two kinds of file had to come from one whole copy.

**Fix:** a file of the scenario is chosen block by block, by the sums that any copy has. Zeros count for less, since damage often clears a block and its sum alike. A catalog has no such sums, and a small one is beyond parity only once that is gone too, so parity's sums would not have helped. `Blend` tries each choice between the stretches in which two copies differ. The content id or the catalog's checksums still have the last word.

**Test:** `test_a_file_of_the_scenario_is_pieced_together_from_two_damaged_copies` and `test_a_catalog_is_pieced_together_from_two_damaged_copies`.

**Cost:** none while one copy is sound. Otherwise both copies of a catalog are held in memory, and up to 1,024 choices are tried. Damage that alternates between the copies more often than ten stretches allow is still not mended.
