// An open-loop Redis client for groups of a primary and two replicas. It uses nothing but ordinary sockets, so it runs
// natively too.

#include <csignal>
#include <cstdio>
#include <stdexcept>

#include "common/random.h"
#include "start_up.h"

namespace corvid {
namespace {

constexpr std::string_view kWaitForOne = "*3\r\n$4\r\nWAIT\r\n$1\r\n1\r\n$1\r\n0\r\n";

class LoadedPhase {
 public:
  LoadedPhase(const Options& options, Values& values, Servers& servers, Time start)
      : options_(options),
        values_(values),
        servers_(servers),
        random_(scramble(options.seed) + (uint64_t{options.first_group} << 32 | options.client)),
        zipf_(options.keys, options.skew),
        start_(start),
        end_(start + from_seconds(options.seconds)) {}

  // Requests go out when they are due, whatever has become of earlier ones, and their latency counts from then.
  void run() {
    Time next_request = start_ + gap();
    Time next_burst = time_of_burst(0);
    size_t bursts = 0;
    for (Time now = Clock::now();;) {
      for (; next_request <= now && next_request < end_; next_request += gap()) {
        request(next_request);
      }
      for (; next_burst <= now && next_burst < end_; next_burst = time_of_burst(++bursts)) {
        burst(next_burst);
      }
      if (now >= end_) {
        break;
      }
      now = servers_.poll(std::min({next_request, next_burst, end_}) - now);
    }
    servers_.drain(end_ + from_seconds(options_.patience), "the last requests");
  }

 private:
  Duration gap() { return from_seconds(random_.exponential(options_.rate)); }

  [[nodiscard]] Time time_of_burst(size_t number) const {
    return number < options_.bursts.size() ? start_ + from_seconds(options_.bursts[number]) : end_;
  }

  void request(Time due) {
    const Key key = zipf_.draw(random_);
    const uint32_t group = group_of(key, options_.groups);
    const bool writes = random_.uniform() < options_.writes;
    const ServerId server = writes ? group * kMembers : reader_of(group, options_);
    commands_.clear();
    if (writes) {
      values_.append_set(commands_, key);
      commands_ += kWaitForOne;
      servers_.expect(server, Reply::kStored, due, key);
      servers_.expect(server, Reply::kOneReplica, due, key);
    } else {
      Values::append_get(commands_, key);
      servers_.expect(server, Reply::kValue, due, key);
    }
    servers_.send(server, commands_);
  }

  // Asks whether one huge key exists, which the server must read whole, but neither keeps nor passes on.
  void burst(Time due) {
    const std::string command = "*2\r\n$6\r\nEXISTS\r\n$" + std::to_string(options_.burst_bytes) + "\r\n" +
                                std::string(options_.burst_bytes, 'x') + "\r\n";
    for (uint64_t group = 0; group < options_.groups; group += options_.burst_stride) {
      servers_.expect(group * kMembers, Reply::kBurstTaken, due);
      servers_.send(group * kMembers, command);
    }
  }

  const Options& options_;
  Values& values_;
  Servers& servers_;
  Random random_;
  Zipf zipf_;
  Time start_;
  Time end_;
  std::string commands_;
};

void run(const Options& options) {
  const Time launched = Clock::now();
  const Time start = launched + from_seconds(options.start);
  Values values(options.value_size, options.client);
  Servers servers(options, values);
  const uint32_t loaded = start_up(options, values, servers, start);
  const std::chrono::duration<double> ready = Clock::now() - launched;
  if (ready.count() > options.start) {
    throw std::runtime_error("start-up took " + std::to_string(ready.count()) + " s, which is past --start");
  }
  LoadedPhase(options, values, servers, start).run();

  const Latencies& latencies = servers.latencies();
  std::printf("ready_s=%.3f loaded=%u connections=%u requests=%lu errors=0\n", ready.count(), loaded,
              servers.connections(), latencies.get.total() + latencies.set.total());
  latencies.get.print("get");
  latencies.set.print("set");
  latencies.burst.print("burst");
}

}  // namespace
}  // namespace corvid

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  try {
    corvid::run(corvid::parse_options(argc, argv));
    return 0;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "corvid-client: %s\n", error.what());
    return 1;
  }
}
