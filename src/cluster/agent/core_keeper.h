#pragma once

#include <optional>
#include <vector>

#include "engine/sync/core_scheduler.h"

namespace simclock::cluster {

// Keeps a host's workers on cores that nothing else wants. A worker that shares its core loses it for milliseconds at a
// time, and all the others then wait. No I/O.
class CoreKeeper {
 public:
  using Waits = engine::CoreWaits;

  class Machine {
   public:
    virtual Waits waits_of(int thread) = 0;
    // A core that neither this run nor another has.
    virtual std::optional<int> claim(bool must_be_idle) = 0;
    virtual void give_up(int core) = 0;

   protected:
    ~Machine() = default;
  };

  // With `can_take_turns`, the workers are so loosely coupled that one core fewer is better than one that is shared.
  CoreKeeper(engine::CoreScheduler scheduler, Machine& machine, size_t wanted, bool can_take_turns)
      : scheduler_(scheduler),
        machine_(machine),
        wanted_(wanted),
        can_take_turns_(can_take_turns),
        waits_(scheduler.places().size()),
        lost_(wanted) {}

  // Call it every few milliseconds.
  void glance(Duration since_last);
  // The cores that the workers have to themselves.
  [[nodiscard]] uint32_t undisturbed() const;

 private:
  void count_waits(Duration span);
  void tend(int seat);
  void reseat(int seat, int core);
  [[nodiscard]] size_t closed_seats() const;

  engine::CoreScheduler scheduler_;
  Machine& machine_;
  size_t wanted_;
  bool can_take_turns_;
  std::vector<Waits> waits_;    // By worker.
  std::vector<Duration> lost_;  // By seat: what strangers have lately taken, beyond a share that can be borne.
};

}  // namespace simclock::cluster
