#include "cluster/agent/worker_cores.h"

#include <algorithm>
#include <utility>

#include "cluster/store/disk.h"
#include "engine/plan/cost_model.h"

namespace simclock::cluster {
namespace {

constexpr Duration kSurveyEvery = 100ms;
constexpr Duration kSurveyInNeedEvery = 2 * IdleCores::kShortestSpan;

}  // namespace

WorkerCores::WorkerCores(size_t wanted, bool are_replayed) : wanted_(wanted), held_(claim_.take_up_to(wanted)) {
  if (are_replayed && held_.size() < wanted) {
    std::ranges::for_each(std::exchange(held_, {}), [this](int cpu) { claim_.give_up(cpu); });
    wanted_ = 0;
  }
}

void WorkerCores::keep(engine::CoreScheduler scheduler, const engine::HostJob& job) {
  if (wanted_ > 0) {
    keeper_.emplace(scheduler, static_cast<Machine&>(*this), wanted_,
                    scheduler.places().size() > wanted_ || !engine::cost::is_tight(job.plan.lookahead_between_workers));
  }
}

void WorkerCores::glance(WallTime now) {
  const Duration span = now - std::exchange(glanced_at_, now);
  if (keeper_ && !is_lent_) {
    survey(kSurveyEvery);
    keeper_->glance(span);
  }
}

void WorkerCores::lend(bool lent) {
  is_lent_ = lent;
  for (const int cpu : held_) {
    lent ? claim_.give_up(cpu) : static_cast<void>(claim_.take(cpu));
  }
}

std::optional<CoreCount> WorkerCores::count() const {
  if (!keeper_ || surveys_ < 2) {
    return std::nullopt;
  }
  const auto idle = std::ranges::count_if(unclaimed_, [this](int cpu) { return idle_.contains(cpu); });
  return CoreCount{keeper_->undisturbed(), static_cast<uint32_t>(idle)};
}

void WorkerCores::survey(Duration good_for) {
  if (glanced_at_ < idle_.noted_at() + good_for) {
    return;
  }
  idle_.note(read_if_offered("/proc/stat"), WallClock::now());
  ++surveys_;
  unclaimed_ = claim_.candidates();
  std::erase_if(unclaimed_, [this](int cpu) { return std::ranges::count(held_, cpu) > 0 || claim_.is_anothers(cpu); });
}

CoreKeeper::Waits WorkerCores::waits_of(int thread) {
  const auto [file, is_new] = statistics_.try_emplace(thread);
  if (is_new) {
    file->second = engine::CoreWaits::file_of(thread);
  }
  return engine::CoreWaits::read_from(file->second);
}

std::optional<int> WorkerCores::claim(bool must_be_idle) {
  survey(kSurveyInNeedEvery);
  for (;;) {
    const auto found = std::ranges::find_if(unclaimed_, [&](int cpu) { return !must_be_idle || idle_.contains(cpu); });
    if (found == unclaimed_.end()) {
      return std::nullopt;
    }
    const int cpu = *found;
    unclaimed_.erase(found);
    if (claim_.take(cpu)) {
      return held_.emplace_back(cpu);
    }
  }
}

void WorkerCores::give_up(int core) {
  claim_.give_up(core);
  std::erase(held_, core);
}

}  // namespace simclock::cluster
