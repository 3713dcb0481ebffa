#include "records/analysis/history.h"

#include <fmt/format.h>

#include <charconv>
#include <deque>
#include <map>

#include "base/utf8.h"
#include "events/output_watcher.h"
#include "records/analysis/earlier/outcomes.h"
#include "records/store/run_description.h"

namespace simclock::records {
namespace {

using scenario::GuestEvent;
using scenario::Scenario;

// Hears the news as the workers did.
class HistoryReader final : public RecordVisitor {
 public:
  explicit HistoryReader(const Scenario& scenario)
      : scenario_(scenario),
        news_(std::make_shared<std::vector<events::Sighting>>(scenario.signs.size() + scenario.picks.size())),
        history_{{scenario, [news = news_](events::Topic topic) { return (*news)[topic]; }}},
        watcher_(scenario, history_.decisions,
                 [this](events::Topic topic, events::Sighting seen) {
                   (*news_)[topic] = std::max((*news_)[topic], seen);
                   has_new_signs_ |= topic < scenario_.signs.size();
                 }),
        so_far_(scenario.guests.size()) {}

  // What has fallen by an interval follows from those before it.
  History read(const SavedRun& run, bool needs_tapes) {
    history_.decisions.refresh();
    if (needs_tapes) {
      TapeDeck deck = run.open_tapes({.outputs = true});
      for (int64_t interval = next_interval(deck); interval < run.manifest.end_interval();
           interval = next_interval(deck)) {
        for (TapeReader* tape : deck.tapes()) {
          tape->read(0, interval + 1, *this);
        }
        if (std::exchange(has_new_signs_, false)) {
          history_.decisions.refresh();
        }
      }
    }
    for (scenario::PickId pick = 0; pick < scenario_.picks.size(); ++pick) {
      std::ignore = history_.decisions.guest_of(pick);
    }
    for (PastOutcome& past : history_.outcomes) {
      past.event.at = history_.decisions.instant_of(past.event.at, past.event.cued);
    }
    std::erase_if(history_.flips, [&](const PastFlip& flip) { return flip.at >= run.manifest.limit(); });
    std::ranges::stable_sort(history_.outcomes, {}, &PastOutcome::guest);
    std::ranges::stable_sort(history_.restarts, {}, &PastEvent::guests);
    std::ranges::stable_sort(history_.flips, {}, [](const PastFlip& flip) { return std::pair(flip.at, flip.guest); });
    return std::move(history_);
  }

  [[nodiscard]] const earlier::Misses& misses() const { return misses_; }

 private:
  void output(GuestId guest, int64_t /*interval*/, const Output& output) override {
    if (output.stream != guest::OutputStream::kStrace && watcher_.watches(guest)) {
      watcher_.read(guest, output.at, output.stream == guest::OutputStream::kStderr, output.text, so_far_[guest]);
    }
  }

