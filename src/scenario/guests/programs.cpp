#include "scenario/guests/programs.h"

#include <elf.h>
#include <fmt/format.h>
#include <sys/stat.h>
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
#include "scenario/guest_paths.h"
#include "scenario/guests/guest_tree.h"

namespace simclock::scenario {
namespace {

namespace fs = std::filesystem;

bool is_file(const fs::path& path) {
  std::error_code ignored;
  return fs::is_regular_file(path, ignored);
}

bool is_executable(const fs::path& path) { return is_file(path) && access(path.c_str(), X_OK) == 0; }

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

// A regular file that a guest can see.
struct Candidate {
  std::string name;  // For messages.
  bool is_executable = false;
  std::string head;
};

// Enough for the name of an ELF file's loader.
constexpr size_t kHeadBytes = 4096;

std::optional<Candidate> on_this_machine(const fs::path& file) {
  if (!is_file(file)) {
    return std::nullopt;
  }
  std::string head(kHeadBytes, '\0');
  std::ifstream(file, std::ios::binary).read(head.data(), std::ssize(head));
  return Candidate{file, is_executable(file), head};
}

// The file on this machine that the guest's `files` or `mounts` put at `in_guest`, if any.
std::optional<fs::path> source_among(const Guest& guest, const fs::path& in_guest, const Bundle& bundle) {
  const auto bundled = bundled_at(guest, in_guest);
  return bundled && bundle.has(*bundled) && is_file(bundle.source_of_bundled(*bundled))
             ? std::optional(bundle.source_of_bundled(*bundled))
             : std::nullopt;
}

// Another guest will fill its folder, or it lies behind a link in a mount.
bool shows_only_in_the_run(const fs::path& path, const Guest& guest, const Bundle& bundle) {
  for (fs::path name = bundled_at(guest, path).value_or(""); !name.empty(); name = name.parent_path()) {
    if (bundle.is_link(name)) {
      return true;
    }
  }
  return is_copied(guest, path);
}

std::optional<Candidate> as_guest_sees(const fs::path& written, const Guest& guest, const Bundle& bundle) {
  const fs::path path = guest.working_folder / written;
  const fs::path plain = path.lexically_normal();
  const GuestTree tree(guest, bundle);
  const GuestTree::Thing file =
      guest.image.empty() ? GuestTree::Thing{.text = text_at(guest, plain),
                                             .on_this_machine = source_among(guest, plain, bundle).value_or(path)}
                          : tree.at(tree.resolve(path));
  if (file.text != nullptr) {
    std::string head = file.text->source;
    head.resize(kHeadBytes);
    return Candidate{path.string(), (file.text->permissions & S_IXUSR) != 0, head};
  }
  if (file.entry == nullptr || file.type != S_IFREG) {
    return on_this_machine(file.on_this_machine);
  }
  std::string head = file.image->read(*file.entry, kHeadBytes);
  head.resize(kHeadBytes);
  return Candidate{plain.string() + " in the image", (file.entry->mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0, head};
}

std::string interpreter_of_script(const Candidate& script) {
  std::string_view line = std::string_view(script.head.c_str()).substr(0, script.head.find('\n'));
  if (line.ends_with('\r')) {
    throw InputError(script.name + " has Windows line endings, so Linux cannot read its #! line");
  }
  line.remove_prefix(std::min(line.find_first_not_of("#! \t"), line.size()));
  return std::string(line.substr(0, line.find_first_of(" \t")));
}

// Nothing if it is static, or its head does not tell.
std::optional<std::string> loader_of(const Candidate& program) {
  const ByteView head = as_view(program.head);
  const auto header = load<Elf64_Ehdr>(head.data());
  if (!program.head.starts_with(ELFMAG) || header.e_ident[EI_CLASS] != ELFCLASS64 || header.e_machine != EM_X86_64) {
    throw InputError(program.name + " is neither a readable x86-64 program nor a script that starts with #!");
  }
  uint64_t at = header.e_phoff;
  for (int index = 0; index < header.e_phnum && at <= head.size() - sizeof(Elf64_Phdr); ++index) {
    const auto segment = load<Elf64_Phdr>(&head[std::exchange(at, at + sizeof(Elf64_Phdr))]);
    if (segment.p_type == PT_INTERP && segment.p_offset < head.size() &&
        segment.p_filesz <= head.size() - segment.p_offset) {
      return program.head.c_str() + segment.p_offset;
    }
  }
  return std::nullopt;
}

void check_runnable(const Candidate& program, const Guest& guest, const Bundle& bundle) {
  if (!program.is_executable) {
    throw InputError(fmt::format("{0} is not executable; run chmod +x {0}", program.name));
  }
  const bool is_script = program.head.starts_with("#!");
  const auto needed = is_script ? interpreter_of_script(program) : loader_of(program);
  // A loader may be among the scenario's files, which are not all known yet.
  if (!needed || (!is_script && guest.image.empty()) || is_within(*needed, kBundleMount) ||
      shows_only_in_the_run(*needed, guest, bundle)) {
    return;
  }
  if (const auto found = as_guest_sees(*needed, guest, bundle); !found || !found->is_executable) {
    throw InputError(fmt::format("{} needs the {} '{}', which is not {}", program.name,
                                 is_script ? "interpreter" : "loader", *needed,
                                 guest.image.empty() ? "installed" : "in the image"));
  }
}

}  // namespace

std::string Programs::find(const std::string& word, const std::string& search_path, const Guest& guest) {
  if (!guest.image.empty()) {
    return find_with_image(word, search_path, guest);
  }
  const fs::path in_guest = (fs::path(guest.working_folder) / word).lexically_normal();
  if (text_at(guest, in_guest) != nullptr) {
    check_runnable(*as_guest_sees(in_guest, guest, bundle_), guest, bundle_);
    return in_guest;
  }
  const auto source = source_among(guest, in_guest, bundle_);
  const bool bare = word.find('/') == std::string::npos;
  if (!bare && shows_only_in_the_run(in_guest, guest, bundle_)) {
    return in_guest;
  }
  const std::string question = fmt::format("{}\n{}\n{}", word, search_path, source ? in_guest.string() : "");
  if (source && !(bare && (find_on_path(word, search_path) || is_file(bundle_.source_of(word))))) {
    check_runnable(*on_this_machine(*source), guest, bundle_);
    InputLog::note_meaning(question, in_guest.string());
    return in_guest.string();
  }
  std::string& found = found_[question];
  if (found.empty()) {
    const std::string written = search(word, search_path);
    InputLog::note_meaning(question, written);
    check_runnable(*on_this_machine(bundle_.source_of(written)), guest, bundle_);
    found = adopt(written);
  }
  return found;
}

// Nothing that is installed on this machine counts.
std::string Programs::find_with_image(const std::string& word, const std::string& search_path, const Guest& guest) {
  const bool bare = word.find('/') == std::string::npos;
  std::vector<std::string> folders;
  if (bare) {
    boost::split(folders, search_path, boost::is_any_of(":"));
  }
  folders.emplace_back();
  std::optional<fs::path> unseen;
  for (const std::string& folder : folders) {
    const fs::path path = fs::path(guest.working_folder) / folder / word;
    const fs::path plain = path.lexically_normal();
    if (bundle_.is_link(bundled_at(guest, plain).value_or(""))) {
      return plain;
    }
    if (!unseen &&
        (shows_only_in_the_run(plain, guest, bundle_) || is_copied(guest, GuestTree(guest, bundle_).resolve(path)))) {
      unseen = plain;
    }
    if (const auto found = as_guest_sees(path, guest, bundle_); found && (found->is_executable || folder.empty())) {
      check_runnable(*found, guest, bundle_);
      return word.find("..") == std::string::npos ? plain : path;
    }
  }
  const auto beside = word.starts_with('/') ? std::nullopt : on_this_machine(bundle_.source_of(word));
  if (!beside && unseen) {
    return *unseen;
  }
  if (!beside) {
    throw InputError(fmt::format("unknown program '{}': it is not in the image{}{}", word,
                                 bare ? fmt::format(", on the PATH {}", search_path) : "",
                                 word.starts_with('/') ? "" : ", nor beside the scenario file"));
  }
  check_runnable(*beside, guest, bundle_);
  return fmt::format("{}/{}", kBundleMount, bundle_.add(word));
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
  // An installed program stays where it is, because it finds its libraries and data from there.
  const bool installed = written.starts_with('/') || written.starts_with("~/");
  if (installed && !hidden_from_guests(source)) {
    return source.string();
  }
  return fmt::format("{}/{}", kBundleMount, bundle_.add(written));
}

}  // namespace simclock::scenario
