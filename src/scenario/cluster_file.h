#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/fields.h"

namespace simclock::scenario {

struct HostAddress {
  std::string host;  // A name or a numeric address, without brackets.
  uint16_t port = 0;

  [[nodiscard]] std::string text() const;
  bool operator==(const HostAddress&) const = default;
  SIMCLOCK_FIELDS(host, port)
};

// HOST:PORT or [IPV6]:PORT. Port 0 is allowed, for listening. Throws InputError.
HostAddress parse_host_address(std::string_view text);

inline constexpr uint32_t kLeastCopies = 2;
inline constexpr uint32_t kMostCopies = 3;

struct ClusterFile {
  std::filesystem::path key_file;  // Absolute, and known to exist.
  std::vector<HostAddress> hosts;  // At least one, and none twice.
  uint32_t spares = 0;             // The last so many of them.
  std::vector<std::string> racks;  // Of each host. Empty where none is named.
  std::optional<uint32_t> copies;
};

// Throws InputError, naming the file, line and cause.
ClusterFile load_cluster_file(const std::filesystem::path& file);

}  // namespace simclock::scenario
