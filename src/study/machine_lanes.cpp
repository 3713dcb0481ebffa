#include <algorithm>

#include "cluster/agent/machine.h"
#include "engine/plan/cost_model.h"
#include "study/lanes.h"

namespace simclock::study {
namespace {

class MachineLanes final : public Lanes {
 public:
  MachineLanes(const Study& study, size_t runs, const std::filesystem::path& folder) {
    const std::vector<int> cpus = cluster::allowed_cpus();
    const size_t by_cores = cpus.size() / (size_t{study.local_hosts} * std::max(study.cores, 1U));
    const size_t by_memory =
        cluster::measure_capacity(folder).memory_bytes / (study.guests * engine::cost::kAssumedGuestBytes);
    count_ = study.cluster_file.empty() ? std::max<size_t>(std::min({runs, by_cores, by_memory}), 1) : 1;
    is_on_cluster_ = !study.cluster_file.empty();
    free_.resize(count_);
    if (!study.cluster_file.empty()) {
      arguments_.push_back("--cluster=" + study.cluster_file);
    }
    if (study.cores > 0) {
      arguments_.push_back("--cores=" + std::to_string(study.cores));
    }
    for (size_t i = 0; i < cpus.size(); ++i) {
      CPU_SET(cpus[i], &free_[i * count_ / cpus.size()]);
    }
  }

  std::unique_ptr<StudyLane> open(const std::filesystem::path&, size_t) override {
    if (free_.empty()) {
      return nullptr;
    }
    auto lane = std::make_unique<Share>(free_, is_on_cluster_);
    lane->arguments = arguments_;
    return lane;
  }
  [[nodiscard]] size_t most_at_once() const override { return count_; }

 private:
  class Share final : public StudyLane {
   public:
    Share(std::vector<cpu_set_t>& free, bool is_on_cluster)
        : free_(free), taken_(free.back()), is_on_cluster_(is_on_cluster) {
      cpus = taken_;
      free_.pop_back();
    }
    ~Share() override { free_.push_back(taken_); }

    // A host may have been away for a moment.
    bool is_worth_another_try(std::string_view, size_t earlier_refusals) override {
      return is_on_cluster_ && earlier_refusals < 2;
    }

   private:
    std::vector<cpu_set_t>& free_;
    cpu_set_t taken_;
    bool is_on_cluster_;
  };

  size_t count_ = 0;
  bool is_on_cluster_ = false;
  std::vector<std::string> arguments_;
  std::vector<cpu_set_t> free_;
};

}  // namespace

std::unique_ptr<Lanes> lanes_on_this_machine(const Study& study, size_t runs, const std::filesystem::path& folder) {
  return std::make_unique<MachineLanes>(study, runs, folder);
}

}  // namespace simclock::study
