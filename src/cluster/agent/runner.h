#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <thread>

#include "cluster/agent/copier.h"
#include "cluster/agent/kept_records.h"
#include "cluster/agent/log_writer.h"
#include "cluster/agent/peer_links.h"
#include "cluster/agent/stall_watch.h"
#include "cluster/agent/worker_cores.h"
#include "cluster/agent/worker_watch.h"
#include "cluster/protocol/hold_rounds.h"

namespace simclock::cluster {

// Runs the workers of one share, on a thread of its own, and turns their events into notices. It may outlive its epoch.
class Runner {
 public:
  // What it has of an epoch.
  struct Workplace {
    Assignment assignment;
    FileStore& store;
    Copier& copier;
    Stocktaker& stocktaker;
    PeerLinks& peers;
    LogWriter& log;
    std::function<void(Share, decltype(Notice::body))> tell;
    std::stop_token leaving;  // It must be asked to stop before leave is called.
  };

  Runner(Workplace& workplace, Start start, Share share);

  // Returns whether it can go on in a later epoch. If so, it no longer uses its workplace.
  bool leave();
  // After that. Returns false, and stays away, if it cannot do as the order says.
  bool move_to(Workplace& workplace, const Start& start);
  // The same, for an order with a handover. Its share is then that of its host.
  bool take_plan(Workplace& workplace, const Start& start);
  void feed(const PeerCall& call, std::unique_ptr<engine::PeerLink> link);
  // Turns back to the peers whose stand-ins no Start has confirmed. Those may be on a host that has gone silent.
  void stop_feeding();
  void note_committed(const CheckpointId& checkpoint, const std::vector<StoredFile>& pieces);
  // The last that it has worked for.
  [[nodiscard]] Epoch epoch() const { return epoch_; }
  [[nodiscard]] const std::filesystem::path& scratch() const { return scratch_; }
  // For an epoch that it has left. Its folder must stay until then.
  [[nodiscard]] bool may_still_write_checkpoint() const { return answers_for_nobody_ > 0; }

  // From where its Start told it to wait, if it did.
  void go_on();
  void permit(Instant until, bool replaces = false);
  void expect_beats();
  void lend_cores(bool lent);
  [[nodiscard]] uint64_t memory_bytes() const { return memory_bytes_; }
  void hold(Hold order);
  void end_hold(EndHold order);

 private:
  void run(const std::stop_token& stop);
  // Returns false if it must end.
  bool begin_plan(std::optional<engine::HostEngine>& engine, std::optional<WorkerCores>& cores, PeerLinks::Links& links,
                  std::stop_source& ending, const std::stop_token& stop);
  void on_engines_event(engine::EngineEvent event, std::stop_source& ending);
  // It is dropped if the plan is over before its turn.
  void post_for_plan(std::function<void()> errand);
  // It is dropped if the epoch is over before its turn.
  void post_order(std::function<void()> order);
  void tell(decltype(Notice::body) notice) const;
  void give_up(Trouble trouble);
  void record(engine::Recorded recorded, std::stop_source& ending);
  std::optional<PeerLinks::Links> connect(const engine::HostJob& job, const std::stop_token& stop);
  engine::HostJob prepare_job();
  [[nodiscard]] size_t cores_wanted(const engine::Plan& plan) const;
  std::optional<engine::MemoryAddress> await_memory(Channel& link, HostId maker, const std::stop_token& stop);
  // Returns true if it has a new plan to take.
  bool report_until(const std::stop_token& stop);
  void report_holdups(const engine::HostProgress& progress);
  void tell_progress(engine::HostProgress progress);
  // Counts one in. Returns false if it is to an order of an earlier epoch.
  bool take_answer();
  void on_event(engine::Replayed event);
  void on_event(engine::Holding event);
  void on_event(engine::PermitWanted event);
  void on_event(const engine::CheckpointWritten& event);
  void on_event(engine::Finished event);
  void on_event(const engine::Broken& event);

  std::shared_ptr<const Session> session_;
  FileStore& store_;
  Share share_;
  Start start_;
  std::filesystem::path scratch_;
  size_t workers_;
  std::shared_ptr<BundleWatch> bundle_ = std::make_shared<BundleWatch>();
  std::atomic<Instant> committed_{kStart};
  std::atomic<size_t> answers_for_nobody_{0};
  std::atomic<uint64_t> memory_bytes_{0};
  // It counts up as a plan is ordered, and again once the one before has been left.
  std::atomic<uint32_t> plan_steps_{0};
  std::optional<std::vector<guest::Sighting>> bundle_answers_;  // Once that is unpacked.

  // It is held while a worker waits for the log.
  std::mutex records_mutex_;
  KeptRecords kept_;

  // It guards all that follows, once there is an engine. Changing the workplace takes both.
  std::mutex mutex_;
  Workplace* workplace_;
  Epoch epoch_;
  bool is_sound_ = true;
  bool is_replaying_;
  std::map<Share, HostId> homes_;
  Shares on_trial_;  // Their stand-ins are being fed. Only the callers' lock guards it.
  Shares out_of_reach_;
  Shares replaced_;  // Their stand-ins say if a link to them breaks. Word of that here may be about the old link.
  size_t answers_due_ = 0;
  std::pair<CheckpointId, network::CheckpointNumber> last_ordered_;
  std::map<GuestId, uint64_t> image_bytes_;
  engine::HostProgress before_epoch_;
  engine::HostEngine* engine_ = nullptr;  // Also null between plans.
  WorkerCores* cores_ = nullptr;
  Instant permit_needed_;  // The most that the workers have asked for, which they do only once.
  Instant permit_wanted_;
  HoldRounds rounds_;
  std::vector<Instant> holding_;
  struct {
    Checkpointed answer;
    WallTime since = WallTime::max();
    WallTime went_on;
    size_t workers_done = 0;
  } writing_;
  size_t finished_ = 0;
  Outcome outcome_;
  WorkerWatch watch_;
  StallWatch stall_watch_{store_.folder()};
  std::map<uint32_t, uint64_t> grants_seen_;  // By worker.

  Mailbox mailbox_;
  std::jthread thread_;
  std::stop_callback<std::function<void()>> on_hang_up_{session_->hung_up, [this] { thread_.request_stop(); }};
};

}  // namespace simclock::cluster
