#pragma once

// What a study knows of its cluster's hosts, as they come and go.

#include <future>
#include <stop_token>
#include <string>
#include <vector>

#include "cluster/coordinator/hosts/contact.h"
#include "study/run_sizes.h"

namespace simclock::study {

struct StudyHost {
  cluster::Capacity capacity;  // Its share of its machine's. It has no cores until it has answered.
  uint64_t instance = 0;
  std::string named_rack;  // By the cluster file, for the first agent that answers.
  std::string rack;        // As looks_of_rack gives it. Empty if it is not sure.
  bool is_up = false;
  std::string problem;                    // If it is not.
  std::optional<std::string> difference;  // From the hosts that run the guests. It can still be a spare.
  uint32_t lane_cores = 0;
  uint32_t used_cores = 0;  // By this study.
  Room booked;              // Likewise.
  WallTime busy_until;      // With other commands' runs.
  WallTime next_inquiry;
  Duration last_rest{};
  std::future<cluster::Contact> inquiry;

  [[nodiscard]] uint32_t free_lanes() const {
    return is_up && !difference ? (capacity.cores - std::min(used_cores, capacity.cores)) / lane_cores : 0;
  }
  [[nodiscard]] Room free_room() const { return Room{capacity.memory_bytes, capacity.disk_bytes} -= booked; }

  // It is asked again at once.
  void lose(std::string why);
  // For one that answers but will not do. It is asked again after a while, which grows each time.
  void rest(std::string why);
};

class StudyHosts {
 public:
  // Asks all hosts. `cores` is what a run is to have of each; if 0, `runs` of that many bytes share them out.
  StudyHosts(cluster::AddressBook address_book, const scenario::ClusterFile& file, uint32_t cores, size_t runs,
             uint64_t bytes_of_a_run);
  StudyHosts(const StudyHosts&) = delete;
  ~StudyHosts() { stop_.request_stop(); }

  // Asks after those that are not up, and takes in their answers. It never waits.
  void refresh();

  [[nodiscard]] size_t count_up() const;
  // A line for each that is not up.
  [[nodiscard]] std::string problems() const;

  [[nodiscard]] size_t size() const { return hosts_.size(); }
  StudyHost& operator[](cluster::HostId host) { return hosts_[host]; }
  const StudyHost& operator[](cluster::HostId host) const { return hosts_[host]; }

 private:
  void hear(StudyHost& host, const cluster::Contact& contact);
  void share_out(StudyHost& host) const;

  cluster::AddressBook address_book_;
  uint32_t cores_;
  size_t runs_;
  uint64_t bytes_of_a_run_;
  cluster::Traits traits_;  // Those of most hosts, so that no two runs meet different ones.
  std::stop_source stop_;
  std::vector<StudyHost> hosts_;
};

}  // namespace simclock::study
