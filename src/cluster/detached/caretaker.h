#pragma once

#include <functional>
#include <map>
#include <memory>
#include <thread>

#include "cluster/agent/agent.h"
#include "cluster/detached/canvass.h"
#include "cluster/detached/deputy.h"

namespace simclock::cluster {

// One host's watch over a run that has been left to its hosts: it sees to it that one of them coordinates.
class Caretaker {
 public:
  // Takes up the charter that the host has stored, if any.
  Caretaker(Agent& agent, std::string run);

  // From any thread. Throws if the host's disk fails.
  CaretakerNews answer(const CaretakerCall& call);
  [[nodiscard]] bool coordinates() const {
    const std::scoped_lock lock(mutex_);
    return deputy_ != nullptr;
  }

 private:
  struct Stored {
    Charter charter;
    HostAddress own;
    SIMCLOCK_FIELDS(charter, own)
  };

  [[nodiscard]] Stored stored() const;
  void keep_if_newer(const Charter& charter, const HostAddress& own);
  void watch(const std::stop_token& stop);
  bool has_work();
  void oversee(const Stored& known, const std::stop_token& stop);
  void note_failure(const std::string& reason, Instant final_until);
  void end_charter(Bulletin last_word, const std::stop_token& stop);
  void look_for_coordinator(const Stored& known, const std::stop_token& stop);
  // Tells all hosts the charter, and takes a newer one from them.
  Canvass tell_all(const Charter& charter, const std::stop_token& stop);
  [[nodiscard]] AddressBook address_book(const Charter& charter) const;

  Agent& agent_;
  std::string run_;
  std::filesystem::path folder_;
  std::mutex storing_;
  mutable std::mutex mutex_;  // Never held while waiting for a disk or a host.
  Stored stored_;
  CaretakerNews standing_;  // What only this host knows of itself.
  std::optional<HostAddress> coordinator_;
  WallTime heard_at_;
  WallTime told_at_;
  std::unique_ptr<Deputy> deputy_;  // Only the thread changes it.
  uint64_t deputys_term_ = 0;
  bool is_watching_ = false;
  std::jthread thread_;
};

// Those of all an agent's runs.
class Caretakers {
 public:
  // Takes the agent's calls about them, and goes on with the runs that were left to this host before the agent started.
  explicit Caretakers(Agent& agent);

  // Once the agent is drained: whether it still coordinates a run.
  bool are_handing_over();

 private:
  CaretakerNews answer(const std::string& run, const CaretakerCall& call);

  Agent& agent_;
  std::mutex mutex_;
  std::map<std::string, Caretaker> by_run_;
};

}  // namespace simclock::cluster
