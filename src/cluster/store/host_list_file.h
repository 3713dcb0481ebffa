#pragma once

#include <filesystem>
#include <optional>

#include "cluster/protocol/host_list.h"

namespace simclock::cluster {

inline constexpr const char* kHostListFile = "hosts";

void store_host_list(const std::filesystem::path& run_folder, const HostList& list);
// Returns nothing if the file is empty or damaged.
std::optional<HostList> decode_host_list(std::string_view file);
std::optional<HostList> stored_host_list(const std::filesystem::path& run_folder);

}  // namespace simclock::cluster
