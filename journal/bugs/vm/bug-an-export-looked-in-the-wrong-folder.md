# A VM's export looked in the wrong folder of the overlay

**Found by:** a tester of connectors.

**How it showed.** A sound run failed with "not all of its files could be read back", after the VM had edited an image's file that has two names.

**Cause.** On the way to the other name, the export entered folders that the upper layer lacks, and went on looking for their subfolders in the last one that it has.

**Fix.** Below a folder that the upper layer lacks, nothing is looked up there.

**Test.** `test_the_results_have_both_names_of_an_edited_file_whatever_other_folders_are_called`.

**Cost.** None.
