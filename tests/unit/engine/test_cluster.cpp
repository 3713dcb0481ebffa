#include "unit/engine/test_cluster.h"

#include <sched.h>
#include <sys/socket.h>

#include <algorithm>
#include <csignal>
#include <set>
#include <thread>

#include "base/file_descriptor.h"

namespace simclock::engine {
namespace {

constexpr const char* kClosed = "closed";

class SocketLink final : public PeerLink {
 public:
  SocketLink(int socket, LinkUse& use) : socket_(socket), use_(use) {}

  [[nodiscard]] int descriptor() const override { return socket_.get(); }

  void send(ByteView message) override {
    use_.beats_sent += message.empty() ? 1 : 0;
    append(unsent_, bytes_of(message.size()));
    append(unsent_, message);
    flush();
  }

  bool flush() override {
    const ssize_t sent = ::send(socket_.get(), unsent_.data(), unsent_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    unsent_.erase(unsent_.begin(), unsent_.begin() + std::max<ssize_t>(sent, 0));
    return unsent_.empty();
  }

  void receive(const std::function<void(ByteView)>& on_message) override {
    std::array<uint8_t, 65536> chunk;
    const ssize_t size = recv(socket_.get(), chunk.data(), chunk.size(), MSG_DONTWAIT);
    if (size == 0) {
      throw std::runtime_error(kClosed);
    }
    use_.bytes_read += std::max<ssize_t>(size, 0);
    append(unread_, ByteView(chunk).first(std::max<ssize_t>(size, 0)));
    ByteView rest = unread_;
    while (rest.size() >= sizeof(size_t) && rest.size() - sizeof(size_t) >= load<size_t>(rest.data())) {
      const ByteView message = rest.subspan(sizeof(size_t), load<size_t>(rest.data()));
      on_message(message);
      rest = rest.subspan(sizeof(size_t) + message.size());
    }
    unread_.erase(unread_.begin(), unread_.end() - rest.size());
  }

 private:
  FileDescriptor socket_;
  LinkUse& use_;
  Bytes unsent_;
  Bytes unread_;
};

}  // namespace

void chatter(scenario::Guest& guest, Duration mean_gap, Duration until) {
  guest.processes = {{.arguments = {std::to_string(mean_gap.count()), std::to_string(until.count())}}};
}

Plan plan_for(const scenario::Scenario& scenario, uint32_t hosts, uint32_t cores, Duration round_trip) {
  PlanRequest request{.host_round_trip = round_trip, .guest_load = std::vector<double>(scenario.guests.size(), 10)};
  for (uint32_t host = 0; host < hosts; ++host) {
    request.hosts.push_back({.cores = cores, .machine = host});
  }
  return Planner(scenario).plan(request);
}

bool comes_true(const std::function<bool()>& condition) {
  for (const WallTime limit = WallClock::now() + 2min; !condition(); std::this_thread::sleep_for(1ms)) {
    if (WallClock::now() > limit) {
      return false;
    }
  }
  return true;
}

uint64_t Outcome::packets() const {
  uint64_t total = 0;
  for (const auto& [guest, seen] : received) {
    total += seen.first;
  }
  return total;
}

TestCluster::TestCluster(const scenario::Scenario& scenario, const Plan& plan,
                         const std::optional<RestorePoint>& restore, Instant hold_at, Instant permitted_until)
    : worker_count_(plan.workers.size()),
      restored_(restore.value_or(RestorePoint{})),
      job_{.scenario = scenario,
           .plan = plan,
           .worker_program = CHATTER_WORKER,
           .restore = restore,
           .hold_at = hold_at,
           .permitted_until = permitted_until,
           .most_kept_bytes = [] { return 64 << 20; }} {
  std::signal(SIGPIPE, SIG_IGN);
  begin_plan({});
}

void TestCluster::take_plan(const Plan& plan, const RestorePoint& point) {
  {
    const std::lock_guard lock(mutex_);
    replaces_hosts_ = true;
  }
  std::ranges::for_each(hosts_, &HostEngine::leave_plan);
  hosts_.resize(std::min(hosts_.size(), plan.neighbours.size()));
  Heirs heirs;
  std::set<uint32_t> taken;
  for (uint32_t heir = 0; heir < plan.workers.size(); ++heir) {
    for (uint32_t old = 0; old < job_.plan.workers.size() && !heirs.contains(heir); ++old) {
      if (job_.plan.workers[old].host == plan.workers[heir].host && taken.insert(old).second) {
        heirs[heir] = old;
      }
    }
  }
  job_.plan = plan;
  job_.restore = restored_ = point;
  job_.hold_at = kNever;
  worker_count_ = plan.workers.size();
  checkpoints_ = 0;
  begin_plan(heirs);
}

void TestCluster::begin_plan(const Heirs& heirs) {
  const Plan& plan = job_.plan;
  std::map<uint32_t, std::map<uint32_t, std::unique_ptr<PeerLink>>> links;
  for (const auto& worker : plan.workers) {
    links[worker.host];
  }
  for (auto a = links.begin(); a != links.end(); ++a) {
    for (auto b = std::next(a); b != links.end(); ++b) {
      if (plan.shares_memory || !peers_of(plan, a->first).contains(b->first)) {
        continue;
      }
      std::array<int, 2> pair{};
      socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, pair.data());
      a->second[b->first] = std::make_unique<SocketLink>(pair[0], link_uses_[a->first]);
      b->second[a->first] = std::make_unique<SocketLink>(pair[1], link_uses_[b->first]);
    }
  }
  for (auto& [host, peers] : links) {
    // Every other host's workers take turns on one core.
    const auto cpus =
        host % 2 == 1 && plan.workers.size() > links.size() ? std::vector{sched_getcpu()} : std::vector<int>{};
    HostJob job = job_;
    job.host = host;
    job.cpus = cpus;
    const auto shared =
        plan.shares_memory && host != links.begin()->first ? std::optional(hosts_[0]->memory_address()) : std::nullopt;
    if (!heirs.empty() && host < hosts_.size()) {
      hosts_[host]->take_plan(job, heirs, std::move(peers), shared);
      continue;
    }
    hosts_.push_back(std::make_unique<HostEngine>(
        job, std::move(peers), [this](EngineEvent event) { on_event(std::move(event)); }, shared));
  }
}

void TestCluster::on_event(EngineEvent event) {
  const std::lock_guard lock(mutex_);
  if (const auto* recorded = std::get_if<Recorded>(&event)) {
    recorded_until_ = std::max(recorded_until_, recorded->segment.summary.until);
  } else if (const auto* broken = std::get_if<Broken>(&event);
             broken == nullptr || broken->reason != kClosed || !replaces_hosts_) {
    events_.push_back(std::move(event));
    changed_.notify_all();
  }
}

Instant TestCluster::recorded_until() {
  const std::lock_guard lock(mutex_);
  return recorded_until_;
}

template <class Event>
std::vector<Event> TestCluster::await() {
  std::unique_lock lock(mutex_);
  while (true) {
    std::vector<Event> found;
    for (const EngineEvent& event : events_) {
      if (const auto* broken = std::get_if<Broken>(&event)) {
        throw std::runtime_error(broken->reason);
      }
      if (const auto* wanted = std::get_if<Event>(&event)) {
        found.push_back(*wanted);
      } else if (const auto* finished = std::get_if<Finished>(&event);
                 finished != nullptr && std::ranges::count(found, finished->worker, &Event::worker) == 0) {
        return {};
      }
    }
    if (found.size() == worker_count_) {
      std::erase_if(events_, [](const EngineEvent& event) { return std::holds_alternative<Event>(event); });
      return found;
    }
    changed_.wait(lock);
  }
}

std::optional<RestorePoint> TestCluster::checkpoint(Instant earliest, const std::filesystem::path& folder) {
  for (const auto& host : hosts_) {
    host->request_hold();
  }
  Instant at = earliest;
  for (const Holding& holding : await<Holding>()) {
    at = std::max(at, holding.at);
  }
  ++checkpoints_;
  for (const auto& host : hosts_) {
    host->checkpoint(checkpoints_, at, folder, restored_.at);
  }
  const std::vector<CheckpointWritten> written = await<CheckpointWritten>();
  RestorePoint point{at, folder, {}, restored_.packs};
  for (const CheckpointWritten& share : written) {
    point.labels[share.worker] = share.label;
    for (const WrittenPack& piece : share.pieces) {
      point.packs.push_back(folder / piece.name);
    }
  }
  return written.empty() ? std::nullopt : std::optional(point);
}

void TestCluster::permit(Instant at) {
  job_.permitted_until = at;
  for (const auto& host : hosts_) {
    host->permit(at);
  }
}

void TestCluster::stand_in_for(const std::set<uint32_t>& lost, const RestorePoint& point,
                               network::CheckpointNumber number, Instant hold_at,
                               const std::optional<scenario::Scenario>& other_scenario) {
  {
    const std::lock_guard lock(mutex_);
    replaces_hosts_ = true;
    std::erase_if(events_, [](const EngineEvent& event) { return std::holds_alternative<Replayed>(event); });
  }
  HostJob job = job_;
  job.scenario = other_scenario.value_or(job.scenario);
  job.restore = point;
  job.replays_from = number;
  job.hold_at = hold_at;
  std::map<uint32_t, std::map<uint32_t, std::unique_ptr<PeerLink>>> links;
  for (const uint32_t host : lost) {
    job.host = host;
    job.fellows = lost;
    job.fellows.erase(host);
    std::set<uint32_t> peers = peers_of(job.plan, host);
    peers.insert(job.fellows.begin(), job.fellows.end());
    for (const uint32_t peer : peers) {
      if (links[host].contains(peer)) {
        continue;
      }
      std::array<int, 2> pair{};
      socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, pair.data());
      links[host][peer] = std::make_unique<SocketLink>(pair[0], link_uses_.at(host));
      auto far_end = std::make_unique<SocketLink>(pair[1], link_uses_.at(peer));
      lost.contains(peer) ? void(links[peer][host] = std::move(far_end))
                          : hosts_.at(peer)->feed(host, std::move(far_end), number);
    }
    stand_ins_[host] =
        std::make_unique<HostEngine>(job, std::move(links[host]), std::bind_front(&TestCluster::on_event, this));
  }
}

