// An open-loop client for groups of three etcd members. It loads its share of the keys, then reads and writes all
// groups, and checks every answer.

#include <sys/epoll.h>

#include <array>
#include <cstdio>
#include <cstring>
#include <deque>
#include <stdexcept>

#include "common/dial.h"
#include "common/flags.h"
#include "common/histogram.h"
#include "common/random.h"
#include "member.h"

namespace corvid {
namespace {

constexpr uint32_t kMembers = 3;
constexpr uint32_t kLoadsAtOnce = 8;
constexpr Duration kPatience = 5s;

// A value starts with this, and the rest is random bytes that follow from it. So any client can check any value.
struct Label {
  uint32_t key = 0;
  uint32_t writer = 0;
  uint32_t count = 0;
  uint32_t size = 0;
};

std::string value_of(const Label& label) {
  std::string value(label.size, '\0');
  std::memcpy(value.data(), &label, sizeof label);
  uint64_t state = scramble(uint64_t{label.key} << 32 | label.writer) + (uint64_t{label.count} << 32 | label.size);
  for (size_t at = sizeof label; at < value.size(); at += sizeof state) {
    state = scramble(state + at);
    std::memcpy(&value[at], &state, std::min(sizeof state, value.size() - at));
  }
  return value;
}

bool is_value_of(uint32_t key, std::string_view value) {
  Label label;
  return value.copy(reinterpret_cast<char*>(&label), sizeof label) == sizeof label && label.key == key &&
         label.size == value.size() && value == value_of(label);
}

struct Options {
  std::string member = "member%:2379";
  uint32_t client = 0;
  uint32_t groups = 1;
  uint64_t seed = 1;
  double megabytes = 32;
  uint32_t loaded_size = 16'000;
  uint32_t written_size = 1000;
  double rate = 100;
  double skew = 0.99;
  double writes = 0.2;
  double start = 10;
  double seconds = 10;
};

Options parse_options(int argc, char** argv) {
  Options options;
  parse_flags(
      argc, argv,
      {
          {"member", "HOST:PORT of a member, with % for its number; 0 to 2 are the first group",
           address(options.member)},
          {"client", "this client's number; there are three for each group", number(options.client, 0)},
          {"groups", "how many groups there are (1)", number(options.groups, 1)},
          {"seed", "for arrivals and keys (1)", number(options.seed, 0, 2e19)},
          {"megabytes", "loaded into each group (32)", number(options.megabytes, 0.001)},
          {"loaded-size", "bytes in each value that is loaded (16000)", number(options.loaded_size, sizeof(Label))},
          {"written-size", "bytes in each value that is written later (1000)",
           number(options.written_size, sizeof(Label))},
          {"rate", "requests a second (100)", number(options.rate, 0.001)},
          {"skew", "the Zipf exponent (0.99)", number(options.skew, 0)},
          {"writes", "the share of requests that write (0.2)", number(options.writes, 0, 1)},
          {"start", "seconds from the program's start until the loaded phase (10)", number(options.start, 0)},
          {"seconds", "the loaded phase's length (10)", number(options.seconds, 0)},
      });
  return options;
}

class Client {
 public:
  explicit Client(Options options)
      : options_(std::move(options)),
        start_(launched_ + from_seconds(options_.start)),
        keys_(options_.groups * std::max<uint32_t>(options_.megabytes * 1e6 / options_.loaded_size, 1)),
        random_(scramble(options_.seed) + options_.client),
        revisions_(options_.groups) {}

  void run() {
    connect();
    load();
    const std::chrono::duration<double> ready = Clock::now() - launched_;
    const Zipf zipf(keys_, options_.skew);
    const Time end = start_ + from_seconds(options_.seconds);
    for (Time due = start_; (due += from_seconds(random_.exponential(options_.rate))) < end;) {
      while (Clock::now() < due) {
        poll(due);
      }
      const uint32_t key = zipf.draw(random_);
      random_.uniform() < options_.writes ? put(key, options_.written_size, due, &puts_) : get(key, due);
    }
    await_all_but(0, end + kPatience, "the last requests were not answered");
    std::printf("ready_s=%.3f connections=%zu requests=%lu errors=0\n", ready.count(), members_.size(),
                gets_.total() + puts_.total());
    gets_.print("get");
    puts_.print("put");
  }

