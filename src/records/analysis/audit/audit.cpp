#include "records/analysis/audit/audit.h"

#include <fmt/format.h>
#include <tbb/enumerable_thread_specific.h>
#include <tbb/parallel_for_each.h>

#include <algorithm>
#include <atomic>
#include <optional>

#include "base/parallel.h"
#include "records/analysis/audit/cue_audit.h"
#include "records/analysis/audit/folder_audit.h"
#include "records/analysis/audit/repeat_audit.h"
#include "records/analysis/past_events.h"
#include "records/analysis/text.h"

namespace simclock::records {
namespace {

using scenario::TraceLevel;

class Auditor {
 public:
  explicit Auditor(SavedRun& run)
      : run_(run),
        guests_(run.guest_count()),
        streams_([&] { return StreamAudit(run_, decisions_, guests_, findings_); }) {}

  Audit run() {
    side_by_side({[&] { noting_damage([&] { read_network(); }); },
                  [&] {
                    noting_damage([&] {
                      decisions_ = decisions_of(run_);
                      read_tapes();
                    });
                  }});
    Tally tally(guests_.size());
    uint64_t packets_read = 0;
    for (const StreamAudit& stream : streams_) {
      tally.merge(stream.tally);
      packets_read += stream.packets_read;
    }
    if (run_.scenario.trace != TraceLevel::kFull) {
      findings_.skip(Check::kClocks, "grants are recorded only with `trace: full`");
    }
    if (damaged_) {
      for (size_t check = 1; check < kCheckCount; ++check) {
        findings_.skip(static_cast<Check>(check), "the records are damaged");
      }
    } else {
      check_the_whole(tally.totals(run_.manifest.has_ended()));
    }
    return {findings_.list(), tally.totals(run_.manifest.has_ended()), packets_read};
  }

 private:
  template <class Action>
  void noting_damage(Action action, Check check = Check::kWhole) {
    try {
      action();
    } catch (const DamagedRecords& damage) {
      findings_.fail(check, damage.what());
      damaged_ = true;
    }
  }

  void read_network() {
    run_.load_network();
    if (run_.scenario.trace != TraceLevel::kOff) {
      paths_ = best_case_paths(run_.scenario.network);
    }
  }

  void read_tapes() {
    const TraceLevel level = run_.scenario.trace;
    const TapeDeck deck =
        run_.open_tapes({.packets = true, .packet_bytes = level == TraceLevel::kFull, .outputs = true, .grants = true});
    for (GuestId guest = 0; guest < guests_.size(); ++guest) {
      if (const Instant covered = deck.covered_until()[guest]; covered < run_.manifest.saved_until) {
        findings_.fail(Check::kWhole,
                       fmt::format("the records of {} stop at {} s", run_.name_of(guest), seconds_text(covered)));
      }
    }
    for (GuestId guest = 0; guest < guests_.size(); ++guest) {
      for (const scenario::GuestEvent& event : run_.scenario.guests[guest].events) {
        if (event.pick != scenario::kNoPick && decisions_.instant_of_pick(event.pick) >= run_.manifest.saved_until) {
          guests_[guest].unsettled_from =
              std::min(guests_[guest].unsettled_from, decisions_.instant_of(event.at, event.cued));
        }
        // Its cue may have fallen after the records' end, and before the last of their packets arrived.
        if (event.cued && event.is_outage() && !run_.manifest.has_ended()) {
          guests_[guest].unsettled_from = std::min(guests_[guest].unsettled_from, run_.manifest.saved_until);
        }
      }
    }
    for (const auto& [epoch, tapes] : deck.epochs()) {
      tbb::parallel_for_each(
          tapes, [&](TapeReader* tape) { noting_damage([&] { tape->read(0, kNoInterval, streams_.local()); }); });
    }
  }

