#include "verdict/judge.h"

#include <fmt/format.h>

#include <cmath>

#include "base/utf8.h"
#include "verdict/stray_files.h"

namespace simclock::verdict {
namespace {

using Reduction = scenario::Metric::Reduction;

Finding inconclusive(std::string why) { return {Outcome::kInconclusive, std::move(why)}; }

// A figure beside a check's bounds.
class Comparison {
 public:
  Comparison(const scenario::Check& check, std::string subject, long double value, bool is_final = false)
      : check_(&check), subject_(std::move(subject)), value_(value), is_final_(is_final) {}

  // It is one process's own, and that process has been heard.
  [[nodiscard]] bool is_final() const { return is_final_; }

  [[nodiscard]] bool is_too_low() const { return !check_->at_least.empty() && value_ < bound(check_->at_least); }
  [[nodiscard]] bool is_too_high() const { return !check_->at_most.empty() && value_ > bound(check_->at_most); }
  [[nodiscard]] bool holds() const { return !std::isnan(value_) && !is_too_low() && !is_too_high(); }

  [[nodiscard]] Finding finding() const {
    if (std::isnan(value_)) {
      return {Outcome::kFailed, "the metric " + subject_ + " has no figure", kNoFigure};
    }
    const std::string fact = is_large() ? fmt::format("{} is {:.0f}", subject_, value_)
                                        : fmt::format("{} is {}", subject_, static_cast<double>(value_));
    if (holds()) {
      return {Outcome::kPassed, fact};
    }
    const std::string way = is_too_low() ? "at least " + check_->at_least : "at most " + check_->at_most;
    return {Outcome::kFailed, fmt::format("{}, and must be {}", fact, way), way};
  }

 private:
  [[nodiscard]] bool is_large() const { return std::abs(value_) >= 0x1p53L && std::abs(value_) < 0x1p64L; }
  [[nodiscard]] long double bound(const std::string& text) const {
    return is_large() ? std::strtold(text.c_str(), nullptr) : std::strtod(text.c_str(), nullptr);
  }

