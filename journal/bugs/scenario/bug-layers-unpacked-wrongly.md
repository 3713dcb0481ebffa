# Layers did not add up as the OCI specification says

**Showed as:** a whiteout below a folder that its layer replaced deleted another file, or had the image refused. A write through a link to a missing
folder and a hard link to a device were refused. A device left the lower file visible, an ACL turned mode 0660 into 0640, and a hard link's own mode
was ignored.

**Found by:** testers of images and of outside things (model-run).

**Cause:** members were applied as they came, so a whiteout's path led through what its own layer had just put there. Devices were dropped before they
could replace anything. libarchive puts an ACL's group entry where Linux shows its mask.

**Fix:** a layer is collected first. Its whiteouts then act on the lower layers alone, and its members follow in order. The marks of which layer had
which name are gone. Devices take part, and are left out of the index.

**Test:** `test_drawn_layers.py` compares 120 drawn trees that umoci has repacked with the trees themselves, and 120 of drawn members with `umoci
unpack`, with the whiteouts first and last.

**Failed tries and cost:** the first version still counted devices among a folder's entries, so each such folder listed names of the next. The drawn
comparison showed that at once. A hard link's header gives the mode and owner, as in Docker's unpacker. A link that climbs above the root stays
refused, though Linux would stop it there.
