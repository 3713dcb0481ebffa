#include "records/analysis/shadow_layout.h"

#include <fcntl.h>

#include "base/file_descriptor.h"
#include "records/analysis/exports.h"
#include "scenario/shadow/output_names.h"

namespace simclock::records {
namespace {

namespace fs = std::filesystem;

void link_guest(const scenario::Guest& guest, const fs::path& ours, const fs::path& theirs) {
  fs::remove_all(theirs);
  fs::create_directories(theirs);
  if (fs::exists(ours / "files")) {
    fs::copy(ours / "files", theirs,
             fs::copy_options::recursive | fs::copy_options::create_hard_links | fs::copy_options::copy_symlinks);
  }
  for (const char* stream : {"stdout", "stderr"}) {
    if (!guest.processes.empty() && fs::exists(ours / stream)) {
      const fs::path name = theirs / (scenario::shadow_output_stem(guest.processes.front(), 0) + "." + stream);
      fs::remove(name);
      fs::create_hard_link(ours / stream, name);
    }
  }
}

void write_capture(const SavedRun& run, const std::string& guest, const fs::path& file) {
  // It may be a link to a file of the guest's own.
  fs::remove(file);
  DescriptorSink out(FileDescriptor::open(file, O_WRONLY | O_CREAT | O_EXCL));
  write_pcap(run, {.guests = run.select_guests({guest})}, out);
}

}  // namespace

void add_shadow_layout(const scenario::Scenario& scenario, const fs::path& results) {
  // A run that failed as it started has nothing to lay out.
  if (scenario.shadow_folder.empty() || !fs::exists(results / "guests")) {
    return;
  }
  std::optional<SavedRun> run;
  for (const scenario::Guest& guest : scenario.guests) {
    const fs::path theirs = results / "hosts" / guest.name;
    link_guest(guest, results / "guests" / guest.name, theirs);
    if (guest.captured) {
      write_capture(run ? *run : run.emplace(results), guest.name, theirs / "eth0.pcap");
    }
  }
}

}  // namespace simclock::records
