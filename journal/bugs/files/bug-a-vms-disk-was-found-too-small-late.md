# A VM's further disk was found too small only in the run

**How it showed.** A VM with a mounted folder of 200 MB inside a further disk of 128 MiB passed `check`, and failed at its first boot.

**Found by:** a tester of files and upgrades.

**Cause.** A VM copies the first contents of whatever lies on a further disk, and nothing counted them beforehand.

**Fix.** The scenario's reader adds up the sizes of those files, and refuses a disk that is smaller. It does not guess at ext4's own needs, since it must
refuse nothing that fits. So contents that are just under the size still fail at the boot, which names the path.

**Tests.** `test_what_cannot_fit_on_a_vms_further_disk_is_refused`.

**Cost.** One walk of those files for each such VM, as the scenario is read.
