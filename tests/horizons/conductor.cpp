#include "horizons/conductor.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace simclock::horizons {

using namespace engine;
using Kind = WorkerCommand::Kind;

namespace {

template <class Event>
bool is(const EngineEvent& event) {
  return std::holds_alternative<Event>(event);
}

// A link breaks whenever a host is killed.
bool is_fatal(const EngineEvent& event) {
  const auto* broken = std::get_if<Broken>(&event);
  return broken != nullptr && (broken->cause != Broken::Cause::kPeerLink || broken->reason != "closed");
}

}  // namespace

Conductor::Conductor(const Plan& plan, Random& random, std::filesystem::path folder, bool narrates)
    : random_(random),
      folder_(std::move(folder)),
      narrates_(narrates),
      job_{.scenario = {.window = guest::world().scenario().window},
           .permitted_until = kStart + records::kInterval,
           .beat = 100h,
           .most_kept_bytes = [] { return 1 << 28; }} {
  begin_plan(plan, false);
  fibers->start(nullptr, [this] { serve_permits(); });
}

void Conductor::narrate(const std::string& text) const {
  if (narrates_) {
    fmt::print("step {}: {}\n", fibers->steps(), text);
    std::fflush(stdout);
  }
}

std::string Conductor::describe() const {
  std::string text = fmt::format("permitted until {}\n", to_ns(job_.permitted_until));
  for (const auto& [number, host] : hosts_) {
    text += host->describe();
  }
  return text;
}

void Conductor::pause_briefly() { fibers->wait_for_steps(fibers->draw_arrival() - fibers->steps()); }

void Conductor::let_run(uint64_t steps) { fibers->let_others_take(random_.below(2 * steps + 1)); }

void Conductor::begin_plan(const Plan& plan, bool keeps_guests) {
  std::set<uint32_t> numbers;
  for (const WorkerSummary& worker : plan.workers) {
    numbers.insert(worker.host);
    narrate(fmt::format("a worker on host {} has guests {}", worker.host, worker.guests));
  }
  narrate(fmt::format("hosts are {} ns apart, and use the tree from {} ns", plan.lookahead_between_hosts.count(),
                      plan.tree.least_lookahead.count()));
  job_.plan = plan;
  job_.restore = committed_;
  checkpoints_ = committed_number_ = 0;
  hosts_ = start_hosts(numbers, job_, keeps_guests ? hosts_ : decltype(hosts_){});
}

std::map<uint32_t, EngineHost*> Conductor::start_hosts(const std::set<uint32_t>& numbers, HostJob job,
                                                       const std::map<uint32_t, EngineHost*>& earlier) {
  std::map<uint32_t, EngineHost::Links> links;
  std::map<uint32_t, EngineHost*> started;
  std::vector<std::tuple<Wire, uint32_t, uint32_t>> wires;
  for (const uint32_t number : numbers) {
    job.host = number;
    job.fellows = job.replays_from ? numbers : std::set<uint32_t>{};
    job.fellows.erase(number);
    std::set<uint32_t> peers = peers_of(job.plan, number);
    peers.insert(job.fellows.begin(), job.fellows.end());
    for (const uint32_t peer : peers) {
      if (!links[number].contains(peer)) {
        const Wire& wire = std::get<Wire>(wires.emplace_back(Wire(), number, peer));
        links[number][peer] = wire.end(0);
        if (numbers.contains(peer)) {
          links[peer][number] = wire.end(1);
        }
      }
    }
    started[number] =
        new EngineHost(job, std::move(links[number]), earlier.contains(number) ? earlier.at(number) : nullptr);
  }
  for (const auto& [wire, number, peer] : wires) {
    connections_.push_back({wire, {started[number], numbers.contains(peer) ? started[peer] : hosts_.at(peer)}});
    if (!numbers.contains(peer)) {
      hosts_.at(peer)->relay()->feed(number, wire.end(1), committed_number_);
      pause_briefly();
    }
  }
  return started;
}

