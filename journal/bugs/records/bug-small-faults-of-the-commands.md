# Six small faults of the commands

**How it showed.** `collect` took a crash's backtrace out of the summary. A study could not be resumed once the folder that it was started from had gone. Of two
`report`s at once, one could fail. A changed digit in `origins.json` was called a second history. `keygen` on a full disk left an empty file.
`verify` passed a summary whose metric had been changed.

**Found by:** a tester of the command-line tools, model-run.

**Cause.** The reason was made afresh. Each run changed to that folder first. Both reports used one name for an unfinished file. The file had no checksum. Nothing removed it.
Only the summary had the metrics.

**Fix.** A reason that already says the same stays. Such runs start from `/`. Reports take turns by a lock. A file whose checksum is wrong counts as damaged, and
is written again. A failed `keygen` removes what it made. The figures are also kept in `records/metrics.json`.

**Tests.** One each, in tests/e2e/test_folders_in_use.py.

**Not taken.** Having `verify` take the metrics again. A later release that reads a line differently would then fail a sound folder.

**Tries at breaking:** by a review of the fix, model-run. `verify` passed sound metrics that were null, -0, huge, tiny or had overflowed, and the folders of earlier releases,
before and after `collect`. `report` on a read-only folder [hung](bug-report-hung-when-it-could-not-write.md), but had done so before.
