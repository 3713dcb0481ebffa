#include "scenario/guests/programs.h"

#include <elf.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <cstdlib>
#include <fstream>

#include "base/bytes.h"
#include "base/error.h"
#include "base/folders.h"
#include "scenario/document/input_log.h"

namespace simclock::scenario {
namespace {

namespace fs = std::filesystem;

bool is_file(const fs::path& path) {
  std::error_code ignored;
  return fs::is_regular_file(path, ignored);
}

bool is_executable(const fs::path& path) { return is_file(path) && access(path.c_str(), X_OK) == 0; }

bool is_within(const fs::path& path, const fs::path& folder) {
  return std::mismatch(folder.begin(), folder.end(), path.begin(), path.end()).first == folder.end();
}

// A guest has folders of its own in these places, so it cannot see what the host keeps there.
bool hidden_from_guests(const fs::path& path) {
  constexpr std::array kOwnFolders{"/tmp", "/var/tmp", "/run", "/dev", "/proc", kWorkingFolder, kBundleMount};
  const fs::path real = fs::canonical(path);
  return std::ranges::any_of(kOwnFolders,
                             [&](const char* own) { return is_within(path, own) || is_within(real, own); });
}

std::optional<fs::path> find_on_path(const std::string& word, const std::string& search_path) {
  std::vector<std::string> folders;
  for (const fs::path folder : boost::split(folders, search_path, boost::is_any_of(":"))) {
    if (folder.is_absolute() && is_executable(folder / word)) {
      return folder / word;
    }
  }
  return std::nullopt;
}

void check_script(const fs::path& script, std::string_view first_line) {
  first_line.remove_prefix(std::min(first_line.find_first_not_of("#! \t"), first_line.size()));
  const std::string_view interpreter = first_line.substr(0, first_line.find_first_of(" \t"));
  if (first_line.ends_with('\r')) {
    throw InputError(script.string() + " has Windows line endings, so Linux cannot read its #! line");
  }
  if (!is_executable(interpreter)) {
    throw InputError(
        fmt::format("{} needs the interpreter '{}', which is not installed", script.string(), interpreter));
  }
}

void check_runnable(const fs::path& program) {
  if (!is_executable(program)) {
    throw InputError(fmt::format("{0} is not executable; run chmod +x {0}", program.string()));
  }
  std::string head(256, '\0');
  std::ifstream(program, std::ios::binary).read(head.data(), std::ssize(head));
  if (head.starts_with("#!")) {
    return check_script(program, std::string_view(head.c_str()).substr(0, head.find('\n')));
  }
  const auto header = load<Elf64_Ehdr>(as_view(head).data());
  if (!head.starts_with(ELFMAG) || header.e_ident[EI_CLASS] != ELFCLASS64 || header.e_machine != EM_X86_64) {
    throw InputError(program.string() + " is neither a readable x86-64 program nor a script that starts with #!");
  }
}

// The file on this machine that the guest's `files` put at `in_guest`, if any.
std::optional<fs::path> source_among(const Guest& guest, const fs::path& in_guest, const Bundle& bundle) {
  for (const GuestFile& file : guest.files) {
    const fs::path copy = fs::path(guest.working_folder) / file.name;
    const fs::path& original = bundle.source_of_bundled(file.bundled);
    const fs::path source = in_guest == copy ? original : original / in_guest.lexically_relative(copy);
    if (is_within(in_guest, copy) && is_file(source)) {
      return source;
    }
  }
  return std::nullopt;
}

}  // namespace

std::string Programs::find(const std::string& word, const std::string& search_path, const Guest& guest) {
  const fs::path in_guest = (fs::path(guest.working_folder) / word).lexically_normal();
  const auto source = source_among(guest, in_guest, bundle_);
  const bool bare = word.find('/') == std::string::npos;
  const std::string question = fmt::format("{}\n{}\n{}", word, search_path, source ? in_guest.string() : "");
  if (source && !(bare && (find_on_path(word, search_path) || is_file(bundle_.source_of(word))))) {
    check_runnable(*source);
    InputLog::note_meaning(question, in_guest.string());
    return in_guest.string();
  }
  std::string& found = found_[question];
  if (found.empty()) {
    const std::string written = search(word, search_path);
    InputLog::note_meaning(question, written);
    found = adopt(written);
  }
  return found;
}

std::string Programs::search(const std::string& word, const std::string& search_path) const {
  const bool bare = word.find('/') == std::string::npos;
  if (const auto installed = bare ? find_on_path(word, search_path) : std::nullopt) {
    return installed->string();
  }
  if (is_file(bundle_.source_of(word))) {
    return word;
  }
  if (!bare) {
    throw InputError(
        fmt::format("unknown program '{}': there is no file {}", word, without_dots(bundle_.source_of(word)).string()));
  }
  const char* own_path = std::getenv("PATH");
  if (const auto own = find_on_path(word, own_path == nullptr ? "" : own_path)) {
    return own->string();
  }
  throw InputError(fmt::format("unknown program '{}': it is neither on PATH nor beside the scenario file", word));
}

std::string Programs::adopt(const std::string& written) {
  const fs::path source = bundle_.source_of(written);
  check_runnable(source);
  // An installed program stays where it is, because it finds its libraries and data from there.
  const bool installed = written.starts_with('/') || written.starts_with("~/");
  if (installed && !hidden_from_guests(source)) {
    return source.string();
  }
  return fmt::format("{}/{}", kBundleMount, bundle_.add(written));
}

}  // namespace simclock::scenario
