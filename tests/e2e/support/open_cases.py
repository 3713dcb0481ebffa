"""The programs in open_bugs/cases, by the row of docs/known-issues.md that each one shows."""

CASES_OF = {
    "Equal final files": ["hosts/each-worker-saves-the-same-final-file-again"],
}
