#include "scenario/shadow/output_layout.h"

#include <fmt/format.h>

namespace simclock::scenario {

namespace fs = std::filesystem;

std::string shadow_output_stem(const Process& process, size_t position) {
  constexpr size_t kFirstPid = 1000;
  return fmt::format("{}.{}", fs::path(process.arguments.front()).filename().string(), kFirstPid + position);
}

void add_shadow_layout(const Scenario& scenario, const fs::path& results) {
  if (scenario.shadow_folder.empty()) {
    return;
  }
  for (const Guest& guest : scenario.guests) {
    const fs::path ours = results / "guests" / guest.name;
    const fs::path theirs = results / "hosts" / guest.name;
    fs::remove_all(theirs);
    fs::create_directories(theirs);
    if (fs::exists(ours / "files")) {
      fs::copy(ours / "files", theirs,
               fs::copy_options::recursive | fs::copy_options::create_hard_links | fs::copy_options::copy_symlinks);
    }
    for (const char* stream : {"stdout", "stderr"}) {
      if (!guest.processes.empty() && fs::exists(ours / stream)) {
        const std::string name = fmt::format("{}.{}", shadow_output_stem(guest.processes.front(), 0), stream);
        fs::copy(ours / stream, theirs / name, fs::copy_options::create_hard_links);
      }
    }
  }
}

}  // namespace simclock::scenario
