#pragma once

#include <functional>
#include <map>
#include <memory>
#include <thread>

#include "cluster/agent/agent.h"
#include "cluster/detached/custody_change.h"
#include "cluster/detached/deputy.h"

namespace simclock::cluster {

// One host's watch over a run that has been left to its hosts: it sees to it that one of them coordinates.
class Caretaker {
 public:
  Caretaker(Agent& agent, std::string run, Setbacks setbacks);

  // Any thread may call these three. The first begins the watch, if the host's ledger calls for one.
  void note(const Seat& seat);
  CaretakerNews answer(const CaretakerCall& call);
  [[nodiscard]] bool coordinates() const {
    const std::scoped_lock lock(mutex_);
    return deputy_ != nullptr;
  }

 private:
  [[nodiscard]] Seat seat() const;
  // The mutex must be held.
  [[nodiscard]] bool is_on_duty() const;
  [[nodiscard]] AddressBook address_book() const;
  void watch(const std::stop_token& stop);
  bool has_work();
  // Of hosts_, which it brings up to date.
  Canvass ask_all(const std::stop_token& stop);
  bool hears_last_coordinator(const std::stop_token& stop);
  void free_deputys_folder();
  void look_for_coordinator(const std::stop_token& stop);
  void take_over(const Canvass& found);
  void oversee(const std::stop_token& stop);
  void conclude(const Summary& summary, const std::stop_token& stop);
  void note_setback(const Summary& summary, const Ledger& newest);
  CustodyChange::Result commit(CustodyChange change, const Canvass& found, const std::stop_token& stop) const;
  void commit_verdict(const Canvass& found, const std::stop_token& stop);

  Agent& agent_;
  std::string run_;
  std::filesystem::path deputys_folder_;
  mutable std::mutex mutex_;  // Never held while waiting for a disk or a host.
  Seat seat_;
  std::optional<Version> rests_at_;  // This host's ledger, when others showed that there is nothing for it to do.
  std::vector<HostAddress> hints_;
  bool has_quorum_ = true;  // Only the thread changes it.
  Setbacks setbacks_;
  WallTime stands_from_;
  std::optional<HostAddress> coordinator_;
  WallTime heard_at_;
  std::unique_ptr<Deputy> deputy_;  // Only the thread changes it.
  uint64_t term_ = 0;               // A deputy may be elected in a later one than it set out in.
  std::optional<uint64_t> stops_term_;
  bool is_watching_ = false;
  // These are the thread's own.
  AddressBook hosts_;
  std::optional<HostAddress> own_address_;
  WallTime asked_at_;
  Hosts answering_;  // When it last asked while it had no deputy.
  int looks_at_ballot_ = 0;
  std::optional<Instant> folder_serves_until_;
  std::optional<CustodyChange> verdict_;  // Of its last deputy, until a quorum has it or has gone on without it.
  std::jthread thread_;
};

// Those of all an agent's runs.
class Caretakers final : private Agent::Steward {
 public:
  // Takes the agent's calls about them, and goes on with the runs that were left to this host before the agent started.
  explicit Caretakers(Agent& agent);

  bool coordinates(const std::string& run);

 private:
  CaretakerNews answer(const std::string& run, const CaretakerCall& call) override;
  void on_new_seat(const std::string& run) override { look_at_seat(run); }
  void look_at_seat(const std::string& run);
  // Null if the run has never been this host's to look after, or is of another build.
  Caretaker* inform(const std::string& run, const Seat& seat);

  Agent& agent_;
  std::mutex mutex_;
  std::map<std::string, Caretaker> by_run_;
};

}  // namespace simclock::cluster