void Conductor::kill(EngineHost& host, bool is_noticed) {
  host.workers.is_alive = host.relay_thread.is_alive = false;
  for (const auto& [wire, ends] : connections_) {
    if (const auto* const end = std::ranges::find(ends, &host); end != ends.end()) {
      wire.cut(end - ends.begin(), is_noticed);
    }
  }
}

void Conductor::permit(Instant until) {
  job_.permitted_until = std::max(job_.permitted_until, until);
  for (const auto& [number, host] : hosts_) {
    host->permit(job_.permitted_until);
  }
}

// It lets nobody finish, so that every fault lands within the run.
void Conductor::serve_permits() {
  const auto is_asked = [this] {
    return std::ranges::any_of(hosts_,
                               [](auto& host) { return std::ranges::any_of(host.second->events, is<PermitWanted>); });
  };
  const Duration spare = records::kInterval * (random_.chance(0.5) ? 0 : 1 << random_.below(9));
  while (true) {
    fibers->wait_until(is_asked);
    pause_briefly();
    fibers->wait_until([this] { return grants_permits_; });
    Instant until = kStart;
    for (const auto& [number, host] : hosts_) {
      std::erase_if(host->events, [&](const EngineEvent& event) {
        const auto* wanted = std::get_if<PermitWanted>(&event);
        until = wanted != nullptr && wanted->until < kNever ? std::max(until, wanted->until + spare) : until;
        return wanted != nullptr;
      });
    }
    if (until > job_.permitted_until) {
      permit(until);
    }
  }
}

void Conductor::order_all(const WorkerCommand& order) {
  for (const auto& [number, host] : hosts_) {
    host->order(order);
    pause_briefly();
  }
}

template <class Event>
std::vector<Event> Conductor::await(size_t count) {
  fibers->wait_until([&] {
    size_t found = 0;
    for (const auto& [number, host] : hosts_) {
      found += std::ranges::count_if(host->events, is<Event>) + count * std::ranges::count_if(host->events, is_fatal);
    }
    return found >= count;
  });
  std::vector<Event> found;
  for (const auto& [number, host] : hosts_) {
    for (const EngineEvent& event : host->events) {
      if (is_fatal(event)) {
        throw std::runtime_error(fmt::format("host {}: {}", number, std::get<Broken>(event).reason));
      }
      if (is<Event>(event)) {
        found.push_back(std::get<Event>(event));
      }
    }
    std::erase_if(host->events, is<Event>);
  }
  return found;
}

Instant Conductor::hold() {
  narrate("hold");
  order_all({Kind::kHold});
  return std::ranges::max(await<Holding>(job_.plan.workers.size()), {}, &Holding::at).at;
}

void Conductor::hold_and_release() {
  hold();
  pause_briefly();
  order_all({Kind::kRelease});
}

void Conductor::take_checkpoint(bool counts) {
  last_tried_ = std::max(hold(), last_tried_ + records::kInterval);
  narrate(fmt::format("checkpoint at {}{}", to_ns(last_tried_), counts ? "" : ", which does not count"));
  permit(last_tried_);
  RestorePoint point = committed_.value_or(RestorePoint{});
  const std::filesystem::path folder = folder_ / std::to_string(to_ns(last_tried_));
  order_all({Kind::kCheckpoint, last_tried_, folder, point.at, 0, ++checkpoints_});
  point = {last_tried_, folder, {}, point.packs};
  for (const CheckpointWritten& share : await<CheckpointWritten>(job_.plan.workers.size())) {
    point.labels[share.worker] = share.label;
    for (const WrittenPack& piece : share.pieces) {
      point.packs.push_back(folder / piece.name);
    }
  }
  if (counts) {
    committed_ = point;
    committed_number_ = checkpoints_;
    for (const auto& [number, host] : hosts_) {
      host->relay() != nullptr ? host->relay()->forget_before(committed_number_) : void();
    }
  }
}

