#pragma once

#include <list>
#include <map>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/storage/contents.h"
#include "guest/stack_samples.h"

namespace simclock::machine {
struct Region;
}

namespace simclock::kernel {

// Threads' registers and stacks, with copies of the code that they run. Like core files, they are kept outside the
// guest's tree. Unwinding is left to the reader, so a worker needs no library for it.
class StackFile {
 public:
  explicit StackFile(Kernel& kernel);

  // Both return the sample's number, by which it can gain weight. `inner` is the frames below the program's own.
  size_t add(Thread& thread, const std::string& inner, uint64_t returned_from = 0);
  size_t add_without_thread(const std::string& frames);
  void weigh(size_t sample, Duration more) { weights_[sample] += more; }

  // A JVM names its generated code only as it exits.
  [[nodiscard]] bool may_yet_get_names() const;

  // Calls `sink` inside a Machine::WorkerScope.
  void export_to(guest::FileSink& sink) const;

 private:
  struct Known {
    std::vector<guest::samples::Mapping> mappings;
    std::unordered_map<uint64_t, uint64_t> chunks;  // Their hashes, by address.
  };

  size_t write(guest::samples::Head head, const std::string& outer, const std::string& inner, ByteView rest);
  std::vector<guest::samples::Mapping> mappings_of(const Process& process);
  int64_t file_of(const machine::Region& region);

  Kernel& kernel_;
  Contents stacks_;
  Bytes unwritten_;
  std::vector<Duration> weights_;
  std::map<int, Known> processes_;
  std::set<int> generating_code_;
  std::map<uint64_t, int64_t> file_numbers_;  // By inode.
  std::list<std::pair<std::string, Contents>> files_;
};

}  // namespace simclock::kernel
