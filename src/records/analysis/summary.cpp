#include "records/analysis/summary.h"

#include <cmath>
#include <thread>

#include "base/folder_lock.h"
#include "records/analysis/text.h"
#include "records/store/json_file.h"
#include "records/store/manifest.h"

namespace simclock::records {
namespace {

std::filesystem::path metrics_path(const std::filesystem::path& results) {
  return records_folder(results) / "metrics.json";
}

// A tool that rewrites the summary may leave out a figure's ".0". Up to 0.6.0 every figure was kept as a double, though
// the summary had all digits of a large whole one. On x86-64 a long double holds those exactly.
bool agrees(const Json& kept, const Json& in_summary) {
  if (!kept.is_number() || !in_summary.is_number()) {
    return kept == in_summary;
  }
  return kept.is_number_integer() ? kept.get<long double>() == in_summary.get<long double>()
                                  : kept.get<double>() == in_summary.get<double>();
}

bool all_agree(const Json& kept, const Json& in_summary) {
  bool do_agree = kept.size() == in_summary.size();
  for (const auto& [name, figure] : kept.items()) {
    do_agree = do_agree && in_summary.contains(name) && agrees(figure, in_summary.at(name));
  }
  return do_agree;
}

}  // namespace

RecordsSummary read_summary(const std::filesystem::path& results) {
  const auto path = results / "summary.json";
  try {
    const Json json = Json::parse(read_file(path));
    RecordsSummary summary{json.at("status"), at_ns(json.value("saved_until_ns", int64_t{0}))};
    summary.shown_until = at_ns(std::llround(json.value("virtual_seconds", 0.0) * 1e9));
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
    summary.lost_until = at_ns(json.value("lost_until_ns", int64_t{0}));
    summary.ended = json.value("ended", false);
    summary.hosts = json.value("hosts", 0U);
    summary.copies = json.value("copies", 0U);
    if (summary.ended || !json.value("metrics", Json::object()).empty() || json.value("verdict", "") == "passed") {
      summary.metrics = json.value("metrics", Json::object()).dump();
    }
    return summary;
  } catch (const std::exception& error) {
    throw DamagedRecords(fmt::format("{}: {}", path.string(), error.what()));
  }
}

void keep_metrics(const std::filesystem::path& results, const Measurements& measurements) {
  Json figures = measurements.figures;
  for (const auto& [name, whole] : measurements.wholes) {
    figures[name] = whole < 0 ? Json(static_cast<int64_t>(whole)) : Json(static_cast<uint64_t>(whole));
  }
  Json names = Json::array();
  Json as_decimals = Json::object();
  for (const auto& [name, sum] : measurements.sums) {
    names.push_back(name);
    as_decimals[name] = sum.as_decimals;
  }
  if (!figures.empty()) {
    write_json_file(metrics_path(results), {{"metrics", figures}, {"computed", names}, {"as_decimals", as_decimals}},
                    write_file_durably);
  }
}

bool has_figures_of_old_release(const SavedRun& run) {
  return !std::filesystem::exists(metrics_path(run.folder)) && run.has_old_segments();
}

std::optional<std::string> other_metrics_kept(const SavedRun& run, const std::string& in_summary) {
  if (std::filesystem::exists(metrics_path(run.folder))) {
    const Json kept =
        read_json_file(metrics_path(run.folder), std::nullopt, [](const Json& json) { return json.at("metrics"); });
    return all_agree(kept, Json::parse(in_summary)) ? std::nullopt : std::optional(kept.dump());
  }
  const bool has_any = !run.scenario.metrics.empty() || in_summary != Json::object().dump();
  if (has_any && !has_figures_of_old_release(run)) {
    throw DamagedRecords(metrics_path(run.folder).string() +
                         " is missing, so nothing vouches for the summary's metrics; `collect` takes them again");
  }
  return std::nullopt;
}

std::map<std::string, ComputedMetric> computed_metrics(const std::filesystem::path& results) try {
  return read_json_file(metrics_path(results), std::nullopt, [](const Json& json) {
    std::map<std::string, ComputedMetric> computed;
    const Json as_decimals = json.value("as_decimals", Json::object());
    for (const std::string name : json.at("computed")) {
      if (const Json& figure = json.at("metrics").at(name); figure.is_number()) {
        const Json better = as_decimals.value(name, Json());
        computed[name] = {figure, better.is_number() ? better : figure};
      }
    }
    return computed;
  });
} catch (const std::runtime_error&) {
  return {};
}

bool may_lack_sums_as_decimals(const std::filesystem::path& results) try {
  return !std::filesystem::exists(metrics_path(results)) ||
         read_json_file(metrics_path(results), std::nullopt,
                        [](const Json& json) { return !json.contains("as_decimals") && !json.at("computed").empty(); });
} catch (const std::runtime_error&) {
  return false;
}

void require_all_that_was_shown(const std::filesystem::path& results, const RecordsManifest& manifest) {
  if (manifest.had_checksum || manifest.complete || is_locked(results) ||
      !std::filesystem::exists(results / "summary.json")) {
    return;
  }
  if (const Instant shown = read_summary(results).shown_until; interval_of(shown) > manifest.end_interval()) {
    throw DamagedRecords(fmt::format("{} stops at {} s, but the summary at {} s; `collect` writes it again",
                                     manifest_path(results).string(), seconds_text(manifest.saved_until),
                                     seconds_text(shown)));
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
