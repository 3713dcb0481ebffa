#pragma once

#include <filesystem>

#include "base/content_id.h"
#include "guest/guest.h"

namespace simclock::vm {

// A file of the scenario with the id of one that a VM hands back. Hosts have it already, so the VM's need not be stored
// if all their bytes prove equal. A disk's error throws std::system_error.
class SentTwin {
 public:
  SentTwin(const ContentId& id, const std::filesystem::path& path);

  [[nodiscard]] const ContentId& id() const { return id_; }
  // Whether it has zeros from the end of the bytes that agreed last, and then these.
  [[nodiscard]] bool goes_on_with(uint64_t offset, ByteView bytes);
  // The part that has agreed.
  void hand_over(guest::FileSink& sink) const;

 private:
  ContentId id_;
  FileDescriptor file_;
  uint64_t agreed_ = 0;
  Bytes room_;
};

}  // namespace simclock::vm
