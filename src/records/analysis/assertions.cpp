#include "records/analysis/assertions.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <array>
#include <cmath>
#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "events/process_notes.h"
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

// Python writes NaN and Infinity, which are not JSON, and lone surrogates and numbers of any size, which the parser
// refuses. They become strings that show them.
std::string as_strict_json(const std::string& text) {
  static const RE2 kToken(R"(("(?:[^"\\]|\\.)*")|(NaN|-?Infinity|-?[0-9][0-9.eE+-]*))", RE2::Latin1);
  static const RE2 kEscape(R"((\\u[dD][89abAB]..\\u[dD][c-fC-F]..)|(\\)(u[dD][89a-fA-F]..)|(\\.))", RE2::Latin1);
  std::string strict;
  size_t done = 0;
  for (std::array<re2::StringPiece, 2> match;
       kToken.Match(text, done, text.size(), RE2::UNANCHORED, match.data(), match.size());
       done = match[0].end() - text.data()) {
    strict.append(text.data() + done, match[0].begin());
    std::string token(match[0]);
    if (!match[1].empty()) {
      RE2::GlobalReplace(&token, kEscape, R"(\1\2\2\3\4)");
    } else if (!std::isfinite(std::strtod(token.c_str(), nullptr))) {
      token = fmt::format("\"{}\"", token);
    }
    strict += token;
  }
  return strict.append(text, done);
}

// Joins each writer's pieces.
class LineCollector final : public RecordVisitor {
 public:
  explicit LineCollector(const std::vector<GuestId>& guests) : guests_(guests.begin(), guests.end()) {}

  // In order of time, and with those that have no newline.
  std::vector<Line> lines() && {
    for (auto& [writer, line] : open_) {
      lines_.push_back(std::move(line));
    }
    std::ranges::stable_sort(lines_, {}, [](const Line& line) { return std::pair(line.at, line.guest); });
    return std::move(lines_);
  }

 private:
  void note(GuestId guest, Instant at, std::string_view text) override {
    if (const auto piece = guests_.contains(guest) ? events::AssertionNote::parse(text) : std::nullopt) {
      Line& line = open_[{guest, piece->pid}];
      line = {at, guest, std::move(line.text.append(piece->bytes))};
      if (line.text.ends_with('\n') || piece->process == events::kUnknownProcess ||
          (line.text.ends_with('}') && Json::accept(as_strict_json(line.text)))) {
        lines_.push_back(std::move(line));
        open_.erase({guest, piece->pid});
      }
    }
  }

  std::set<GuestId> guests_;
  std::map<std::pair<GuestId, uint32_t>, Line> open_;
  std::vector<Line> lines_;
};

class MuteSdkFinder final : public RecordVisitor {
 public:
  // A guest, one of the scenario's processes, its life and a pid. Each boot gives out the same pids.
  using Program = std::tuple<GuestId, uint32_t, uint32_t, uint32_t>;

  std::map<Program, Instant> seekers;

 private:
  void note(GuestId guest, Instant at, std::string_view text) override {
    if (const auto piece = events::AssertionNote::parse(text)) {
      const Program program{guest, piece->process, lives_[{guest, piece->process}], piece->pid};
      if (!piece->bytes.empty()) {
        heard_.insert(program);
        seekers.erase(program);
      } else if (!heard_.contains(program)) {
        seekers.try_emplace(program, at);
      }
    } else if (const auto stage = events::StageNote::parse(text);
               stage && stage->stage == events::StageNote::Stage::kBegun) {
      ++lives_[{guest, stage->process}];
    }
  }

  std::map<std::pair<GuestId, uint32_t>, uint32_t> lives_;
  std::set<Program> heard_;
};

// Some SDKs put nothing between their reports.
std::vector<Json> reports_in(const std::string& text) {
  std::vector<Json> reports;
  for (std::istringstream stream(as_strict_json(valid_utf8(text))); !(stream >> std::ws).eof();) {
    stream >> reports.emplace_back();
    if (!reports.back().is_object()) {
      throw std::invalid_argument("it is not a JSON object");
    }
  }
  return reports;
}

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
  Assertion assertion{.kind = kind_of(record), .reached = record.at("hit"), .message = record.at("message")};
  if (const Json id = record.value("id", Json()); id.is_string() && id != assertion.message) {
    assertion.id = id;
  }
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

std::string describe(const Assertion& assertion, const std::string& what) {
  return fmt::format("{} '{}'{} was {}", assertion.kind, assertion.message,
                     assertion.place.empty() ? "" : " (" + assertion.place + ")", what);
}

void add(Assertions& all, const Assertion& one) {
  Assertion* known = &all.try_emplace(one.message, one).first->second;
  for (int number = 2; std::tie(known->message, known->kind, known->id) != std::tie(one.message, one.kind, one.id);
       ++number) {
    known = &all.try_emplace(fmt::format("{} ({})", one.message, number), one).first->second;
  }
  if (known->violation.empty() && !one.violation.empty()) {
    known->place = one.place;
    known->violation = one.violation;
  }
  known->reached |= one.reached;
  known->held |= one.held;
}

}  // namespace

void add(Assertions& all, const Assertions& more) {
  for (auto [key, one] : more) {
    one.message = one.message.empty() ? key : one.message;  // Releases up to 0.9.0 wrote only the key.
    add(all, one);
  }
}

std::vector<std::string> violations(const Assertions& assertions) {
  std::vector<std::string> found;
  for (const auto& [key, each] : assertions) {
    if (!each.violation.empty()) {
      found.push_back(describe(each, (each.kind == "Unreachable" ? "reached " : "false ") + each.violation));
    }
  }
  return found;
}

std::vector<std::string> shortfalls(const Assertions& assertions) {
  std::vector<std::string> found;
  for (const auto& [key, each] : assertions) {
    if (!each.reached && !each.kind.ends_with("Unreachable")) {
      found.push_back(describe(each, "never reached"));
    } else if (each.kind == "Sometimes" && !each.held) {
      found.push_back(describe(each, "never true"));
    }
  }
  return found;
}

std::optional<std::string> find_mute_sdk(const SavedRun& run, const std::vector<GuestId>& guests) {
  MuteSdkFinder finder;
  read_outputs(run, finder);
  for (const auto& [writer, at] : finder.seekers) {
    if (const GuestId guest = std::get<0>(writer); std::ranges::count(guests, guest) > 0) {
      return fmt::format(
          "a program on {} looked for libvoidstar.so at {} s, as an SDK does, and then opened no file for its reports. "
          "Have it keep ANTITHESIS_SDK_LOCAL_OUTPUT as simclock sets it",
          run.name_of(guest), seconds_text(at));
    }
  }
  return std::nullopt;
}

Assertions read_assertions(const SavedRun& run, const std::vector<GuestId>& guests) {
  LineCollector collector(guests);
  read_outputs(run, collector);
  Assertions assertions;
  for (const auto& [at, guest, text] : std::move(collector).lines()) {
    const std::string occasion = fmt::format("on {} at {} s", run.name_of(guest), seconds_text(at));
    try {
      for (const Json& report : reports_in(text)) {
        if (report.contains("simclock_unheard")) {
          throw std::invalid_argument(
              "another file was moved or linked to the name sdk.jsonl, or that got a hard link; append to it instead");
        }
        if (report.contains("antithesis_assert")) {
          add(assertions, assertion_in(report["antithesis_assert"], occasion));
        }
      }
    } catch (const std::exception& error) {
      throw std::runtime_error(fmt::format("what the SDK wrote {} cannot be read: {:.200}", occasion, error.what()));
    }
  }
  return assertions;
}

}  // namespace simclock::records
