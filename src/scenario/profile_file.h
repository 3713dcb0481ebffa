#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "scenario/profile.h"

namespace simclock::scenario {

// A price that the text leaves out is the built-in one. Throws InputError.
Profile parse_profile(const std::string& text, const std::filesystem::path& file);
// One line for each price, which parse_profile reads back exactly.
std::string format_profile(const Profile& profile);

// Reads each file that a scenario names once.
class ProfileFiles {
 public:
  explicit ProfileFiles(std::vector<Profile>& profiles) : profiles_(profiles) {}

  // Its place among the profiles. Throws InputError.
  uint32_t add(const std::filesystem::path& file);

 private:
  std::vector<Profile>& profiles_;
  std::map<std::filesystem::path, uint32_t> places_;
};

}  // namespace simclock::scenario
