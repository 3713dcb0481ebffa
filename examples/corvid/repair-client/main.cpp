// corvid-repair's client of Ceph. It checks that what it reads is all of one write to that place, and prints a line for
// each answer. From the lines of all clients, ceph/check_history.py checks that it was also the latest write.

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <string>
#include <vector>

#include "common/clock.h"
#include "common/flags.h"
#include "common/random.h"
#include "contents.h"
#include "pool.h"

namespace corvid {
namespace {

constexpr size_t kObjectBytes = kExtentsInObject * kExtentBytes;
constexpr size_t kObjectsAtOnce = 4;
constexpr uint64_t kObjectsForOneReadBack = 10;

enum class Job : uint8_t { kLoad, kRequests, kReadBack };

struct Options {
  Job job = Job::kRequests;
  uint32_t client = 0;
  uint32_t clients = 1;
  uint32_t objects = 1;
  Contents contents;
  double rate = 5;
  double skew = 0.99;
  double writes = 0.1;
};

template <class T>
auto one_of(T& target, std::map<std::string_view, T> choices) {
  return [&target, choices = std::move(choices)](std::string_view text) {
    const auto choice = choices.find(text);
    target = choice == choices.end() ? target : choice->second;
    return choice != choices.end();
  };
}

Options parse_options(int argc, char** argv) {
  Options options;
  parse_flags(
      argc, argv,
      {
          {"job", "load its share of the objects, make requests until SIGTERM (the default), or read-back its share",
           one_of(options.job, {{"load", Job::kLoad}, {"requests", Job::kRequests}, {"read-back", Job::kReadBack}})},
          {"client", "this client's number among those with its job", number(options.client, 0)},
          {"clients", "how many share the loading or the reading back (1)", number(options.clients, 1)},
          {"objects", "how many objects of 1 MiB there are (1)", number(options.objects, 1)},
          {"bytes", "pooled, for blocks that objects share (the default), or random",
           one_of(options.contents.is_pooled, {{"pooled", true}, {"random", false}})},
          {"seed", "for contents, arrivals and keys (1)", number(options.contents.seed, 0, 2e19)},
          {"rate", "requests a second (5)", number(options.rate, 0.001)},
          {"skew", "the Zipf exponent (0.99)", number(options.skew, 0)},
          {"writes", "the share of requests that write (0.1)", number(options.writes, 0, 1)},
      });
  return options;
}

// One line of the history. Its latency counts from when it was due.
struct Call {
  const char* phase;
  Time due;
  uint64_t object = 0;
  uint64_t first_extent = 0;

  void print(const char* kind, Time ended, uint64_t version, const std::string& writes) const {
    std::printf("%s %s %.3f ms, from %ld to %ld: object %lu version %lu extent %lu holds%s\n", phase, kind,
                std::chrono::duration<double, std::milli>(ended - due).count(), due.time_since_epoch() / 1ns,
                ended.time_since_epoch() / 1ns, object, version, first_extent, writes.c_str());
  }
};

class Client {
 public:
  explicit Client(const Options& options) : options_(options) {}

  void load() {
    std::vector<char> bytes(kObjectBytes);
    uint64_t count = 0;
    for (uint64_t object = options_.client; object < options_.objects; object += options_.clients, ++count) {
      for (uint64_t extent = 0; extent < kExtentsInObject; ++extent) {
        options_.contents.fill({object, extent}, std::span(bytes).subspan(extent * kExtentBytes));
      }
      pool_.await_all_but(kObjectsAtOnce - 1);
      pool_.write(object, 0, bytes, [](uint64_t, std::span<const char>) {});
    }
    finish("objects stored", count);
  }

