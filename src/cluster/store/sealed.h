#pragma once

// The wrapping of the small files in a host's folder: 8 bytes that name the kind, a 32-bit format version, the
// 64-bit checksum of the payload, and the payload.

#include <optional>
#include <string>
#include <string_view>

#include "base/fields.h"

namespace simclock::cluster {

struct Unsealed {
  std::string_view payload;
  StoredFormat format;
};

std::string seal(std::string_view kind, std::string_view payload);

// Returns nothing if the file is damaged. Throws InputError if a later release wrote it.
std::optional<Unsealed> unseal(std::string_view kind, std::string_view file);

}  // namespace simclock::cluster
