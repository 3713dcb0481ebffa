#pragma once

#include <cstdint>

#include "base/file_descriptor.h"
#include "scenario/scenario.h"

namespace simclock::vm {

// The cgroup that holds all the guest's programs, and which they see as /sys/fs/cgroup. Init stays outside it, so that
// it can obey orders while they are throttled.
class ControlGroup {
 public:
  ControlGroup(const FileDescriptor& staging, const scenario::Cpu& cpu);

  // In thousandths of a core, or 0 for no limit.
  void set_quota(uint32_t thousandths) const;
  // For the calling process.
  void join() const;

 private:
  void write(const char* name, const std::string& text) const;

  scenario::Cpu cpu_;
  FileDescriptor folder_;
};

}  // namespace simclock::vm
