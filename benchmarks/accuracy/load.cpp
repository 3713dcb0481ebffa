// Usage: load HOST PORT CONNECTIONS RATE SECONDS REQUEST...
//
// Offers a server Poisson arrivals at RATE a second, or with 0 all that it takes. Prints the requests done a second,
// and the median and 99th percentile of their latency in microseconds. That includes any wait for a free connection.
// With LOAD_SPINS set it never sleeps, so that a server on the same machine does not pay for waking it.

#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>

#include <algorithm>
#include <random>

#include "base/time.h"
#include "requests.h"

namespace simclock::benchmark {
namespace {

class Load {
 public:
  Load(std::vector<std::unique_ptr<Requester>> requesters, double rate)
      : requesters_(std::move(requesters)),
        watched_(requesters_.size(), {.fd = -1, .events = POLLIN}),
        arrivals_(requesters_.size()),
        rate_(rate) {}

  // Returns the latencies of the requests that were over by then.
  std::vector<Duration> run_until(WallTime end) {
    for (WallTime now = next_arrival_; now < end; now = WallClock::now()) {
      const bool all_busy = begin_due_requests(now);
      wait_for_replies(all_busy ? end : std::min(next_arrival_, end));
      last_all_busy_ = all_busy ? WallClock::now() : last_all_busy_;
    }
    return latencies_;
  }

 private:
  // Returns whether every connection is then in use.
  bool begin_due_requests(WallTime now) {
    for (size_t index = 0; index < watched_.size(); ++index) {
      if (watched_[index].fd >= 0) {
        continue;
      }
      if (next_arrival_ > now) {
        return false;
      }
      // This program's own lateness in waking is not the server's.
      arrivals_[index] = next_arrival_ < last_all_busy_ && rate_ > 0 ? next_arrival_ : WallClock::now();
      requesters_[index]->begin();
      watched_[index].fd = requesters_[index]->socket();
      next_arrival_ += Duration{rate_ > 0 ? std::llround(std::exponential_distribution(rate_)(random_) * 1e9) : 0};
    }
    return true;
  }

  void wait_for_replies(WallTime until) {
    const Duration left = spins_ ? 0ns : std::max<Duration>(until - WallClock::now(), 0ns);
    const timespec timeout{left / 1s, (left % 1s).count()};
    ppoll(watched_.data(), watched_.size(), &timeout, nullptr);
    for (size_t index = 0; index < watched_.size(); ++index) {
      if (watched_[index].revents != 0 && requesters_[index]->advance()) {
        latencies_.push_back(WallClock::now() - arrivals_[index]);
        watched_[index].fd = -1;
      }
    }
  }

  std::vector<std::unique_ptr<Requester>> requesters_;
  std::vector<pollfd> watched_;
  std::vector<WallTime> arrivals_;
  double rate_;
  bool spins_ = std::getenv("LOAD_SPINS") != nullptr;
  WallTime next_arrival_ = WallClock::now();
  WallTime last_all_busy_;
  std::mt19937_64 random_;  // NOLINT(cert-msc51-cpp): the same arrivals on every run.
  std::vector<Duration> latencies_;
};

void run(const std::vector<std::string>& words) {
  constexpr int kFirstOfRequest = 5;
  if (words.size() <= kFirstOfRequest) {
    throw std::runtime_error("usage: load HOST PORT CONNECTIONS RATE SECONDS REQUEST...");
  }
  prctl(PR_SET_TIMERSLACK, 1);
  std::vector<std::unique_ptr<Requester>> requesters(std::stoul(words[2]));
  std::ranges::generate(requesters, [&] {
    return make_requester(words[0], words[1], {words.begin() + kFirstOfRequest, words.end()});
  });
  const double seconds = std::stod(words[4]);
  Load load(std::move(requesters), std::stod(words[3]));
  std::vector<Duration> latencies = load.run_until(WallClock::now() + Duration{std::llround(seconds * 1e9)});
  std::ranges::sort(latencies);
  const auto percentile = [&](size_t rank) { return in_seconds(latencies.at(latencies.size() * rank / 100)) * 1e6; };
  fmt::print("{} {:.1f} {:.1f}\n", static_cast<double>(latencies.size()) / seconds, percentile(50), percentile(99));
}

}  // namespace
}  // namespace simclock::benchmark

int main(int count, char** arguments) try {
  simclock::benchmark::run({arguments + 1, arguments + count});
} catch (const std::exception& error) {
  fmt::print(stderr, "load: {}\n", error.what());
  return 1;
}