  // SIGUSR1 says that the rack is lost, and SIGUSR2 that Ceph has healed.
  void make_requests(const sigset_t& signals) {
    std::puts("ready");
    std::fflush(stdout);
    Random random(scramble(~options_.contents.seed) + options_.client);
    const Zipf zipf(options_.objects, options_.skew);
    const char* phase = "before";
    uint64_t count = 0;
    for (Time due = Clock::now();; ++count) {
      due += from_seconds(random.exponential(options_.rate));
      do {
        const Duration left = std::max(due - Clock::now(), Duration{});
        const timespec timeout{left / 1s, left % 1s / 1ns};
        const int signal = sigtimedwait(&signals, nullptr, &timeout);
        if (signal == SIGTERM) {
          finish("requests answered", count);
        }
        phase = signal == SIGUSR1 ? "during" : signal == SIGUSR2 ? "after" : phase;
      } while (Clock::now() < due);
      const Call call{phase, due, zipf.draw(random), random.word() % kExtentsInObject};
      random.uniform() < options_.writes ? write(call) : read(call, 1);
    }
  }

  // One object is drawn from each ten.
  void read_back() {
    uint64_t count = 0;
    for (uint64_t first = options_.client * kObjectsForOneReadBack; first < options_.objects;
         first += options_.clients * kObjectsForOneReadBack, ++count) {
      const uint64_t draw = Random(scramble(options_.contents.seed) - first).word();
      pool_.await_all_but(kObjectsAtOnce - 1);
      read({"read-back", Clock::now(), first + draw % std::min(kObjectsForOneReadBack, options_.objects - first)},
           kExtentsInObject);
    }
    finish("objects checked", count);
  }

 private:
  void write(const Call& call) {
    const uint64_t number = uint64_t{options_.client} << 32 | ++writes_;
    std::vector<char> bytes(kExtentBytes);
    options_.contents.fill({call.object, call.first_extent, number}, bytes);
    pool_.write(call.object, call.first_extent * kExtentBytes, bytes, [=](uint64_t version, std::span<const char>) {
      call.print("write", Clock::now(), version, " " + std::to_string(number));
    });
  }

  void read(const Call& call, uint64_t extents) {
    const size_t size = extents * kExtentBytes;
    const auto check = [=, this](uint64_t version, std::span<const char> bytes) {
      const Time ended = Clock::now();
      const std::string object = "object " + std::to_string(call.object);
      if (bytes.size() != size) {
        fail("a read of " + object + " gave " + std::to_string(bytes.size()) + " bytes for " + std::to_string(size));
      }
      std::string writes;
      for (uint64_t extent = call.first_extent; !bytes.empty(); ++extent, bytes = bytes.subspan(kExtentBytes)) {
        const std::optional<uint64_t> write = options_.contents.write_in(call.object, extent, bytes);
        if (!write) {
          fail("extent " + std::to_string(extent) + " of " + object + " holds what nobody wrote there");
        }
        writes += " " + std::to_string(*write);
      }
      call.print("read", ended, version, writes);
    };
    // One more byte shows an object that has grown.
    pool_.read(call.object, call.first_extent * kExtentBytes, size == kObjectBytes ? size + 1 : size, check);
  }

  // The threads of librados still run, so its static objects must stay.
  [[noreturn]] void finish(const char* what, uint64_t count) {
    pool_.await_all_but(0);
    std::printf("done: %lu %s\n", count, what);
    std::_Exit(std::fflush(stdout) == 0 ? 0 : 1);
  }

  Options options_;
  Pool pool_{"corvid"};
  uint32_t writes_ = 0;
};

}  // namespace
}  // namespace corvid

int main(int argc, char** argv) {
  using corvid::Job;
  const corvid::Options options = corvid::parse_options(argc, argv);
  // Before librados starts its threads, so that none of them takes one.
  sigset_t signals;
  sigemptyset(&signals);
  if (options.job == Job::kRequests) {
    for (const int signal : {SIGUSR1, SIGUSR2, SIGTERM}) {
      sigaddset(&signals, signal);
    }
  }
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  corvid::Client client(options);
  switch (options.job) {
    case Job::kLoad:
      client.load();
      break;
    case Job::kRequests:
      client.make_requests(signals);
      break;
    case Job::kReadBack:
      client.read_back();
      break;
  }
}
