#include "records/analysis/summary.h"

#include <thread>

#include "records/store/json_file.h"
#include "records/store/manifest.h"

namespace simclock::records {

RecordsSummary read_summary(const std::filesystem::path& results) {
  const auto path = results / "summary.json";
  try {
    const Json json = Json::parse(read_file(path));
    RecordsSummary summary{json.at("status"), at_ns(json.value("saved_until_ns", int64_t{0}))};
    if (summary.status != "running") {
      const Json& packets = json.at("packets");
      const Json& lateness = json.at("lateness_ns");
      summary.totals = {json.at("digest"),
                        packets.at("sent"),
                        packets.at("delivered"),
                        packets.at("dropped"),
                        Duration{lateness.at("min").get<int64_t>()},
                        Duration{lateness.at("max").get<int64_t>()}};
    }
    return summary;
  } catch (const std::exception& error) {
    throw DamagedRecords(fmt::format("{}: {}", path.string(), error.what()));
  }
}

bool is_running(const std::filesystem::path& results) {
  return !std::filesystem::exists(results / "summary.json") || read_summary(results).status == "running";
}

bool is_abandoned(const std::filesystem::path& results) {
  // A coordinator writes its last summary before it unlocks the folder, so the lock is looked at first.
  return !is_locked(results) && std::filesystem::exists(results / "summary.json") && is_running(results);
}

bool is_starting(const std::filesystem::path& results) {
  return std::filesystem::is_directory(results) && is_locked(results) &&
         !std::filesystem::exists(manifest_path(results));
}

void wait_for_records(const std::filesystem::path& results) {
  constexpr auto kTimeToStart = 10s;
  const WallTime deadline = WallClock::now() + kTimeToStart;
  while (!std::filesystem::exists(manifest_path(results)) && is_running(results) && WallClock::now() < deadline) {
    std::this_thread::sleep_for(20ms);
  }
}

}  // namespace simclock::records
