#pragma once

#include <exception>
#include <filesystem>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "cluster/protocol/sealed_past.h"
#include "cluster/store/file_store.h"
#include "cluster/store/parity.h"

namespace simclock::cluster {

// The log that this host appends to in the present epoch. Any thread may call it. Disk errors throw std::system_error.
class LiveLog {
 public:
  struct Frame {
    uint32_t worker = 0;
    Bytes bytes;
  };

  LiveLog(FileStore& store, std::string name) : store_(store), name_(std::move(name)), path_(store_.folder() / name_) {}

  void begin();
  // Returns how much of the log is then on disk. Throws std::runtime_error if it has been removed or changed.
  StoredFile append_and_sync(const std::vector<Frame>& frames);
  // Adds a ledger that this host has accepted, if it proves that the run has come further but not ended. The next
  // append syncs it. Returns where the last such ledger ends.
  uint64_t note(const Ledger& ledger);

 private:
  [[nodiscard]] StoredFile written() const { return {name_, checksum_.length(), checksum_.value()}; }
  [[nodiscard]] bool is_as_left() const;
  void reclaim();
  // Returns whether the log may be written.
  bool try_to_reclaim();
  void write(const Frame& frame);

  FileStore& store_;
  std::string name_;
  std::filesystem::path path_;
  std::mutex mutex_;
  FileDescriptor file_;
  StreamHash checksum_;
  ParityWriter parity_{store_.folder(), parity_name(name_)};
  std::optional<FileStamp> as_left_;
  std::exception_ptr refusal_;  // Of a ledger, for a lack of room.
  PastSealer sealer_;
  Standing noted_;
  uint64_t noted_until_ = 0;
};

}  // namespace simclock::cluster
