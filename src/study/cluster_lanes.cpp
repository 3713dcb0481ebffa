// Each run gets a small cluster of its own: the hosts for its guests, and spares that hold its other copies and vote.

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/parallel.h"
#include "cluster/agent/machine.h"
#include "cluster/coordinator/commands/commands.h"
#include "cluster/coordinator/hosts/booker.h"
#include "cluster/coordinator/hosts/contact.h"
#include "cluster/results/results_folder.h"
#include "study/host_addition.h"
#include "study/lanes.h"
#include "study/study_hosts.h"

namespace simclock::study {
namespace {

namespace fs = std::filesystem;
using cluster::HostId;
// A run's hosts, with none for its spares.
using Cores = std::map<HostId, uint32_t>;

constexpr Duration kTimeToAnswer = 5s;
constexpr Duration kRestOfABusyHost = 1s;
constexpr Duration kTimeBetweenLooksAtRun = 200ms;
// For a host to come back, before runs do without a third, and before the study stops for want of a second.
constexpr Duration kTimeToAwaitMember = 10s;
constexpr Duration kTimeToAwaitKeeper = 60s;
// Beyond one for each host.
constexpr size_t kMostRefusals = 5;
// What a run's coordinator takes on this machine.
constexpr uint64_t kCoordinatorBytes = 30'000'000;
constexpr uint64_t kCoordinatorBytesForAGuest = 100'000;

// What a lane needs of the study's cluster.
class Landlord {
 public:
  virtual ~Landlord() = default;

  // Those that take guests: a spare stands in for each host that is lost.
  [[nodiscard]] virtual std::vector<HostId> runners() const = 0;
  // The best to join those that a run has, if any.
  [[nodiscard]] virtual std::optional<HostId> next_host_for(const Cores& cores) const = 0;
  virtual void write_cluster_file(const fs::path& file, const Cores& cores) const = 0;

  Company::Count company;
};

class BookedLane final : public StudyLane {
 public:
  BookedLane(Landlord& landlord, StudyHosts& hosts, const cluster::AddressBook& address_book, Cores cores, Room needed)
      : landlord_(landlord),
        hosts_(hosts),
        addresses_(address_book.addresses),
        booker_(address_book),
        cores_(std::move(cores)) {
    for (const auto& [host, cores] : cores_) {
      hosts_[host].used_cores += cores;
      if (cores > 0) {
        needed -= rooms_[host] = least_of(needed, hosts_[host].free_room());
        hosts_[host].booked += rooms_[host];
      }
    }
  }
  ~BookedLane() override {
    for (const auto& [host, cores] : cores_) {
      hosts_[host].used_cores -= cores;
      hosts_[host].booked -= rooms_[host];
    }
  }

  // From now on it replaces the hosts that its run loses, and keeps the run's cluster file up to date.
  void look_after(const fs::path& own_file) {
    own_file_ = own_file;
    company_.emplace(landlord_.company);
  }

  void tend(const fs::path& results) override try {
    if (own_file_.empty() || WallClock::now() < next_look_ || (addition_ && !addition_->has_ended())) {
      return;
    }
    next_look_ = WallClock::now() + kTimeBetweenLooksAtRun;
    addition_.reset();
    const std::vector<cluster::HostEntry> own = cluster::ResultsFolder(results).hosts();
    const auto is_gone = [](const cluster::HostEntry& host) { return host.state == "lost" || host.state == "drained"; };
    if (own.empty()) {
      return;
    }
    wanted_hosts_ = wanted_hosts_.value_or(own.size() - std::ranges::count_if(own, &cluster::HostEntry::added));
    if (own.size() - std::ranges::count_if(own, is_gone) < *wanted_hosts_) {
      add_host(results, std::ranges::none_of(cores_, [&](const auto& each) {
                 const auto its = std::ranges::find(own, addresses_[each.first].text(), &cluster::HostEntry::address);
                 return each.second > 0 && its != own.end() && !is_gone(*its);
               }));
    }
  } catch (const std::runtime_error&) {
    return;  // The run goes on with the hosts that it has, or says why it cannot.
  }

  [[nodiscard]] bool has_had_all_room() const override {
    const auto has_guests = [this](HostId host) { return cores_.contains(host) && cores_.at(host) > 0; };
    return !company_ || (company_->has_been_alone() && std::ranges::all_of(landlord_.runners(), has_guests));
  }

