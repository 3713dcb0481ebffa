# A study passed with a rebuilt image

**Showed as:** `resume` of a finished study exited with 0 after its image had been rebuilt with a bug.

**Found by:** a tester of connectors, on 0.15.0.

**Cause:** an image was noted only as the meaning of a name, which a new run compares. Nothing could look at it again without loading the scenario. The same held for symbolic links that are sent as links.

**Fix:** images and such links are inputs of their own, with their paths, and `resume` looks at them as it does at files. An image is known by its packed file's name, which has a cryptographic sum in it.

**Test:** `test_a_finished_study_does_not_pass_with_a_rebuilt_image`.

**Cost:** `resume` reads each image once.
