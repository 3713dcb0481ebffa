#include "guest/kernel/crash/core_dumps.h"

#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <set>

#include "guest/core_folder.h"
#include "guest/kernel/core/process_table.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/crash/core_file.h"
#include "guest/kernel/crash/paths_to_copies.h"
#include "guest/kernel/files/file.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/files/tree/path_walk.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/machine/address_space.h"
#include "guest/machine/machine.h"

namespace simclock::kernel {
namespace {

constexpr SignalSet kCoreSignals = signal_bit(SIGQUIT) | signal_bit(SIGILL) | signal_bit(SIGTRAP) |
                                   signal_bit(SIGABRT) | signal_bit(SIGBUS) | signal_bit(SIGFPE) | signal_bit(SIGSEGV) |
                                   signal_bit(SIGSYS) | signal_bit(SIGXCPU) | signal_bit(SIGXFSZ);
// A program may crash again and again. The first ones and the latest are kept.
constexpr size_t kMostCrashes = 3;

bool leaves_core(int status) { return WIFSIGNALED(status) && (signal_bit(WTERMSIG(status)) & kCoreSignals) != 0; }

std::string name_in(const std::string& path) { return path.substr(path.rfind('/') + 1); }

bool is_of_the_system(const std::string& path) { return path.starts_with("/usr/") || path.starts_with("/lib"); }

}  // namespace

int with_core_flag(const Process& process, int status) {
  const bool is_allowed = process.settings.dumpable && process.limits[RLIMIT_CORE].rlim_cur >= machine::kPageSize;
  return leaves_core(status) && is_allowed ? status | WCOREFLAG : status;
}

CoreDumps::CoreDumps(Kernel& kernel, ScratchFolder& scratch)
    : kernel_(kernel), scratch_(scratch), snapshot_due_(kernel.spec().core_at.value_or(kNever)) {}

void CoreDumps::note_death(Process& process, int status) {
  if (!leaves_core(status) || !process.memory) {
    return;
  }
  if (crashes_.size() == kMostCrashes) {
    crashes_.pop_back();
  }
  // An earlier boot may have had the same pid.
  const std::string name = guest::kCrashFolderPrefix + std::to_string(process.pid);
  std::string folder = name;
  for (int repeat = 2; std::ranges::count(crashes_, folder, &Dump::folder) > 0; ++repeat) {
    folder = name + "." + std::to_string(repeat);
  }
  crashes_.push_back(dump(process, std::move(folder), process.signalled_tid, WTERMSIG(status)));
}

void CoreDumps::take_snapshot() {
  snapshot_due_ = kNever;
  for (Process* process : kernel_.processes().all()) {
    if (process->memory) {
      snapshots_.push_back(
          dump(*process, guest::kSnapshotFolderPrefix + std::to_string(process->pid), process->pid, 0));
    }
  }
}

CoreDumps::Dump CoreDumps::dump(Process& process, std::string folder, int first_tid, int signal) {
  Dump dump{std::move(folder)};
  write_core_file(process, first_tid, signal, dump.files.emplace_back(guest::kCoreName, scratch_).second);
  std::set<std::string> names{guest::kCoreName, guest::kProgramLinkName};
  std::map<std::string, std::string> copies;
  for (const machine::Region& region : process.memory->regions().all()) {
    const RegularFile* file =
        region.file && (region.protection & PROT_EXEC) != 0 ? RegularFile::behind(*region.file) : nullptr;
    const std::string path = file != nullptr ? file->path() : "";
    const bool is_program = region.range.contains(process.memory->layout.code.start) ||
                            (process.executable && file == process.executable->backing_node().get());
    if (file != nullptr && (is_program || !kernel_.spec().image.empty() || !is_of_the_system(path)) &&
        names.insert(name_in(path)).second) {
      dump.files.emplace_back(name_in(path), scratch_).second.copy_from(file->contents(), 0, 0, file->size());
      copies[path] = name_in(path);
      dump.program = is_program ? name_in(path) : dump.program;
    }
  }
  if (!kernel_.spec().image.empty()) {
    point_to_copies(process, copies, dump.files.front().second);
  }
  return dump;
}

void CoreDumps::export_to(guest::FileSink& sink) const {
  for (const std::list<Dump>* dumps : {&crashes_, &snapshots_}) {
    for (const Dump& dump : *dumps) {
      export_entry(sink, dump.folder, S_IFDIR | 0755);
      if (!dump.program.empty()) {
        export_entry(sink, dump.folder + "/" + guest::kProgramLinkName, S_IFLNK | 0777, nullptr, as_view(dump.program));
      }
      for (const auto& [name, contents] : dump.files) {
        export_entry(sink, dump.folder + "/" + name, S_IFREG | 0644, &contents);
      }
    }
  }
}

void export_entry(guest::FileSink& sink, const std::string& path, uint32_t mode, const Contents* contents,
                  ByteView rest) {
  const auto in_worker = [](const auto& call) {
    const machine::Machine::WorkerScope scope;
    call();
  };
  const auto add = [&](uint64_t offset, ByteView bytes) { in_worker([&] { sink.contents(offset, bytes); }); };
  const uint64_t size = contents != nullptr ? contents->size() : 0;
  in_worker([&] { sink.begin(path, mode); });
  if (contents != nullptr) {
    contents->for_each_chunk(add);
  }
  if (!rest.empty()) {
    add(size, rest);
  }
  in_worker([&] { sink.end(size + rest.size()); });
}

}  // namespace simclock::kernel
