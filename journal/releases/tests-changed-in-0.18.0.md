# Tests changed in 0.18.0

For each row, a model that had not written the change read it, unless the row says otherwise. All the judgements are model-labelled. Tests that only gained cases, or lost their mark as an expected failure, are left out.

| Test | Change | Judgement |
| --- | --- | --- |
| Six tests that used `collect` to see a missing copy | `collect` now makes the copy again, so they require that, or hinder it. | Five are as strict. One had lost its check of final files, which is back. |
| `Mending.ASurveyOfTheHostDoesNotSpoilAFetch` | It met a fetch by luck, and now waits for the disk's writes. | As strict |
| "A child that outlives a signal", the case that survives | It was an expected failure, and asked for a pass that [would be a false one](../decisions/verdict/what-no-judge-can-tell.md). It now expects "inconclusive". | Right |
| `upgrade_model.py` | The present image changes nothing. The model had written the bug in. | As strict |
| `room_judge_test.cpp`, a small first host | The line asserted the known issue. | As strict |
| `format_test.cpp` | The first unreadable version is 14. | As strict |
| `Blocks.ThatTheDiskHasDamagedAreNeverReadMovedOrAdopted` | A checkpoint's packs are no longer compacted. A new test has the old check for other packs. | As strict |
| The storm's count of copies after a `resume` in an archive | It requires the number that the command's file asks for. | As strict |
| The storm's `--as-new-run` | It follows the manual's remedy of a new folder, if the archive has a lone host's records. | The first form was slightly looser, since it asked only whether a host had ever been alone. It now also requires the archive to say that it has one copy. A false refusal would still pass for such an archive, so it stays **a little looser**. |
| `Takeovers.NeedNoHostMoreAfterACoordinatorHasLostItsMajority` | A rehearsal on a second host had made it cut only one of three. It now always cuts two. | Stricter |
| `Replays.RepeatOnlyWhatSeveralHostsHadThatAreLostTogether` | Two of six hosts rightly had seven of twelve guests. It now requires exactly the guests of the lost hosts. | Stricter |
| Three tests in `test_splits_and_joins.py` | At a load of 150, guests left one side for speed before the split. They are now pinned. | As strict |
| `test_a_log_that_a_rehearsal_began_is_read_again` | The damaged copy can outlast the run as a third one, which `collect` then mends. The test counts the other two on the disks first. | The first form was slightly looser, since it allowed any repair. It now allows only that one, and compares the other two hosts' copies, as the reader proposed. |
| The test of a health check's `SHELL`, which is new | It first asserted the opposite of what Docker's source does. | Right |
| `test_every_short_spell_of_misses_takes_time_in_a_vm` | This expected failure passed by chance with the new VM kernel. It now tries eight seeds, and requires all of them. | Not read by a second model |

Every end-to-end test now also fails if a command repairs a copy that the test did not expect to be missing.
The mechanism for cases that are copied in while their bugs are open is gone, since none is left.
