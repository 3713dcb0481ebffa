#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "base/file_descriptor.h"
#include "base/time.h"

namespace simclock::vm {

// Every packet that a VM has been handed. With the scenario, that is all it takes to repeat the VM.
class InputLog {
 public:
  explicit InputLog(std::filesystem::path file);

  void add(Instant due, ByteView packet);
  void save(ByteSink& image);
  static void read(ByteSource& image, const std::function<void(Instant due, ByteView packet)>& take);

 private:
  std::filesystem::path path_;
  FileDescriptor file_;
  std::vector<uint64_t> sums_;  // Of each batch in the file.
  Bytes unwritten_;
};

}  // namespace simclock::vm
