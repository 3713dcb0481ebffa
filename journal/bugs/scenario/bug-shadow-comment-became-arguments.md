# A comment in Shadow's `args` reached the program

**Showed as:** a flag that was commented out was passed on.

**Found by:** a tester of the network and the importers (model-run).

**Cause:** Shadow calls GLib, which drops comments. Our splitter knew none.

**Fix:** the splitter has GLib's dialect, which also differs on carriage returns and on an escaped newline in double quotes.

**Test:** `test_args_are_split_as_glib_splits_them` gives drawn texts to both.

**Failed tries and cost:** linking GLib for three lines was not tried.
