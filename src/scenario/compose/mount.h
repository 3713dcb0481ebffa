#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "scenario/document/field.h"

namespace simclock::scenario::compose {

struct Service;

// Something that a service mounts. What it begins with may depend on other mounts, and on other services.
struct Mount {
  enum class Kind : uint8_t { kRoot, kOfItsOwn, kVolume, kFolder, kFile };

  Field written;
  std::string target;
  Kind kind = Kind::kOfItsOwn;
  bool writes = true;
  // The same for mounts of one thing: a real path on this machine, or Docker's name for a volume that has one.
  std::filesystem::path source;
  std::vector<DocumentNode> contents;  // Our own keys for what it begins with.
  std::string result_name;             // If the results get it.
  bool may_be_filled = true;           // From its service's image, if it is a volume.
  const Service* giver = nullptr;      // Whose folder it gets a copy of.
  std::string givers_target;

  [[nodiscard]] bool is_bound() const { return kind == Kind::kFolder || kind == Kind::kFile; }
};

// With no dots, and no slash at the end.
inline std::string plain_target(const std::string& written) {
  return (std::filesystem::path(written) / "").lexically_normal().parent_path();
}

}  // namespace simclock::scenario::compose
