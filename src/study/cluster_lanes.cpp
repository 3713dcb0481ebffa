// Each run gets a small cluster of its own: the hosts for its guests, and spares that hold its second copy and vote.

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>
#include <span>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "cluster/agent/machine.h"
#include "cluster/coordinator/booker.h"
#include "cluster/coordinator/commands.h"
#include "cluster/coordinator/contact.h"
#include "cluster/results/results_folder.h"
#include "engine/plan/cost_model.h"
#include "study/lanes.h"

namespace simclock::study {
namespace {

namespace fs = std::filesystem;
using cluster::HostId;
// A run's hosts, with none for its spares.
using Cores = std::map<HostId, uint32_t>;

// The fewest that can lose any one and go on.
constexpr size_t kLeastMembers = 3;
constexpr Duration kTimeToAnswer = 5s;
constexpr Duration kRestOfABusyHost = 1s;
constexpr Duration kRestOfALostHost = 20s;
// What a run's coordinator takes on this machine.
constexpr uint64_t kCoordinatorBytes = 30'000'000;
constexpr uint64_t kCoordinatorBytesForAGuest = 100'000;

struct StudyHost {
  cluster::Capacity capacity;  // Its share of its machine's. It has no cores if it did not answer at first.
  uint32_t lane_cores = 0;
  uint32_t used_cores = 0;  // By this study.
  WallTime busy_until;      // With other commands' runs.
  WallTime lost_until;

  [[nodiscard]] bool answers() const { return capacity.cores > 0 && WallClock::now() >= lost_until; }
  [[nodiscard]] uint32_t free_lanes() const {
    return answers() && lane_cores > 0 ? (capacity.cores - std::min(used_cores, capacity.cores)) / lane_cores : 0;
  }
  [[nodiscard]] uint64_t lane_memory() const { return capacity.memory_bytes / (capacity.cores / lane_cores); }
};

class BookedLane final : public StudyLane {
 public:
  BookedLane(std::vector<StudyHost>& hosts, const cluster::AddressBook& address_book, Cores cores)
      : hosts_(hosts), booker_(address_book), cores_(std::move(cores)) {
    for (const auto& [host, cores] : cores_) {
      hosts_[host].used_cores += cores;
    }
  }
  ~BookedLane() override {
    for (const auto& [host, cores] : cores_) {
      hosts_[host].used_cores -= cores;
    }
  }

  // Marks the hosts that are lost, and those whose cores another run has booked first.
  void book() {
    const Cores taken = booker_.book(cores_);
    for (const auto& [number, cores] : cores_) {
      StudyHost& host = hosts_[number];
      if (!taken.contains(number)) {
        host.lost_until = WallClock::now() + kRestOfALostHost;
      } else if (cores > 0 && taken.at(number) + cores > host.capacity.cores) {
        host.busy_until = WallClock::now() + kRestOfABusyHost;
        is_crowded_ = true;
      }
    }
  }
  [[nodiscard]] bool is_crowded() const { return is_crowded_; }
  [[nodiscard]] bool is_whole() const {
    return std::ranges::all_of(cores_, [&](const auto& each) { return hosts_[each.first].answers(); });
  }
  bool has_lost_a_host() override {
    book();
    return !is_whole();
  }

 private:
  std::vector<StudyHost>& hosts_;
  cluster::Booker booker_;
  Cores cores_;
  bool is_crowded_ = false;
};

class ClusterLanes final : public Lanes {
 public:
  ClusterLanes(const Study& study, size_t runs)
      : file_(scenario::load_cluster_file(study.cluster_file)),
        address_book_{cluster::Key::load(file_.key_file), cluster::new_run_id(), file_.hosts, kTimeToAnswer},
        bytes_of_a_run_(study.guests * engine::cost::kAssumedGuestBytes) {
    survey();
    const size_t answering = std::ranges::count_if(hosts_, &StudyHost::answers);
    uint64_t lanes = 0;
    uint64_t memory = 0;
    for (StudyHost& host : std::span(hosts_).first(hosts_.size() - file_.spares)) {
      if (!host.answers()) {
        continue;
      }
      const uint64_t wanted = std::min(host.capacity.memory_bytes / bytes_of_a_run_, (runs - 1) / answering + 1);
      const uint32_t cores = study.cores > 0 ? study.cores : host.capacity.cores / std::max<uint64_t>(wanted, 1);
      host.lane_cores = std::clamp(cores, 1U, host.capacity.cores);
      lanes += host.free_lanes();
      memory += host.capacity.memory_bytes;
    }
    const uint64_t coordinators =
        cluster::measure_capacity({}).memory_bytes / (kCoordinatorBytes + study.guests * kCoordinatorBytesForAGuest);
    most_at_once_ = std::max<uint64_t>(std::min({runs, lanes, memory / bytes_of_a_run_, coordinators}), 1);
  }

