#include "engine/host/relay_thread.h"

#include <sched.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.h"
#include "base/serialize.h"

namespace simclock::engine {
namespace {

constexpr uint32_t kBell = ~uint32_t{0};
// Being woken takes tens of microseconds, which matters only where hosts must talk about that often.
constexpr Duration kLookaheadWorthSpinning = 200us;
constexpr auto kSpinTime = 200us;
// A host that is silent to all is left out by the coordinator well before that.
constexpr int kMostSilentBeats = 5;
constexpr int kLooksPerBeat = 4;
// A message of one byte asks its receiver to send no more for now, or to go on. An empty one is a beat.
constexpr size_t kRequestBytes = 1;
// To hold stops all traffic from every peer, so it is the last resort.
constexpr size_t kFullInbox = 4 * Relay::kLongestBacklog;

// Linux likes to wake a thread on its waker's core, where the waker is about to spin.
void keep_off(const std::vector<int>& cpus) {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  for (const int cpu : cpus) {
    CPU_CLR(cpu, &allowed);
  }
  sched_setaffinity(0, sizeof allowed, &allowed);
}

}  // namespace

RelayThread::RelayThread(const HostJob& job, Exchange& exchange, const FileDescriptor& bell, Links links,
                         const std::function<void(EngineEvent)>& on_event)
    : exchange_(exchange),
      bell_(bell),
      links_(std::move(links)),
      on_event_(on_event),
      layout_(decode<PlanLayout>(job.plan.details)),
      relay_(exchange, job.plan, job.host, layout_, Grid(job.scenario.window),
             [this] {
               if (stopping_) {
                 throw Stopping{};
               }
               // A worker may compute for long. If a link's window closed meanwhile, its host would see a cut.
               poll_links(0);
             }),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      may_spin_(exchange.relay_has_core() && !job.cpus.empty() &&
                job.plan.lookahead_between_hosts + job.scenario.window < kLookaheadWorthSpinning),
      beat_(job.beat) {
  watch(EPOLL_CTL_ADD, kBell, EPOLLIN | EPOLLET);
  for (const auto& [host, link] : links_) {
    watch(EPOLL_CTL_ADD, host, EPOLLIN);
  }
  thread_ = std::thread([this, taken = exchange.relay_has_core() ? job.cpus : std::vector<int>{}] {
    keep_off(taken);
    try {
      run();
    } catch (const Stopping&) {
    }
  });
}

RelayThread::~RelayThread() {
  stopping_ = true;
  exchange_.call(exchange_.relay());
  thread_.join();
}

void RelayThread::watch(int operation, uint32_t host, uint32_t events) {
  epoll_event event{.events = events, .data = {.u32 = host}};
  if (epoll_ctl(epoll_.get(), operation, host == kBell ? bell_.get() : links_.at(host)->descriptor(), &event) != 0) {
    throw_errno("cannot watch the link to another host");
  }
}

void RelayThread::run() {
  pthread_setname_np(pthread_self(), "relay");
  thread_id_ = gettid();
  // A link may have read ahead while it was being set up.
  for (const auto& [host, link] : links_) {
    serve(host, EPOLLIN);
  }
  hear_inbox();
  beat_if_due();
  Desk& desk = exchange_.desk(exchange_.relay());
  const Relay::Send send = [this](uint32_t host, ByteView message) { this->send(host, message); };
  for (uint32_t seen = desk.calls.load(); !stopping_; seen = desk.calls.load()) {
    desk.beat();
    if (may_tell_peers()) {
      relay_.tell_peers(send);
    }
    const auto called = [&] { return desk.calls.load() != seen; };
    bool heard = false;
    if (may_spin_) {
      for (const auto until = WallClock::now() + kSpinTime; !heard && WallClock::now() < until;) {
        heard = serve_links(0) || called();
      }
    }
    if (!heard) {
      desk.asleep.store(true);
      serve_links(called() ? 0 : static_cast<int>(std::max<Duration>(beat_ / kLooksPerBeat, 1ms) / 1ms));
    }
  }
}

void RelayThread::send(uint32_t host, ByteView message) {
  if (broken_.contains(host)) {
    return;
  }
  PeerLink& link = *links_.at(host);
  MessageParts::split(message, [&](ByteView part) { link.send(part); });
  messages_sent_ += message.empty() ? 0 : 1;
  if (link.flush()) {
    unflushed_bytes_.erase(host);
  } else {
    unflushed_bytes_[host] += message.size();
    watch(EPOLL_CTL_MOD, host, EPOLLIN | EPOLLOUT);
  }
}

// Otherwise the workers' rings fill, and they wait. They go on taking packets, so every inbox still empties.
bool RelayThread::may_tell_peers() const {
  return held_by_.empty() &&
         std::ranges::all_of(unflushed_bytes_, [](const auto& link) { return link.second <= Relay::kLongestBacklog; });
}

void RelayThread::ask_peers_to_hold(bool hold) {
  if (std::exchange(peers_hold_, hold) != hold) {
    for (const auto& [host, link] : links_) {
      send(host, bytes_of(static_cast<uint8_t>(hold)));
    }
  }
}

void RelayThread::post(uint32_t host, Bytes message) {
  if (message.empty()) {
    silent_beats_.try_emplace(host);
  } else if (message.size() > kRequestBytes) {
    inbox_bytes_ += message.size();
    inbox_.push_back({host, std::move(message)});
    // At once, since a link is read for as long as anything comes.
    ask_peers_to_hold(inbox_bytes_ > kFullInbox);
  } else if (message.front() != 0) {
    held_by_.insert(host);
  } else {
    held_by_.erase(host);
  }
}

// Linux notices a cut, but not a tunnel that has stalled, since that still acknowledges. Beats are counted rather than
// timed, so that a pause of this host is not taken for another's silence.
void RelayThread::beat_if_due() {
  const WallTime now = WallClock::now();
  if (now < next_beat_) {
    return;
  }
  next_beat_ = now + beat_;
  for (const auto& [host, link] : links_) {
    send(host, {});
    if (expects_beats_) {
      silent_beats_.try_emplace(host);
    }
  }
  for (auto& [host, beats] : silent_beats_) {
    if (++beats > kMostSilentBeats) {
      give_up(host, std::runtime_error("nothing comes through it any more"));
    }
  }
}

bool RelayThread::serve_links(int timeout_ms) {
  const bool heard = poll_links(timeout_ms);
  if (heard) {
    hear_inbox();
    relay_.consider_skipping();
  }
  return heard;
}

void RelayThread::hear_inbox() {
  while (!inbox_.empty()) {
    const Letter letter = std::move(inbox_.front());
    inbox_.pop_front();
    try {
      relay_.hear(letter.host, letter.message);
    } catch (const std::exception& error) {
      give_up(letter.host, error);
      // Their clocks would vouch for packets that are lost.
      std::erase_if(inbox_, [&](const Letter& later) { return later.host == letter.host; });
    }
  }
  inbox_bytes_ = 0;
  ask_peers_to_hold(false);
}

bool RelayThread::poll_links(int timeout_ms) {
  std::array<epoll_event, 64> events{};
  const int count = std::max(epoll_wait(epoll_.get(), events.data(), events.size(), timeout_ms), 0);
  exchange_.desk(exchange_.relay()).asleep.store(false);
  bool heard = false;
  for (const epoll_event& event : std::span(events).first(count)) {
    if (event.data.u32 != kBell) {
      serve(event.data.u32, event.events);
      heard = true;
    }
  }
  beat_if_due();
  return heard;
}

void RelayThread::serve(uint32_t host, uint32_t events) {
  PeerLink& link = *links_.at(host);
  try {
    if ((events & EPOLLOUT) != 0 && link.flush()) {
      unflushed_bytes_.erase(host);
      watch(EPOLL_CTL_MOD, host, EPOLLIN);
    }
    // On a slow line, one message may take several beats.
    if (const auto beats = silent_beats_.find(host); beats != silent_beats_.end() && (events & EPOLLIN) != 0) {
      beats->second = 0;
    }
    link.receive([&, &parts = parts_[host]](ByteView part) {
      if (auto message = parts.add(part)) {
        post(host, std::move(*message));
      }
    });
  } catch (const std::exception& error) {
    give_up(host, error);
  }
}

void RelayThread::give_up(uint32_t host, const std::exception& error) {
  if (broken_.insert(host).second) {
    watch(EPOLL_CTL_DEL, host, 0);
    on_event_(Broken{Broken::Cause::kPeerLink, error.what(), host});
  }
}

}  // namespace simclock::engine
