# A bracketed folder came empty

**Found by:** a tester of the operator's tools.

**How it showed.** `files DIR db 'shard[0]' --out F` made an empty folder, with status 0.

**Cause.** The path was taken as written only for the entry of just that name, and as a wildcard below it.

**Fix.** Each part of the path matches either as written or as a wildcard. `keep` stays as it was, since `verify` judges old folders by it.

**Test.** `test_a_path_may_be_a_folder_whose_name_looks_like_a_wildcard`.

**Cost.** None.
