#include "scenario/shadow/surroundings.h"

#include <unistd.h>

#include <algorithm>
#include <set>
#include <vector>

#include "scenario/document/input_file.h"

namespace simclock::scenario {
namespace {

namespace fs = std::filesystem;

// The unnamed folders leave room to climb, and keep the user's own folders' names out of the result.
constexpr const char* kDataInBundle = "_/_/_/_/shadow.data";

std::vector<std::string_view> climbing_paths(std::string_view text) {
  constexpr std::string_view kDelimiters = " \t\r\n'\"`=:;,<>|&()[]{}*";
  std::vector<std::string_view> paths;
  for (size_t begin = 0; (begin = text.find("../", begin)) != std::string_view::npos;) {
    const size_t end = std::min(text.find_first_of(kDelimiters, begin), text.size());
    paths.push_back(text.substr(begin, end - begin));
    begin = end;
  }
  return paths;
}

bool only_climbs(const fs::path& path) {
  return std::ranges::all_of(path, [](const fs::path& step) { return step == ".." || step.empty(); });
}

// Whether it costs little to send all of a folder that nobody asked for.
bool is_easily_sent(const fs::path& folder) try {
  constexpr size_t kMostFiles = 5000;
  constexpr uint64_t kMostBytes = 200'000'000;
  size_t files = 0;
  uint64_t bytes = 0;
  for (const auto& entry : fs::recursive_directory_iterator(folder, fs::directory_options::follow_directory_symlink)) {
    bytes += entry.is_directory() ? 0 : entry.file_size();
    if (++files > kMostFiles || bytes > kMostBytes || access(entry.path().c_str(), R_OK) != 0) {
      return false;
    }
  }
  return true;
} catch (const fs::filesystem_error&) {
  return false;
}

std::string text_of(const fs::path& file) {
  constexpr uint64_t kLargestText = 1'000'000;
  std::string text = fs::is_regular_file(file) && fs::file_size(file) <= kLargestText ? read_input_file(file) : "";
  return text.find('\0') == std::string::npos ? text : "";
}

}  // namespace

Surroundings::Surroundings(Bundle& bundle, fs::path data_folder, const std::optional<std::string>& template_folder)
    : bundle_(bundle), data_folder_(std::move(data_folder)) {
  if (template_folder) {
    template_source_ = bundle_.source_of(*template_folder);
    bundle_.add_as(*template_source_, kDataInBundle);
  }
}

void Surroundings::settle(Guest& guest) const {
  const fs::path in_data = fs::path("hosts") / guest.name;
  guest.working_folder = fs::path(kBundleMount) / kDataInBundle / in_data;
  if (!template_source_) {
    return;
  }
  std::error_code absent;
  for (const fs::path& entry : std::set<fs::path>(fs::directory_iterator(*template_source_ / in_data, absent), {})) {
    guest.files.push_back({entry.filename(), kDataInBundle / in_data / entry.filename()});
  }
}

void Surroundings::add_named_in_word(std::string_view word) {
  for (const std::string_view path : climbing_paths(word)) {
    add_path(path);
  }
}

void Surroundings::add_named_in_files() {
  for (size_t next = 0; next < bundle_.files().size(); ++next) {
    const std::string text = text_of(bundle_.files()[next].source);
    for (const std::string_view path : climbing_paths(text)) {
      // Many a script climbs for reasons of its own, and should not bring the user's home with it.
      if (!only_climbs(path)) {
        add_path(path);
      }
    }
  }
}

// A file brings its folder if it can, since programs look for more beside what they are given.
void Surroundings::add_path(std::string_view climbing_path) {
  fs::path from_data = (fs::path("hosts/NAME") / climbing_path / "").lexically_normal();
  from_data = from_data.has_filename() ? from_data : from_data.parent_path();
  const auto source_of = [&](const fs::path& path) {
    return bundle_.source_of((data_folder_ / path).lexically_normal());
  };
  const auto name_of = [](const fs::path& path) {
    return (kDataInBundle / path / "").lexically_normal().parent_path();
  };
  const fs::path name = name_of(from_data);
  std::error_code absent;
  const fs::file_status status = fs::status(source_of(from_data), absent);
  if (*from_data.begin() != ".." || name.empty() || *name.begin() != "_" || bundle_.has(name) ||
      !(fs::is_regular_file(status) || fs::is_directory(status))) {
    return;
  }
  const fs::path folder = from_data.parent_path();
  const bool whole = fs::is_regular_file(status) && !only_climbs(folder) && is_easily_sent(source_of(folder));
  bundle_.add_as(source_of(whole ? folder : from_data), whole ? name_of(folder) : name);
}

}  // namespace simclock::scenario
