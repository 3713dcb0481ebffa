#pragma once

// The two kinds of compression that libarchive cannot be left to undo.

#include "rootfs/import/stream.h"

namespace simclock::rootfs {

bool is_zstd(ByteView start);
// Any other input passes as it is.
Stream without_zstd_or_gzip(Stream input);

}  // namespace simclock::rootfs
