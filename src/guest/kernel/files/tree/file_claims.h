#pragma once

#include <memory>

#include "base/result.h"

namespace simclock::kernel {

// A file cannot be both open for writing and running as a program. A claim to either lasts as long as any copy of it.
class FileClaims {
 public:
  using Claim = std::shared_ptr<const void>;

  Result<Claim> to_write() { return claim(Use::kWriting); }
  Result<Claim> to_run() { return claim(Use::kRunning); }

 private:
  enum class Use : uint8_t { kWriting, kRunning };

  Result<Claim> claim(Use wanted) {
    std::shared_ptr<const Use> use = use_.lock();
    if (!use) {
      use_ = use = std::make_shared<const Use>(wanted);
    }
    return *use == wanted ? Result<Claim>(std::move(use)) : Errno{ETXTBSY};
  }

  std::weak_ptr<const Use> use_;
};

}  // namespace simclock::kernel
