#include "cluster/detached/departure.h"

#include <fmt/format.h>

#include "base/cause.h"
#include "base/parallel.h"
#include "cluster/agent/machine.h"
#include "cluster/protocol/leader.h"
#include "cluster/protocol/lineage.h"
#include "cluster/store/disk.h"
#include "cluster/store/vote_file.h"

namespace simclock::cluster {
namespace {

constexpr Duration kAskToLeaveEvery = 100ms;
constexpr Duration kTimeToAnswerADeparture = 2s;
constexpr Duration kLongestRound = 2min;
// A coordinator that is there calls a lost host several times in this.
constexpr Duration kTimeToBeCalled = 3s;

// Its end is saved on as many hosts as it will ever be.
bool is_finished(const Ledger& ledger) {
  return ledger.outcome && ledger.electorates.size() == 1 && (!ledger.last_commit || ledger.proves_its_standing());
}

// This host's leaving of one run.
class Departure {
 public:
  enum class State : uint8_t { kBound, kFree, kStranded };

  Departure(Agent& agent, Caretakers& caretakers, std::string run)
      : agent_(agent), caretakers_(caretakers), run_(std::move(run)) {}

  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] const std::string& problem() const { return problem_; }

  void advance() try {
    Seat seat = agent_.seat_in(run_);
    judged_at_ = seat.vote.version();
    has_lost_vote_ = !seat.vote.accepted && recall_lost_vote(seat.vote);
    if (!seat.is_at_work && is_free_by_own_disk(seat)) {
      return set_free();
    }
    const HostAnswer answer = agent_.ask_coordinator(run_, {HostRequest::Kind::kLeave});
    if (answer.is_from_coordinator()) {
      heard_at_ = WallClock::now();
    } else if (seat.vote.accepted ? is_free_by_others(seat)
                                  : !has_lost_vote_ && answer.kind == HostAnswer::Kind::kNoCoordinator) {
      return set_free();
    }
    if (answer.kind == HostAnswer::Kind::kRefused && std::exchange(refusal_, answer.text) != answer.text) {
      agent_.log(fmt::format("staying in run {}: {}", run_, refusal_));
    }
    const bool expects_one = is_looked_after_ || answer.kind != HostAnswer::Kind::kNoCoordinator;
    const Duration timeout = seat.vote.ledger().charter.settings.host_timeout;
    wait_or_give_up(expects_one ? time_to_await_coordinator(timeout) : kTimeToBeCalled,
                    "no coordinator has released this host");
  } catch (const std::exception& error) {
    wait_or_give_up(kTimeToBeCalled, error.what());
  }

  // A round may wait long for a silent host, and a coordinator may take this one back meanwhile.
  void doubt_if_outdated() {
    if (state_ == State::kFree && agent_.seat_in(run_).vote.version() != judged_at_) {
      state_ = State::kBound;
    }
  }

 private:
  // Its logs may still be the last copies.
  bool recall_lost_vote(Vote& vote) const {
    const VoteFile file(run_folder(agent_.data_folder(), run_));
    if (auto ledger = file.lost_ledger()) {
      vote.accepted = History{std::move(*ledger)};
    }
    return file.has_lost_one();
  }

  // A host that coordinates has yet to hand over.
  void set_free() { state_ = caretakers_.coordinates(run_) ? State::kBound : State::kFree; }

  void wait_or_give_up(Duration patience, const std::string& problem) {
    state_ = WallClock::now() > heard_at_ + patience ? State::kStranded : State::kBound;
    problem_ = problem;
  }

  [[nodiscard]] bool is_free_by_own_disk(const Seat& seat) {
    const Ledger& ledger = seat.vote.ledger();
    if (seat.is_released || is_finished(ledger)) {
      return true;
    }
    if (seat.vote.accepted && !stop_at_) {
      const auto setup = decode_setup(read_if_there(run_folder(agent_.data_folder(), run_) / kSetupFile));
      stop_at_ = setup ? setup->settings.stop_at : kNever;
      is_of_other_build_ = setup && setup->build != build_id();
      if (is_of_other_build_) {
        agent_.log(fmt::format(
            "run {} is of another build, and cannot go on with this one. `simclock collect` reads it", run_));
      }
    }
    // A saved state goes no further either.
    return is_of_other_build_ || (ledger.checkpoint.at == stop_at_ && !ledger.outcome);
  }

