#include "critical_path.h"

namespace simclock::steps {
namespace {

// A moment at which a worker was at work, or a message was heard.
struct Moment {
  WallTime at = WallTime::min();
  uint32_t worker = 0;
  const Message* message = nullptr;
  uint32_t sender = 0;
};

Moment later(const Moment& one, const Moment& other) { return one.at < other.at ? other : one; }

class Walk {
 public:
  Walk(const RunLog& log, const Slices& slices) : log_(log), slices_(slices), clock_(log.until) {
    path_.by_slice.resize(slices.count());
    for (uint32_t worker = 0; worker < log.workers.size(); ++worker) {
      workers_of_[memory_of(worker)].push_back(worker);
    }
  }

  CriticalPath follow() && {
    const std::vector<Span>& spans = log_.workers.front().spans;
    now_ = {std::ranges::lower_bound(spans, log_.until, {}, &Span::clock)->began};
    host_ = memory_of(0);
    while (now_.message != nullptr ? follow_message() : follow_worker()) {
    }
    return std::move(path_);
  }

 private:
  // Hosts that send no messages share one memory, and so count as one.
  [[nodiscard]] uint32_t memory_of(uint32_t worker) const {
    return log_.workers[log_.messages.empty() ? 0 : worker].host;
  }

  // Of those that began before `at`.
  [[nodiscard]] const Span* last_span(uint32_t worker, WallTime at) const {
    const std::vector<Span>& spans = log_.workers[worker].spans;
    const auto next = std::ranges::lower_bound(spans, at, {}, &Span::began);
    return next == spans.begin() ? nullptr : &next[-1];
  }

  [[nodiscard]] Moment last_work(uint32_t worker) const {
    const Span* span = last_span(worker, now_.at);
    if (span == nullptr) {
      return {};
    }
    const bool is_idle = span->cause >= Cause::kCoordinator || span == &log_.workers[worker].spans.back();
    return {is_idle ? span->began : now_.at, worker};
  }

  [[nodiscard]] Moment last_heard(uint32_t sender) const {
    const auto found = log_.messages.find({sender, host_});
    if (found == log_.messages.end()) {
      return {};
    }
    const auto next = std::ranges::lower_bound(found->second, now_.at, {}, &Message::heard);
    return next == found->second.begin() ? Moment{} : Moment{next[-1].heard, 0, &next[-1], sender};
  }

  [[nodiscard]] Moment last_of_all() const {
    Moment last;
    for (const uint32_t worker : workers_of_.at(host_)) {
      last = later(last, last_work(worker));
    }
    for (const auto& [host, workers] : workers_of_) {
      last = later(last, last_heard(host));
    }
    return last;
  }

  [[nodiscard]] Moment last_work_of_hindmost() const {
    Moment last;
    Instant least = kNever;
    for (const uint32_t worker : workers_of_.at(host_)) {
      if (const Span* span = last_span(worker, now_.at); span != nullptr && span->clock <= least) {
        last = span->clock < least ? last_work(worker) : later(last, last_work(worker));
        least = span->clock;
      }
    }
    return last;
  }

  void charge(Cause cause, Duration time) {
    path_.by_slice[slices_.of(clock_)][static_cast<size_t>(cause)] += time;
    path_.by_host[log_.messages.empty() ? log_.workers[now_.worker].host : host_][static_cast<size_t>(cause)] += time;
  }

  bool go_back(Cause cause, const Moment& to) {
    if (to.at == WallTime::min()) {
      return false;
    }
    charge(cause, now_.at - to.at);
    now_ = to;
    return true;
  }

  bool follow_worker() {
    const Span* span = last_span(now_.worker, now_.at);
    if (span == nullptr) {
      return false;
    }
    clock_ = span->clock;
    if (span->cause == Cause::kWaiting) {
      const uint32_t awaited_host = memory_of(span->subject);
      const Moment awaited = awaited_host == host_ ? last_work(span->subject) : last_heard(awaited_host);
      // A skip, or a clock that came through the tree, may be anybody's doing.
      if (const Moment cause = awaited.at > span->began ? awaited : last_of_all(); cause.at > span->began) {
        return go_back(Cause::kWaking, cause);
      }
    }
    return go_back(span->cause, {span->began, now_.worker});
  }

  bool follow_message() {
    const Message& message = *now_.message;
    const bool is_first = &message == log_.messages.at({now_.sender, host_}).data();
    host_ = now_.sender;
    ++path_.messages;
    charge(Cause::kFlight, message.least_flight);
    charge(Cause::kLateness, message.flight - message.least_flight);
    now_ = {message.sent};
    // If the hindmost has not stirred since the message before, this one told something else.
    const Moment hindmost = last_work_of_hindmost();
    return go_back(Cause::kRelay, is_first || hindmost.at > (&message)[-1].sent ? hindmost : last_of_all());
  }

  const RunLog& log_;
  const Slices& slices_;
  std::map<uint32_t, std::vector<uint32_t>> workers_of_;
  CriticalPath path_;
  Moment now_;
  uint32_t host_ = 0;
  Instant clock_;
};

}  // namespace

CriticalPath find_critical_path(const RunLog& log, const Slices& slices) { return Walk(log, slices).follow(); }

}  // namespace simclock::steps
