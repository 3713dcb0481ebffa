#include "base/disk_wait.h"

#include <unistd.h>

#include <mutex>

#include "base/progress.h"

namespace simclock {
namespace {

struct Waits {
  std::mutex mutex;
  std::list<DiskWait::Entry> entries;
  uint64_t count = 0;
};

// Never destroyed, since a thread may still be waiting when the process exits.
Waits& waits() {
  static auto* const all = new Waits;
  return *all;
}

}  // namespace

DiskWait::DiskWait(const std::filesystem::path& file) {
  const std::scoped_lock lock(waits().mutex);
  entry_ = waits().entries.insert(waits().entries.end(), {++waits().count, gettid(), file});
}

DiskWait::~DiskWait() {
  {
    const std::scoped_lock lock(waits().mutex);
    waits().entries.erase(entry_);
  }
  note_progress();
}

std::vector<DiskWait::Entry> DiskWait::all() {
  const std::scoped_lock lock(waits().mutex);
  return {waits().entries.begin(), waits().entries.end()};
}

}  // namespace simclock
