# A removed name came back with a later image

**Found by:** a developer, while reading the code for upgrades.

**How it showed.** In a process guest, a removed file of the scenario's gave way to a new image's file of that name. And a removed file of an image came back at a rollback, if a `kill` had undone the making of another by that name meanwhile.

**Cause.** A removal left a mark only if the present image had the name.

**Fix.** A new image marks the scenario's removed files, and the journal puts a mark back.

**Test.** `test_a_removed_name_stays_removed_through_an_image_that_lacks_it`.

**Cost.** None.
