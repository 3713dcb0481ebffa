#include "guest/kernel/memory/buffer_memory.h"

#include <algorithm>

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/files/tree/volume.h"
#include "guest/kernel/memory/guest_memory.h"
#include "guest/kernel/memory/held_bytes.h"

namespace simclock::kernel {
namespace {

// A check looks at every process.
constexpr uint64_t kGrowthForACheck = machine::kMiB;

}  // namespace

BufferMemory::BufferMemory(Kernel& kernel) : Timer(kernel.timers()), kernel_(kernel) {}

void BufferMemory::check_soon() { set(kernel_.now()); }

BufferMemory::Charge::Charge(BufferMemory& memory, uint64_t bytes, uint64_t outside)
    : memory_(&memory), bytes_(bytes), outside_(outside) {
  memory.outside_ += outside;
  memory.bytes_ += bytes;
  if (memory.bytes_ >= memory.least_since_check_ + kGrowthForACheck) [[unlikely]] {
    memory.least_since_check_ = memory.bytes_;
    memory.check_soon();
  }
}

BufferMemory::Charge::~Charge() {
  if (memory_ != nullptr) {
    memory_->bytes_ -= bytes_;
    memory_->outside_ -= outside_;
    memory_->least_since_check_ = std::min(memory_->least_since_check_, memory_->bytes_);
  }
}

std::shared_ptr<Overflow> BufferMemory::overflow() {
  std::shared_ptr<Overflow> overflow = overflow_.lock();
  if (!overflow) {
    overflow_ = overflow = std::make_shared<Overflow>(kernel_.files().volume().scratch());
  }
  return overflow;
}

void BufferMemory::on_expiry() { enforce_memory_limit(kernel_); }

}  // namespace simclock::kernel
