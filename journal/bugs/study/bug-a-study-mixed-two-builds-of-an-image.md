# A study of a Compose file mixed two builds of an image

**Showed as:** after two seeds, `app` was rebuilt and saved under a new file name. Two more seeds joined the table, with status 0.

**Found by:** a tester of experiments, a model.

**Cause:** a study knew an image by the file that held it. A Compose file gives only a name, and any file in the folder may hold that.

**Fix:** the study also keeps which contents each name stood for.

**Test:** `test_images_of_a_study.py`.

**Failed tries and cost:** none.
