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
  std::vector<std::string> digests;  // Its own, and those of the indexes that list it, if the archive has them.
  std::string platform;
  Blob config;
  std::vector<Blob> layers;  // The lowest first.
};

inline constexpr std::string_view kOwnPlatform = "linux/amd64";

// Whether they are an image's, rather than any other folder's or archive's.
bool has_manifests(const Parts& parts);
bool is_saved_by_docker(const Parts& parts);
std::vector<Manifest> read_manifests(const Parts& parts);
// The only one for our platform, among those that have this name or digest unless it is empty.
Manifest choose_manifest(std::vector<Manifest> manifests, const std::string& name);
std::string read_checked_document(const Parts& parts, const Blob& blob);

// With Docker's defaults: redis and docker.io/library/redis:latest both give redis:latest.
std::string usual_name(std::string_view name);

}  // namespace simclock::rootfs
