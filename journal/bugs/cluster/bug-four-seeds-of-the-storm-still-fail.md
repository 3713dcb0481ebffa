# Four seeds of the storm still fail

They were found in the 36,000 seeds from 600000 up, after the last change to the cluster's code. A model diagnosed the first three by reading their logs, and no fix has been tried.

| Seed | What happens | Whose fault | The fix to try |
| --- | --- | --- | --- |
| 612221 | Both hosts sync a commit that proves 0.1 s, and `attach` announces it. Meanwhile `host0` takes over alone and commits nothing as saved. A new `collect` says 0. | The product's. `saved_part_of` trusts `announceable_until`, and readers go by the proof. | For a lone voter, raise `saved_until` to what another vote of that history proves. To survive the loss of that other host too, cap readers at `announceable_until`. |
| 612334 | A `stop` is frozen before it reads a term, and a `resume --detach` then begins term 1. The `stop` wakes, and rightly stops that. | The storm's, which recorded term 0. | Raise `term_asked_to_stop_` when a detach begins while a `stop` is alive. |
| 620254 | The only host outside rack r1 is draining, and the run warns that one rack is left. The trial removes r1. `collect` gets all that was saved, but says that saved records are lost. | Probably the storm's, which still counts the draining host's rack. The product's words are too strong as well. | Excuse that message when only leaving hosts survive, and keep the check of what was saved. |
| 633750 | The only host outside rack r0 is draining, and the run warns that one rack is left. A checkpoint then lies in r0 alone, and the storm expects two racks. | Not traced. It looks like 620254. | |
