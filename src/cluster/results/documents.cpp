#include "cluster/results/documents.h"

#include <nlohmann/json.hpp>

#include "base/error.h"

#define SIMCLOCK_JSON_KEYS NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT

namespace simclock::records {
SIMCLOCK_JSON_KEYS(Assertion, kind, place, reached, held, violation, message, id)
}

namespace simclock::verdict {

SIMCLOCK_JSON_KEYS(Checker, command, folder, timeout_ns)

void to_json(nlohmann::json& json, const Finding& check) {
  json = {{"passed", check.outcome == Outcome::kPassed}, {"detail", check.detail}};
  if (check.outcome == Outcome::kInconclusive) {
    json["inconclusive"] = true;
  }
  if (!check.way.empty() && !check.is_converted) {
    json["way"] = check.way;
  }
  if (check.assertions) {
    json["assertions"] = *check.assertions;
  }
  if (check.pending) {
    json["pending"] = *check.pending;
  }
  if (check.made_by) {
    json["made_by"] = *check.made_by;
  }
  if (!check.earlier_way.empty()) {
    json["earlier_way"] = check.earlier_way;
  }
}
void from_json(const nlohmann::json& json, Finding& check) {
  const Outcome otherwise = json.value("inconclusive", false) ? Outcome::kInconclusive : Outcome::kFailed;
  check = {json.value("passed", false) ? Outcome::kPassed : otherwise, json.value("detail", ""), json.value("way", "")};
  if (json.contains("assertions")) {
    json["assertions"].get_to(check.assertions.emplace());
  }
  if (json.contains("pending")) {
    from_json(json["pending"], check.pending.emplace(Checker{}));
  }
  if (json.contains("made_by")) {
    from_json(json["made_by"], check.made_by.emplace(Checker{}));
  }
  check.earlier_way = json.value("earlier_way", "");
  if (!json.contains("way")) {
    convert_earlier(check);
  }
}

}  // namespace simclock::verdict