void TestCluster::replace(Instant permitted_until) {
  const auto count = std::ssize(stand_ins_);
  for (auto& [host, stand_in] : std::exchange(stand_ins_, {})) {
    hosts_.at(host) = std::move(stand_in);
    hosts_[host]->release();
  }
  permit(std::max(permitted_until, job_.permitted_until));
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] {
    return count == std::ranges::count_if(events_, [](const EngineEvent& event) {
             const auto* broken = std::get_if<Broken>(&event);
             return broken != nullptr ? throw std::runtime_error(broken->reason)
                                      : std::holds_alternative<Replayed>(event);
           });
  });
}

Outcome TestCluster::finish() {
  Outcome outcome;
  std::set<Instant> ends;
  for (const Finished& finished : await<Finished>()) {
    ends.insert(finished.end);
    std::ranges::copy(finished.failures, std::back_inserter(outcome.failures));
    for (const auto& [guest, report] : finished.reports) {
      outcome.received[guest] = {report.system_calls, report.kernel_bytes};
    }
  }
  if (ends.size() != 1) {
    throw std::runtime_error("the workers ended at different instants");
  }
  outcome.end = *ends.begin();
  std::ranges::sort(outcome.failures);
  return outcome;
}

uint64_t TestCluster::messages() const {
  uint64_t total = 0;
  for (const auto& host : hosts_) {
    total += host->progress().messages_sent;
  }
  return total;
}

}  // namespace simclock::engine
