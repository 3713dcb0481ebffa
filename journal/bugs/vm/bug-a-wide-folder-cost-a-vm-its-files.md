# A folder of very many names cost a small VM all its final files

**Showed as:** a VM of 64 MiB made 250,000 files in one folder and exited with 0. The run failed with `System is deadlocked on memory`, and had none of its files.

**Found by:** a tester of images and layouts (model-run).

**Cause:** init holds all of a folder's names while it hands them back, in the guest's memory. The second boot had no more memory than the first.

**Fix:** init syncs once it holds 10,000 names of a folder, so that another boot finds everything. If that boot fails too, a third has 2 GiB more.

**Test:** `vms/test_vm_many_files.py::test_the_results_have_a_folder_whose_names_outgrow_the_memory`.

**Failed tries and cost:** reading a folder in parts would not do, since the overlay lists it whole in the kernel. More memory for every such boot would be filled by the
page cache, on the host. A VM whose disk cannot be read is now tried once more.