  // Marks the hosts that are lost, and those whose cores another run has booked first.
  void book() {
    const Cores taken = booker_.book(cores_);
    for (const auto& [number, cores] : cores_) {
      StudyHost& host = hosts_[number];
      if (!taken.contains(number)) {
        host.lose("it does not answer");
      } else if (cores > 0 && taken.at(number) + cores > host.capacity.cores) {
        host.busy_until = WallClock::now() + kRestOfABusyHost;
        is_crowded_ = true;
      }
    }
  }
  [[nodiscard]] bool is_crowded() const { return is_crowded_; }
  [[nodiscard]] bool is_whole() const {
    return std::ranges::all_of(cores_, [&](const auto& each) { return hosts_[each.first].is_up; });
  }

  bool is_worth_another_try(const cluster::ProblemsByAddress& problems, size_t earlier_refusals) override {
    // A run that goes on has no choice of hosts.
    if (arguments.empty() || earlier_refusals >= hosts_.size() + kMostRefusals) {
      return false;
    }
    book();
    std::map<HostId, std::string_view> blamed;
    for (const auto& [host, cores] : cores_) {
      if (const auto found = problems.find(addresses_[host].text()); found != problems.end()) {
        blamed[host] = found->second;
      }
    }
    // If all are blamed, as when none has its program, the fault is likelier to be the run's.
    if (blamed.size() == cores_.size() && is_whole()) {
      return earlier_refusals == 0;
    }
    for (const auto& [host, why] : blamed) {
      hosts_[host].rest(std::string(why));
    }
    return !is_whole();
  }

  bool has_stranded(const fs::path& results) override try {
    const cluster::ResultsFolder folder(results);
    const std::optional<cluster::Summary> summary = folder.summary();
    if (!summary || summary->status != "failed" || summary->ended || summary->cause != cluster::FailureCause::kOther) {
      return false;
    }
    book();
    const std::vector<cluster::HostEntry> own = folder.hosts();
    const auto is_lost = [&](const cluster::HostEntry& host) {
      const auto place = std::ranges::find(addresses_, host.address, &scenario::HostAddress::text);
      return host.state != "drained" && place != addresses_.end() && !hosts_[place - addresses_.begin()].is_up;
    };
    return std::ranges::any_of(own, is_lost) && hosts_.count_up() > wanted_hosts_.value_or(own.size()) / 2;
  } catch (const std::runtime_error&) {
    return false;  // The table says what is wrong with its folder.
  }

 private:
  // Each is tried once, so that one which the run refuses holds up no other.
  void add_host(const fs::path& results, bool takes_guests) {
    const std::optional<HostId> host = landlord_.next_host_for(cores_);
    if (!host) {
      return;
    }
    hosts_[*host].used_cores += cores_[*host] = takes_guests ? hosts_[*host].lane_cores : 0;
    // First, or a later `resume` would leave it out.
    landlord_.write_cluster_file(own_file_, cores_);
    addition_.emplace(results, addresses_[*host], hosts_[*host].named_rack);
  }

  Landlord& landlord_;
  StudyHosts& hosts_;
  std::vector<scenario::HostAddress> addresses_;
  cluster::Booker booker_;
  Cores cores_;
  std::map<HostId, Room> rooms_;
  bool is_crowded_ = false;
  fs::path own_file_;
  std::optional<Company> company_;
  std::optional<size_t> wanted_hosts_;
  WallTime next_look_;
  std::optional<HostAddition> addition_;
};

class ClusterLanes final : public Lanes, private Landlord {
 public:
  ClusterLanes(const Study& study, size_t runs, bool has_begun)
      : whole_file_(study.cluster_file),
        file_(scenario::load_cluster_file(study.cluster_file)),
        address_book_{cluster::Key::load(file_.key_file), cluster::new_run_id(), file_.hosts, kTimeToAnswer},
        bytes_of_a_run_(RunSizes::guess_for(study.guests).memory_bytes),
        hosts_(address_book_, file_, study.cores, std::max<size_t>(runs, 1), bytes_of_a_run_) {
    if (!has_up(has_begun ? copies() : least_members())) {
      throw InputError(hosts_.problems());
    }
    if (hosts_.count_up() < hosts_.size()) {
      fmt::print(stderr, "simclock: the study goes on without these hosts:\n{}\n", hosts_.problems());
    }
    for (HostId host = 0; host < hosts_.size(); ++host) {
      if (const auto& difference = hosts_[host].difference) {
        fmt::print(stderr, "simclock: {}\n", cluster::describe_unlike(host, *difference));
      }
    }
    uint64_t lanes = 0;
    uint64_t memory = 0;
    for (const HostId host : runners()) {
      lanes += hosts_[host].free_lanes();
      memory += hosts_[host].capacity.memory_bytes;
    }
    const cluster::Capacity own = cluster::measure_capacity({});
    // A lane keeps a connection to each of its hosts, and each host may have an inquiry under way.
    constexpr uint64_t kOwnDescriptors = 32;
    const uint64_t connections =
        own.descriptors - std::min<uint64_t>(own.descriptors, kOwnDescriptors + 2 * hosts_.size());
    const uint64_t coordinators =
        std::min(own.memory_bytes / (kCoordinatorBytes + study.guests * kCoordinatorBytesForAGuest),
                 connections / least_members());
    most_at_once_ = std::max<uint64_t>(std::min({runs, lanes, memory / bytes_of_a_run_, coordinators}), 1);
    if (!has_up(least_members())) {
      lacks_member_since_ = WallClock::now() - kTimeToAwaitMember;
    }
  }