  const scenario::Check* check_;
  std::string subject_;
  long double value_;
  bool is_final_;
};

bool keeps_one_number(Reduction reduction) { return reduction == Reduction::kFirst || reduction == Reduction::kLast; }

// A command that events run again and again on a guest is one series, with one first and one last figure.
bool is_repeated_command(records::Basis::Writer writer, const scenario::Scenario& scenario, Reduction reduction,
                         const records::Basis& basis) {
  const std::vector<scenario::Process>& specs = scenario.guests[writer.first].processes;
  const auto is_exec = [&](uint32_t process) {
    return process < specs.size() && specs[process].role == scenario::Process::Role::kExec;
  };
  const size_t own = basis.own_figures.at(writer).place;
  const auto supersedes = [&](const auto& other) {
    const uint32_t process = other.first.second;
    return (reduction == Reduction::kLast ? other.second.place > own : other.second.place < own) && is_exec(process) &&
           specs[process].arguments == specs[writer.second].arguments;
  };
  return is_exec(writer.second) && std::any_of(basis.own_figures.lower_bound({writer.first, 0}),
                                               basis.own_figures.lower_bound({writer.first + 1, 0}), supersedes);
}

// Whether no further line could have made the check pass. A sum of numbers of one sign is taken to go on so.
bool is_past_mending(const Comparison& broken, Reduction reduction, const records::Basis& basis) {
  switch (reduction) {
    case Reduction::kFirst:
      return broken.is_too_low() || broken.is_too_high();
    case Reduction::kLast:
      return broken.is_final() && (broken.is_too_low() || broken.is_too_high());
    case Reduction::kCount:
    case Reduction::kMax:
      return broken.is_too_high();
    case Reduction::kMin:
      return broken.is_too_low();
    case Reduction::kSum:
      return broken.is_too_high() && basis.least->value >= 0;
    default:
      return false;
  }
}

std::set<GuestId> guests_with_reports(const scenario::Check& check, const scenario::Cast& cast) {
  std::set<GuestId> guests(check.from.begin(), check.from.end());
  for (const scenario::ProcessId reporter : cast.reporters) {
    guests.insert(reporter.guest);
  }
  return guests;
}

}  // namespace

Judge::Judge(const scenario::Scenario& scenario, const std::filesystem::path& results, std::set<GuestId> finished,
             std::set<GuestId> undone)
    : scenario_(scenario),
      run_(results),
      finished_(std::move(finished)),
      undone_(std::move(undone)),
      hearing_(run_, scenario) {}

Finding Judge::make(const scenario::Check& check) {
  const scenario::Cast cast = scenario::cast_of(check, scenario_.metrics, scenario_.guests);
  auto unheard = hearing_.find_unheard(cast);
  if (!unheard && check.kind == scenario::Check::Kind::kCommand) {
    unheard = find_undone(cast);
  }
  switch (check.kind) {
    case scenario::Check::Kind::kMetric:
      return check_metric(check, unheard);
    case scenario::Check::Kind::kAssertions:
      return check_assertions(check, unheard ? unheard : records::find_mute_sdk(run_, check.guests));
    case scenario::Check::Kind::kCommand:
      break;
  }
  // Its failure would not tell a bug from a report that is missing.
  auto gap = unheard ? unheard : find_left_out_file(check);
  if (!gap) {
    gap = find_stray_file(run_, scenario_, guests_with_reports(check, cast));
  }
  return gap ? inconclusive(*gap) : pending({check.command, check.folder, check.timeout.count()});
}

std::optional<std::string> Judge::find_undone(const scenario::Cast& cast) const {
  for (const scenario::ProcessId reporter : cast.reporters) {
    if (undone_.contains(reporter.guest)) {
      return fmt::format(
          "{}: {}. Have its clients sync their files, and end the faults of its disk before the run ends",
          run_.name_of(reporter.guest), events::kUndoneAtTheEnd);
    }
  }
  return hearing_.find_undone(cast);
}

std::optional<std::string> Judge::find_left_out_file(const scenario::Check& check) {
  if (!left_out_) {
    left_out_ = find_left_out(records::FileChoice(run_.folder, run_.manifest, records::keeps_of(scenario_)));
  }
  for (const auto& [guest, left] : *left_out_) {
    if (check.from.empty() || std::ranges::count(check.from, guest) > 0) {
      return fmt::format(
          "its command would not find {0}'s file {1}{2}, which stayed on the hosts. Say with {0}'s `keep` which files "
          "the "
          "command needs, or with the check's `from` whose",
          run_.name_of(guest), valid_utf8(left.largest.front().first),
          left.files > 1 ? fmt::format(" and {} more", left.files - 1) : "");
    }
  }
  return std::nullopt;
}

Finding Judge::check_metric(const scenario::Check& check, const std::optional<std::string>& unheard) {
  if (!measured_) {
    measured_ = records::measure(scenario_.metrics, run_.folder, finished_);
  }
  const std::string& name = check.metric;
  const scenario::Metric& metric = *std::ranges::find(scenario_.metrics, name, &scenario::Metric::name);
  const records::Basis& basis = measured_->bases.at(name);
  std::vector<Comparison> figures{
      {check, name, measured_->wholes.contains(name) ? measured_->wholes.at(name) : measured_->figures.at(name)}};
  for (const auto& [writer, own] : basis.own_figures) {
    if (!is_repeated_command(writer, scenario_, metric.reduction, basis)) {
      figures.emplace_back(check, name + " of " + run_.name_of(writer.first), own.value,
                           hearing_.is_heard({writer.first, writer.second}));
    }
  }
  const bool counts = metric.reduction == Reduction::kCount;
  if (basis.with_later_numbers && !counts) {
    figures.emplace_back(check, name + ", with the later matches in its lines,", *basis.with_later_numbers);
  }
  const std::optional<std::string> gap = unheard || basis.omission.empty() ? unheard : basis.omission;
  for (const Comparison& figure : figures) {
    if (!figure.holds() && (!gap || is_past_mending(figure, metric.reduction, basis))) {
      return figure.finding();
    }
  }
  if (!metric.from_all && metric.from.empty()) {
    return {Outcome::kFailed, "the metric " + name + " has no guest to read", kNoFigure};
  }
  if (gap) {
    return inconclusive(*gap);
  }
  // A line such as "panic: panic" tells of one event, so this is no failure.
  if (counts && basis.with_later_numbers && !Comparison(check, name, *basis.with_later_numbers).holds()) {
    return inconclusive(fmt::format(
        "{}, but would be {} with the later matches in its lines. If a line is to count once, begin the metric's "
        "`match` with ^.*",
        figures.front().finding().detail, *basis.with_later_numbers));
  }
  for (const auto& number : {basis.least, basis.most}) {
    if (keeps_one_number(metric.reduction) && !Comparison(check, name, number->value).holds()) {
      return inconclusive(fmt::format(
          "{} also printed {} for the metric {}, which its `reduce` hides. Give the metric `reduce: max`, `min` or "
          "`sum`, or a `match` that only the final line meets",
          run_.name_of(number->guest),
          std::isnan(number->value) ? "what is no number" : fmt::to_string(static_cast<double>(number->value)), name));
    }
  }
  return figures.front().finding();
}

Finding Judge::check_assertions(const scenario::Check& check, const std::optional<std::string>& unheard) const try {
  Finding finding{.assertions = records::read_assertions(run_, check.guests)};
  std::vector<std::string> faults = records::violations(*finding.assertions);
  if (faults.empty() && unheard) {
    finding.outcome = Outcome::kInconclusive;
    finding.detail = *unheard;
    return finding;
  }
  if (finding.assertions->empty()) {
    faults.push_back(finding.way = "no program reported any assertion");
  }
  if (!scenario_.is_of_study && !unheard) {
    std::ranges::copy(records::shortfalls(*finding.assertions), std::back_inserter(faults));
  }
  finding.outcome = faults.empty() ? Outcome::kPassed : Outcome::kFailed;
  finding.detail = faults.empty() ? "no assertion was broken" : fmt::format("{}", fmt::join(faults, "\n"));
  return finding;
} catch (const std::system_error&) {
  throw;  // That is no fault of the experiment's.
} catch (const std::runtime_error& error) {
  const std::string why = fmt::format("the assertions are unknown: {}", error.what());
  // Whatever ended a process may have cut its report in two.
  return unheard ? inconclusive(why + '\n' + *unheard) : Finding{Outcome::kFailed, why, kUnreadable};
}

}  // namespace simclock::verdict
