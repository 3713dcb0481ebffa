# A socket in a sent folder refused the scenario

**Showed as:** `.:/app` was refused because Git's file watcher had a socket in `.git`.

**Found by:** a tester of images and layouts (model-run).

**Cause:** anything but a file, a folder or a link was refused.

**Fix:** sockets inside a folder are left out, as in an image.

**Test:** `compose/test_usual_projects.py::test_a_socket_in_a_mounted_folder_is_left_out`.

**Failed tries and cost:** a FIFO is still refused, since a program that opens it would find or make something else.