  std::unique_ptr<StudyLane> open(const fs::path& results, size_t waiting) override {
    const fs::path file = fs::absolute(results) += ".cluster.yaml";
    cluster::AddressBook address_book = address_book_;
    if (const auto begun = cluster::ResultsFolder(results).summary(); begun && fs::exists(file)) {
      address_book.run = begun->run;
      auto lane = std::make_unique<BookedLane>(hosts_, address_book, cores_named_in(file));
      lane->book();
      return lane;
    }
    for (address_book.run = cluster::new_run_id();;) {
      Cores cores = choose(waiting, false);
      // Other commands may keep the hosts for ever, so one run at a time shares with them.
      const bool shares = cores.empty() && std::ranges::none_of(hosts_, &StudyHost::used_cores);
      cores = shares ? choose(waiting, true) : cores;
      if (cores.empty()) {
        return shares ? throw InputError("no host of the cluster answers") : nullptr;
      }
      add_spares(cores);
      auto lane = std::make_unique<BookedLane>(hosts_, address_book, cores);
      lane->book();
      if (lane->is_whole() && (shares || !lane->is_crowded())) {
        write_cluster_file(file, cores);
        lane->arguments = {
            "--cluster=" + file.string(), "--id=" + address_book.run,
            fmt::format("--cores={}", std::ranges::max_element(cores, {}, &Cores::value_type::second)->second)};
        return lane;
      }
    }
  }

  [[nodiscard]] size_t most_at_once() const override { return most_at_once_; }

 private:
  void survey() {
    std::vector<cluster::Contact> contacts = cluster::survey(address_book_, {});
    std::map<uint64_t, uint32_t> agents_by_machine;
    for (cluster::Contact& contact : contacts) {
      if (const auto why = contact.channel ? objection(contact.facts, {.build = cluster::build_id()}) : std::nullopt) {
        contact.reject(*why);
      }
      agents_by_machine[contact.facts.capacity.machine] += contact.channel ? 1 : 0;
    }
    for (const cluster::Contact& contact : contacts) {
      cluster::Capacity& capacity = hosts_.emplace_back().capacity;
      if (contact.channel) {
        capacity = contact.facts.capacity;
        capacity.cores = std::max(capacity.cores / agents_by_machine[capacity.machine], 1U);
        capacity.memory_bytes /= agents_by_machine[capacity.machine];
      }
    }
    const std::string problems = list_problems(address_book_, contacts);
    if (std::ranges::count_if(hosts_, &StudyHost::answers) < std::min<ptrdiff_t>(std::ssize(hosts_), kLeastMembers)) {
      throw InputError(problems);
    }
    if (!problems.empty()) {
      fmt::print(stderr, "simclock: the study goes on without these hosts:\n{}\n", problems);
    }
  }

  // As few hosts as have the memory. Where hosts would be left over, the last runs may spread.
  [[nodiscard]] Cores choose(size_t waiting, bool even_if_busy) const {
    std::vector<HostId> free;
    for (HostId host = 0; host < hosts_.size(); ++host) {
      if (hosts_[host].free_lanes() > 0 && (even_if_busy || WallClock::now() >= hosts_[host].busy_until)) {
        free.push_back(host);
      }
    }
    std::ranges::stable_sort(free, {}, [&](HostId host) { return hosts_[host].used_cores; });
    Cores cores;
    uint64_t memory = 0;
    for (const HostId host : free) {
      if (memory < bytes_of_a_run_ || (hosts_[host].used_cores == 0 && cores.size() < free.size() / waiting)) {
        cores[host] = hosts_[host].lane_cores;
        memory += hosts_[host].lane_memory();
      }
    }
    return memory >= bytes_of_a_run_ || even_if_busy ? cores : Cores{};
  }

  // The next in the file, so that all hosts are spares equally often; on another machine where there is one.
  void add_spares(Cores& cores) const {
    std::vector<HostId> next(hosts_.size());
    std::iota(next.begin(), next.end(), 0);
    const HostId last = cores.rbegin()->first;
    std::rotate(next.begin(), next.begin() + last, next.end());
    std::stable_partition(next.begin(), next.end(),
                          [&](HostId host) { return hosts_[host].capacity.machine != hosts_[last].capacity.machine; });
    const size_t members = std::max(cores.size() + 1, kLeastMembers);
    for (const HostId host : next) {
      if (cores.size() < members && hosts_[host].answers()) {
        cores.try_emplace(host, 0);
      }
    }
  }

  void write_cluster_file(const fs::path& file, const Cores& cores) const {
    nlohmann::json cluster{{"key_file", file_.key_file.string()}};
    for (const auto& [host, count] : cores) {
      cluster[count > 0 ? "hosts" : "spares"].push_back(file_.hosts[host].text());
    }
    write_file_durably(file, as_view(cluster.dump(2) + '\n'));
  }

  [[nodiscard]] Cores cores_named_in(const fs::path& file) const {
    const scenario::ClusterFile own = scenario::load_cluster_file(file);
    Cores cores;
    for (HostId host = 0; host < hosts_.size(); ++host) {
      if (std::ranges::count(own.hosts.begin(), own.hosts.end() - own.spares, file_.hosts[host]) > 0) {
        cores[host] = hosts_[host].lane_cores;
      }
    }
    return cores;
  }

  scenario::ClusterFile file_;
  cluster::AddressBook address_book_;
  uint64_t bytes_of_a_run_;
  std::vector<StudyHost> hosts_;
  size_t most_at_once_ = 1;
};

}  // namespace

std::unique_ptr<Lanes> lanes_on_the_cluster(const Study& study, size_t runs) {
  return std::make_unique<ClusterLanes>(study, runs);
}

}  // namespace simclock::study
