#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <stop_token>
#include <string>

#include "base/content_id.h"
#include "cluster/store/setup.h"
#include "cluster/transport/address_book.h"

namespace simclock::cluster {

// Where a coordinator finds the scenario's large files: first where the scenario named them, then on each host. Any of
// those may have changed or gone, so whoever takes a file checks it. If the address book is given a new run's id, the
// hosts' folders for the old one follow. An original that is slow to answer is left for the last source, which waits
// longer. Any thread may call it.
class SentSources {
 public:
  SentSources(const Setup& setup, const AddressBook& address_book);

  [[nodiscard]] size_t count() const;
  [[nodiscard]] bool has(const ContentId& id) const { return paths_.contains(id); }
  // Hands over what this source has for the file, if anything.
  void read(size_t source, const ContentId& id, const OnData& on_data, const std::stop_token& stop = {}) const;
  // Throws std::runtime_error, with this text, if no source has it.
  void copy(const ContentId& id, const FileDescriptor& into) const;
  [[nodiscard]] std::string describe_lost(const ContentId& id) const;

 private:
  // Hosts that have kept a reader waiting twice in a row, and until when they are passed over. Else each file would
  // wait again.
  struct Rests {
    std::mutex mutex;
    std::set<HostId> failed_last;
    std::map<HostId, WallTime> until;
    std::atomic<bool> originals_are_slow = false;
  };

  void read_from(HostId host, const std::string& run, const ContentId& id, const OnData& on_data,
                 const std::stop_token& stop) const;

  const AddressBook& address_book_;
  std::string first_run_;
  std::map<ContentId, std::string> paths_;
  StrongIds strong_ids_;
  std::shared_ptr<Rests> rests_ = std::make_shared<Rests>();
};

}  // namespace simclock::cluster
