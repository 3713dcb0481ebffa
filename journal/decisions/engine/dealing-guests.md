# Dealing a data centre's guests, and letting idle workers sleep

## Problem
In corvid-repair, workers waited for 6,730 of their 8,000 core-seconds, and spun while they did. The plan cut the row of guests into equal stretches. So all loaders shared one or two workers,
the OSDs had half of the cores, and a split rack halved the lookahead.