void Conductor::move_to(const Plan& plan) {
  narrate("move");
  grants_permits_ = false;
  last_tried_ = std::max(last_tried_, job_.permitted_until - records::kInterval);
  take_checkpoint(true);
  for (const auto& [number, host] : hosts_) {
    // A real one is joined, and so is not stopped in the middle of waking a worker.
    fibers->wait_until([leaving = host] { return leaving->relay() == nullptr || leaving->is_relay_asleep(); });
    host->relay_thread.is_alive = false;
    host->order({Kind::kLeavePlan});
    pause_briefly();
  }
  fibers->wait_until(
      [&] { return std::ranges::all_of(hosts_, [](auto& host) { return host.second->has_left_plan(); }); });
  begin_plan(plan, true);
  grants_permits_ = true;
}

void Conductor::restart_on(const Plan& plan) {
  narrate("restart");
  std::ranges::for_each(hosts_, [this](const auto& host) { kill(*host.second, false); });
  begin_plan(plan, false);
}

void Conductor::replay(bool are_lost) {
  std::set<uint32_t> silent;
  for (size_t draws = random_.chance(0.6) ? 1 : random_.below(hosts_.size()); draws > 0 && hosts_.size() > 1; --draws) {
    silent.insert(std::next(hosts_.begin(), static_cast<int>(random_.below(hosts_.size())))->first);
  }
  if (silent.empty()) {
    return;
  }
  const bool is_rehearsed = !are_lost || random_.chance(0.5);
  narrate(
      fmt::format("hosts {} are {}{}", silent, are_lost ? "lost" : "paused", is_rehearsed ? ", and rehearsed" : ""));
  const auto set_stopped = [&](bool is_stopped) {
    for (const uint32_t number : silent) {
      hosts_[number]->workers.is_stopped = hosts_[number]->relay_thread.is_stopped = is_stopped;
    }
  };
  set_stopped(are_lost || random_.chance(0.7));
  const auto kill_the_silent = [&] {
    std::ranges::for_each(silent, [this](uint32_t number) { kill(*hosts_[number], random_.chance(0.5)); });
  };
  is_rehearsed ? void() : kill_the_silent();
  pause_briefly();
  HostJob job = job_;
  job.restore = committed_;
  job.replays_from = committed_number_;
  const Instant from = committed_ ? committed_->at : kStart;
  job.hold_at = is_rehearsed ? from + records::kInterval * static_cast<int>(random_.below(8)) : kNever;
  const auto stand_ins = start_hosts(silent, job);
  let_run(is_rehearsed ? uint64_t{1} << random_.below(16) : 0);
  if (!are_lost) {
    std::ranges::for_each(stand_ins, [this](const auto& host) { kill(*host.second, true); });
    pause_briefly();
    set_stopped(false);
    return;
  }
  kill_the_silent();
  for (const auto& [number, host] : stand_ins) {
    hosts_[number] = host;
    host->relay()->let_speak();
    host->order({Kind::kRelease});
    host->permit(job_.permitted_until);
  }
  await<Replayed>(silent.size());
  narrate("replayed");
  // The next fault takes a timeout to notice. A peer that had yet to hear a stand-in would turn back to the lost host.
  fibers->wait_until([&] {
    return std::ranges::all_of(connections_, [&](const Connection& each) {
      const auto is_its_caller = [&](const auto& stand_in) { return stand_in.second == each.ends[0]; };
      return std::ranges::none_of(stand_ins, is_its_caller) || each.wire.has_been_heard(0);
    });
  });
}

Outcome Conductor::finish() {
  narrate("finish");
  permit(kNever);
  Outcome outcome;
  for (const Finished& finished : await<Finished>(job_.plan.workers.size())) {
    outcome.ends.insert(finished.end);
    outcome.failures.insert(finished.failures.begin(), finished.failures.end());
    for (const auto& [guest, report] : finished.reports) {
      outcome.seen[guest] = {report.system_calls, report.kernel_bytes};
    }
  }
  return outcome;
}

}  // namespace simclock::horizons
