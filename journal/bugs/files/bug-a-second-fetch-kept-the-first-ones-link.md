# A second fetch kept the first one's link

**Found by:** a tester of the fixes to the operator's tools and to room.

**How it showed.** One guest left `current -> v1`, and a later run's left `current -> v2`. Fetching both into one folder failed, and left the old link beside the new files.

**Cause.** The [care for the user's folders](bug-a-guests-link-displaced-the-users-folder.md) took any link to a folder for the user's own.

**Fix.** A link replaces a link, as a file replaces a file. A guest's file or folder still does not.

**Test.** `test_a_fetch_replaces_the_link_that_an_earlier_one_has_left`.

**Cost.** A guest's link may replace a user's link of the same name, as it did in 0.15.0. Nothing behind that link is touched.
