#pragma once

#include <filesystem>
#include <functional>

#include "base/file_descriptor.h"
#include "base/hash.h"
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
  void flush();

  std::filesystem::path path_;
  FileDescriptor file_;
  Bytes unwritten_;
  XXH3_state_t written_{};
};

}  // namespace simclock::vm