  void check_the_whole(const Totals& totals) {
    std::vector<QuickestPackets*> quickest;
    for (GuestId guest = 0; guest < guests_.size(); ++guest) {
      quickest.push_back(&guests_[guest].quickest);
      if (std::ranges::any_of(guests_[guest].open, [](const Block& block) { return block.count > 0; })) {
        findings_.fail(Check::kWhole, fmt::format("some records of {} are in no block", run_.name_of(guest)));
      }
    }
    if (run_.scenario.trace == TraceLevel::kOff) {
      check_fate_count();
      findings_.skip(Check::kNotEarly, "packets' times are not recorded with `trace: off`");
    } else {
      check_fates();
      check_least_latency(run_, paths_.value(), quickest, findings_);
    }
    noting_damage([&] { check_repeats(run_, findings_); });
    noting_damage([&] { check_cues(run_, findings_); });
    check_end();
    noting_damage([&] { check_summary(run_, totals, findings_); }, Check::kSummary);
    noting_damage([&] { check_guest_folders(run_, guests_, findings_); });
  }

  // Each packet has been compared with the end already.
  void check_end() {
    for (GuestId guest = 0; guest < guests_.size(); ++guest) {
      if (const Instant last = std::ranges::max(guests_[guest].last_output); last > run_.manifest.run_end) {
        findings_.fail(Check::kOrder,
                       fmt::format("the run ends at {} s, but {} wrote output at {} s",
                                   seconds_text(run_.manifest.run_end), run_.name_of(guest), seconds_text(last)));
      }
    }
  }

  [[nodiscard]] SendBalance balance_of(GuestId guest) const {
    SendBalance sum;
    for (const StreamAudit& stream : streams_) {
      const SendBalance& part = stream.balances[guest];
      sum = {sum.sent + part.sent, sum.accounted_for + part.accounted_for, sum.hash + part.hash};
    }
    return sum;
  }

  void check_fates() {
    for (GuestId guest = 0; guest < guests_.size(); ++guest) {
      const SendBalance balance = balance_of(guest);
      if (balance.sent != balance.accounted_for) {
        findings_.fail(Check::kFates, fmt::format("{} sent {} packets, but {} have a fate", run_.name_of(guest),
                                                  balance.sent, balance.accounted_for));
      } else if (balance.hash != 0) {
        findings_.fail(Check::kFates,
                       fmt::format("the packets recorded as from {} are not those that it sent", run_.name_of(guest)));
      }
    }
  }

  // With no trace, only the sums can be compared, and only once the network has drained.
  void check_fate_count() {
    uint64_t sent = 0;
    uint64_t fates = 0;
    for (const StreamAudit& stream : streams_) {
      sent += stream.tally.sent();
      fates += stream.tally.fates();
    }
    if (run_.manifest.saved_until != kNever) {
      findings_.skip(Check::kFates, "with `trace: off` this needs a run that reached its end");
    } else if (sent != fates) {
      findings_.fail(Check::kFates, fmt::format("{} packets were sent, but {} have a fate", sent, fates));
    }
  }

  SavedRun& run_;
  events::Decisions decisions_;
  std::optional<ShortestPaths> paths_;
  Findings findings_;
  std::vector<GuestAudit> guests_;
  tbb::enumerable_thread_specific<StreamAudit> streams_;
  std::atomic<bool> damaged_ = false;
};

}  // namespace

bool Audit::passed() const {
  return std::ranges::all_of(findings, [](const Finding& finding) { return finding.problems == 0; });
}

std::string Audit::text() const {
  std::string text;
  for (const Finding& finding : findings) {
    if (finding.problems == 0) {
      text += finding.not_checked.empty() ? fmt::format("ok       {}\n", finding.claim)
                                          : fmt::format("skipped  {} ({})\n", finding.claim, finding.not_checked);
      continue;
    }
    text += fmt::format("FAILED   {}\n", finding.claim);
    for (const std::string& example : finding.examples) {
      text += fmt::format("           {}\n", example);
    }
    if (finding.problems > finding.examples.size()) {
      text += fmt::format("           and {} more\n", finding.problems - finding.examples.size());
    }
  }
  return text + (passed() ? fmt::format("The audit passed: {} packets, digest {}\n", totals.sent, totals.digest)
                          : "The audit failed.\n");
}

Audit audit(SavedRun& run) { return Auditor(run).run(); }

}  // namespace simclock::records