  void note(GuestId guest, Instant at, std::string_view text) override {
    watcher_.read_note(guest, at, text, so_far_[guest]);
    if (text.starts_with(events::kRestartNote)) {
      history_.restarts.push_back(
          {at,
           "restart",
           {guest},
           fmt::format("Restarted on {}: {}", scenario_.guests[guest].name, text.substr(events::kRestartNote.size()))});
    } else if (const auto noted = events::OutcomeNote::parse(text)) {
      const GuestEvent* event = noted->place.in(scenario_.guests[guest]);
      if (event == nullptr) {
        throw DamagedRecords(scenario_.guests[guest].name + " has noted an event that is not in the scenario");
      }
      history_.noted.emplace(guest, noted->place.cue, noted->place.rank);
      if (noted->outcome == events::Outcome::kBegun) {
        corruptions_[guest].push_back(event);
      } else {
        history_.outcomes.push_back({guest, *event, noted->outcome});
      }
    } else if (text == events::kPutOffNote) {
      const auto exec =
          std::ranges::find(history_.outcomes.rbegin(), history_.outcomes.rend(), guest, &PastOutcome::guest);
      if (exec != history_.outcomes.rend()) {
        exec->event.at = at;
        exec->event.cued = {};
      }
    } else if (text.starts_with(events::kDiskFaultNote) || text.starts_with(events::kLessRoomNote)) {
      const auto set =
          std::ranges::find(history_.outcomes.rbegin(), history_.outcomes.rend(), guest, &PastOutcome::guest);
      history_.disk_faults[guest].push_back(
          {set != history_.outcomes.rend() ? set->event.occurrence : scenario::kNoOccurrence,
           valid_utf8(text.substr(text.find(": ") + 2)), text.starts_with(events::kLessRoomNote)});
    } else if (text.starts_with(events::kDiskFaultMetNote)) {
      noted_among(history_.disk_faults[guest], guest, text.substr(events::kDiskFaultMetNote.size())).was_met = true;
    } else if (text == events::kDamageNote) {
      const std::deque<const GuestEvent*>& begun = corruptions_[guest];
      history_.damage[guest].push_back({begun.empty() ? scenario::kNoOccurrence : begun.front()->occurrence});
    } else if (text.starts_with(events::kDamageReadNote)) {
      noted_among(history_.damage[guest], guest, text.substr(events::kDamageReadNote.size())).was_read = true;
    } else if (text == events::kStillPausedNote) {
      history_.outcomes.push_back({guest, {.at = at, .kind = GuestEvent::Kind::kPause}});
    } else if (text.starts_with(events::kHitNote)) {
      end_corruption(guest, events::Outcome::kApplied);
    } else if (text.starts_with(events::kMissNote)) {
      end_corruption(guest, events::Outcome::kNoData);
      misses_.emplace(guest, text.substr(events::kMissNote.size()), at);
    } else if (text.starts_with(events::kFlipNote)) {
      text.remove_prefix(events::kFlipNote.size());
      uint64_t bit = 0;
      std::from_chars(text.data(), text.data() + text.size(), bit);
      history_.flips.push_back({at, guest, valid_utf8(text.substr(text.find(' ') + 1)), bit});
    }
  }

  template <class Fault>
  Fault& noted_among(std::vector<Fault>& faults, GuestId guest, std::string_view digits) const {
    size_t number = 0;
    std::from_chars(digits.data(), digits.data() + digits.size(), number);
    if (number >= faults.size()) {
      throw DamagedRecords(scenario_.guests[guest].name + " has met a disk's fault that it has not had");
    }
    return faults[number];
  }

  void end_corruption(GuestId guest, events::Outcome outcome) {
    if (std::deque<const GuestEvent*>& begun = corruptions_[guest]; !begun.empty()) {
      history_.outcomes.push_back({guest, *begun.front(), outcome});
      begun.pop_front();
    }
  }

  const Scenario& scenario_;
  std::shared_ptr<std::vector<events::Sighting>> news_;
  History history_;
  events::OutputWatcher watcher_;
  std::vector<events::WatchedOutput> so_far_;
  std::map<GuestId, std::deque<const GuestEvent*>> corruptions_;  // That have begun.
  earlier::Misses misses_;
  bool has_new_signs_ = false;
};

bool leaves_decisions(const Scenario& scenario) { return !scenario.picks.empty() || !scenario.cues.empty(); }

}  // namespace

events::Decisions decisions_of(const SavedRun& run) {
  return HistoryReader(run.scenario).read(run, leaves_decisions(run.scenario) || !run.scenario.signs.empty()).decisions;
}

History history_of(const SavedRun& run) {
  const Scenario& scenario = run.scenario;
  const bool has_notes =
      may_restart(scenario) ||
      std::ranges::any_of(scenario.guests, [](const scenario::Guest& guest) { return !guest.events.empty(); });
  HistoryReader reader(scenario);
  History history = reader.read(run, has_notes || leaves_decisions(scenario));
  history.occurrences = scenario.occurrences;
  if (history.occurrences.empty()) {
    if (history.outcomes.empty()) {
      earlier::presume_outcomes(run, reader.misses(), history);
    }
    earlier::presume_occurrences(scenario, history);
  }
  return history;
}

}  // namespace simclock::records
