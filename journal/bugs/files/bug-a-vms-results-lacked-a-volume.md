# A VM's results lacked a volume

**How it showed.** With no warning, a VM's results lacked a volume inside a further disk, a disk inside a volume, and a volume whose name the working folder had too. A mounted file on a further disk
was empty there. A volume on a further disk was lost, to the guest too, once the guest had renamed a folder above it.

**Found by:** testers of guests and of connectors, and the rename by the developer of the fix (model-run).

**Cause.** The export mounted disks over what it had yet to open, and took a path that came twice for a second attempt. A volume on a further disk was stored at its path, which the guest can change.

**Fix.** The export mounts the areas of [the layout](../../decisions/files/one-layout.md) in order, and each has a folder of its own on its disk. In both kinds of guest the volume keeps its name, and
the working folder's entry becomes `NAME~2`.

**Tests.** `test_drawn_layouts.py`, `test_a_volume_keeps_its_name_in_the_results` and `test_a_mount_inside_a_disk_lies_on_it_and_outlasts_a_rename_above_it`.

**Cost.** In a process guest it used to be the volume that got the other name.
