#include "study/drawn_run.h"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <span>
#include <utility>

#include "base/error.h"
#include "records/store/drawn_scenario.h"
#include "scenario/document/yaml.h"
#include "scenario/document/yaml_writer.h"
#include "scenario/load.h"
#include "scenario/units.h"
#include "study/study.h"

namespace simclock::study {
namespace {

namespace fs = std::filesystem;
using scenario::DocumentNode;

DocumentNode read_drawn(const fs::path& results) {
  refuse_study(results);
  DocumentNode root =
      scenario::parse_yaml(records::read_drawn_scenario(results), {std::make_shared<std::string>(results), 1});
  for (const char* key : {"events", "folder", "seed", "fault_seed"}) {
    if (root.find(key) == nullptr) {
      root.origin.fail(fmt::format("its scenario has no '{}'", key));
    }
  }
  return root;
}

// Trials have one host, and where a guest runs changes no result.
DocumentNode without_pins(DocumentNode root) {
  const auto unpin = [](DocumentNode& guest) {
    std::erase_if(guest.children, [](const DocumentNode& entry) { return entry.key == "host"; });
  };
  const auto entries_of = [](DocumentNode* map) { return map == nullptr ? std::span<DocumentNode>() : map->children; };
  for (DocumentNode& group : entries_of(root.find("guests"))) {
    unpin(group);
    std::ranges::for_each(entries_of(group.find("members")), unpin);
  }
  return root;
}

// Whether `fault_seed` may decide something that is drawn only as the run goes on.
bool draws_faults(const DocumentNode& node, bool is_in_an_event = false) {
  const auto has = [&](const char* key) { return node.find(key) != nullptr; };
  const auto fails_by_chance = [](const DocumentNode& disk) {
    return disk.find("crash") != nullptr || disk.find("errors") != nullptr;
  };
  return (node.key == "disk" && fails_by_chance(node)) ||
         (node.key == "disks" && std::ranges::any_of(node.children, fails_by_chance)) ||
         (node.key == "dns" && (has("errors") || has("loss"))) ||
         (is_in_an_event && (has("loss") || has("reorder") || has("duplicate") || has("jitter") ||
                             has("reorder_delay") || has("spread") || has("stalls"))) ||
         std::ranges::any_of(node.children, [&](const DocumentNode& child) {
           return draws_faults(child, is_in_an_event || node.key == "events");
         });
}

void escape_dollars(DocumentNode& node) {
  boost::replace_all(node.text, "$", "$$");
  std::ranges::for_each(node.children, escape_dollars);
}

}  // namespace

void refuse_study(const fs::path& results) {
  if (std::error_code absent; fs::exists(results / kStudyFile, absent)) {
    throw InputError(fmt::format("{} holds a study; name the folder of one of its runs", results.string()));
  }
}

std::string drawn_events(const fs::path& results) {
  DocumentNode root = read_drawn(results);
  const bool needs_seed = draws_faults(root);
  std::erase_if(root.children, [&](const DocumentNode& entry) {
    return entry.key != "events" && entry.key != "faults" && !(needs_seed && entry.key == "fault_seed");
  });
  if (records::read_drawn_scenario(results).starts_with(scenario::kFromComposeLine)) {
    escape_dollars(root);
  }
  return scenario::write_scenario(root);
}

// Its events come last, one on each line.
std::string with_reseed(const std::string& drawn, Duration at, uint64_t seed) {
  constexpr std::string_view kNoEvents = " []\n";
  const std::string before =
      drawn.ends_with(kNoEvents) ? drawn.substr(0, drawn.size() - kNoEvents.size()) + '\n' : drawn;
  return drawn.empty() ? "" : fmt::format("{}- {{at: {}, reseed: {}}}\n", before, scenario::format_exactly(at), seed);
}

DrawnRun::DrawnRun(const fs::path& results)
    : results_(results),
      root_(without_pins(read_drawn(results))),
      events_(std::exchange(root_.find("events")->children, {})) {
  std::erase_if(root_.children, [](const DocumentNode& entry) { return entry.key == "faults"; });
}

uint64_t DrawnRun::seed() const { return scenario::parse_seed(root_.find("seed")->text); }

std::string DrawnRun::text_with(Schedule events, std::optional<uint64_t> seed) const {
  DocumentNode root = root_;
  root.find("events")->children = std::move(events);
  if (seed) {
    root.find("seed")->text = std::to_string(*seed);
  }
  return scenario::write_scenario(root);
}

std::string DrawnRun::text_for(const fs::path& file, Schedule events) const {
  DocumentNode root = root_;
  root.find("events")->children = std::move(events);
  if (std::error_code absent; fs::equivalent(root.find("folder")->text, fs::absolute(file).parent_path(), absent)) {
    std::erase_if(root.children, [](const DocumentNode& entry) { return entry.key == "folder"; });
  }
  return scenario::write_scenario(root);
}

scenario::Scenario DrawnRun::load(const std::string& text) const {
  return scenario::parse_scenario(text, results_ / "records/scenario.yaml");
}

std::optional<std::string> DrawnRun::if_valid(std::string text) const try {
  std::ignore = load(text);
  return text;
} catch (const InputError&) {
  return std::nullopt;
}

}  // namespace simclock::study