  std::unique_ptr<StudyLane> open(const fs::path& results, const Room& needed, size_t waiting) override {
    hosts_.refresh();
    if (const std::optional<cluster::Summary> run = run_begun_in(results)) {
      return reopen(results, *run, needed);
    }
    if (!has_enough_hosts()) {
      return nullptr;
    }
    std::unique_ptr<StudyLane> lane = try_to_book(results, choose(needed, waiting, false), needed, false);
    if (lane || is_in_use()) {
      return lane;
    }
    // Other commands may keep the hosts for ever, so one run at a time shares with them.
    find_busy_hosts();
    const Cores cores = choose(needed, waiting, false);
    return try_to_book(results, cores.empty() ? choose(needed, waiting, true) : cores, needed, true);
  }

  [[nodiscard]] size_t most_at_once() const override { return most_at_once_; }

  [[nodiscard]] std::optional<std::string> dead_end() const override {
    if (!lacks_keeper_since_ || WallClock::now() < *lacks_keeper_since_ + kTimeToAwaitKeeper) {
      return std::nullopt;
    }
    return fmt::format("too few hosts are left to keep {} copies:\n{}", copies() > 2 ? "three" : "two",
                       hosts_.problems());
  }

 private:
  [[nodiscard]] size_t copies() const { return file_.copies.value_or(scenario::kLeastCopies); }
  // The fewest that can lose all copies but one, and go on.
  [[nodiscard]] size_t least_members() const { return 2 * copies() - 1; }

  [[nodiscard]] std::optional<cluster::Summary> run_begun_in(const fs::path& results) const try {
    return cluster::ResultsFolder(results).summary();
  } catch (const std::runtime_error&) {
    return cluster::Summary{.run = cluster::new_run_id(),
                            .cluster_file = whole_file_};  // `resume` will say what is wrong.
  }

  std::unique_ptr<StudyLane> reopen(const fs::path& results, const cluster::Summary& run, const Room& needed) {
    cluster::AddressBook address_book = address_book_;
    address_book.run = run.run;
    // It is from before the study had a cluster.
    if (run.cluster_file.empty()) {
      return std::make_unique<BookedLane>(landlord(), hosts_, address_book, Cores{}, Room{});
    }
    // The study may have been moved, so the run's summary cannot be left to name its hosts' file.
    const fs::path own_file = cluster_file_of(fs::absolute(results));
    const fs::path file = fs::exists(own_file) ? own_file : whole_file_;
    const bool lacked_room =
        run.cause == cluster::FailureCause::kFullDisks || run.cause == cluster::FailureCause::kFullMemory;
    Cores wider = file == own_file && lacked_room ? choose(needed, SIZE_MAX, !is_in_use()) : Cores{};
    if (file == own_file && lacked_room && wider.empty() && is_in_use()) {
      return nullptr;
    }
    if (file == own_file) {
      follow_moved_hosts(own_file, address_book);
    }
    // It keeps the hosts that have its files.
    if (!wider.empty()) {
      wider.merge(cores_named_in(own_file));
      write_cluster_file(own_file, wider);
    }
    auto lane = std::make_unique<BookedLane>(landlord(), hosts_, address_book, cores_named_in(file), needed);
    lane->book();
    if (file == own_file) {
      lane->look_after(own_file);
    }
    lane->resume_arguments = {"--cluster=" + file.string()};
    return lane;
  }

  Landlord& landlord() { return *this; }

