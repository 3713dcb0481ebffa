#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "scenario/guests/bundle.h"

namespace simclock::scenario {

// A Shadow process works in DATA/hosts/NAME, and reaches its inputs by paths such as ../../../app.conf, which stand in
// its arguments and inside other files. This copies that neighbourhood into the bundle, so that they work unchanged.
// It does the same for paths into /tmp, which a guest would otherwise find empty.
class Surroundings {
 public:
  // Both folders are as the configuration gives them. Throws InputError.
  Surroundings(Bundle& bundle, std::filesystem::path data_folder, const std::optional<std::string>& template_folder);

  // Sets the working folder of `guest`, which has its name, and the template's files in it.
  void settle(Guest& guest) const;

  // Bundles what a word of a command names. Throws InputError.
  void add_named_in_word(std::string_view word);
  // Likewise for every text file that has been bundled, and for those that this adds.
  void add_named_in_files();
  // Call it last.
  void fill_tmp(std::vector<Guest>& guests) const;

 private:
  enum class Folders : uint8_t { kAny, kOnlySmall };
  enum class Sent : uint8_t { kNothing, kItself, kItsFolder };

  void add_path(std::string_view path, Folders folders);
  Sent add_existing(const std::filesystem::path& source, const std::filesystem::path& name, Folders folders);

  Bundle& bundle_;
  std::filesystem::path data_folder_;
  std::optional<std::filesystem::path> template_source_;
};

}  // namespace simclock::scenario
