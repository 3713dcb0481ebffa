#pragma once

#include <map>

#include "cluster/protocol/shortages.h"
#include "cluster/protocol/stock.h"

namespace simclock::cluster {

uint64_t total_length(const std::vector<StoredFile>& files);
uint64_t bytes_of_checkpoints(const Stock& stock);
// Without the packs that a checkpoint has too. A run that goes on removes them all.
uint64_t bytes_of_final_files(const Stock& stock);
uint64_t bytes_of_logs(const Stock& stock);
// All that the run takes of the host's disk.
uint64_t bytes_of_run(const Stock& stock);
// As if the host had no more room than the limits leave the run.
Stock within(const RoomLimits& limits, Stock stock);
// No write is refused for the limit, so no plan can hold back the records. `stock` may be null.
bool has_more_records_than(const RoomLimits& limits, const Stock* stock);
// Nothing unless they take most of what the run has on the host.
std::optional<std::string> blame_on_records(const Stock& stock);

// What a coordinator knows of hosts' room and guests' sizes. A host that has said nothing has no limits.
class StockBook {
 public:
  void note(HostId host, Stock stock);
  // For a coordinator that has not seen the guests run.
  void recall(const CheckpointManifest& manifest);
  // Once its host has taken stock again.
  void note_shortage(const Shortage& shortage);

  [[nodiscard]] const Stock* of(HostId host) const;
  [[nodiscard]] const GuestSizes& sizes() const { return sizes_; }
  [[nodiscard]] bool has_run_short() const { return has_run_short_; }
  // Some disk has, and has not gained room since.
  [[nodiscard]] bool has_refused_final_files() const { return !too_small_.empty(); }
  // Those whose disks have at least half as much free as is typical, and have not proved too small for guests' final
  // files.
  [[nodiscard]] Hosts roomy_among(const Hosts& hosts) const;
  // The run has or could have only a small part of the host's disk.
  [[nodiscard]] bool is_filled_by_others(HostId host) const;

 private:
  Stock within_quota(HostId host, Stock stock);

  std::map<HostId, Stock> stocks_;
  std::map<HostId, uint64_t> too_small_;  // What the run could have of each disk that refused final files.
  std::map<HostId, uint64_t> quotas_;     // What the run had of each disk that refused files while it showed room.
  GuestSizes sizes_;
  std::map<GuestId, Instant> sized_at_;
  bool has_run_short_ = false;
};

}  // namespace simclock::cluster
