#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <list>
#include <optional>
#include <string>

#include "base/time.h"
#include "cluster/results/documents.h"
#include "study/lanes.h"

namespace simclock::study {

// Runs scenarios on this machine, side by side, only to see how they end. It keeps nothing of them.
class Trials {
 public:
  // `cores` is for each run, or 0. `interrupts` is how often the user has asked to stop.
  Trials(uint64_t guests, uint32_t cores, std::function<int()> interrupts);
  Trials(const Trials&) = delete;
  ~Trials();

  struct Search {
    size_t count = 0;
    std::function<std::optional<std::string>(size_t)> scenario;  // Nothing to leave that one out.
    std::function<bool(size_t, const cluster::Summary&)> is_sought;
  };
  // The first in their order that is sought, so the answer does not depend on which ends first. Nothing too if it is
  // interrupted. Throws std::runtime_error if a run stops for a reason that is not the experiment's.
  std::optional<size_t> find_first(const Search& search);

  // Later trials go on from this scenario's state at that instant, if they can.
  void warm_up(const std::string& scenario, Instant until);

  [[nodiscard]] size_t most_at_once() const { return lanes_->most_at_once(); }
  [[nodiscard]] Instant warm_until() const { return warm_until_; }

 private:
  struct Trial {
    size_t number = 0;
    std::filesystem::path folder;
    std::unique_ptr<StudyLane> lane;
    pid_t pid = 0;
  };

  void start(size_t number, const std::string& scenario, std::optional<Instant> until = std::nullopt);
  // Those from that number on.
  void abandon(size_t number);

  std::function<int()> interrupts_;
  std::filesystem::path folder_;
  std::unique_ptr<Lanes> lanes_;
  std::list<Trial> running_;
  size_t started_ = 0;
  std::filesystem::path warm_state_;
  Instant warm_until_;
};

}  // namespace simclock::study
