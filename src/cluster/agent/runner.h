#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <thread>

#include "cluster/agent/copier.h"
#include "cluster/agent/log_writer.h"
#include "cluster/agent/peer_links.h"
#include "cluster/agent/stall_watch.h"
#include "cluster/agent/worker_cores.h"
#include "cluster/agent/worker_watch.h"
#include "cluster/protocol/hold_rounds.h"

namespace simclock::cluster {

// Runs this host's workers for one epoch, on a thread of its own, and turns their events into the host's notices.
class Runner {
 public:
  Runner(Assignment assignment, FileStore& store, Copier& copier, Stocktaker& stocktaker, PeerLinks& peers, Start start,
         std::filesystem::path scratch);

  // From where its Start told it to wait, if it did.
  void go_on();
  void permit(Instant until);
  void expect_beats();
  void lend_cores(bool lent);
  [[nodiscard]] uint64_t memory_bytes() const { return memory_bytes_; }
  void hold(Hold order);
  void end_hold(EndHold order);
  uint64_t acknowledge(const Ledger& ledger) { return log_.acknowledge(ledger); }

 private:
  void run(const std::stop_token& stop);
  engine::HostJob prepare_job();
  [[nodiscard]] size_t cores_wanted(const engine::Plan& plan) const;
  std::optional<engine::MemoryAddress> await_memory(Channel& link, HostId maker, const std::stop_token& stop) const;
  void report_until(const std::stop_token& stop);
  void report_holdups(const engine::HostProgress& progress);
  void on_event(engine::Holding event);
  void on_event(engine::PermitWanted event);
  void on_event(const engine::CheckpointWritten& event);
  void on_event(engine::Finished event);
  void on_event(const engine::Broken& event) const;

  Assignment assignment_;
  FileStore& store_;
  Copier& copier_;
  Stocktaker& stocktaker_;
  PeerLinks& peers_;
  Start start_;
  std::filesystem::path scratch_;
  size_t workers_;
  LogWriter log_;
  std::atomic<uint64_t> memory_bytes_{0};

  // Only the mailbox's tasks touch these.
  engine::HostEngine* engine_ = nullptr;
  WorkerCores* cores_ = nullptr;
  Instant permit_wanted_;
  HoldRounds rounds_;
  std::vector<Instant> holding_;
  std::vector<StoredFile> pieces_;
  engine::PacksByGuest packs_;
  engine::PieceLabels labels_;
  WallTime writing_since_ = WallTime::max();
  WallTime went_on_;
  bool checkpoint_fits_ = true;
  size_t checkpointed_ = 0;
  size_t finished_ = 0;
  Outcome outcome_;
  WorkerWatch watch_;
  StallWatch stall_watch_{store_.folder()};
  std::map<uint32_t, uint64_t> grants_seen_;  // By worker.

  Mailbox mailbox_;
  std::jthread thread_;
  std::stop_callback<std::function<void()>> on_hang_up_{assignment_.session->hung_up,
                                                        [this] { thread_.request_stop(); }};
};

}  // namespace simclock::cluster
