#include "report/report.h"

#include <nlohmann/json.hpp>

#include "base/file_descriptor.h"
#include "base/folder_lock.h"
#include "base/parallel.h"
#include "records/analysis/audit/audit.h"
#include "records/analysis/metrics.h"
#include "report/events.h"
#include "report/guest_usage.h"
#include "report/links.h"
#include "report/output_tails.h"
#include "report/pace.h"
#include "report/page_file.h"
#include "report/time_axis.h"
#include "report/topology_map.h"
#include "report/traffic.h"

namespace simclock::report {
namespace {

using Json = nlohmann::json;
using records::SavedRun;

constexpr const char* kPage =
#include "report/run_page.inc"
    ;

Json to_json(const records::Audit& audit) {
  // In the order of records::Check.
  static constexpr std::array<const char*, records::kCheckCount> kKeys = {"whole",    "fates",  "order",   "not_early",
                                                                          "not_late", "clocks", "summary", "folders"};
  Json json = Json::array();
  for (const records::Finding& finding : audit.findings) {
    json.push_back({{"key", kKeys.at(json.size())},
                    {"claim", finding.claim},
                    {"not_checked", finding.not_checked},
                    {"problems", finding.problems},
                    {"examples", finding.examples}});
  }
  return json;
}

Json run_facts(const SavedRun& run, const records::Totals& totals) {
  const auto& guests = run.scenario.guests;
  Json json{{"name", std::filesystem::canonical(run.folder).filename().string()},
            {"seed", std::to_string(run.scenario.seed)},
            {"window", in_seconds(run.scenario.window)},
            {"shown", in_seconds(run.manifest.limit())},
            {"measured_cpu", std::ranges::count_if(guests, [](const auto& guest) { return !guest.cpu.repeats(); })},
            {"digest", totals.digest},
            {"sent", totals.sent},
            {"delivered", totals.delivered},
            {"dropped", totals.dropped},
            {"lateness", {in_seconds(totals.least_lateness), in_seconds(totals.most_lateness)}}};
  for (const auto& guest : guests) {
    json["guests"].push_back({guest.name, guest.address.text()});
  }
  return json;
}

Json metric_figures(const SavedRun& run) {
  const TimeAxis axis(run.manifest.limit(), 10ms);
  return {{"bin", in_seconds(axis.width())}, {"series", records::measure_over_time(run, axis.width())}};
}

void add_figures(const SavedRun& run, Json& data) {
  const bool traced = run.scenario.trace != scenario::TraceLevel::kOff;
  Json traffic;
  Json links;
  Json map;
  Json output;
  Json usage;
  Json metrics;
  side_by_side({[&] { traffic = traced ? traffic_figures(run) : Json(); }, [&] { output = output_tails(run); },
                [&] { usage = usage_figures(run); }, [&] { metrics = metric_figures(run); },
                [&] {
                  const std::vector<PortTotals> ports = port_totals(run);
                  map = topology_map(run.scenario, ports);
                  if (traced) {
                    links = link_figures(run, ports);
                    write_file_durably(run.folder / "links.csv", as_view(ports_csv(run, ports)));
                  }
                }});
  data.update({{"traffic", traffic},
               {"links", links},
               {"map", map},
               {"output", output},
               {"events", event_list(run)},
               {"guest_usage", usage},
               {"metrics", metrics}});
}

// Empty if the file is missing or broken. Where that matters, the audit says so.
Json optional_document(const std::filesystem::path& path) {
  const Json document = std::filesystem::exists(path) ? Json::parse(read_file(path), nullptr, false) : Json();
  return document.is_object() ? document : Json::object();
}

}  // namespace

std::filesystem::path write_report(const std::filesystem::path& results) {
  SavedRun run(results);
  // Two reports would each rename the other's unfinished files.
  const auto turn = FolderLock::take_turn(results);
  const records::Audit audit = records::audit(run);
  Json data{{"run", run_facts(run, audit.totals)},
            {"summary", optional_document(results / "summary.json")},
            {"usage", optional_document(results / "usage.json")},
            {"audit", to_json(audit)},
            {"pace", pace_figures(results)}};
  if (audit[records::Check::kWhole].problems == 0) {
    add_figures(run, data);
  }
  // It quotes guests' output, so it is for those who may read the records.
  const auto of_records =
      static_cast<unsigned>(std::filesystem::status(records::records_folder(results)).permissions());
  std::filesystem::path page = write_page(kPage, results, data, 0600 | (of_records & 0044));
  if (const records::Finding& whole = audit[records::Check::kWhole]; whole.problems > 0) {
    throw records::DamagedRecords(*whole.examples.begin() + "\nSo " + page.string() + " has the audit, but no figures");
  }
  return page;
}

}  // namespace simclock::report
