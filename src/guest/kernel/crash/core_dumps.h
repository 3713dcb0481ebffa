#pragma once

#include <list>
#include <string>

#include "base/time.h"
#include "guest/guest.h"
#include "guest/kernel/files/storage/contents.h"

namespace simclock::kernel {

class Kernel;
class Process;

// Gives `sink`, inside a Machine::WorkerScope, an entry that is not in the guest's tree. `rest` follows any `contents`.
void export_entry(guest::FileSink& sink, const std::string& path, uint32_t mode, const Contents* contents = nullptr,
                  ByteView rest = {});

// Core files of a guest's processes, each with the programs and libraries that no other machine would have. They are
// kept outside the guest's file tree and take no virtual time, so the guest cannot tell, and they leave with its files.
class CoreDumps {
 public:
  CoreDumps(Kernel& kernel, ScratchFolder& scratch);

  // Keeps a core if this wait status is death by a signal that would leave one on Linux.
  void note_death(Process& process, int status);
  // The scenario's `core_at`, until it has been taken. It is no timer, since the next of those ends a burst.
  [[nodiscard]] Instant snapshot_due() const { return snapshot_due_; }
  void take_snapshot();
  // Calls `sink` inside a Machine::WorkerScope.
  void export_to(guest::FileSink& sink) const;

 private:
  struct Dump {
    std::string folder;
    std::string program;  // Which of the files that is.
    std::list<std::pair<std::string, Contents>> files;
  };

  Dump dump(Process& process, std::string folder, int first_tid, int signal);

  Kernel& kernel_;
  ScratchFolder& scratch_;
  Instant snapshot_due_;
  std::list<Dump> crashes_;
  std::list<Dump> snapshots_;
};

// The results get a core whatever the process's settings. Its parent is told of one only if Linux would make it.
int with_core_flag(const Process& process, int status);

}  // namespace simclock::kernel
