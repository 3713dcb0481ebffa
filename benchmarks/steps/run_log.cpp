#include "run_log.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <regex>

#include "base/error.h"
#include "engine/sync/step_log.h"

namespace simclock::steps {
namespace {

using engine::Step;

// Two hosts' clocks drift by tens of microseconds in that time.
constexpr Duration kSteadyClocks = 2s;

std::vector<Step> read_steps(const std::filesystem::path& path) {
  std::vector<Step> steps(file_size(path) / sizeof(Step));
  const MutableByteView room(reinterpret_cast<uint8_t*>(steps.data()), steps.size() * sizeof(Step));
  steps.resize(FileDescriptor::open(path, O_RDONLY).read_fully(room) / sizeof(Step));
  steps.erase(std::ranges::find(steps, Step::Kind::kNone, &Step::kind), steps.end());
  if (steps.empty() || steps.front().kind != Step::Kind::kHost) {
    throw InputError(path.string() + " is no log of steps");
  }
  return steps;
}

Cause cause_of(const Step& step, uint32_t worker) {
  switch (step.kind) {
    case Step::Kind::kRound:
      return step.subject != 0 ? Cause::kPorts : Cause::kKeepingStep;
    case Step::Kind::kGuest:
      return Cause::kGuests;
    case Step::Kind::kRecords:
      return Cause::kRecords;
    case Step::Kind::kCheckpoint:
      return Cause::kCheckpoint;
    case Step::Kind::kRingFull:
      return Cause::kRingFull;
    default:
      return step.subject == worker ? Cause::kCoordinator : Cause::kWaiting;
  }
}

// A worker that is woken, and finds that it cannot go on, has not stopped waiting.
bool goes_on_waiting(const std::vector<Span>& spans, const Span& next) {
  return next.cause == Cause::kWaiting && spans.size() >= 2 && spans.end()[-2].cause == Cause::kWaiting &&
         spans.end()[-2].clock == next.clock;
}

WorkerLog unfold(const std::vector<Step>& steps, uint32_t worker) {
  WorkerLog log{.host = steps.front().subject};
  Instant clock = at_ns(steps.front().value);
  std::vector<Span> open{{}};
  for (const Step& step : std::span(steps).subspan(1)) {
    if (step.kind == Step::Kind::kLookahead) {
      log.lookahead_from.emplace_back(step.value);
      continue;
    }
    clock = at_ns(step.value) < kNever ? std::max(clock, at_ns(step.value)) : clock;
    if (step.kind == Step::Kind::kEnd) {
      open.pop_back();
    } else {
      open.push_back({.subject = step.subject, .cause = cause_of(step, worker)});
    }
    if (const Span span{step.wall, clock, open.back().subject, open.back().cause}; goes_on_waiting(log.spans, span)) {
      log.spans.pop_back();
      log.spans.back().subject = span.subject;
    } else {
      log.spans.push_back(span);
    }
  }
  return log;
}

// A link keeps its messages in order, so the nth that is heard is the nth that was sent.
void add_messages(const std::vector<Step>& steps, RunLog& log) {
  const uint32_t host = steps.front().subject;
  std::map<std::pair<uint32_t, uint32_t>, size_t> counts;
  for (const Step& step : std::span(steps).subspan(1)) {
    const bool is_sent = step.kind == Step::Kind::kSent;
    const auto way = is_sent ? std::pair(host, step.subject) : std::pair(step.subject, host);
    std::vector<Message>& messages = log.messages[way];
    const size_t index = counts[way]++;
    messages.resize(std::max(messages.size(), index + 1));
    (is_sent ? messages[index].sent : messages[index].heard) = step.wall;
    messages[index].bytes = step.value;
  }
}

// The quickest message each way is taken to be as quick as the other, which tells how far the clocks are apart.
void time_flights(std::vector<Message>& there, std::vector<Message>& back) {
  std::map<int64_t, std::array<Duration, 2>> least;
  const auto for_each_message = [&](auto visit) {
    for (const size_t way : {0, 1}) {
      for (Message& message : way == 0 ? there : back) {
        const int64_t period = (way == 0 ? message.sent : message.heard).time_since_epoch() / kSteadyClocks;
        visit(message, least.try_emplace(period, std::array{kForever, kForever}).first->second, way);
      }
    }
  };
  for_each_message([](const Message& message, std::array<Duration, 2>& quickest, size_t way) {
    quickest[way] = std::min(quickest[way], message.heard - message.sent);
  });
  for_each_message([](Message& message, const std::array<Duration, 2>& quickest, size_t way) {
    message.least_flight = quickest[1 - way] < kForever ? std::max((quickest[0] + quickest[1]) / 2, 0ns) : 0ns;
    message.flight = message.least_flight + (message.heard - message.sent - quickest[way]);
  });
}

void complete(RunLog& log) {
  log.until = kNever;
  for (const WorkerLog& worker : log.workers) {
    if (worker.lookahead_from.size() != log.workers.size() || worker.spans.empty()) {
      throw InputError(fmt::format("some workers' logs from {} ns are missing or empty", to_ns(log.from)));
    }
    log.until = std::min(log.until, worker.spans.back().clock);
  }
  for (auto& [way, messages] : log.messages) {
    std::erase_if(messages, [](const Message& each) { return each.sent == WallTime{} || each.heard == WallTime{}; });
  }
  for (auto& [way, messages] : log.messages) {
    if (way.first < way.second) {
      time_flights(messages, log.messages[{way.second, way.first}]);
    }
  }
}

}  // namespace

std::vector<RunLog> read_logs(const std::filesystem::path& folder) {
  const std::regex pattern(R"(\d+-(worker|relay)(\d+)\.steps)");
  std::map<Instant, RunLog> by_start;
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    const std::string name = entry.path().filename();
    if (std::smatch match; std::regex_match(name, match, pattern)) {
      const std::vector<Step> steps = read_steps(entry.path());
      RunLog& log = by_start[at_ns(steps.front().value)];
      log.from = at_ns(steps.front().value);
      if (match[1] == "relay") {
        add_messages(steps, log);
      } else {
        const size_t worker = std::stoul(match[2]);
        log.workers.resize(std::max(log.workers.size(), worker + 1));
        log.workers[worker] = unfold(steps, worker);
      }
    }
  }
  if (by_start.empty()) {
    throw InputError(folder.string() + " has no logs of steps");
  }
  std::vector<RunLog> logs;
  for (auto& [from, log] : by_start) {
    complete(logs.emplace_back(std::move(log)));
  }
  return logs;
}

}  // namespace simclock::steps
