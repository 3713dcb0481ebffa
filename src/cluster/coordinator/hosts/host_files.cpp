#include "cluster/coordinator/hosts/host_files.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <set>
#include <sstream>

#include "base/child_process.h"
#include "base/file_descriptor.h"
#include "base/folders.h"
#include "base/parallel.h"
#include "cluster/store/disk.h"
#include "scenario/guest_paths.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLoader = "/lib64/ld-linux-x86-64.so.2";
constexpr size_t kLoadersAtOnce = 8;

// What ldd prints. It runs none of the program's own code.
std::string list_libraries(const std::string& program) {
  HostPipe pipe;
  const auto nothing = FileDescriptor::open("/dev/null", O_RDONLY);
  const pid_t pid = start_child({.arguments = {kLoader, "--list", program},
                                 .descriptors = {nothing.get(), pipe.writer.get(), pipe.writer.get()},
                                 .environment = std::vector<std::string>{}});
  pipe.writer = {};
  std::string text(1 << 16, '\0');
  text.resize(pipe.reader.read_fully({reinterpret_cast<uint8_t*>(text.data()), text.size()}));
  waitpid(pid, nullptr, 0);
  return text;
}

std::vector<std::string> loaded_with(const std::string& program) {
  const std::string start = read_part(program, 0, 256);
  std::vector<std::string> files;
  std::string binary = program;
  if (start.starts_with("#!") && std::istringstream(start.substr(2)) >> binary) {
    files.push_back(binary);
  }
  std::istringstream listing(list_libraries(binary));
  for (std::string line; std::getline(listing, line);) {
    // "\tlibc.so.6 => /lib/libc.so.6 (0x...)", or the loader alone without the arrow.
    const size_t from = line.find('/');
    const size_t until = line.rfind(" (0x");
    if (line.starts_with('\t') && from < until && until != std::string::npos) {
      files.push_back(line.substr(from, until - from));
    }
  }
  return files;
}

// A program among a guest's own `files` or `mounts` is a copy of one in the bundle.
std::string origin_of(const fs::path& program, const scenario::Guest& guest) {
  const auto bundled = scenario::bundled_at(guest, program);
  return bundled ? scenario::kBundleMount / *bundled : program;
}

}  // namespace

std::vector<std::string> files_taken_from_hosts(const scenario::Scenario& scenario) {
  std::set<std::string> as_guests_see;
  for (const scenario::Guest& guest : scenario.guests) {
    if (!guest.image.empty()) {
      continue;
    }
    std::vector<scenario::Process> processes = guest.processes;
    for (const scenario::Renewal& renewal : guest.renewals) {
      processes.insert(processes.end(), renewal.processes.begin(), renewal.processes.end());
    }
    for (const scenario::Process& process : processes) {
      if (scenario::text_at(guest, process.program) == nullptr && !scenario::is_copied(guest, process.program)) {
        as_guests_see.insert(origin_of(process.program, guest));
      }
      if (!process.wrapped_program.empty()) {
        as_guests_see.insert(origin_of(process.wrapped_program, guest));
      }
    }
  }
  std::vector<std::string> programs;
  std::set<fs::path> bundled;
  for (const scenario::BundledFile& file : scenario.bundle) {
    bundled.insert(file.source);
    if (as_guests_see.contains(fs::path(scenario::kBundleMount) / file.name) &&
        access(file.source.c_str(), R_OK) == 0) {
      programs.push_back(file.source);
    }
  }
  // A link in the bundle may lead to a program that only the guest can find.
  std::erase_if(as_guests_see, [](const fs::path& path) { return scenario::is_within(path, scenario::kBundleMount); });
  programs.insert(programs.end(), as_guests_see.begin(), as_guests_see.end());
  std::vector<std::vector<std::string>> loaded(programs.size());
  in_parallel(programs.size(), kLoadersAtOnce,
              [&](size_t item, size_t) { loaded[item] = loaded_with(programs[item]); });

  std::set<std::string> files = as_guests_see;
  for (const auto& each : loaded) {
    std::ranges::copy_if(each, std::inserter(files, files.end()),
                         [&](const fs::path& file) { return !bundled.contains(without_dots(file)); });
  }
  return {files.begin(), files.end()};
}

}  // namespace simclock::cluster
