#include "scenario/command_after_run.h"

#include <fmt/format.h>
#include <unistd.h>

#include "base/folders.h"
#include "scenario/document/input_file.h"
#include "scenario/document/input_log.h"
#include "scenario/guests/process_reader.h"
#include "scenario/units.h"

namespace simclock::scenario {

CommandAfterRun read_command_after_run(const Field& entry, const std::filesystem::path& file,
                                       std::string_view otherwise, std::vector<std::string>& warnings) {
  const Field command = entry.require("command");
  CommandAfterRun read;
  read.words = read_command(command);
  read.folder = without_dots(path_beside(file, "."));
  entry.read("timeout", read.timeout, parse_run_length);
  if (read.words.empty() || read.words.front().empty()) {
    command.fail("the command is empty");
  }
  // A study takes no other checker, which may follow its interpreter. A later word, or the value of an option, may name
  // a file that it writes.
  for (const std::string& word : read.words) {
    if (word.starts_with('-')) {
      break;
    }
    if (std::error_code absent; std::filesystem::is_regular_file(path_beside(file, word), absent)) {
      InputLog::note(path_beside(file, word));
      if (word != read.words.front() || !word.starts_with('/')) {
        break;
      }
    }
  }
  if (std::string& program = read.words.front(); program.find('/') != std::string::npos) {
    program = path_beside(std::filesystem::path(read.folder) / file.filename(), program);
    if (access(program.c_str(), X_OK) != 0) {
      warnings.push_back(command.located(fmt::format("{} cannot be run, so {}", program, otherwise)));
    }
  }
  return read;
}

}  // namespace simclock::scenario
