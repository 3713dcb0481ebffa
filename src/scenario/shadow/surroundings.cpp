#include "scenario/shadow/surroundings.h"

#include <unistd.h>

#include <algorithm>
#include <set>
#include <vector>

#include "base/folders.h"
#include "scenario/document/input_file.h"
#include "scenario/document/input_log.h"

namespace simclock::scenario {
namespace {

namespace fs = std::filesystem;

// The unnamed folders leave room to climb, and keep the user's own folders' names out of the result.
constexpr const char* kDataInBundle = "_/_/_/_/shadow.data";

constexpr const char* kTmpInBundle = ".tmp";
constexpr std::string_view kTmp = "/tmp/";

// The words that climb, or lead into /tmp.
std::vector<std::string_view> paths_in(std::string_view text) {
  constexpr std::string_view kDelimiters = " \t\r\n'\"`=:;,<>|&()[]{}*";
  std::vector<std::string_view> paths;
  for (size_t begin = 0, end = 0; end < text.size(); begin = end + 1) {
    end = std::min(text.find_first_of(kDelimiters, begin), text.size());
    const std::string_view word = text.substr(begin, end - begin);
    if (const size_t start = word.starts_with(kTmp) ? 0 : word.find("../"); start != std::string_view::npos) {
      paths.push_back(word.substr(start));
    }
  }
  return paths;
}

fs::path tidy(const fs::path& path) {
  const fs::path normal = path.lexically_normal();
  return normal.has_filename() ? normal : normal.parent_path();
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
  for (const std::string_view path : paths_in(word)) {
    add_path(path, Folders::kAny);
  }
}

void Surroundings::add_named_in_files() {
  size_t next = 0;
  while (next < bundle_.files().size()) {  // The list grows as files name others.
    const std::string text = text_of(bundle_.files()[next++].source);
    for (const std::string_view path : paths_in(text)) {
      // Many a script climbs for reasons of its own, and should not bring the user's home with it.
      if (!only_climbs(path)) {
        add_path(path, Folders::kOnlySmall);
      }
    }
  }
}

void Surroundings::fill_tmp(std::vector<Guest>& guests) const {
  for (const BundledFile& file : bundle_.files()) {
    if (const fs::path name = file.name; name.parent_path() == kTmpInBundle) {
      for (Guest& guest : guests) {
        guest.files.push_back({kTmp / name.filename(), name});
      }
    }
  }
}

void Surroundings::add_path(std::string_view path, Folders folders) {
  if (path.starts_with(kTmp)) {
    if (const std::string source = tidy(path); source.starts_with(kTmp)) {
      add_existing(source, fs::path(kTmpInBundle) / source.substr(kTmp.size()), Folders::kOnlySmall);
    }
    return;
  }
  const fs::path from_data = tidy(fs::path("hosts/NAME") / path);
  const fs::path name = tidy(kDataInBundle / from_data);
  // The template covers what is inside the data folder.
  if (*from_data.begin() == ".." && *name.begin() == "_") {
    const fs::path source = without_dots(bundle_.source_of(data_folder_) / from_data);
    InputLog::note_alias(data_folder_ / from_data, source);
    if (add_existing(source, name, folders) == Sent::kItsFolder) {
      InputLog::note_alias((data_folder_ / from_data).parent_path(), source.parent_path());
    }
  }
}

// A file brings its folder if it can, since programs look for more beside what they are given.
Surroundings::Sent Surroundings::add_existing(const fs::path& source, const fs::path& name, Folders folders) {
  std::error_code absent;
  const fs::file_status status = fs::status(source, absent);
  if (bundle_.has(name) || InputLog::is_made_output(source)) {
    return Sent::kNothing;
  }
  if (!fs::is_regular_file(status) && !fs::is_directory(status)) {
    InputLog::note_absence(source);
    return Sent::kNothing;
  }
  const fs::path folder = source.parent_path();
  const bool holds_configuration = *fs::relative(bundle_.source_of("."), folder).begin() != "..";
  if (fs::is_regular_file(status) && !holds_configuration && name.parent_path() != kTmpInBundle &&
      name.has_parent_path() && is_easily_sent(folder)) {
    bundle_.add_as(folder, name.parent_path());
    return Sent::kItsFolder;
  }
  if (fs::is_regular_file(status) || folders == Folders::kAny || is_easily_sent(source)) {
    bundle_.add_as(source, name);
    return Sent::kItself;
  }
  return Sent::kNothing;
}

}  // namespace simclock::scenario
