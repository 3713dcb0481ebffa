#include "guest/tester/conductor.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/random.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <list>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/error.h"
#include "base/utf8.h"
#include "guest/tester/lines.h"
#include "scenario/conductor.h"

namespace simclock::tester {
namespace {

enum class Kind : uint8_t { kFirst, kParallel, kSerial, kSingleton, kAnytime, kEventually, kFinally };
constexpr std::array kPrefixes{"first_",   "parallel_driver_", "serial_driver_", "singleton_driver_",
                               "anytime_", "eventually_",      "finally_"};
using Kinds = std::set<Kind>;
const Kinds kDrivers{Kind::kParallel, Kind::kSerial, Kind::kSingleton};

bool overlap(const Kinds& some, const Kinds& others) {
  return std::ranges::any_of(some, [&](Kind kind) { return others.contains(kind); });
}

// From the kernel each time, so that a `reseed` reaches it. In [0, 1).
double draw() {
  uint64_t bits = 0;
  check_call(getrandom(&bits, sizeof bits, 0), "draw a number");
  return static_cast<double>(bits >> 11U) * 0x1p-53;
}

size_t draw_below(size_t bound) { return static_cast<size_t>(draw() * static_cast<double>(bound)); }

Duration scaled(Duration time, double factor) { return std::chrono::duration_cast<Duration>(time * factor); }

void say(const std::string& line) {
  fmt::print("{}\n", line);
  std::fflush(stdout);
}

// As an SDK reports it. One that is not `hit` is only declared.
void report(const char* type, const std::string& message, bool hit, bool condition, nlohmann::json details = {}) {
  const nlohmann::json assertion{{"assert_type", type}, {"must_hit", std::string_view(type) == "reachability"},
                                 {"hit", hit},          {"condition", condition},
                                 {"message", message},  {"details", std::move(details)}};
  const std::string line = nlohmann::json{{"antithesis_assert", assertion}}.dump() + '\n';
  FileDescriptor::open(scenario::kAssertionDevice, O_WRONLY).write_all(as_view(line));
}

struct Command {
  std::string name;  // With its template's.
  Kind kind{};

  [[nodiscard]] std::string template_name() const { return name.substr(0, name.find('/')); }
};

struct Follower {
  Lines lines;
  std::string guest;
  std::vector<Command> commands;
  bool is_ready = false;
  std::map<std::string, Command> running;  // By number.
};

// The guests that have test commands, as far as they are up.
class Followers {
 public:
  Followers() : listener_(check_call(socket(AF_INET, SOCK_STREAM, 0), "make a socket")) {
    const sockaddr_in any{AF_INET, htons(kPort)};
    check_call(bind(listener_.get(), reinterpret_cast<const sockaddr*>(&any), sizeof any), "bind");
    check_call(listen(listener_.get(), SOMAXCONN), "listen");
  }

  [[nodiscard]] size_t count() const { return std::ranges::count(all_, true, &Follower::is_ready); }
  [[nodiscard]] bool has_started(const Kinds& kinds) const { return overlap(kinds, kinds_started_); }
  [[nodiscard]] bool has_ended(const Kinds& kinds) const { return overlap(kinds, kinds_ended_); }
  [[nodiscard]] bool has_lost(const Kinds& kinds) const { return overlap(kinds, kinds_lost_); }
  [[nodiscard]] bool has_any_failed() const { return has_any_failed_; }

  [[nodiscard]] std::vector<std::pair<Follower*, Command>> offers() {
    std::vector<std::pair<Follower*, Command>> found;
    for (Follower& follower : all_) {
      for (const Command& command : follower.is_ready ? follower.commands : std::vector<Command>{}) {
        found.emplace_back(&follower, command);
      }
    }
    return found;
  }

  [[nodiscard]] std::vector<std::string> running(const Kinds& kinds) const {
    std::vector<std::string> names;
    for (const Follower& follower : all_) {
      for (const auto& [number, command] : follower.running) {
        kinds.contains(command.kind) ? names.push_back(command.name) : void();
      }
    }
    return names;
  }

