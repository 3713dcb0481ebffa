# A scenario could not have more images than descriptors

**Showed as:** 1,100 guests with an image each were refused with `Too many open files`, under the usual limit of 1,024.

**Found by:** a tester of images and layouts (model-run).

**Cause:** the reader kept each packed image open.

**Fix:** it opens one for each read.

**Test:** `images/test_choosing_images.py::test_there_may_be_more_images_than_descriptors`.

**Failed tries and cost:** one more call for each read.
