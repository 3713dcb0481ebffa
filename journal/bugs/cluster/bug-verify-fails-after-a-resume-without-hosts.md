# A `resume` that reached no host made `verify` fail

It marked the run failed, but kept the figures of a summary that lagged behind the records. It counts them again from the
folder's tapes. Test: `test_a_resume_that_reaches_no_host_leaves_a_folder_that_verifies`.

**Tries at breaking it.** A coordinator was killed early in one run and late in another, and each was resumed twice with no host
up. The folders verified, and then completed with the undisturbed digest.