  // Since the run began, the study's cluster file may have been given new addresses for its hosts, or another key.
  void follow_moved_hosts(const fs::path& own_file, const cluster::AddressBook& address_book) const {
    std::vector<uint8_t> has_run(hosts_.size());
    in_parallel(hosts_.size(), hosts_.size(), [&](size_t host, size_t) {
      has_run[host] = hosts_[host].is_up && cluster::inquire(address_book, host, {}).facts.setup_checksum != 0;
    });
    // It cannot even be loaded without its key.
    if (auto json = nlohmann::json::parse(read_file(own_file), nullptr, false);
        json.is_object() && json["key_file"].is_string() && !fs::exists(json["key_file"].get<std::string>())) {
      json["key_file"] = file_.key_file.string();
      write_file_durably(own_file, as_view(json.dump(2) + '\n'));
    }
    const scenario::ClusterFile own = scenario::load_cluster_file(own_file);
    Cores cores;
    bool has_moved = false;
    for (HostId host = 0; host < hosts_.size(); ++host) {
      const auto listed = std::ranges::find(own.hosts, file_.hosts[host]);
      const bool is_listed = listed != own.hosts.end();
      has_moved |= has_run[host] != 0 && (!is_listed || own.key_file != file_.key_file);
      if (is_listed || has_run[host] != 0) {
        cores[host] = is_listed && listed >= own.hosts.end() - own.spares ? 0 : 1;
      }
    }
    if (has_moved) {
      std::ranges::max_element(cores, {}, &Cores::value_type::second)->second = 1;
      write_cluster_file(own_file, cores);
    }
  }

  // A cluster that is smaller than that needs all its hosts.
  [[nodiscard]] bool has_up(size_t hosts) const {
    return hosts_.count_up() >= std::min(hosts, hosts_.size()) && !runners().empty();
  }

  [[nodiscard]] bool is_in_use() const {
    return std::ranges::any_of(all_hosts(), [this](HostId host) { return hosts_[host].used_cores > 0; });
  }

  [[nodiscard]] std::vector<HostId> all_hosts() const {
    std::vector<HostId> all(hosts_.size());
    std::iota(all.begin(), all.end(), 0);
    return all;
  }

  bool has_enough_hosts() {
    const WallTime now = WallClock::now();
    lacks_member_since_ = has_up(least_members()) ? std::nullopt : std::optional(lacks_member_since_.value_or(now));
    lacks_keeper_since_ = has_up(copies()) ? std::nullopt : std::optional(lacks_keeper_since_.value_or(now));
    if (!lacks_member_since_) {
      has_warned_ = false;
      return true;
    }
    if (lacks_keeper_since_ || now < *lacks_member_since_ + kTimeToAwaitMember) {
      return false;
    }
    if (!std::exchange(has_warned_, true)) {
      fmt::print(stderr, "simclock: {}:\n{}\n",
                 copies() > 2
                     ? "until five hosts are back, new runs have three copies, but may stop if two hosts are lost"
                     : "until a third host is back, new runs have two copies, but stop if either host is lost",
                 hosts_.problems());
    }
    return true;
  }

  [[nodiscard]] std::vector<HostId> runners() const override {
    std::vector<HostId> up = all_hosts();
    std::erase_if(up, [this](HostId host) { return !hosts_[host].is_up || hosts_[host].difference; });
    up.resize(std::min(up.size(), hosts_.size() - file_.spares));
    return up;
  }

  // All at once, since the first answers would be stale before distant hosts had been asked in turn.
  void find_busy_hosts() {
    Cores none;
    for (const HostId host : runners()) {
      none[host] = 0;
    }
    for (const auto& [number, taken] : cluster::Booker(address_book_).book(none)) {
      StudyHost& host = hosts_[number];
      host.busy_until =
          taken + host.lane_cores > host.capacity.cores ? WallClock::now() + kRestOfABusyHost : WallTime{};
    }
  }

  std::unique_ptr<StudyLane> try_to_book(const fs::path& results, Cores cores, const Room& needed,
                                         bool even_if_crowded) {
    if (cores.empty() || !has_enough_hosts()) {
      return nullptr;
    }
    add_spares(cores);
    cluster::AddressBook address_book = address_book_;
    address_book.run = cluster::new_run_id();
    auto lane = std::make_unique<BookedLane>(landlord(), hosts_, address_book, cores, needed);
    lane->book();
    if (!lane->is_whole() || (lane->is_crowded() && !even_if_crowded)) {
      return nullptr;
    }
    const fs::path file = cluster_file_of(fs::absolute(results));
    write_cluster_file(file, cores);
    lane->look_after(file);
    lane->arguments = {
        "--cluster=" + file.string(), "--id=" + address_book.run,
        fmt::format("--cores={}", std::ranges::max_element(cores, {}, &Cores::value_type::second)->second)};
    return lane;
  }

