#pragma once

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/core/timer.h"
#include "guest/kernel/files/storage/scratch_file.h"

namespace simclock::kernel {

// Puts large files that are no longer mapped back on the host's disk, as time passes. No guest can tell.
class IdleFiles final : private Timer {
 public:
  IdleFiles(Kernel& kernel, ScratchFolder& folder)
      : Timer(kernel.timers(), TimeBase::kTrue), kernel_(kernel), folder_(folder) {
    folder.on_large_unmapped = [this] { set(std::min(deadline(), kernel_.now() + kRound)); };
  }

 private:
  static constexpr Duration kRound = 2s;

  void on_expiry() override { set(folder_.put_back_idle_files() ? kernel_.now() + kRound : kNever); }

  Kernel& kernel_;
  ScratchFolder& folder_;
};

}  // namespace simclock::kernel
