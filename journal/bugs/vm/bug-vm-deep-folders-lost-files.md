# A deep folder in a VM lost every guest's files

**Showed as:** a path of over 4,096 bytes in a VM's working folder ended the worker at the end of the run.

**Cause:** init walked the tree by whole paths, and gave up at its first error.

**Fix:** it goes from folder to folder, and sends each name with its depth. Past the limits that process guests have, a
folder begins anew at the top in the same way.

**Test:** `test_folders_of_any_depth_come_back`. **Cost:** none.

**Tries at breaking it:** two chains of 3,000 folders came back beside a folder that had taken the name
`simclock-deep.1`.
