#include "events/output_watcher.h"

#include <re2/re2.h>

#include <algorithm>

#include "base/utf8.h"
#include "events/line_ends.h"
#include "events/process_notes.h"

namespace simclock::events {
namespace {

// The rest of a longer line is not looked at.
constexpr size_t kLongestLine = 64 << 10;

}  // namespace

OutputWatcher::OutputWatcher(const scenario::Scenario& scenario, const Decisions& decisions, Post post,
                             std::span<const GuestId> only)
    : scenario_(scenario), decisions_(decisions), post_(std::move(post)) {
  std::vector<bool> is_watched(scenario.guests.size(), only.empty());
  for (const GuestId guest : only) {
    is_watched[guest] = true;
  }
  for (uint32_t id = 0; id < scenario.watches.size(); ++id) {
    for (const GuestId guest : scenario.watches[id].among) {
      if (is_watched[guest]) {
        watches_of_[guest].push_back(&watches_[id]);
      }
    }
  }
  std::vector<std::vector<PickId>> picks = picks_by_watch(scenario);
  for (auto& [id, watch] : watches_) {
    std::unique_ptr<RE2>& pattern = patterns_[scenario.watches[id].pattern];
    if (!pattern) {
      pattern = std::make_unique<RE2>(scenario.watches[id].pattern, RE2::Quiet);
    }
    watch = {pattern.get(), std::move(picks[id])};
  }
  for (scenario::SignId id = 0; id < scenario.signs.size(); ++id) {
    const scenario::Sign& sign = scenario.signs[id];
    if (const auto watch = watches_.find(sign.watch); watch != watches_.end()) {
      watch->second.sign = id;
    } else if (sign.watch == scenario::Sign::kNoWatch && is_watched[sign.guest]) {
      signs_by_note_[{sign.guest, kSignNotes.at(static_cast<size_t>(sign.kind))}] = id;
    }
  }
}

OutputWatcher::~OutputWatcher() = default;

void OutputWatcher::read(GuestId guest, Instant at, bool is_error_stream, ByteView text, WatchedOutput& so_far) const {
  const size_t stream = is_error_stream ? 1 : 0;
  std::string& line = so_far.open_lines[stream][so_far.strands[stream]];
  if (text.empty()) {
    line.clear();
  }
  for (std::string_view rest = as_text(text);;) {
    const size_t end = rest.find('\n');
    line += rest.substr(0, std::min(end, kLongestLine - line.size()));
    if (end == std::string_view::npos) {
      break;
    }
    rest.remove_prefix(end + 1);
    read_line(guest, at, line, so_far);
    line.clear();
  }
  if (line.empty()) {
    so_far.open_lines[stream].erase(so_far.strands[stream]);
  }
}

void OutputWatcher::read_line(GuestId guest, Instant at, const std::string& line, WatchedOutput& so_far) const {
  std::optional<std::string> text;  // As metrics see it: no part of a pattern matches a byte that is not UTF-8.
  for (const Watch* watch : watches_of_.at(guest)) {
    if (const auto topic = topic_of(*watch, at, so_far)) {
      if (!text) {
        text = valid_utf8(line);
      }
      if (RE2::PartialMatch(as_matched(*text, *watch->pattern), *watch->pattern)) {
        post(*topic, watch->sign ? Sighting::for_sign(at) : Sighting::for_pick(guest, at), so_far);
      }
    }
  }
}

std::optional<Topic> OutputWatcher::topic_of(const Watch& watch, Instant at, const WatchedOutput& so_far) const {
  if (watch.sign) {
    return so_far.news.contains(*watch.sign) ? std::nullopt : watch.sign;
  }
  const auto pick = std::ranges::upper_bound(watch.picks, at + scenario::kNewsDelay, {},
                                             [&](PickId each) { return decisions_.instant_of_pick(each); });
  return pick == watch.picks.end() ? std::nullopt : std::optional<Topic>(scenario_.signs.size() + *pick);
}

void OutputWatcher::read_note(GuestId guest, Instant at, std::string_view note, WatchedOutput& so_far) const {
  if (const auto writer = WriterNote::parse(note)) {
    so_far.strands[writer->is_error_stream ? 1 : 0] = writer->strand;
  } else if (const auto sign = signs_by_note_.find({guest, note}); sign != signs_by_note_.end()) {
    post(sign->second, Sighting::for_sign(at), so_far);
  }
}

void OutputWatcher::post(Topic topic, Sighting sighting, WatchedOutput& so_far) const {
  if (Sighting& best = so_far.news[topic]; best < sighting) {
    best = sighting;
    post_(topic, sighting);
  }
}

}  // namespace simclock::events
