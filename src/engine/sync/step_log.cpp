#include "engine/sync/step_log.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>

#include <cerrno>
#include <cstdlib>

#include "base/coarse_clock.h"
#include "base/error.h"

namespace simclock::engine {
namespace {

// Few, since the others wait while a part is made.
constexpr size_t kStepsInAPart = 4096;
constexpr size_t kBytesOfAPart = kStepsInAPart * sizeof(Step);

}  // namespace

StepLog::~StepLog() {
  if (!part_.empty()) {
    munmap(part_.data(), kBytesOfAPart);
  }
}

void StepLog::open(const std::string& name, uint32_t host, Instant from) {
  if (const char* folder = std::getenv("SIMCLOCK_STEPS")) {
    // An earlier try from the same instant may still have its file mapped.
    const std::string path = fmt::format("{}/{}-{}.steps", folder, to_ns(from), name);
    std::filesystem::remove(path);
    file_ = FileDescriptor::open(path, O_RDWR | O_CREAT | O_EXCL);
    append(Step::Kind::kHost, host, to_ns(from));
  }
}

void StepLog::append(Step::Kind kind, uint32_t subject, int64_t value) {
  if (count_ % kStepsInAPart == 0) {
    map_next_part();
  }
  part_[count_++ % kStepsInAPart] = {kind, subject, value, exact_wall_time()};
}

void StepLog::map_next_part() {
  const auto offset = static_cast<off_t>(count_ * sizeof(Step));
  if ((errno = posix_fallocate(file_.get(), offset, kBytesOfAPart)) != 0) {
    throw_errno("cannot extend the log of steps");
  }
  void* part = mmap(part_.data(), kBytesOfAPart, PROT_READ | PROT_WRITE,
                    MAP_SHARED | MAP_POPULATE | (part_.empty() ? 0 : MAP_FIXED), file_.get(), offset);
  if (part == MAP_FAILED) {
    throw_errno("cannot map the log of steps");
  }
  part_ = {static_cast<Step*>(part), kStepsInAPart};
}

}  // namespace simclock::engine