  // This host may have been away when the run ended or released it.
  bool is_free_by_others(const Seat& seat) {
    const Ledger& own = seat.vote.ledger();
    Site site({agent_.key(), run_, HostList{own.charter.hosts}.addresses(), kTimeToAnswerADeparture});
    const Canvass found = canvass_run(site, {});
    const bool is_news = prevails(found.ledger(), own);
    const Ledger& newest = is_news ? found.ledger() : own;
    is_looked_after_ = newest.custody.is_with_hosts() || found.is_with_command();
    const bool is_released = is_news && !has_lost_vote_ && found.has_released(seat.vote.disk);
    // At the next SIGTERM, those who can tell may be gone.
    if (is_released) {
      agent_.note_release(run_, seat.vote);
    }
    // A host that has missed a later `resume` still has the study's word.
    const bool is_given_up = std::ranges::any_of(found.answers(), [&](const auto& each) {
      return each.second.seat.is_given_up && each.second.seat.vote.promised >= newest.version.epoch;
    });
    return is_released || is_given_up || (is_news && is_finished(newest));
  }

  Agent& agent_;
  Caretakers& caretakers_;
  std::string run_;
  State state_ = State::kBound;
  WallTime heard_at_ = WallClock::now();
  Version judged_at_;  // Of this host's ledger.
  bool has_lost_vote_ = false;
  bool is_of_other_build_ = false;
  bool is_looked_after_ = false;
  std::optional<Instant> stop_at_;
  std::string refusal_;
  std::string problem_;
};

bool leave_every_run(Agent& agent, Caretakers& caretakers, std::atomic<uint64_t>& rounds) try {
  using enum Departure::State;
  std::map<std::string, Departure> departures;
  const auto count = [&](Departure::State state) {
    return std::ranges::count(departures, state, [](const auto& each) { return each.second.state(); });
  };
  for (;; ++rounds) {
    std::vector<Departure*> open;
    for (const std::string& run : agent.stored_runs()) {
      departures.try_emplace(run, agent, caretakers, run);
    }
    for (auto& [run, departure] : departures) {
      // A coordinator may take a host back that it had called just before the signal.
      if (departure.state() != kFree || agent.has_coordinator(run)) {
        open.push_back(&departure);
      }
    }
    in_parallel(open.size(), kCallsAtOnce, [&](size_t item, size_t) { open[item]->advance(); });
    if (count(kBound) == 0) {
      std::ranges::for_each(departures, [](auto& each) { each.second.doubt_if_outdated(); });
    }
    if (count(kBound) == 0) {
      break;
    }
    std::this_thread::sleep_for(kAskToLeaveEvery);
  }
  for (const auto& [run, departure] : departures) {
    if (departure.state() == kStranded) {
      agent.log(fmt::format("not drained from run {}: {}. The run is unfinished, and may need what is in {}", run,
                            departure.problem(), run_folder(agent.data_folder(), run).string()));
    }
  }
  const auto has_final_files = [&](const auto& each) {
    return each.second.state() == kFree &&
           !list_folder(run_folder(agent.data_folder(), each.first) / kFilesFolder).empty();
  };
  if (const auto runs = std::ranges::count_if(departures, has_final_files); runs > 0) {
    agent.log(
        fmt::format("{} keeps a copy of the guests' files of {} ended run{}, which the other hosts make again only "
                    "if a majority is left. Otherwise fetch what you need with `simclock files` before this disk goes",
                    agent.data_folder().string(), runs, runs == 1 ? "" : "s"));
  }
  return count(kStranded) == 0;
} catch (const std::exception& error) {
  agent.log(fmt::format("not drained: {}", cause_in(error)));
  return false;
}

}  // namespace

bool depart(Agent& agent, Caretakers& caretakers) {
  agent.begin_draining();
  // Its thread may never come back from the disk.
  const auto rounds = std::make_shared<std::atomic<uint64_t>>();
  const auto leave = [&, rounds] { return leave_every_run(agent, caretakers, *rounds); };
  std::packaged_task<bool()> leaving(leave);
  std::future<bool> has_left = leaving.get_future();
  try {
    std::thread(std::move(leaving)).detach();
  } catch (const std::system_error&) {
    return leave();
  }
  for (uint64_t seen = 0; has_left.wait_for(kLongestRound) != std::future_status::ready; seen = *rounds) {
    if (seen == *rounds) {
      agent.log(fmt::format("not drained: the disk of {} does not answer", agent.data_folder().string()));
      return false;
    }
  }
  return has_left.get();
}

}  // namespace simclock::cluster
