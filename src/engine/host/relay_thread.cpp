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
// Nor does it where messages take as long to handle.
constexpr double kMessageBytesWorthSpinning = 4096;
constexpr double kWeightOfAMessage = 1.0 / 256;
// A host that is silent to all is left out by the coordinator well before that.
constexpr int kMostSilentBeats = 5;
constexpr int kLooksPerBeat = 4;
// A message of one byte. An empty one is a beat.
enum class Word : uint8_t { kGoOn, kHold, kWasNotKept, kIsHereToStay };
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
      on_event_(on_event),
      layout_(decode<PlanLayout>(job.plan.details)),
      relay_(exchange, job.plan, job.host, layout_, Grid(job.scenario.window),
             {job.most_kept_bytes, job.replays_from, job.restore ? job.restore->first_clock(job.plan) : kStart,
              job.fellows},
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
      beat_(job.beat),
      keeps_traffic_(job.most_kept_bytes() > 0) {
  steps_.open("relay" + std::to_string(job.host), job.host, job.restore ? job.restore->at : kStart);
  relay_.set_mute(job.replays_from.has_value());
  if (job.replays_from && job.hold_at == kNever) {
    let_speak();
  }
  watch(EPOLL_CTL_ADD, kBell, EPOLLIN | EPOLLET);
  for (auto& given : links) {
    links_[given.first].line = std::move(given.second);
    watch(EPOLL_CTL_ADD, given.first, EPOLLIN);
    if (relay_.is_beyond_a_branch(given.first)) {
      links_[given.first].line->expect_idleness();
    }
  }
  thread_ = std::thread([this, taken = exchange.relay_has_core() ? job.cpus : std::vector<int>{}] {
    keep_off(taken);
    try {
      run();
    } catch (const ReplayedDifferently& error) {
      on_event_(Broken{Broken::Cause::kReplayDiffers, error.what()});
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
  if (epoll_ctl(epoll_.get(), operation, host == kBell ? bell_.get() : links_.at(host).line->descriptor(), &event) !=
      0) {
    throw_errno("cannot watch the link to another host");
  }
}

void RelayThread::ask(std::function<void()> errand) {
  const std::scoped_lock lock(errands_mutex_);
  errands_.push_back(std::move(errand));
  exchange_.call(exchange_.relay());
}

void RelayThread::run_errands() {
  std::unique_lock lock(errands_mutex_);
  const auto errands = std::exchange(errands_, {});
  lock.unlock();
  for (const auto& errand : errands) {
    errand();
  }
}

void RelayThread::forget_before(network::CheckpointNumber committed) {
  ask([this, committed] { relay_.kept().forget_before(committed); });
}

bool RelayThread::give_up_kept_traffic() {
  ask([this] { relay_.kept().give_up(); });
  return keeps_traffic_.exchange(false);
}

// It may have nothing to tell some peers for long, and they would keep the lost host's link all that time.
void RelayThread::let_speak() {
  ask([this] {
    if (!relay_.is_mute()) {
      return;
    }
    relay_.set_mute(false);
    for (const auto& [host, link] : links_) {
      send(host, bytes_of(Word::kIsHereToStay));
    }
  });
}

void RelayThread::feed(uint32_t host, std::shared_ptr<PeerLink> line, network::CheckpointNumber since) {
  ask([this, host, line = std::move(line), since] {
    if (auto old = line ? decltype(set_aside_)::node_type() : set_aside_.extract(host)) {
      swap_link(host, std::move(old.mapped()));
    }
    if (!line || !links_.contains(host)) {
      return;
    }
    if (!relay_.kept().has_all_since(since)) {
      return line->send(bytes_of(Word::kWasNotKept));
    }
    relay_.feed(host, since, std::bind_front(&RelayThread::send, this),
                [&](uint32_t, ByteView message) { line->send(message); });
    set_aside_.try_emplace(host, swap_link(host, {line}));
    // It may have read ahead while it was being set up.
    serve(host, EPOLLIN);
  });
}

RelayThread::Link RelayThread::swap_link(uint32_t host, Link link) {
  if (!links_.at(host).is_broken) {
    watch(EPOLL_CTL_DEL, host, 0);
  }
  std::swap(links_.at(host), link);
  if (!links_.at(host).is_broken) {
    watch(EPOLL_CTL_ADD, host, EPOLLIN | EPOLLOUT);
  }
  for (const Bytes& message : std::exchange(links_.at(host).withheld, {})) {
    send(host, message);
  }
  return link;
}

void RelayThread::tell_peers() {
  if (may_tell_peers()) {
    relay_.tell_peers([this](uint32_t host, ByteView message) { send(host, message); });
  }
  if (relay_.has_replayed() && !std::exchange(has_replayed_, true)) {
    on_event_(Replayed{});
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
  for (uint32_t seen = desk.calls.load(); !stopping_; seen = desk.calls.load()) {
    desk.beat();
    run_errands();
    tell_peers();
    const auto called = [&] { return desk.calls.load() != seen; };
    bool heard = false;
    if (may_spin_ && usual_message_bytes_ < kMessageBytesWorthSpinning) {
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

void RelayThread::weigh(ByteView message) {
  usual_message_bytes_ += (static_cast<double>(message.size()) - usual_message_bytes_) * kWeightOfAMessage;
}

void RelayThread::send(uint32_t host, ByteView message) {
  if (const auto old = set_aside_.find(host); old != set_aside_.end() && !old->second.is_broken) {
    message.empty() ? old->second.line->send(message)
                    : void(old->second.withheld.emplace_back(message.begin(), message.end()));
  }
  Link& link = links_.at(host);
  if (link.is_broken) {
    return;
  }
  steps_.add(Step::Kind::kSent, host, std::ssize(message));
  link.line->send(message);
  weigh(message);
  messages_sent_ += message.empty() ? 0 : 1;
  if (link.line->flush()) {
    link.unflushed_bytes = 0;
  } else {
    link.unflushed_bytes += message.size();
    watch(EPOLL_CTL_MOD, host, EPOLLIN | EPOLLOUT);
  }
}

// Otherwise the workers' rings fill, and they wait. They go on taking packets, so every inbox still empties.
bool RelayThread::may_tell_peers() const {
  return std::ranges::none_of(links_, [](const auto& link) {
    return link.second.asks_to_hold || link.second.unflushed_bytes > Relay::kLongestBacklog;
  });
}

void RelayThread::ask_peers_to_hold(bool hold) {
  if (std::exchange(peers_hold_, hold) != hold) {
    for (const auto& [host, link] : links_) {
      send(host, bytes_of(hold ? Word::kHold : Word::kGoOn));
    }
  }
}

void RelayThread::post(uint32_t host, ByteView message) {
  steps_.add(Step::Kind::kHeard, host, std::ssize(message));
  Link& link = links_.at(host);
  if (message.empty()) {
    link.silent_beats = 0;
  } else if (message.size() > sizeof(Word)) {
    set_aside_.erase(host);
    weigh(message);
    inbox_bytes_ += message.size();
    inbox_.push_back({host, {message.begin(), message.end()}});
    // At once, since a link is read for as long as anything comes.
    ask_peers_to_hold(inbox_bytes_ > kFullInbox);
  } else if (Word{message.front()} == Word::kWasNotKept) {
    throw std::runtime_error("it lacked the memory to keep that much");
  } else if (Word{message.front()} == Word::kIsHereToStay) {
    set_aside_.erase(host);
  } else {
    link.asks_to_hold = Word{message.front()} == Word::kHold;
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
  for (auto& [host, link] : links_) {
    send(host, {});
    if (expects_beats_ || link.silent_beats) {
      link.silent_beats = link.silent_beats.value_or(0) + 1;
    }
    if (link.silent_beats > kMostSilentBeats) {
      give_up(host, std::runtime_error("nothing comes through it any more"));
    }
  }
}

bool RelayThread::serve_links(int timeout_ms) {
  const bool heard = poll_links(timeout_ms);
  if (heard) {
    hear_inbox();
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
  relay_.show_what_was_heard();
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
  Link& link = links_.at(host);
  try {
    if ((events & EPOLLOUT) != 0 && link.line->flush()) {
      link.unflushed_bytes = 0;
      watch(EPOLL_CTL_MOD, host, EPOLLIN);
    }
    // On a slow line, one message may take several beats.
    if (link.silent_beats && (events & EPOLLIN) != 0) {
      link.silent_beats = 0;
    }
    link.line->receive([&](ByteView message) { post(host, message); });
  } catch (const std::exception& error) {
    give_up(host, error);
  }
}

void RelayThread::give_up(uint32_t host, const std::exception& error) {
  if (auto old = set_aside_.extract(host)) {
    swap_link(host, std::move(old.mapped()));
  } else if (!std::exchange(links_.at(host).is_broken, true)) {
    watch(EPOLL_CTL_DEL, host, 0);
    on_event_(Broken{Broken::Cause::kPeerLink, error.what(), host});
  }
}

}  // namespace simclock::engine
