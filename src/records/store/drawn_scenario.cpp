#include "records/store/drawn_scenario.h"

#include <fmt/format.h>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/hash.h"
#include "records/store/manifest.h"

namespace simclock::records {
namespace {

std::filesystem::path path_in(const std::filesystem::path& results) {
  return records_folder(results) / kDrawnScenarioFile;
}

std::string with_checksum(const std::string& text) {
  return fmt::format("# checksum {:016x}\n{}", hash64(as_view(text)), text);
}

std::string without_checksum(const std::string& file) { return file.substr(file.find('\n') + 1); }

}  // namespace

bool is_sound_drawn_scenario(const std::string& file) { return with_checksum(without_checksum(file)) == file; }

void keep_drawn_scenario(const std::filesystem::path& results, const std::string& text) {
  if (!text.empty()) {
    write_file_durably(path_in(results), as_view(with_checksum(text)));
  }
}

std::string read_drawn_scenario(const std::filesystem::path& results) {
  if (std::error_code absent; !std::filesystem::is_regular_file(path_in(results), absent)) {
    throw InputError(
        fmt::format("{} is missing. A run writes it as it stops, unless it is of a Shadow configuration or of a "
                    "release before 0.8.0",
                    path_in(results).string()));
  }
  const std::string file = read_file(path_in(results));
  if (!is_sound_drawn_scenario(file)) {
    throw InputError(fmt::format("{} has been changed; `simclock collect` writes it again", path_in(results).string()));
  }
  return without_checksum(file);
}

}  // namespace simclock::records
