# Verdicts that looked better than the run

## Problem
Checks, JUnit files and `shrink` were tried with what a user might write, by reading their code for what it leaves out. Five cases gave a wrong impression.

| Case | What happened | Now |
| --- | --- | --- |
| `command: echo x \| false` | It passed, since the operator and all after it were arguments. | An unquoted operator or line break is refused. |
| `shrink`, of a check with two bounds or of a checker with two exit statuses | Any failure counted. "Too many" shrank to no events at all, which gave "too few". | The bound, the exit status or the assertion must be the same. |
| A study that was stopped | `junit.xml` had only the runs that had ended, which might all have passed. | The others are `skipped`, and "never reached" waits for them. |
| A study with no checks, whose runs fail | It wrote no `junit.xml`, and gave no command to repeat a failure. | It does both. |
| A check on a metric of several clients | It passed if the last to print had lost nothing, or if one never printed. | The run warns, and names that client. |

## Options
Running a command through a shell would make operators work. But the results folder is its last argument, and would then go to the last program of a
pipeline, whose status would hide the checker's.

Failing the check in the last case would be safer, but wrong as often. The last term that any member printed is a sound use of `last`, and a guest that is
killed for good prints nothing. The scenario does not say which is meant.

## What held
`profile` was held against the clocks of a Rust program and a stripped Go program, also across a kill after which the guest ran the other one. Each function's
time was within 2%, but for the known case of a function with no loop that is called through a pointer.
