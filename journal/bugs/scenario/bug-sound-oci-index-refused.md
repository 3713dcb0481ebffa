# An SBOM or a second build made a sound layout ambiguous

**Showed as:** "it holds several images" for one image with its SBOM or signature, or with a build for `amd64/v3`. Unknown media types were called
damaged.

**Found by:** a tester of outside things (model-run).

**Cause:** a manifest counted as an image for linux/amd64 unless some field said otherwise, and `variant` was not read.

**Fix:** media types decide what is an index, an image and a layer. The lowest level is chosen, or the one that Compose's `platform` asks for. A
manifest that cannot be read is an error only if it could be the one that is meant.

**Test:** `test_what_is_no_image_is_passed_over`, `test_the_whole_platform_chooses_among_builds` and
`test_a_layer_that_cannot_be_unpacked_is_refused_by_its_type`.

**Failed tries and cost:** none.
