# Views of a run misled, though its records were right

| how it showed | cause | fix | test, in `results/` |
| --- | --- | --- | --- |
| A guest's capture had its SYN-ACK before the SYN, and Wireshark reported retransmissions on a path that lost nothing. | Ties in time went by the sender's number. | What a guest got comes first. | `test_capture_order.py`, with tshark as the judge |
| Found on the way: a burst's lost packets came before those that were sent ahead of them. | Ties went by the receiver's records, where a dropped packet skips the queues. | They go by the order of sending, in the CSV too. | the same |
| A link that background traffic filled had a peak use of 0.01%. | Samples count only guests' packets. | The report adds the scenario's rates, by each link's bandwidth at the time. | `test_a_links_use_includes_background_traffic`, by arithmetic |
| `summary.json` did not say who was on which side of a drawn partition. | It had one flat list, and a text that stops at four names. | It has `sides`. | `test_the_summary_names_each_side_of_a_partition` |
| `logs` left out a last line with no newline before damage, if `guests/` was gone. | Only that folder could show that the line was whole. | It is printed last, and the error says that it may go on. | `test_last_words_before_damage` |
| A copy made with `cp -al` in mid-run grew with the original. | A command looked for other links only before its first write to a file. | It looks before each, which is one `lstat` beside the `open`. | `test_a_live_run_changes_no_result_in_a_copy` |

**Not taken.** Sampling background traffic in the workers. It is drawn only when a guest's packet comes, so a link that no guest uses would
still look idle, and earlier runs would stay wrong.

## The map

`report` took about 90 CPU seconds for 500 fabrics. Boost's Kamada-Kawai layout looks at every pair after each move of one node. Stochastic
gradient descent on the same stress makes 30 passes over the pairs: 0.3 s for a ring of 600, which comes out round within 5%. Drawing fewer
nodes would have been quick too, but shows less.
