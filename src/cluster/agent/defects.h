#pragma once

#include <optional>
#include <string>

namespace simclock::cluster {

// Why this host could run no guest at all, if so.
std::optional<std::string> find_defect();
// Why it could run no VM, if so.
std::optional<std::string> find_defect_for_vms();

}  // namespace simclock::cluster
