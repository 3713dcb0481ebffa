#pragma once

#include <filesystem>

#include "base/content_id.h"
#include "base/crypto/keyed_sum.h"
#include "rootfs/import/origin.h"

namespace simclock::rootfs {

// Of all that `pack_image` would read. Throws InputError.
KeyedSum::Value sum_of_contents(const Origin& origin, const KeyedSum::Key& key);

// Flattens an image into `file`. It may also write `scratch`, which the caller removes.
// Throws InputError if the image is at fault, and std::system_error if the disk is.
ContentId pack_image(const Origin& origin, const std::filesystem::path& file, const std::filesystem::path& scratch);

}  // namespace simclock::rootfs
