#pragma once

#include <thread>
#include <vector>

#include "base/file_descriptor.h"
#include "engine/host_engine.h"

namespace simclock::engine {

// Makes the mapped copies of a job's programs and libraries side by side, while its workers start. Otherwise the first
// guest would wait for each in turn. It may skip any: a worker that finds no copy makes one.
class ProgramCopier {
 public:
  explicit ProgramCopier(const HostJob& job);

 private:
  std::vector<FileDescriptor> copies_;
  std::jthread thread_;
};

}  // namespace simclock::engine