  // As few hosts as have the room. Where hosts would be left over, the last runs may spread.
  [[nodiscard]] Cores choose(const Room& needed, size_t waiting, bool even_if_busy) const {
    std::vector<HostId> free;
    for (const HostId host : runners()) {
      if (hosts_[host].free_lanes() > 0 && (even_if_busy || WallClock::now() >= hosts_[host].busy_until)) {
        free.push_back(host);
      }
    }
    std::ranges::stable_sort(free, {}, [&](HostId host) { return hosts_[host].used_cores; });
    Cores cores;
    Room room;
    for (const HostId host : free) {
      if (cores.empty() || !room.holds(needed) ||
          (hosts_[host].used_cores == 0 && cores.size() < free.size() / waiting)) {
        cores[host] = hosts_[host].lane_cores;
        room += hosts_[host].free_room();
      }
    }
    return room.holds(needed) || even_if_busy ? cores : Cores{};
  }

  // One whose rack is not sure may share it with any.
  [[nodiscard]] size_t in_rack_of(HostId host, const Cores& cores) const {
    const bool has_racks = std::ranges::any_of(all_hosts(), [&](HostId each) { return !hosts_[each].rack.empty(); });
    const std::string& rack = hosts_[host].rack;
    return std::ranges::count_if(
        cores, [&](const auto& each) { return rack.empty() ? has_racks : hosts_[each.first].rack == rack; });
  }

  // In the racks that have fewest of the run's hosts, and able to take over its guests. Then on another machine, and
  // the next in the file, so that all hosts are spares equally often.
  [[nodiscard]] std::optional<HostId> next_host_after(HostId last, const Cores& cores) const {
    std::vector<HostId> next = all_hosts();
    std::rotate(next.begin(), next.begin() + last, next.end());
    std::erase_if(next, [&](HostId host) { return !hosts_[host].is_up || cores.contains(host); });
    const auto best = std::ranges::min_element(next, {}, [&](HostId host) {
      return std::tuple(in_rack_of(host, cores), hosts_[host].difference.has_value(),
                        hosts_[host].capacity.machine == hosts_[last].capacity.machine);
    });
    return best == next.end() ? std::nullopt : std::optional(*best);
  }

  [[nodiscard]] std::optional<HostId> next_host_for(const Cores& cores) const override {
    return next_host_after(cores.empty() ? 0 : cores.rbegin()->first, cores);
  }

  void add_spares(Cores& cores) const {
    const HostId last = cores.rbegin()->first;
    const size_t members = std::max(cores.size() + 1, least_members());
    // A rack with half of them would take the majority with it.
    const auto outvotes = [&](const auto& each) {
      return !hosts_[each.first].rack.empty() && 2 * in_rack_of(each.first, cores) >= cores.size();
    };
    while (const std::optional<HostId> best = next_host_after(last, cores)) {
      if (cores.size() >= members &&
          (std::ranges::none_of(cores, outvotes) || 2 * in_rack_of(*best, cores) + 1 >= cores.size())) {
        return;
      }
      cores.emplace(*best, 0);
    }
  }

  void write_cluster_file(const fs::path& file, const Cores& cores) const override {
    nlohmann::json cluster{{"key_file", file_.key_file.string()}};
    for (const auto& [host, count] : cores) {
      const nlohmann::json address = file_.hosts[host].text();
      const std::string& rack = hosts_[host].named_rack;
      cluster[count > 0 ? "hosts" : "spares"].push_back(
          rack.empty() ? address : nlohmann::json{{"address", address}, {"rack", rack}});
    }
    if (file_.copies) {
      cluster["copies"] = *file_.copies;
    }
    write_file_durably(file, as_view(cluster.dump(2) + '\n'));
  }

  [[nodiscard]] Cores cores_named_in(const fs::path& file) const {
    const scenario::ClusterFile own = scenario::load_cluster_file(file);
    Cores cores;
    for (HostId host = 0; host < hosts_.size(); ++host) {
      if (const auto listed = std::ranges::find(own.hosts, file_.hosts[host]); listed != own.hosts.end()) {
        cores[host] = listed < own.hosts.end() - own.spares ? std::max(hosts_[host].lane_cores, 1U) : 0;
      }
    }
    return cores;
  }

  fs::path whole_file_;
  scenario::ClusterFile file_;
  cluster::AddressBook address_book_;
  uint64_t bytes_of_a_run_;
  StudyHosts hosts_;
  size_t most_at_once_ = 1;
  std::optional<WallTime> lacks_member_since_;
  std::optional<WallTime> lacks_keeper_since_;
  bool has_warned_ = false;
};

}  // namespace

std::unique_ptr<Lanes> lanes_on_the_cluster(const Study& study, size_t runs, bool has_begun) {
  raise_descriptor_limit();
  return std::make_unique<ClusterLanes>(study, runs, has_begun);
}

}  // namespace simclock::study
