#pragma once

// Which images an archive or layout holds, and what each is made of. Failures throw InputError.

#include <string>
#include <vector>

#include "rootfs/import/parts.h"

namespace simclock::rootfs {

struct Blob {
  std::string part;
  std::string digest;  // Empty if the archive does not give it.
};

struct Manifest {
  std::vector<std::string> names;    // Each is NAME:TAG, or in a layout often just a tag.
  std::vector<std::string> digests;  // Those of the indexes that list it, and then its own, if the archive has them.
  int level = 1;                     // Of x86-64: 3 for linux/amd64/v3.
  std::string why_unfit;             // If it is for another platform, or is no image at all.
  std::string damage;                // If it cannot be read. An archive may list what it leaves out.
  std::string identity;              // The same for copies of one image.
  Blob config;
  std::vector<Blob> layers;  // The lowest first.
};

// Whether they are an image's, rather than any other folder's or archive's.
bool has_manifests(const Parts& parts);
bool is_saved_by_docker(const Parts& parts);
std::vector<Manifest> read_manifests(const Parts& parts);
std::string read_checked_document(const Parts& parts, const Blob& blob);

}  // namespace simclock::rootfs
