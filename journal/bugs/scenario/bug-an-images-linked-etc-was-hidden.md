# An image lost its /etc if that was a link

**Showed as:** both kinds of guest saw only `hostname`, `hosts`, `mtab` and `resolv.conf` there, with no warning.

**Found by:** a tester of images and layouts (model-run).

**Cause:** the guest's own files need a folder, which replaced the link.

**Fix:** packing turns such a link into a folder of links to its entries.

**Test:** `compose/test_usual_projects.py::test_an_images_etc_may_be_a_link`.

**Failed tries and cost:** following the link in both kinds of guest, and in their upgrades, would have touched six places. A name that a program adds to one of the two
folders does not show in the other. Every image is packed once more.