  void start(Follower& follower, const Command& command) {
    const std::string number = std::to_string(++started_);
    say(fmt::format("{} starts on {}", command.name, follower.guest));
    follower.lines.send(fmt::format("run {} {}", number, command.name));
    follower.running[number] = command;
    kinds_started_.insert(command.kind);
  }

  void kill(const Kinds& kinds) {
    for (const Follower& follower : all_) {
      for (const auto& [number, command] : follower.running) {
        if (kinds.contains(command.kind)) {
          follower.lines.send("kill " + number);
          killed_.insert(number);
        }
      }
    }
  }

  void dismiss() const {
    std::ranges::for_each(all_, [](const Follower& follower) { follower.lines.send("bye"); });
  }

  // Returns whether `is_so` came true before then.
  bool wait_for(const std::function<bool()>& is_so, Duration deadline) {
    while (!is_so() && now() < deadline) {
      listen_until(std::min(deadline, next_probe_));
    }
    return is_so();
  }

 private:
  void listen_until(Duration deadline) {
    constexpr Duration kBetweenProbes = 1s;
    std::vector<pollfd> wanted{{listener_.get(), POLLIN}};
    for (const Follower& follower : all_) {
      wanted.push_back({follower.lines.descriptor(), POLLIN});
    }
    const auto patience = std::chrono::ceil<std::chrono::milliseconds>(std::max(deadline - now(), 0ns));
    poll(wanted.data(), wanted.size(), static_cast<int>(patience.count()));
    auto state = wanted.begin();
    for (auto follower = all_.begin(); follower != all_.end();) {
      follower = (++state)->revents == 0 || hear(*follower) ? std::next(follower) : lose(follower);
    }
    // A guest that has lost power says nothing, and calls anew.
    for (auto follower = all_.begin(); follower != all_.end();) {
      const bool is_replaced = !follower->guest.empty() && std::ranges::count(std::next(follower), all_.end(),
                                                                              follower->guest, &Follower::guest) > 0;
      follower = is_replaced ? lose(follower) : std::next(follower);
    }
    if (const int taken = wanted.front().revents != 0 ? accept(listener_.get(), nullptr, nullptr) : -1; taken >= 0) {
      all_.push_back({Lines(FileDescriptor(taken))});
    }
    if (now() >= next_probe_) {
      next_probe_ = now() + kBetweenProbes;
      for (const Follower& follower : all_) {
        follower.running.empty() ? void() : follower.lines.send("");
      }
    }
  }

  bool hear(Follower& follower) {
    const bool is_there = follower.lines.receive();
    while (auto line = follower.lines.next()) {
      const std::string verb = take_word(*line);
      follower.is_ready |= verb == "ready";
      if (verb == "guest") {
        follower.guest = *line;
      } else if (verb == "has") {
        const std::string file = line->substr(line->find('/') + 1);
        const auto* prefix = std::ranges::find_if(kPrefixes, [&](const char* each) { return file.starts_with(each); });
        if (prefix != kPrefixes.end()) {
          follower.commands.push_back({*line, static_cast<Kind>(prefix - kPrefixes.begin())});
        }
      } else if (const auto ended = follower.running.extract(verb == "ended" ? take_word(*line) : "")) {
        note_end(follower.guest, ended.mapped(), std::stoi(*line), killed_.contains(ended.key()));
      }
    }
    return is_there;
  }

  void note_end(const std::string& guest, const Command& command, int status, bool was_killed) {
    if (was_killed && WIFSIGNALED(status)) {
      return say(fmt::format("{} on {} was killed, since its time is over", command.name, guest));
    }
    const std::string ending = WIFSIGNALED(status) ? fmt::format("died of signal {}", WTERMSIG(status))
                                                   : fmt::format("exited with {}", WEXITSTATUS(status));
    say(fmt::format("{} on {} {}", command.name, guest, ending));
    report("always", valid_utf8(command.name) + " exits with 0", true, status == 0, {{"guest", guest}, {"it", ending}});
    kinds_ended_.insert(command.kind);
    has_any_failed_ |= status != 0;
  }

