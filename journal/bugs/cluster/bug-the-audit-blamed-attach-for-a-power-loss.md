# The storm's audit blamed `attach` for output that a power loss had taken

**Showed as:** seed 915102 of the storm of moves failed. An `attach` showed a summary of 3.4 s, while the guests' output in its folder reached only 3.2 or 3.3 s.

**Cause:** the audit's own. An earlier `attach` had written that summary, and its machine then lost power, which took the unsynced end of the output. The next `attach` repeated the summary that it found, and then gathered
the output again. Its results were whole. The audit already passed over a summary that a machine had shown before, but the power had failed between writing this one and showing it.

**Fix:** after a power loss, the audit notes the summary that is left on the machine, and does not hold the output against that one summary. It still checks any other summary, and the results at the end.

**Not changed:** from a power loss until the next command has gathered records, `guests/*/stdout` may be shorter than `summary.json` says.
