# `logs` passed guests' escape codes to a terminal

**How it showed.** A guest could set the title, clear the screen or hide lines.

**Cause.** Output was copied as it was.

**Fix.** On a terminal `logs` shows control characters and bytes that are not UTF-8 as `\xNN`. `diff`, `verify`,
warnings, reasons and errors, which can quote a guest, always do.

**Tests.** `test_logs_lets_no_guest_command_a_terminal`.

**Cost.** A guest's colours need `logs | cat`.

**Tries at breaking it.** A failing guest printed escape codes, also where a metric wanted a number. None came through
`run`, a study, `status`, `resume`, `verify` or `collect`.
