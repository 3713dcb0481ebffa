#pragma once

#include <atomic>
#include <filesystem>
#include <future>
#include <mutex>

#include "cluster/coordinator/commands/commands.h"
#include "cluster/transport/address_book.h"

namespace simclock::cluster {

// Since 1970. Unlike the wall clock's, its readings mean the same on every host.
Duration calendar_time();

// A coordinator on a thread of an agent. It does what `resume` would, but leaves the writing of results to `attach`.
class Deputy {
 public:
  // `newest` is the ledger that calls for it.
  Deputy(std::filesystem::path folder, AddressBook hosts, const Ledger& newest, const Setbacks& if_it_dies);
  Deputy(const Deputy&) = delete;
  // Ends it without a checkpoint.
  ~Deputy() { interrupts_ = kInterruptsToEndAtOnce; }

  // As a first Ctrl-C does.
  void interrupt() { interrupts_ = 1; }
  // As it does if, say, its disk has.
  [[nodiscard]] bool hangs() const;
  [[nodiscard]] Duration host_timeout() const { return host_timeout_; }
  [[nodiscard]] Bulletin bulletin() const;
  // Its last summary, once it has ended.
  [[nodiscard]] std::optional<Summary> result() const;

 private:
  Summary coordinate(const AddressBook& hosts, bool is_handed_over, const Setbacks& if_it_dies);
  void note(ProgressLine line, Summary summary);

  std::filesystem::path folder_;
  Duration began_;
  Duration host_timeout_;
  std::atomic<int> interrupts_ = 0;
  std::atomic<WallTime> stirred_at_ = WallClock::now();
  mutable std::mutex mutex_;
  Bulletin bulletin_;
  std::shared_future<Summary> result_;
};

}  // namespace simclock::cluster
