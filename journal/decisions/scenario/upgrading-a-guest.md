# A new image, command or disk

A rolling upgrade had to be faked with a marker file and two programs in one image, and a replaced machine with `rm -r`.

## What stays under a new image

| Rule | Verdict |
| --- | --- |
| As Docker: only volumes stay | Most scenarios keep their data in the working folder, with no volume. They would silently test a blank node. |
| The working folder, volumes and further disks stay whole | Images often have their program in the working folder, and that folder is often `/`. The old program would then have stayed. |
| **All that the guest has written stays, and mounts stay whole** | No data is lost and every untouched program is replaced. It is what an overlay does when it gets another lower layer, so a VM does just that. |

The price is that a file which the guest has edited hides the new image's. A package manager does the same with an edited configuration file.

A process guest walks the folders that it has loaded, forgets what is still the image's, and points the folders at the new image. A folder that only the scenario had made, such as the parent of a mount, must get a lower layer then. Without that it would hide what the new image has there, while a VM would show it.

## Processes keep their places

New commands could have been further processes of the guest. But signs, restarts, checks and the verdict all go by a guest's list of processes, and each would have had to learn which of them count now.
So a renewal holds the same list with other commands, and the timeline says which list holds. That is why a new `run` must have as many commands as the old.

Each renewal is resolved before the run, so that a missing program is an error then. With `when`, the order of events is not known, and so a `run` alone cannot mean "in whichever image it has". The reader asks for the image instead.

## When it applies

An address waits for the next boot, and needs rules for several that wait. A renewal is simply an event of its own, just after its `kill` or just before its `start`, and applies if the guest is off.
