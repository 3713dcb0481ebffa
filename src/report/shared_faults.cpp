#include "report/shared_faults.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/math/distributions/hypergeometric.hpp>
#include <nlohmann/json.hpp>
#include <set>

#include "base/file_descriptor.h"
#include "report/time_axis.h"
#include "report/timeline.h"

namespace simclock::report {
namespace {

// Each run's summary is read for this, and more would add little.
constexpr size_t kMostFailedRead = 100;
constexpr size_t kMostPassedRead = 300;
constexpr size_t kMostWaysShown = 4;
constexpr size_t kMostRunsDrawn = 12;
constexpr size_t kMostTraitsShown = 6;
constexpr size_t kMostSpansRead = 400;

struct FaultedRun {
  std::string folder;
  Instant end;
  std::vector<records::FaultSpan> faults;
  std::set<std::string> traits;  // For people.
};

std::string kind_of(const records::FaultSpan& fault) {
  return fault.action == "set"       ? "a change of " + fault.settings
         : fault.action == "cut_off" ? "a cut-off"
                                     : "a " + fault.action;
}

// What a store's bugs tend to need: a kind of fault, its victim, several guests at once, and one fault upon another.
std::set<std::string> traits_of(const std::vector<records::FaultSpan>& faults) {
  constexpr Duration kSoonAfter = 1s;
  std::set<std::string> traits;
  for (const records::FaultSpan& fault : faults) {
    traits.insert(kind_of(fault));
    if (!fault.guest.empty()) {
      traits.insert(fmt::format("{} on {}", kind_of(fault), fault.guest));
    }
    std::set<std::string> down;
    for (const records::FaultSpan& other : faults) {
      if (other.holds_at(fault.from) && other.action != "set" && !other.guest.empty()) {
        down.insert(other.guest);
      }
      if (other.from < fault.from && fault.from - kSoonAfter < other.until) {
        traits.insert(fmt::format("{} {} {} on {} guest", kind_of(fault),
                                  other.holds_at(fault.from) ? "during" : "within 1 s after", kind_of(other),
                                  other.guest == fault.guest ? "the same" : "another"));
      }
    }
    for (size_t count = 2; count <= down.size(); ++count) {
      traits.insert(fmt::format("{} or more guests down or cut off at once", count));
    }
  }
  return traits;
}

// Nothing if its summary cannot be read, which the table shows.
std::optional<FaultedRun> read_faulted_run(const StudyTable& table, const StudyTable::Row& row,
                                           const std::filesystem::path& folder) try {
  const auto summary = nlohmann::json::parse(read_file(folder / row.back() / "summary.json"));
  FaultedRun run{row.back(),
                 kStart + std::chrono::ceil<Duration>(std::chrono::duration<double>(summary.at("virtual_seconds"))),
                 records::fault_spans(summary.at("events"))};
  std::erase_if(run.faults, [](const records::FaultSpan& span) { return !span.is_fault(); });
  run.faults.resize(std::min(run.faults.size(), kMostSpansRead));
  run.traits = traits_of(run.faults);
  for (size_t key = 0; key < table.keys; ++key) {
    if (table.heading[key] != "seed" && table.heading[key] != "fault_seed") {
      run.traits.insert(fmt::format("{}={}", table.heading[key], row[key]));
    }
  }
  return run;
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
} catch (const std::system_error&) {
  return std::nullopt;
}

template <class Choose>
std::vector<FaultedRun> read_faulted_runs(const StudyTable& table, const std::filesystem::path& folder, size_t most,
                                          Choose is_chosen) {
  std::vector<FaultedRun> runs;
  for (const StudyTable::Row& row : table.rows) {
    if (auto run = runs.size() < most && is_chosen(row) ? read_faulted_run(table, row, folder) : std::nullopt) {
      runs.push_back(std::move(*run));
    }
  }
  return runs;
}

// The most telling first, by Fisher's exact test. Among so many traits, some stand out by chance alone.
nlohmann::json telling_traits(const std::vector<FaultedRun>& failed, const std::vector<FaultedRun>& passed) {
  constexpr double kSignificance = 0.05;
  std::map<std::string, std::array<unsigned, 2>> counts;
  for (const std::vector<FaultedRun>* runs : {&failed, &passed}) {
    for (const FaultedRun& run : *runs) {
      std::ranges::for_each(run.traits, [&](const std::string& trait) { ++counts[trait][runs == &failed ? 0 : 1]; });
    }
  }
  std::vector<std::tuple<double, size_t, std::string>> ranked;
  for (const auto& [trait, count] : counts) {
    const auto [in_failed, in_passed] = count;
    const bool is_commoner = in_failed * passed.size() > in_passed * failed.size();
    if (passed.empty() ? in_failed == failed.size() : is_commoner && 2 * in_failed >= failed.size()) {
      const boost::math::hypergeometric_distribution<> by_chance(in_failed + in_passed, failed.size(),
                                                                 failed.size() + passed.size());
      ranked.emplace_back(is_commoner ? cdf(complement(by_chance, in_failed - 1)) : 1, trait.size(), trait);
    }
  }
  std::ranges::sort(ranked);
  ranked.resize(std::min(ranked.size(), kMostTraitsShown));
  nlohmann::json traits = nlohmann::json::array();
  for (const auto& [chance, length, trait] : ranked) {
    traits.push_back({{"text", trait},
                      {"failed", counts[trait][0]},
                      {"passed", counts[trait][1]},
                      {"is_clear", chance * static_cast<double>(counts.size()) < kSignificance}});
  }
  return traits;
}

}  // namespace

nlohmann::json shared_faults(const StudyTable& table, const std::filesystem::path& folder) {
  const auto outcome_of = [&](const StudyTable::Row& row) { return row[table.keys + (table.has_checks ? 1 : 0)]; };
  std::vector<std::pair<std::string, std::set<std::string>>> ways;
  for (const StudyFailure& failure : table.failures) {
    if (!failure.is_inconclusive && !failure.runs.empty() && ways.size() < kMostWaysShown) {
      auto& folders = ways.emplace_back(failure.title, std::set<std::string>{}).second;
      std::ranges::transform(failure.runs, std::inserter(folders, folders.end()), &StudyFailure::Run::folder);
    }
  }
  nlohmann::json all = nlohmann::json::array();
  const std::vector<FaultedRun> passed = read_faulted_runs(
      table, folder, ways.empty() ? 0 : kMostPassedRead,
      [&](const StudyTable::Row& row) { return outcome_of(row) == "passed" || outcome_of(row) == "completed"; });
  for (const auto& [title, folders] : ways) {
    const std::vector<FaultedRun> failed =
        read_faulted_runs(table, folder, kMostFailedRead,
                          [&names = folders](const StudyTable::Row& row) { return names.contains(row.back()); });
    nlohmann::json lanes = nlohmann::json::array();
    Instant end = kStart;
    for (const FaultedRun& run : std::span(failed).first(std::min(failed.size(), kMostRunsDrawn))) {
      nlohmann::json& lane =
          lanes.emplace_back(nlohmann::json{{"name", run.folder}, {"bars", nlohmann::json::array()}});
      std::ranges::for_each(run.faults, [&](const auto& fault) { lane["bars"].push_back(bar_of(fault, run.end)); });
      end = std::max(end, run.faults.empty() ? kStart : run.end);
    }
    if (nlohmann::json traits = telling_traits(failed, passed); !traits.empty() || end > kStart) {
      all.push_back({{"title", title},
                     {"failed", failed.size()},
                     {"passed", passed.size()},
                     {"traits", std::move(traits)},
                     {"lanes", std::move(lanes)},
                     {"end", in_seconds(end)}});
    }
  }
  return all;
}

}  // namespace simclock::report
