#pragma once

#include <map>
#include <string>
#include <utility>

#include "scenario/guests/bundle.h"
#include "scenario/program_places.h"
#include "scenario/scenario.h"

namespace simclock::scenario {

// Finds the program that a command's first word names, and bundles it unless guests can run it where it is.
class Programs {
 public:
  explicit Programs(Bundle& bundle) : bundle_(bundle) {}

  // Returns the path that the guest sees, given its PATH and its files. Throws InputError.
  std::string find(const std::string& word, const std::string& search_path, const Guest& guest);
  // Null if it has none.
  [[nodiscard]] const rootfs::Image* image_of(const Guest& guest) const { return bundle_.image_of(guest); }

 private:
  std::string find_with_image(const std::string& word, const std::string& search_path, const Guest& guest);
  // Returns it as `adopt` takes it.
  [[nodiscard]] std::string search(const std::string& word, const std::string& search_path) const;
  std::string adopt(const std::string& written);

  Bundle& bundle_;
  std::map<std::string, std::string> found_;
};

}  // namespace simclock::scenario
