# An updated Debian could not build simclock

**Showed as:** after a security update of `linux-libc-dev` on Debian 12, two files did not compile. On Debian 13, four more did not.

**Cause:** `<linux/ioprio.h>` gained a parameter named `class`. On Debian 13, fmt 10 formats no enum, RE2 takes Abseil's `string_view` and needs Abseil's archives, `io_uring_buf_reg` has renamed its padding, and GCC 14's headers no longer bring `<cstdint>` with them.
`-Werror` would also have stopped the build at each of GCC 14's new warnings.

**Fix:** the few constants of `ioprio.h` are our own, RE2's libraries come from pkg-config, and warnings are errors only in `.ci/run`.

**A wrong guess:** a structured binding of `io_uring_buf_reg` would avoid the member's name. The newer header has six members, and the older five.

**Test:** none in CI, which has only Debian 12. The product and its tests were built in a fresh Debian 13 from `mmdebstrap`, with `tools/install-dependencies`.
