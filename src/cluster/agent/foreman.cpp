#include "cluster/agent/foreman.h"

#include <algorithm>

namespace simclock::cluster {
namespace {

constexpr const char* kCannotGoOn = "its workers cannot go on as they are";

}  // namespace

Foreman::Foreman(const Assignment& assignment, FileStore& store, Copier& copier, Stocktaker& stocktaker,
                 PeerLinks& peers, const Start& start)
    : shares_(start.replay ? start.replay->shares_on(assignment.session->host).size() : 1),
      replaying_(start.replay.value_or(Replay{}).lost_on(assignment.session->host)),
      log_(assignment, store, stocktaker),
      workplace_{assignment,          store, copier, stocktaker, peers, log_, std::bind_front(&Foreman::tell, this),
                 leaving_.get_token()} {
  const HostId host = assignment.session->host;
  if (start.handover && start.handover->kept.contains(host)) {
    return;
  }
  for (const Share share : start.replay ? start.replay->lost_on(host) : Shares{host}) {
    runners_[share] = std::make_unique<Runner>(workplace_, start, share);
  }
}

void Foreman::go_on(const Start& start, Runners survivors) {
  if (std::exchange(has_gone_on_, true)) {
    return;
  }
  const HostId host = workplace_.assignment.session->host;
  if (start.handover && start.handover->kept.contains(host)) {
    auto survivor = survivors.extract(start.handover->kept.at(host));
    survivors.clear();  // It may need their cores.
    if (!survivor || !survivor.mapped()->take_plan(workplace_, start)) {
      return workplace_.assignment.tell(Trouble{Trouble::Kind::kCannotReplay, kCannotGoOn});
    }
    runners_[host] = std::move(survivor.mapped());
  }
  for (const Share share : start.replay ? start.replay->shares_on(host) : Shares{}) {
    if (runners_.contains(share)) {
      continue;
    }
    auto survivor = survivors.extract(share);
    if (!survivor || !survivor.mapped()->move_to(workplace_, start)) {
      return workplace_.assignment.tell(Trouble{Trouble::Kind::kCannotReplay, kCannotGoOn});
    }
    runners_.insert(std::move(survivor));
  }
  for (const auto& [share, runner] : runners_) {
    // Survivors may have needed none until now.
    runner->permit(start.permitted_until, true);
    runner->go_on();
  }
}

Foreman::Runners Foreman::leave() {
  leaving_.request_stop();
  Runners survivors;
  for (auto next = runners_.begin(); next != runners_.end();) {
    if (const auto runner = next++; has_gone_on_ && runner->second->leave()) {
      survivors.insert(runners_.extract(runner));
    }
  }
  return survivors;
}

void Foreman::tell(Share share, decltype(Notice::body) notice) {
  const std::scoped_lock lock(mutex_);
  std::visit(
      [&]<class Body>(Body& body) {
        if constexpr (!requires { this->join(share, body); }) {
          workplace_.assignment.tell(std::move(body));
        } else if (auto whole = join(share, std::move(body))) {
          if constexpr (std::is_same_v<Body, Checkpointed>) {
            if (whole->fits) {
              return workplace_.copier.seal_checkpoint(std::move(*whole));
            }
          } else if constexpr (std::is_same_v<Body, Done>) {
            if (!whole->outcome.files.empty()) {
              return workplace_.copier.seal_outcome(std::move(whole->outcome));
            }
          }
          workplace_.assignment.tell(std::move(*whole));
        }
      },
      notice);
}

std::optional<engine::Replayed> Foreman::join(Share share, engine::Replayed replayed) {
  replaying_.erase(share);
  return replaying_.empty() ? std::optional(replayed) : std::nullopt;
}

std::optional<Held> Foreman::join(Share share, const Held& held) {
  std::erase_if(held_, [&](const auto& other) { return other.second.round < held.round; });
  held_[share] = held;
  Held whole = held;
  size_t answers = 0;
  for (const auto& [other, its] : held_) {
    answers += its.round == held.round ? 1 : 0;
    whole.at = std::max(whole.at, its.at);
  }
  return answers == shares_ || held.at == kNever ? std::optional(whole) : std::nullopt;
}

std::optional<Checkpointed> Foreman::join(Share share, Checkpointed written) {
  if (written_.size() + 1 < shares_) {
    written_[share] = std::move(written);
    return std::nullopt;
  }
  for (auto& [other, its] : std::exchange(written_, {})) {
    std::ranges::move(its.pieces, std::back_inserter(written.pieces));
    written.packs.merge(its.packs);
    written.labels.merge(its.labels);
    written.cost = std::max(written.cost, its.cost);
    written.fits &= its.fits;
  }
  return written.fits ? std::move(written) : Checkpointed{.at = written.at, .cost = written.cost, .fits = false};
}

std::optional<Done> Foreman::join(Share share, Done done) {
  done_[share] = std::move(done);
  if (done_.size() < shares_) {
    return std::nullopt;
  }
  Done whole;
  for (const auto& [each, its] : done_) {
    whole.outcome.include(its.outcome);
  }
  return whole;
}

std::optional<Heartbeat> Foreman::join(Share share, Heartbeat heartbeat) {
  Heartbeat whole{.seen_running = std::move(heartbeat.seen_running), .tasks = std::move(heartbeat.tasks)};
  heartbeats_[share] = std::move(heartbeat);
  if (heartbeats_.size() < shares_) {
    return std::nullopt;
  }
  // The looks of one share stand for the host's wall time.
  Heartbeat& first = heartbeats_.begin()->second;
  whole.hindrances = std::exchange(first.hindrances, {});
  whole.cores = first.cores;
  whole.usage.absent = first.usage.absent;
  whole.usage.machine = first.usage.machine;
  for (const auto& [each, its] : heartbeats_) {
    std::ranges::copy(its.progress.workers, std::back_inserter(whole.progress.workers));
    whole.progress.messages_sent += its.progress.messages_sent;
    whole.usage.memory_bytes += its.usage.memory_bytes;
    whole.usage.peak_memory_bytes += its.usage.peak_memory_bytes;
    whole.usage.running += its.usage.running;
    whole.usage.queued += its.usage.queued;
  }
  return whole;
}

}  // namespace simclock::cluster
