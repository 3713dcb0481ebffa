# A VM's results had a stray folder

**How it showed.** With a volume at `/work/a/data` and `/work` as the working folder, a VM's results had an empty folder `a`. A process guest's had none.

**Found by:** the drawn layouts, and again a tester of files and upgrades.

**Cause.** The overlay copies every folder above a changed file, and the export took each copy for a change.

**Fix.** A folder on the way to a mount that is left out is held back if it still equals the lower layer's. It is exported once something in it is.
The first try forgot extended attributes, which a comparison of the two kinds on 240 drawn guests showed.

**Tests.** `test_the_results_have_no_folder_that_only_leads_to_a_volume`.

**Cost.** None. Such a folder can still show after a new image that dates it differently.