 private:
  void connect() {
    std::vector<std::string> addresses;
    addresses.reserve(options_.groups);
    for (uint32_t group = 0; group < options_.groups; ++group) {
      addresses.push_back(numbered(options_.member, group * kMembers + (options_.client + group) % kMembers));
    }
    for (const int socket : dial(addresses, start_)) {
      Member& member = members_.emplace_back(socket, addresses[members_.size()]);
      epoll_event watched{EPOLLIN | EPOLLOUT | EPOLLET, {.ptr = &member}};
      epoll_ctl(epoll_, EPOLL_CTL_ADD, member.socket(), &watched);
    }
  }

  // A key belongs to group `key mod groups`. Each group is loaded by three clients.
  void load() {
    const char* late = "the keys were not loaded by --start";
    const uint32_t first = options_.client / kMembers + options_.client % kMembers * options_.groups;
    for (uint32_t key = first; key < keys_; key += kMembers * options_.groups) {
      await_all_but(kLoadsAtOnce - 1, start_, late);
      put(key, options_.loaded_size, start_, nullptr);
    }
    await_all_but(0, start_, late);
  }

  void get(uint32_t key, Time due) {
    members_[key % options_.groups].get(std::to_string(key), expect(key, due, &gets_));
  }

  void put(uint32_t key, uint32_t size, Time due, Histogram* latencies) {
    members_[key % options_.groups].put(std::to_string(key), value_of({key, options_.client, writes_++, size}),
                                        expect(key, due, latencies));
  }

  // A call takes effect after all that were answered before it began.
  Member::Answered expect(uint32_t key, Time due, Histogram* latencies) {
    ++unanswered_;
    int64_t& latest = revisions_[key % options_.groups];
    return [=, this, &latest, least = latest](const Member::Answer& answer) {
      const bool reads = latencies == &gets_;
      if (answer.revision < least + (reads ? 0 : 1) || (reads && !is_value_of(key, answer.value))) {
        throw std::runtime_error("a wrong or stale answer for key " + std::to_string(key));
      }
      latest = std::max(latest, answer.revision);
      --unanswered_;
      if (latencies != nullptr) {
        latencies->add(Clock::now() - due);
      }
    };
  }

  void poll(Time deadline) const {
    const int64_t left = std::max(deadline - Clock::now(), Duration{}) / 1ns;
    const timespec timeout{left / std::nano::den, left % std::nano::den};
    std::array<epoll_event, 64> events;
    const int count = epoll_pwait2(epoll_, events.data(), events.size(), &timeout, nullptr);
    for (int index = 0; index < count; ++index) {
      static_cast<Member*>(events[index].data.ptr)->exchange();
    }
  }

  void await_all_but(uint32_t count, Time deadline, const char* otherwise) const {
    while (unanswered_ > count) {
      if (Clock::now() >= deadline) {
        throw std::runtime_error(otherwise);
      }
      poll(deadline);
    }
  }

  Options options_;
  Time launched_ = Clock::now();
  Time start_;
  uint32_t keys_;
  Random random_;
  int epoll_ = epoll_create1(0);
  std::deque<Member> members_;      // By group.
  std::vector<int64_t> revisions_;  // The latest that each group has answered with.
  uint32_t writes_ = 0;
  uint32_t unanswered_ = 0;
  Histogram gets_;
  Histogram puts_;
};

}  // namespace
}  // namespace corvid

int main(int argc, char** argv) {
  try {
    corvid::Client(corvid::parse_options(argc, argv)).run();
    return 0;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "corvid-store-client: %s\n", error.what());
    return 1;
  }
}