namespace simclock::cluster {

bool has_passed(const Summary& summary) {
  return summary.status == "completed" &&
         std::ranges::all_of(summary.checks, [](const auto& check) { return check.second.has_passed(); });
}

std::vector<std::string> earlier_ids_of(const Summary& summary) {
  std::vector<std::string> ids;
  for (const std::string& warning : summary.warnings) {
    if (warning.starts_with(kGoesOnFrom)) {
      ids.push_back(warning.substr(std::string_view(kGoesOnFrom).size()));
    }
  }
  return ids;
}

std::string verdict_of(const Summary& summary) {
  using verdict::Outcome;
  Outcome gravest = summary.status == "completed" ? Outcome::kPassed : Outcome::kFailed;
  for (const auto& [name, check] : summary.checks) {
    gravest = std::min(gravest, check.pending ? Outcome::kFailed : check.outcome);
  }
  return summary.checks.empty() ? "" : name_of(gravest);
}

void to_json(nlohmann::json& json, const Summary::Figure& figure) {
  if (!figure.whole) {
    json = figure.value;
  } else if (*figure.whole < 0) {
    json = static_cast<int64_t>(*figure.whole);
  } else {
    json = static_cast<uint64_t>(*figure.whole);
  }
}
void from_json(const nlohmann::json& json, Summary::Figure& figure) {
  figure.value = json.is_null() ? std::numeric_limits<double>::quiet_NaN() : json.get<double>();
  figure.whole = json.is_number_integer() ? std::optional(json.get<long double>()) : std::nullopt;
}

void to_json(nlohmann::json& json, const Summary::Event& event) {
  json = {{"at_ns", event.at_ns}, {"action", event.action}, {"guests", event.guests}, {"text", event.text}};
  if (!event.sides.empty()) {
    json["sides"] = event.sides;
  }
}
void from_json(const nlohmann::json& json, Summary::Event& event) {
  event = {json.value("at_ns", event.at_ns), json.value("action", event.action), json.value("guests", event.guests),
           json.value("text", event.text), json.value("sides", event.sides)};
}

NLOHMANN_JSON_SERIALIZE_ENUM(FailureCause, {{FailureCause::kOther, "other"},
                                            {FailureCause::kFullDisks, "full_disks"},
                                            {FailureCause::kFullMemory, "full_memory"},
                                            {FailureCause::kLostRecords, "lost_records"},
                                            {FailureCause::kMissingFiles, "missing_files"},
                                            {FailureCause::kUnlikeOtherRuns, "unlike_other_runs"}})
SIMCLOCK_JSON_KEYS(Summary::Packets, sent, delivered, dropped)
SIMCLOCK_JSON_KEYS(Summary::Range, min, max)
SIMCLOCK_JSON_KEYS(Summary::Tcp, retransmits, timeouts)
SIMCLOCK_JSON_KEYS(Summary::Flip, at_ns, guest, file, offset, bit)
SIMCLOCK_JSON_KEYS(Summary::Recovery, lost, cause, at_ns, resumed_from_ns, wall_seconds, guests_repeated)
SIMCLOCK_JSON_KEYS(Summary, run, status, reason, digest, virtual_seconds, wall_seconds, slowdown, guests, routers,
                   hosts, packets, lateness_ns, tcp, messages_between_hosts, saved_until_ns, copies,
                   machines_with_copies, recoveries, warnings, rechecked, metrics, events, corrupted, missed_events,
                   events_after_end, ended, duration_ns, checkpoint_ns, epoch, build, cluster_file, detached,
                   coordinator, verdict, checks, holds_state, state_folder, cluster_file_is_hint, cause, study_mark,
                   discarded, begun_in, lost_until_ns)
SIMCLOCK_JSON_KEYS(HostEntry, name, address, data_dir, guests, workers, state, pid, rack, added)
SIMCLOCK_JSON_KEYS(WallTimeUse, by_cause, by_guest)
SIMCLOCK_JSON_KEYS(HostTime, workers, busy, cores)
SIMCLOCK_JSON_KEYS(ProgressLine, wall_seconds, virtual_ns, saved_until_ns, packets, checkpoint_ns, epoch, activity,
                   held_by_host, held_by_guest, note, wall_time, hosts)
SIMCLOCK_JSON_KEYS(Usage::Guest, name, system_calls, tcp_retransmits, tcp_timeouts, kernel_bytes, real_cpu_seconds,
                   chores)
SIMCLOCK_JSON_KEYS(Usage::Host, name, waited_seconds, held_back_seconds, peak_memory_bytes)
SIMCLOCK_JSON_KEYS(Usage, guests, hosts, wall_time, peak_memory_bytes, peak_disk_bytes)

namespace {

// Their words are all that shows it, and those can no longer change.
void add_what_earlier_releases_left_out(Summary& summary) {
  constexpr std::string_view kLostRecords = "records were saved until ";
  // Up to 0.11.0.
  if (summary.cause == FailureCause::kOther && summary.reason.starts_with(kLostRecords)) {
    summary.cause = FailureCause::kLostRecords;
  }
  // Up to 0.13.0.
  const auto was_rechecked = [&](const std::string& warning) {
    return warning.starts_with(kLostRecords) || warning.starts_with("more was saved than this, but ") ||
           warning.starts_with("the events and metrics could not be taken: ") ||
           warning.starts_with("the folder has more than the hosts that answer") ||
           (warning.starts_with("the metric ") && warning.find("stays as it was first taken") != std::string::npos);
  };
  if (summary.rechecked.empty()) {
    std::ranges::copy_if(summary.warnings, std::back_inserter(summary.rechecked), was_rechecked);
  }
}

}  // namespace

template <class Document>
std::string to_json_text(const Document& document, int indent) {
  nlohmann::json json = document;
  if constexpr (std::is_same_v<Document, std::vector<HostEntry>>) {
    for (nlohmann::json& host : json) {
      if (host["pid"] == 0) {
        host.erase("pid");
      }
    }
  }
  if constexpr (std::is_same_v<Document, Summary>) {
    if (document.missed_events < 0) {
      json.erase("missed_events");
    }
    if (document.rechecked.empty()) {
      json.erase("rechecked");
    }
    if (document.state_folder.empty()) {
      json.erase("state_folder");
    } else {
      json["state_asked_in"] = document.begun_in;
    }
    if (document.begun_in == 0 || (document.ended && earlier_ids_of(document).empty())) {
      json.erase("begun_in");
    }
    if (document.study_mark.empty()) {
      json.erase("study_mark");
    }
    if (document.lost_until_ns == 0) {
      json.erase("lost_until_ns");
    }
    if (!document.discarded) {
      json.erase("discarded");
    }
    if (!document.holds_state) {
      json.erase("holds_state");
    }
    if (!document.cluster_file_is_hint || document.ended) {
      json.erase("cluster_file_is_hint");
    }
    if (document.cause == FailureCause::kOther || document.status != "failed" ||
        (document.ended && document.cause != FailureCause::kMissingFiles)) {
      json.erase("cause");
    }
    json["verdict"] = verdict_of(document);
    if (document.checks.empty()) {
      json.erase("verdict");
      json.erase("checks");
    }
  }
  if constexpr (std::is_same_v<Document, ProgressLine>) {
    if (document.wall_time.by_cause.empty()) {
      json.erase("wall_time");
    }
    if (document.hosts.empty()) {
      json.erase("hosts");
    }
  }
  // Warnings may quote a guest, whose bytes need not be text.
  return json.dump(indent, ' ', false, nlohmann::json::error_handler_t::replace) + '\n';
}

template <class Document>
Document from_json_text(const std::string& text, const std::string& file) {
  try {
    const auto json = nlohmann::json::parse(text);
    auto document = json.template get<Document>();
    if constexpr (std::is_same_v<Document, Summary>) {
      document.begun_in = json.value("state_asked_in", document.begun_in);
      add_what_earlier_releases_left_out(document);
    }
    return document;
  } catch (const nlohmann::json::exception& error) {
    throw InputError(file + " is damaged: " + error.what());
  }
}

#define SIMCLOCK_DOCUMENT(Document)                        \
  template std::string to_json_text(const Document&, int); \
  template Document from_json_text(const std::string&, const std::string&)

SIMCLOCK_DOCUMENT(Summary);
SIMCLOCK_DOCUMENT(std::vector<HostEntry>);
SIMCLOCK_DOCUMENT(ProgressLine);
SIMCLOCK_DOCUMENT(Usage);
SIMCLOCK_DOCUMENT(ProblemsByAddress);

}  // namespace simclock::cluster