  std::list<Follower>::iterator lose(std::list<Follower>::iterator follower) {
    for (const auto& [number, command] : follower->running) {
      say(fmt::format("{} went down with {}", command.name, follower->guest));
      kinds_lost_.insert(command.kind);
    }
    return all_.erase(follower);
  }

  FileDescriptor listener_;
  std::list<Follower> all_;
  std::set<std::string> killed_;
  uint64_t started_ = 0;
  Duration next_probe_{};
  Kinds kinds_started_;
  Kinds kinds_ended_;  // By themselves.
  Kinds kinds_lost_;   // With their guests.
  bool has_any_failed_ = false;
};

class Conductor {
 public:
  explicit Conductor(const Score& score) : score_(score) {}

  void run() {
    constexpr Duration kLeastWaitForGuests = 1s;
    require_time_before_faults("the system reported setup_complete");
    // A guest that has run its course never calls.
    followers_.wait_for([&] { return followers_.count() == score_.followers; },
                        now() + std::max((score_.from - now()) / 2, kLeastWaitForGuests));
    choose_template();
    if (start_one({Kind::kFirst})) {
      await({Kind::kFirst}, score_.end);
      require_time_before_faults("its first_ command ended");
    }
    if (!followers_.has_any_failed()) {
      drive();
      conclude();
    }
    followers_.dismiss();
  }

 private:
  void require_time_before_faults(const char* what) const {
    if (score_.from > 0ns && now() > score_.from) {
      throw std::runtime_error(
          fmt::format("{} only at {:.3f} s, and faults may begin at {:g} s; give a later `test_commands.from`", what,
                      in_seconds(now()), in_seconds(score_.from)));
    }
  }

  void choose_template() {
    std::set<std::string> usable;
    for (const auto& [follower, command] : followers_.offers()) {
      if ((kDrivers.contains(command.kind) || command.kind == Kind::kAnytime) &&
          (score_.only_template.empty() || command.template_name() == score_.only_template)) {
        usable.insert(command.template_name());
      }
    }
    if (usable.empty()) {
      throw std::runtime_error(fmt::format("no guest that is up has a driver or an anytime_ command in {}/{}",
                                           scenario::kTestsFolder,
                                           score_.only_template.empty() ? "*" : score_.only_template));
    }
    template_ = *std::next(usable.begin(), static_cast<std::ptrdiff_t>(draw_below(usable.size())));
    say("the template is " + template_);
    report("reachability", "the test commands begin", true, true);
    for (const auto& [follower, command] : followers_.offers()) {
      command.template_name() == template_ ? void(kinds_.insert(command.kind)) : void();
    }
  }

  // Each run has its own favourites, since some bugs need one command often and another seldom.
  std::optional<std::pair<Follower*, Command>> choose(const Kinds& kinds) {
    auto offers = followers_.offers();
    std::erase_if(offers, [&](const auto& offer) {
      return !kinds.contains(offer.second.kind) || offer.second.template_name() != template_;
    });
    constexpr double kLeastWeight = 0.05;
    double total = 0;
    std::optional<std::pair<Follower*, Command>> chosen;
    for (const auto& offer : offers) {
      double& weight = weights_[offer.second.name];
      weight = weight > 0 ? weight : std::pow(kLeastWeight, draw());
      total += weight;
      chosen = draw() * total <= weight ? offer : chosen;
    }
    return chosen;
  }

  bool start_one(const Kinds& kinds) {
    const auto chosen = choose(kinds);
    chosen ? followers_.start(*chosen->first, chosen->second) : void();
    return chosen.has_value();
  }

  // Returns whether all of those kinds have ended by then.
  bool await(const Kinds& kinds, Duration deadline) {
    return followers_.wait_for([&] { return followers_.running(kinds).empty(); }, deadline);
  }

