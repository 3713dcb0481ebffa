#pragma once

#include <atomic>
#include <filesystem>
#include <future>
#include <mutex>

#include "cluster/coordinator/commands.h"
#include "cluster/transport/address_book.h"

namespace simclock::cluster {

// Since 1970. Unlike the wall clock's, its readings mean the same on every host.
Duration calendar_time();

std::vector<HostAddress> addresses_of(const std::vector<HostEntry>& hosts);

// A coordinator on a thread of an agent. It does what `resume` would, in a results folder that no user sees.
class Deputy {
 public:
  // `began` is as in the charter, and `is_handed_over` as in a Resumption.
  Deputy(std::filesystem::path folder, AddressBook hosts, Duration began, bool is_handed_over);
  Deputy(const Deputy&) = delete;
  // Ends it without a checkpoint.
  ~Deputy() { interrupts_ = kInterruptsToEndAtOnce; }

  // As a first Ctrl-C does.
  void interrupt() { interrupts_ = 1; }
  // It grows if, say, its disk has hung.
  [[nodiscard]] Duration silence() const { return WallClock::now() - stirred_at_.load(); }
  [[nodiscard]] Bulletin bulletin() const;
  // Of the run's hosts as they are now. Empty until it has a plan.
  [[nodiscard]] std::vector<HostAddress> addresses() const;
  [[nodiscard]] bool has_drained(const HostAddress& host) const;
  // Its last summary, once it has ended.
  [[nodiscard]] std::optional<Summary> result() const;

 private:
  Summary coordinate(const AddressBook& hosts, bool is_handed_over);
  void note(ProgressLine line, Summary summary);

  std::filesystem::path folder_;
  Duration began_;
  std::atomic<int> interrupts_ = 0;
  std::atomic<WallTime> stirred_at_ = WallClock::now();
  mutable std::mutex mutex_;
  Bulletin bulletin_;
  std::vector<HostEntry> hosts_;
  std::shared_future<Summary> result_;
};

}  // namespace simclock::cluster
