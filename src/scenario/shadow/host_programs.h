#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "scenario/document/field.h"
#include "scenario/guests/programs.h"

namespace simclock::scenario {

// Reads what a Shadow host runs, and finds the files that it expects around its working folder.
class HostPrograms {
 public:
  HostPrograms(Bundle& bundle, std::filesystem::path data_folder, std::optional<std::string> template_folder)
      : bundle_(bundle),
        programs_(bundle),
        data_folder_(std::move(data_folder)),
        template_folder_(std::move(template_folder)) {}

  // Sets the files and processes of `guest`, which has its name.
  void read(const Field& host, Guest& guest);

 private:
  void add_template_files(Guest& guest);
  Process read_process(const Field& field, const Guest& guest);
  std::string relocated(const std::string& word, const std::string& host);

  Bundle& bundle_;
  Programs programs_;
  std::filesystem::path data_folder_;
  std::optional<std::string> template_folder_;
};

}  // namespace simclock::scenario
