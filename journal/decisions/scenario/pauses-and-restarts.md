# A pause outlasts a restart

This is work on top of 0.3.0 that was shelved. Its code is in commit 56b99585, and "kept" means kept there.

## The problem

A guest's timeline counts the kills and the pauses that hold it, so that overlapping events with `for` merge. The guest itself
was made afresh at each `start`, and a fresh guest is not paused. After a pause, a kill and a start, the two disagreed: the guest
ran, and the count still said 1. A later `pause` only raised the count to 2, so it changed nothing, and nothing said so.

Schedules that are drawn at random overlap in this way often, and the same happens when a pause begins while the guest is off.

## Options

| Option | For | Against |
| --- | --- | --- |
| A kill ends every pause | A machine that has lost its power is no longer frozen. Old scenarios keep their results. | `pause ... for: 2s` may hold for less than it says. Its end would have to be told from the end of a later pause, or it would end that one early. A `resume` that the user wrote would be refused as having nothing to undo, or not, depending on whom a pick had killed. It does not say what a pause of a dead guest means. |
| The pause holds until its own end | Kills and pauses are independent: a guest runs just when neither holds it, whatever their order. Each event means what it says. | A scenario that relied on a restart to end a pause now leaves its guest paused. |

We chose the second, and did not build the first: there is nothing to measure, and the rule is the simpler one to state and to
check from outside. The changelog gives the upgrade step, which is to add a `resume`.

## How

After a start that takes effect while a pause holds, the timeline gives the pause again, at the same instant. So neither kind of
guest, nor the working out of [packets' fates](../network/packets-lost-at-guests.md), needed to know of the rule. The commit is "Keep a guest
paused when it is started again during its pause".

The scenario's reader counts holds too, to refuse a `start` or `resume` that undoes nothing. It had its own copy of the
arithmetic, and both now use `scenario::Holds`.
