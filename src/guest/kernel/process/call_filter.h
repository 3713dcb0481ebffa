#pragma once

#include <linux/filter.h>
#include <linux/seccomp.h>

#include <cstdint>
#include <memory>
#include <vector>

namespace simclock::kernel {

// A seccomp program in classic BPF, and those that were installed before it. Threads share it, so it never changes.
class CallFilter {
 public:
  // Linux's rules for one program. Any that passes runs to a return.
  static bool is_valid(const std::vector<sock_filter>& steps);

  CallFilter(std::vector<sock_filter> steps, std::shared_ptr<const CallFilter> earlier)
      : steps_(std::move(steps)), earlier_(std::move(earlier)) {}

  // SECCOMP_MODE_STRICT, as a filter that kills the thread.
  static std::shared_ptr<const CallFilter> strict();

  [[nodiscard]] int mode() const { return mode_; }
  // The strictest of all their answers, and among equals the newest filter's.
  [[nodiscard]] uint32_t judge(const seccomp_data& call) const;
  // Whether `other`, which may be null, is this or an earlier one.
  [[nodiscard]] bool follows_from(const CallFilter* other) const;
  [[nodiscard]] bool is_too_long() const;

 private:
  std::vector<sock_filter> steps_;
  std::shared_ptr<const CallFilter> earlier_;
  int mode_ = SECCOMP_MODE_FILTER;
};

}  // namespace simclock::kernel
