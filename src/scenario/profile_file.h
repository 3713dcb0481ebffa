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
  ProfileFiles(std::filesystem::path scenario_file, std::vector<Profile>& profiles)
      : scenario_file_(std::move(scenario_file)), profiles_(profiles) {}

  // Its place among the profiles. Throws InputError.
  uint32_t add(const std::string& written);

 private:
  std::filesystem::path scenario_file_;
  std::vector<Profile>& profiles_;
  std::map<std::string, uint32_t> places_;  // By what was written.
};

}  // namespace simclock::scenario
