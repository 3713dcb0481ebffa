#include "records/analysis/assertions.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>

#include "events/assertion_note.h"
#include "records/analysis/saved_run.h"
#include "records/analysis/text.h"

namespace simclock::records {
namespace {

using Json = nlohmann::json;

struct Line {
  Instant at;
  GuestId guest = 0;
  std::string text;
};

class LineCollector final : public RecordVisitor {
 public:
  explicit LineCollector(const std::vector<GuestId>& guests) : guests_(guests.begin(), guests.end()) {}

  std::vector<Line> lines;

 private:
  void note(GuestId guest, Instant at, std::string_view text) override {
    if (text.starts_with(events::kAssertionNote) && text != events::kAssertionNote && guests_.contains(guest)) {
      lines.push_back({at, guest, valid_utf8(text.substr(events::kAssertionNote.size()))});
    }
  }

  std::set<GuestId> guests_;
};

std::string kind_of(const Json& record) {
  const std::string type = record.at("assert_type");
  const bool must_hit = record.at("must_hit");
  if (type == "always") {
    return must_hit ? "Always" : "AlwaysOrUnreachable";
  }
  if (type == "reachability") {
    return must_hit ? "Reachable" : "Unreachable";
  }
  if (type != "sometimes") {
    throw std::invalid_argument("its assert_type is unknown");
  }
  return "Sometimes";
}

Assertion assertion_in(const Json& record, const std::string& occasion) {
  constexpr size_t kMostDetail = 300;
  Assertion assertion{.kind = kind_of(record), .reached = record.at("hit")};
  assertion.held = assertion.reached && record.at("condition");
  if (const Json place = record.value("location", Json()); place.contains("file") && place["file"].is_string()) {
    assertion.place = fmt::format("{}:{}", place["file"].get<std::string>(), place.value("begin_line", Json(0)).dump());
  }
  if (assertion.reached && (assertion.kind.starts_with("Always") ? !assertion.held : assertion.kind == "Unreachable")) {
    const Json details = record.value("details", Json());
    assertion.violation =
        occasion + (details.empty() ? "" : ", with " + valid_utf8(details.dump().substr(0, kMostDetail)));
  }
  return assertion;
}

std::string describe(const std::string& message, const Assertion& assertion, const std::string& what) {
  return fmt::format("{} '{}'{} was {}", assertion.kind, message,
                     assertion.place.empty() ? "" : " (" + assertion.place + ")", what);
}

}  // namespace

void Assertion::add(const Assertion& other) {
  if (kind.empty() || (violation.empty() && !other.violation.empty())) {
    kind = other.kind;
    place = other.place;
    violation = other.violation;
  }
  reached |= other.reached;
  held |= other.held;
}

std::vector<std::string> violations(const Assertions& assertions) {
  std::vector<std::string> found;
  for (const auto& [message, each] : assertions) {
    if (!each.violation.empty()) {
      found.push_back(describe(message, each, (each.kind == "Unreachable" ? "reached " : "false ") + each.violation));
    }
  }
  return found;
}

std::vector<std::string> shortfalls(const Assertions& assertions) {
  if (assertions.empty()) {
    return {"no program reported any assertion"};
  }
  std::vector<std::string> found;
  for (const auto& [message, each] : assertions) {
    if (!each.reached && !each.kind.ends_with("Unreachable")) {
      found.push_back(describe(message, each, "never reached"));
    } else if (each.kind == "Sometimes" && !each.held) {
      found.push_back(describe(message, each, "never true"));
    }
  }
  return found;
}

Assertions read_assertions(const SavedRun& run, const std::vector<GuestId>& guests) {
  LineCollector collector(guests);
  TapeDeck deck = run.open_tapes({.outputs = true});
  for (int64_t interval = next_interval(deck); interval < run.manifest.end_interval(); interval = next_interval(deck)) {
    for (TapeReader* tape : deck.tapes()) {
      tape->read(0, interval + 1, collector);
    }
  }
  std::ranges::stable_sort(collector.lines, {}, [](const Line& line) { return std::pair(line.at, line.guest); });
  Assertions assertions;
  for (const auto& [at, guest, text] : collector.lines) {
    const std::string occasion = fmt::format("on {} at {} s", run.name_of(guest), seconds_text(at));
    try {
      if (const Json line = Json::parse(text); line.contains("antithesis_assert")) {
        const Json& record = line["antithesis_assert"];
        assertions[record.at("message")].add(assertion_in(record, occasion));
      }
    } catch (const std::exception& error) {
      throw std::runtime_error(fmt::format("what the SDK wrote {} cannot be read: {:.200}", occasion, error.what()));
    }
  }
  return assertions;
}

}  // namespace simclock::records
