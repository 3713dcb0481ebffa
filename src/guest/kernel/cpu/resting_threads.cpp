#include "guest/kernel/cpu/resting_threads.h"

#include <algorithm>
#include <utility>

namespace simclock::kernel {
namespace {

// Shares out some cores by weight, except that no thread can use more than one.
class Shares {
 public:
  template <class Spins>
  Shares(const Spins& spins, int64_t cores) : cores_left_(cores) {
    for (const SpinRecord& spin : spins) {
      weight_left_ += weight_of(spin.thread.scheduling());
    }
    for (int64_t before = 0; before != cores_left_;) {
      before = cores_left_;
      Shares next = *this;
      next.cores_left_ = cores;
      next.weight_left_ = 0;
      for (const SpinRecord& spin : spins) {
        const int64_t weight = weight_of(spin.thread.scheduling());
        const bool fills_a_core = weight * cores_left_ > weight_left_;
        next.cores_left_ -= fills_a_core ? 1 : 0;
        next.weight_left_ += fills_a_core ? 0 : weight;
      }
      *this = next;
    }
  }

  [[nodiscard]] int64_t parts_of(int64_t weight) const { return std::min(weight * cores_left_, weight_left_); }

 private:
  // Beside those that have a whole core each.
  int64_t cores_left_;
  int64_t weight_left_ = 0;
};

}  // namespace

void RestingThreads::add(Thread& thread) {
  charge();
  const std::span<const Core> cores = kernel_.scheduler().cores();
  const Counts counts = count_by_core();
  // A resting thread leaves its core, so the scheduler cannot keep two of them apart.
  size_t best = thread.core();
  for (size_t core = 0; core < cores.size(); ++core) {
    const bool is_open = (thread.scheduling().affinity >> core & 1) != 0 && cores[core].current == nullptr;
    best = is_open && counts[core] < counts[best] ? core : best;
  }
  if (counts[best] == 0) {
    left_idle_[best] = cores[best].truly_idle_until(kernel_.now());
  }
  thread.spin.core = best;
  resting_.push_back(thread.spin);
}

void RestingThreads::set_hold(bool& hold, bool holds) {
  charge();
  hold = holds;
  for (const SpinRecord& spin : resting_) {
    left_idle_[spin.core] = kernel_.scheduler().cores()[spin.core].truly_idle_until(kernel_.now());
  }
}

std::vector<Thread*> RestingThreads::on(size_t core) const {
  std::vector<Thread*> threads;
  for (const SpinRecord& spin : resting_) {
    if (spin.core == core) {
      threads.push_back(&spin.thread);
    }
  }
  return threads;
}

Duration RestingThreads::share_of(size_t core, Duration idle) const {
  return !on(core).empty() && !is_held() ? std::max(idle - left_idle_[core], 0ns) : 0ns;
}

RestingThreads::Counts RestingThreads::count_by_core() const {
  Counts counts{};
  for (const SpinRecord& spin : resting_) {
    ++counts[spin.core];
  }
  return counts;
}

bool RestingThreads::may_change_places() const {
  uint64_t taken = 0;
  uint64_t open_to_all = ~uint64_t{0};
  for (const SpinRecord& spin : resting_) {
    taken |= uint64_t{1} << spin.core;
    open_to_all &= spin.thread.scheduling().affinity;
  }
  return (taken & ~open_to_all) == 0;
}

// Those that share a pool of cores get its nanoseconds in turn, by their weights.
void RestingThreads::charge_all() {
  Scheduler& scheduler = kernel_.scheduler();
  const bool is_one_pool = may_change_places();
  const auto pool_of = [&](size_t core) { return is_one_pool ? 0 : core; };
  const Counts on_core = count_by_core();
  const Counts given_before = given_ns_;
  int64_t pooled_cores = 0;
  for (size_t core = 0; core < scheduler.cores().size(); ++core) {
    if (on_core[core] > 0) {
      const Duration idle = std::max(scheduler.cores()[core].truly_idle_until(kernel_.now()) - left_idle_[core], 0ns);
      scheduler.note_spin(core, idle);
      given_ns_[pool_of(core)] += idle.count();
      ++pooled_cores;
    }
  }
  const Shares shares(resting_, is_one_pool ? pooled_cores : 1);
  const auto parts_of = [&](const SpinRecord& spin) { return shares.parts_of(weight_of(spin.thread.scheduling())); };
  Counts all_parts{};
  for (const SpinRecord& spin : resting_) {
    all_parts[pool_of(spin.core)] += parts_of(spin);
  }
  Counts places{};
  for (SpinRecord& spin : resting_) {
    const size_t pool = pool_of(spin.core);
    const int64_t parts = parts_of(spin);
    const int64_t place = std::exchange(places[pool], places[pool] + parts);
    const auto due_of = [&](__int128 given) { return static_cast<int64_t>((given * parts + place) / all_parts[pool]); };
    const Duration share{due_of(given_ns_[pool]) - due_of(given_before[pool])};
    scheduler.note_niced_spin(spin.core, spin.thread.scheduling().nice > 0 ? share : 0ns);
    spin.thread.cpu_time.user += share;
    spin.thread.process().cpu_time.user += share;
  }
}

}  // namespace simclock::kernel
