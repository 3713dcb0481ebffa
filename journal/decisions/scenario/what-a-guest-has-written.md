# What a guest has written, for a new image

The first design of upgrades said that a guest keeps what an overlay would keep. Testers then showed that this is not
what the manual promises. A process guest went by a file's change time, and a VM by whether the overlay had a copy. Both
move for a `chown`, and each for other things that write nothing. So an upgrade went on running the old program. A VM
also lost the files of a moved folder, which the overlay keeps as a pointer into the image.

## When a file is written

| Option | Verdict |
| --- | --- |
| Its bytes differ from the old image's, as a package manager decides | It needs no record. But a guest that writes and syncs the bytes that were there would lose them to the new image, which 0.16.0 did not do. |
| That, or its modification time has moved | `touch` keeps the old program. The journal can save the time of an overwrite without its bytes, and `fdatasync` saves the bytes without the time. |
| A mark on the disk at the first write | It has the same two faults, unless each first `fdatasync` pays for a commit. |
| **A record that bytes were saved, or else bytes that differ** | A process guest had that record already. A VM's kernel tells the worker, which costs no virtual time. The comparison covers truncations, holes and torn sectors, and so a gap in the record cannot lose different bytes. |

A mode and an owner are merged three ways: a field that the guest has changed is set on the new image's file. Merging
single bits of the mode was rejected, since `chmod 600` of 644 over a new 666 would give 622. A file that the new image
lacks goes although it was chowned, or a `chown -R` would leave the old version's libraries beside the new ones.

## A VM's moved folder

| Option | Verdict |
| --- | --- |
| Point the folder at a hidden copy of the old image | It takes no room. But one folder cannot then show the new image's files too, and every old image stays in use. |
| Copy at the rename | The rename would take the time of a copy, in every run, with or without an upgrade. |
| **Copy when the image changes, in a boot of its own** | Afterwards the upper layer refers to no image, and the overlay's index can go. It needs room on the disk. A test with 30,000 files and 440 MB in a VM of 128 MiB took under 40 s on a busy machine. |

## Folders

At first a folder that had replaced one of the image's was to stay opaque. With no record of why it was opaque, a
rollback through an image that lacks the folder would have brought the removed files back. So the old image's names are
marked as removed one by one, and every folder merges. `rm -r d; mkdir d` then equals `rm -r d/*`.

## What the drawn test found

- The overlay's `listxattr` counts its own attributes when asked for the size alone, so every copy looked written.
- In a process guest, a kept file could share its inode number with a later image's file at its old path. That had been
  judged too rare to matter, and showed within 240 trees. Whatever stays under another name now gets a new number.

After that, 2,400 trees of five boots each agreed with the model in both kinds of guest.
