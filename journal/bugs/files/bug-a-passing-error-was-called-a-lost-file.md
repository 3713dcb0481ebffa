# A passing error was called a lost file

**Found by:** a tester of limits on room.

**How it showed.** While the agents could not open their folders, `files` said that no host had a sound copy.

**Cause.** A refusal to list the folder passed for an empty folder, and a local host's errors were swallowed.

**Fix.** The first error of each host is kept, and named with any file that cannot be had. A copy is called gone only if no host was silent or had an error.

**Test.** `test_a_host_that_cannot_read_its_files_is_not_said_to_have_lost_them`.

**Cost.** None.
