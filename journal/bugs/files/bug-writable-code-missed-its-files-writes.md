# A writable page of a file's code missed later writes to the file

**How it showed.** Under `cpu: free` and `measured`, a private page that held `xgetbv`, and was writable and executable at once, kept its old bytes after a `write` to its file.

**Found by:** a tester of code that changes (model-run).

**Cause.** The instruction's stand-in made the page a copy. The program could have stored to that too, so it could not be dropped when the file changed.

**Fix.** A writable page gets no stand-in. It runs from translations, as doubtful pages do.

**Tests.** `test_a_page_with_a_telltale_follows_its_file[RWX]` and `test_a_writable_page_of_a_files_code_hides_the_host_and_follows_its_file_afterwards`.

**Failed tries and cost.** None failed. Such a page runs more slowly, which `cpu: measured` charges. Linkers make none by default.

**Tries at breaking,** by a tester of the fix (model-run): a static program's page with `xgetbv` and a counter, which was stored to, read into, forked and made writable by turns, gave one answer under each model.
