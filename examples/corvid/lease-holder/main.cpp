// Holds a lease in a three-member etcd group through one member, and reports every election and expiry that it sees
// there. It fails unless they are just the expected ones.

#include <cstdio>
#include <set>
#include <stdexcept>
#include <thread>

#include "common/flags.h"
#include "gateway.h"

namespace corvid {
namespace {

constexpr uint32_t kMembers = 3;
constexpr Duration kCallTimeout = 500ms;
constexpr Duration kRetryPause = 200ms;

struct Options {
  std::string member = "member%:2379";
  int64_t holder = 0;
  int64_t cut_off = -1;
  int64_t ttl = 5;
  double every = 1;
  double start = 10;
  double seconds = 60;
};

Options parse_options(int argc, char** argv) {
  Options options;
  parse_flags(
      argc, argv,
      {
          {"member", "HOST:PORT of a member, with % for its number; 0 to 2 are the first group",
           address(options.member)},
          {"holder", "this holder's number, which is also its member's", number(options.holder, 0)},
          {"ttl", "the lease's seconds to live (5)", number(options.ttl, 1)},
          {"every", "seconds between renewals (1)", number(options.every, 0.001)},
          {"start", "seconds from the program's start until every lease must be held (10)", number(options.start, 0)},
          {"seconds", "how long to watch from then on (60)", number(options.seconds, 0)},
          {"cut-off", "a member that is to be made leader, and that the network will then cut off",
           number(options.cut_off, 0)},
      });
  return options;
}

class Holder {
 public:
  explicit Holder(Options options)
      : options_(std::move(options)),
        first_of_group_(options_.holder / kMembers * kMembers),
        start_(launched_ + from_seconds(options_.start)) {}

  // Returns whether what happened was expected.
  bool run() {
    if (options_.holder == options_.cut_off) {
      take_leadership();
    }
    take_lease();
    const Time end = start_ + from_seconds(options_.seconds);
    for (Time next = Clock::now(); next < end; next = std::max(next + from_seconds(options_.every), Clock::now())) {
      std::this_thread::sleep_until(next);
      renew();
      if (next >= start_) {
        watch();
      }
    }
    std::printf("renewals=%u failed_renewals=%u elections=%u expiries=%zu\n", renewals_, failed_renewals_, elections_,
                expired_.size());
    return as_expected();
  }

 private:
  // A holder's lease has its number, plus one since 0 is no lease.
  static std::string lease_of(int64_t holder) { return std::to_string(holder + 1); }

  [[nodiscard]] std::optional<Json> call(const std::string& path, const Json& request = Json::object()) const {
    return call_etcd(numbered(options_.member, options_.holder), path, request, kCallTimeout);
  }

  void report(const std::string& event) const {
    std::printf("%.3f %s\n", std::chrono::duration<double>(Clock::now() - launched_).count(), event.c_str());
    std::fflush(stdout);
  }

  void pause_before_retry(const char* goal) const {
    if (Clock::now() >= start_) {
      throw std::runtime_error(std::string("could not ") + goal + " before --start");
    }
    std::this_thread::sleep_for(kRetryPause);
  }

  // Only the leader heeds the request, so all are asked.
  void take_leadership() {
    for (;; pause_before_retry("move the leadership")) {
      const auto status = call("/v3/maintenance/status");
      if (!status) {
        continue;
      }
      const std::string own_id = status->at("header").at("member_id");
      if (status->value("leader", "") == own_id) {
        return report("leading");
      }
      for (int64_t member = first_of_group_; member < first_of_group_ + kMembers; ++member) {
        call_etcd(numbered(options_.member, member), "/v3/maintenance/transfer-leadership", {{"targetID", own_id}},
                  kCallTimeout);
      }
    }
  }

  // A grant that timed out may yet have been made, so the list of leases decides.
  void take_lease() {
    while (!call("/v3/lease/grant", {{"ID", lease_of(options_.holder)}, {"TTL", options_.ttl}})) {
      if (const auto listing = call("/v3/lease/leases"); listing && lists(*listing, options_.holder)) {
        break;
      }
      pause_before_retry("get a lease");
    }
    report("granted");
  }

  void renew() {
    const auto reply = call("/v3/lease/keepalive", {{"ID", lease_of(options_.holder)}});
    ++(reply && reply->at("result").contains("TTL") ? renewals_ : failed_renewals_);
  }

  static bool lists(const Json& listing, int64_t holder) {
    const Json leases = listing.value("leases", Json::array());
    return std::any_of(leases.begin(), leases.end(),
                       [&](const Json& lease) { return lease.at("ID") == lease_of(holder); });
  }

  // In the term that was last seen. A term whose votes are split has none.
  [[nodiscard]] bool knows_a_leader() const {
    const auto status = call("/v3/maintenance/status");
    return status && status->contains("leader") && status->at("raftTerm") == term_;
  }

  // A member answers this from its own state, so it does so even while there is no leader.
  void watch() {
    const auto listing = call("/v3/lease/leases");
    if (!listing) {
      throw std::runtime_error("the member does not answer");
    }
    const std::string term = listing->at("header").at("raft_term");
    if (const std::string before = std::exchange(term_, term); !before.empty() && before != term) {
      elections_ += std::stoul(term) - std::stoul(before);
      report("election, term " + term);
      awaits_leader_ = true;
    }
    if (awaits_leader_ && knows_a_leader()) {
      awaits_leader_ = false;
      ++new_leaders_;
    }
    for (int64_t holder = first_of_group_; holder < first_of_group_ + kMembers; ++holder) {
      if (!lists(*listing, holder) && expired_.insert(holder).second) {
        report("expired, holder " + std::to_string(holder));
      }
    }
  }

  [[nodiscard]] bool as_expected() const {
    if (options_.holder == options_.cut_off) {
      return failed_renewals_ > 0;
    }
    if (options_.cut_off >= first_of_group_ && options_.cut_off < first_of_group_ + kMembers) {
      return new_leaders_ == 1 && expired_ == std::set{options_.cut_off};
    }
    return elections_ == 0 && expired_.empty();
  }

  Options options_;
  int64_t first_of_group_;
  Time launched_ = Clock::now();
  Time start_;
  std::string term_;
  uint32_t renewals_ = 0;
  uint32_t failed_renewals_ = 0;
  uint32_t elections_ = 0;
  uint32_t new_leaders_ = 0;
  bool awaits_leader_ = false;
  std::set<int64_t> expired_;
};

}  // namespace
}  // namespace corvid

int main(int argc, char** argv) {
  try {
    if (corvid::Holder(corvid::parse_options(argc, argv)).run()) {
      return 0;
    }
    std::fputs("corvid-lease-holder: the elections and expiries were not the expected ones\n", stderr);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "corvid-lease-holder: %s\n", error.what());
  }
  return 1;
}