  // At each beat it starts an anytime_ command or a driver, if the rules allow one. A serial driver that is drawn keeps
  // new parallel ones back for a while, or it would seldom find none running.
  void drive() {
    constexpr Duration kQuickestPace = 50ms;
    constexpr double kSlowestToQuickest = 40;
    constexpr int kSharesOfPatience = 10;
    const Duration pace = scaled(kQuickestPace, std::pow(kSlowestToQuickest, draw()));
    const size_t most_parallel = 1 + draw_below(score_.most_parallel);
    const bool has_others = kinds_.contains(Kind::kParallel) || kinds_.contains(Kind::kSerial);
    const bool is_singleton = kinds_.contains(Kind::kSingleton) && (!has_others || draw_below(2) == 0);
    bool has_begun = false;
    Duration serial_waits_until{};
    while (now() < score_.until) {
      const size_t drivers = followers_.running(kDrivers).size();
      if (has_begun && draw_below(3) == 0) {
        std::ignore = followers_.running({Kind::kAnytime}).size() < most_parallel && start_one({Kind::kAnytime});
      } else if (is_singleton) {
        // It is all the workload that there is, so it must not be over before any fault could strike.
        has_begun = has_begun || (now() >= score_.from && start_one({Kind::kSingleton}));
      } else if (now() < serial_waits_until) {
        serial_waits_until = drivers == 0 && start_one({Kind::kSerial}) ? 0ns : serial_waits_until;
      } else if (followers_.running({Kind::kSerial}).empty()) {
        const auto chosen = choose({Kind::kParallel, Kind::kSerial});
        has_begun = true;
        if (chosen && chosen->second.kind == Kind::kSerial && drivers > 0) {
          serial_waits_until = now() + (score_.until - score_.from) / kSharesOfPatience;
        } else if (chosen && drivers < most_parallel) {
          followers_.start(*chosen->first, chosen->second);
        }
      }
      followers_.wait_for([] { return false; }, std::min(now() + scaled(pace, 2 * draw()), score_.until));
    }
    if (overlap(kinds_, kDrivers)) {
      const bool has_driven = followers_.has_started(kDrivers);
      report("reachability", "a driver runs", has_driven, has_driven);
    }
  }

  // A finally_ command is only for a run whose drivers have all ended by themselves.
  void conclude() {
    constexpr Duration kTimeToLeave = 2 * scenario::kEndDelay;
    constexpr const char* kConcludes = "an eventually_ or finally_ command runs";
    const Duration last_moment = score_.end - kTimeToLeave;
    const Duration midway = (score_.until + last_moment) / 2;
    const bool has_eventually = kinds_.contains(Kind::kEventually);
    const bool has_finally = kinds_.contains(Kind::kFinally);
    const bool wants_eventually = has_eventually && (!has_finally || draw_below(2) == 0);
    const bool have_ended = !wants_eventually && await(kDrivers, has_finally ? midway : last_moment);
    const Kind last = have_ended && has_finally && !(followers_.has_lost(kDrivers) && has_eventually)
                          ? Kind::kFinally
                          : Kind::kEventually;
    if (has_eventually || has_finally) {
      report("reachability", kConcludes, false, false);
    }
    followers_.kill(kDrivers);
    // Its guest may still be coming back from a fault, or be gone unnoticed. One that goes down has checked nothing.
    const auto has_checked = [&] {
      if (!followers_.has_ended({last}) && followers_.running(kDrivers).empty() && followers_.running({last}).empty()) {
        start_one({last});
      }
      return followers_.has_ended({last});
    };
    if (kinds_.contains(last) && followers_.wait_for(has_checked, last_moment)) {
      report("reachability", kConcludes, true, true);
    }
    if (!await({last}, last_moment)) {
      throw std::runtime_error(
          fmt::format("{} had not ended when the run did; if it is only slow, give a longer `duration`",
                      followers_.running({last}).front()));
    }
    await({Kind::kAnytime}, last_moment);
  }

  const Score& score_;
  Followers followers_;
  std::string template_;
  Kinds kinds_;  // That it has.
  std::map<std::string, double> weights_;
};

}  // namespace

void conduct(const Score& score) { Conductor(score).run(); }

}  // namespace simclock::tester
