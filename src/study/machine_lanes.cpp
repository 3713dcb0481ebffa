#include <algorithm>

#include "cluster/agent/machine.h"
#include "cluster/agent/traits.h"
#include "study/lanes.h"
#include "study/study_hosts.h"

namespace simclock::study {
namespace {

// For a host of a cluster that each run needs whole.
constexpr Duration kTimeBetweenTries = 1s;
constexpr size_t kMostTries = 15;

class MachineLanes final : public Lanes {
 public:
  MachineLanes(const Study& study, size_t runs, const std::filesystem::path& folder) {
    cluster::keep_to_one_kind_of_core();
    const std::vector<int> cpus = cluster::allowed_cpus();
    const size_t by_cores = cpus.size() / (size_t{study.local_hosts} * std::max(study.cores, 1U));
    const cluster::Capacity capacity = cluster::measure_capacity(folder);
    room_ = {capacity.memory_bytes, capacity.disk_bytes};
    const size_t by_memory = room_.memory_bytes / RunSizes::guess_for(study.guests).memory_bytes;
    count_ = study.cluster_file.empty() ? std::max<size_t>(std::min({runs, by_cores, by_memory}), 1) : 1;
    free_.resize(count_);
    if (!study.cluster_file.empty()) {
      cluster_ = scenario::load_cluster_file(study.cluster_file).hosts;
      arguments_.push_back("--cluster=" + study.cluster_file);
    }
    if (study.cores > 0) {
      arguments_.push_back("--cores=" + std::to_string(study.cores));
    }
    for (size_t i = 0; i < cpus.size(); ++i) {
      CPU_SET(cpus[i], &free_[i * count_ / cpus.size()]);
    }
  }

  std::unique_ptr<StudyLane> open(const std::filesystem::path&, const Room& needed, size_t) override {
    Room all = booked_;
    all += needed;
    if (free_.empty() || dead_end_ || WallClock::now() < next_try_ || (company_.open > 0 && !room_.holds(all))) {
      return nullptr;
    }
    auto lane = std::make_unique<Share>(*this, needed);
    lane->arguments = arguments_;
    return lane;
  }
  [[nodiscard]] size_t most_at_once() const override { return count_; }

  [[nodiscard]] std::optional<std::string> dead_end() const override { return dead_end_; }

 private:
  class Share final : public StudyLane {
   public:
    Share(MachineLanes& lanes, const Room& room) : lanes_(lanes), taken_(lanes.free_.back()), room_(room) {
      lanes_.booked_ += room_;
      cpus = taken_;
      lanes_.free_.pop_back();
    }
    ~Share() override {
      lanes_.free_.push_back(taken_);
      lanes_.booked_ -= room_;
    }

    [[nodiscard]] bool has_had_all_room() const override { return company_.has_been_alone(); }

    bool is_worth_another_try(const cluster::ProblemsByAddress& problems, size_t earlier_refusals) override {
      return lanes_.take_refusal(problems, earlier_refusals);
    }

   private:
    MachineLanes& lanes_;
    cpu_set_t taken_;
    Room room_;
    Company company_{lanes_.company_};
  };

  bool take_refusal(const cluster::ProblemsByAddress& problems, size_t earlier_refusals) {
    const size_t blamed =
        std::ranges::count_if(cluster_, [&](const auto& host) { return problems.contains(host.text()); });
    // If all are blamed, the fault is likelier to be the run's.
    if (blamed == 0 || blamed == cluster_.size()) {
      return blamed > 0 && earlier_refusals == 0;
    }
    next_try_ = WallClock::now() + kTimeBetweenTries;
    if (earlier_refusals >= kMostTries) {
      dead_end_ = "each needs all hosts of the cluster";
    }
    return !dead_end_;
  }

  size_t count_ = 0;
  Room room_;
  Room booked_;
  Company::Count company_;
  std::vector<scenario::HostAddress> cluster_;
  WallTime next_try_;
  std::optional<std::string> dead_end_;
  std::vector<std::string> arguments_;
  std::vector<cpu_set_t> free_;
};

}  // namespace

std::unique_ptr<Lanes> lanes_on_this_machine(const Study& study, size_t runs, const std::filesystem::path& folder) {
  return std::make_unique<MachineLanes>(study, runs, folder);
}

}  // namespace simclock::study
