# A guest's link displaced the user's folder

**Found by:** a tester of the operator's tools.

**How it showed.** `files --out` renamed the user's `src` to `src~2`, and put a guest's link there. A guest's folder likewise removed the user's link to a folder.

**Cause.** It shared `merge_tree` with the results folder, where the guest's entry must win.

**Fix.** `deliver_tree` leaves every folder, and every link to one, where it is. The command names those, and exits with 1. It also syncs the folders that it has changed, which it never did, and
follows a link that the user gives as `--out`, which used to fail after the whole fetch.

**Test.** `results/test_files_on_hosts.py`, `test_a_fetch_displaces_no_folder_of_the_user_s` and the next test.

**Cost.** One sync for each folder that is fetched.
