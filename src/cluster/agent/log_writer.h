#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "cluster/agent/assignment.h"
#include "cluster/agent/bundle_watch.h"
#include "cluster/agent/stocktaker.h"
#include "cluster/store/live_log.h"

namespace simclock::cluster {

// Appends the workers' segments to this host's log. All that arrives during one sync shares the next.
class LogWriter {
 public:
  LogWriter(Assignment assignment, FileStore& store, Stocktaker& stocktaker);

  // Blocks while too much is not yet committed, which is how a slow disk anywhere slows the clock.
  void append(engine::Recorded segment, const std::stop_token& stop);
  // From now on nothing is logged if any of these files has changed, since guests may have seen that and recorded it.
  void rely_on(std::shared_ptr<BundleWatch> files);
  // Notes how much of the log an accepted ledger has, and keeps the ledger in the log. Returns
  // Accepted::noted_until. Throws std::system_error.
  uint64_t acknowledge(const Ledger& ledger);
  // What has been appended is waited for.
  void hurry();

 private:
  using Frame = LiveLog::Frame;

  void write_until(const std::stop_token& stop);
  // It is empty if only a ledger is to be synced.
  std::optional<std::vector<Frame>> await_batch(const std::stop_token& stop);

  Assignment assignment_;
  std::string name_;
  LiveLog log_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::vector<std::shared_ptr<BundleWatch>> bundles_;
  std::vector<Frame> waiting_;
  uint64_t appended_ = 0;
  uint64_t acknowledged_ = 0;
  uint64_t noted_until_ = 0;
  WallTime began_ = WallClock::now();
  uint64_t taken_ = 0;  // Of what was appended, to be written.
  bool is_urgent_ = false;
  bool has_new_note_ = false;
  std::jthread thread_;
};

}  // namespace simclock::cluster
