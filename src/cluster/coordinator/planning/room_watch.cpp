#include "cluster/coordinator/planning/room_watch.h"

#include <algorithm>

#include "engine/plan/room.h"

namespace simclock::cluster {
namespace {

// Guests that have outgrown their host cost a recovery, so that is not waited for.
constexpr double kFillWorthAMove = 0.7;

Crowding fullest_host(const engine::Room& room, const engine::Plan& plan, RoomWatch::Lack lack) {
  const auto fill_of = [&](const engine::WorkerSummary& worker) {
    return lack == RoomWatch::Lack::kForGuests ? room.fill_with(worker.host, {})
                                               : room.checkpoint_fill_with(worker.host, {});
  };
  const auto fullest = std::ranges::max_element(plan.workers, {}, fill_of);
  Crowding crowding;
  for (const engine::WorkerSummary& worker : plan.workers) {
    if (worker.host == fullest->host) {
      crowding.fill = fill_of(worker);
      crowding.guests.insert(crowding.guests.end(), worker.guests.begin(), worker.guests.end());
    }
  }
  return crowding;
}

}  // namespace

RoomWatch::RoomWatch(const PlanSource& source)
    : source_(source),
      for_checkpoints_(engine::kComfortableFill, CrowdingWatch::Patience::kSome),
      for_guests_(kFillWorthAMove, CrowdingWatch::Patience::kNone) {}

std::optional<RoomWatch::Lack> RoomWatch::look(const PlanSource::Situation& situation, const engine::Plan& present,
                                               Checkpoint checkpoint, WallTime now) {
  const engine::PlanRequest request = source_.request(situation);
  const engine::Room room(request, present.workers);
  std::optional<engine::Plan> sketch;
  const auto calls_for_move = [&](CrowdingWatch& watch, Lack lack, bool can_move) {
    Crowding crowding = fullest_host(room, present, lack);
    crowding.can_be_relieved =
        can_move && crowding.fill > watch.bearable_fill() &&
        relieves(lack, situation, present, sketch ? *sketch : sketch.emplace(source_.sketch(situation)));
    return watch.calls_for_move(crowding, situation.stocks.sizes(), checkpoint == Checkpoint::kNew, now);
  };
  // A move takes a checkpoint. The fill is only an estimate, so one that has just fitted says more.
  const bool fits = room.checkpoint_fill() < 1 || checkpoint != Checkpoint::kOld;
  if (calls_for_move(for_checkpoints_, Lack::kForCheckpoints, fits)) {
    return Lack::kForCheckpoints;
  }
  return calls_for_move(for_guests_, Lack::kForGuests, true) ? std::optional(Lack::kForGuests) : std::nullopt;
}

bool RoomWatch::relieves(Lack lack, const PlanSource::Situation& situation, const engine::Plan& present,
                         const engine::Plan& next) const {
  return lack == Lack::kForCheckpoints ? source_.makes_room_for_checkpoints(situation, present, next)
                                       : source_.makes_room_for_guests(situation, present, next);
}

}  // namespace simclock::cluster
