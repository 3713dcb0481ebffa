#pragma once

// Packed images are kept under the names of their contents, each with notes of the origins that gave it.

#include <filesystem>

#include "base/content_id.h"
#include "base/crypto/strong_id.h"
#include "rootfs/import/origin.h"

namespace simclock::rootfs {

struct Packed {
  std::filesystem::path file;
  ContentId id;
};

// Packs the image, unless that has been done since it last changed. Throws InputError.
Packed find_or_pack(const Origin& origin);

std::filesystem::path packed_folder();
std::filesystem::path packed_file(const ContentId& id, const StrongId& strong_id);
// Others may make it, and keep files about the image there. They go when the image does.
std::filesystem::path folder_beside_packed(const StrongId& strong_id);

// For a file that find_or_pack gave.
ContentId id_of_packed(const std::filesystem::path& file);
StrongId strong_id_of_packed(const std::filesystem::path& file);

}  // namespace simclock::rootfs
