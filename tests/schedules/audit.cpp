#include "schedules/audit.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/error.h"
#include "cluster/agent/agent.h"
#include "cluster/protocol/lineage.h"
#include "cluster/protocol/sealed_past.h"
#include "cluster/store/vote_file.h"
#include "records/analysis/audit/audit.h"
#include "schedules/toy_guests.h"

namespace simclock::schedules {

using namespace cluster;

namespace {

constexpr const char* kVote = "vote";

std::string output_of(const Machine& machine, GuestId guest) {
  const Disk::File file = machine.disk.find(fmt::format("{}/guests/toy{}/stdout", kResults, guest));
  return file ? file->bytes : "";
}

Instant shown_until(const Summary& summary) { return at_ns(std::llround(summary.virtual_seconds * 1e9)); }

// Empty unless it is sound. The run's folder need have its own name only by the host's first vote for a ledger.
std::string_view synced_copy(const Machine& host, const StoredFile& file) {
  const Disk::File folder = host.disk.find(Audit::run_folder());
  const Disk::File found = folder ? host.disk.find_synced(file.name, folder) : nullptr;
  const std::string_view bytes = found ? std::string_view(found->synced_bytes).substr(0, file.length) : "";
  return bytes.size() == file.length && hash64(as_view(bytes)) == file.checksum ? bytes : "";
}

}  // namespace

std::string Audit::run_folder() {
  static const std::string folder = cluster::run_folder(kDataFolder, kRun);
  return folder;
}

void Audit::excuse(const Machine& host, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    // A vote counts only with its checkpoint's manifest.
    excused_[&host].insert(name.ends_with("/manifest") ? kVote : name.substr(0, name.find(".partial")));
  }
}

bool Audit::is_excused(const Machine& host, const std::string& name) const {
  return excused_.contains(&host) && excused_.at(&host).contains(name);
}

std::vector<Machine*> Audit::harmed_hosts() const {
  std::vector<Machine*> harmed = hosts_;
  std::erase_if(harmed, [this](const Machine* host) { return !excused_.contains(host); });
  return harmed;
}

bool Audit::holds(const Machine& host, const StoredFile& file) { return synced_copy(host, file).size() == file.length; }

Hosts Audit::holders_of(const StoredFile& file) const {
  Hosts holders;
  for (HostId host = 0; host < hosts_.size(); ++host) {
    if (holds(*hosts_[host], file)) {
      holders.insert(host);
    }
  }
  return holders;
}

size_t Audit::copies_of(const StoredFile& file) const {
  return std::ranges::count_if(hosts_,
                               [&](Machine* host) { return is_excused(*host, file.name) || holds(*host, file); });
}

Vote Audit::vote_of(Machine& host) {
  Vote vote;
  host.disk.shows_only_synced = true;
  world().visit(host, [&] { vote = VoteFile(run_folder()).vote(); });
  host.disk.shows_only_synced = false;
  return vote;
}

void Audit::on_taken(const Order& order) {
  if (const auto* request = std::get_if<Obtain>(&order.body)) {
    requests_[{&world().machine(), order.epoch, request->id}] = *request;
  } else if (const auto* confirm = std::get_if<Confirm>(&order.body)) {
    confirming_.insert({&world().machine(), {order.epoch, confirm->sequence}});
  }
}

void Audit::on_sent(const Notice& notice) {
  Machine& host = world().machine();
  const auto expect_synced = [&](const StoredFile& file) {
    // Once the end is committed, a checkpoint that was under way may be pruned between its sync and this answer.
    const bool is_void =
        proposal_.ledger.committed.checkpoint.at == kNever && file.name.starts_with(kCheckpointsFolder);
    EXPECT_TRUE(notice.epoch < newest_epoch_ || is_void || is_excused(host, file.name) || holds(host, file) ||
                std::ranges::any_of(discarded_, [&](const auto& gone) { return file.name.starts_with(gone.folder()); }))
        << host.name << " vouches for " << file.name << ", which is not on its disk";
  };
  if (const auto* logged = std::get_if<Logged>(&notice.body)) {
    expect_synced(logged->log);
  } else if (const auto* written = std::get_if<Checkpointed>(&notice.body)) {
    std::ranges::for_each(written->pieces, expect_synced);
  } else if (const auto* done = std::get_if<Done>(&notice.body)) {
    std::ranges::for_each(done->outcome.files, expect_synced);
  } else if (const auto* answer = std::get_if<Obtained>(&notice.body); answer && answer->fits && !answer->missing) {
    using enum Obtain::Purpose;
    if (const Obtain& request = requests_[{&host, notice.epoch, answer->id}];
        request.purpose == kLiveLog || request.purpose == kKeep || request.purpose == kNewCheckpoint) {
      std::ranges::for_each(request.files, expect_synced, &Wanted::file);
    }
  } else if (is_excused(host, kVote)) {
    return;
  } else if (std::holds_alternative<Promised>(notice.body)) {
    // A host that loses its whole folder comes back as another voter.
    EXPECT_TRUE(!host.disk.find_synced(run_folder()) || vote_of(host).promised >= notice.epoch)
        << host.name << " has not synced its promise";
  } else if (const auto* accepted = std::get_if<Accepted>(&notice.body);
             accepted != nullptr && !confirming_.contains({&host, {notice.epoch, accepted->sequence}})) {
    EXPECT_GE(vote_of(host).accepted.value_or(History{}).ledger.version, (Version{notice.epoch, accepted->sequence}))
        << host.name << " has not synced the ledger that it accepts";
  }
}

void Audit::on_sent(const Order& order) {
  if (std::holds_alternative<Prepare>(order.body)) {
    coordinators_.insert(&world().scheduler.process());
    newest_epoch_ = std::max(newest_epoch_, order.epoch);
  } else if (const auto* discard = std::get_if<Discard>(&order.body)) {
    EXPECT_FALSE(manifests_.contains(discard->checkpoint)) << "a checkpoint that a ledger names is discarded";
    discarded_.insert(discard->checkpoint);
  } else if (const auto* commit = std::get_if<Commit>(&order.body)) {
    if (commit->manifest) {
      manifests_[commit->manifest->id] = *commit->manifest;
    }
    if (const auto [entry, is_new] = proposed_.emplace(commit->ledger.version, commit->ledger); is_new) {
      const Ledger earlier = entry == proposed_.begin() ? Ledger{} : std::prev(entry)->second;
      on_proposed(entry->second = unsealed(commit->ledger, earlier).value_or(Ledger{}));
    }
  }
}

// Any ledger that is proposed may turn out to be committed.
void Audit::on_proposed(const Ledger& ledger) {
  check_lineage(ledger);
  // A later coordinator may have removed what it names. Old disks can commit it all the same, but the next ledger then
  // proves that, and so is of another history.
  const Ledger& later = proposal_.ledger;
  const bool is_deposed =
      std::ranges::count(later.ancestors, ledger.version.epoch, &Version::epoch) > 0 && !have_parted(ledger, later);
  if (ledger.version.epoch < later.version.epoch && (!may_fork || is_deposed)) {
    deposed_ = ledger;
    return;
  }
  if (const auto deposed = std::exchange(deposed_, {}); deposed && deposed->version.epoch == ledger.version.epoch) {
    proposal_.ledger = *deposed;
  }
  const bool goes_on = proposal_.ledger.version.epoch == ledger.version.epoch;
  const Ledger before = std::exchange(proposal_, {ledger, manifests_[ledger.checkpoint]}).ledger;
  const std::vector<StoredFile> logs = ledger.logs();
  EXPECT_LE(ledger.saved_until, ledger.shown_until);
  if (goes_on && ledger.shown_until > before.shown_until && ledger.members().size() > 1) {
    EXPECT_EQ(ledger.saved_until, ledger.shown_until);
  }
  EXPECT_TRUE(toy_guests().repeat || ledger.shown_until == kStart || ledger.shown_until < ledger.checkpoint.at);
  for (const StoredFile& file : ledger.results()) {
    EXPECT_GE(copies_of(file), goes_on && ledger.saved_until > before.saved_until ? 2 : 1) << file.name;
  }
  // The fates of the last packets that are shown are an interval later.
  const auto reach = [](const Ledger& each) {
    const Instant fates = each.shown_until > kStart ? each.shown_until + records::kInterval : kStart;
    return std::min(std::max(fates, each.checkpoint.at), toy_guests().end());
  };
  const Instant freed_until = ledger.shelf.freed_epoch > 0 ? ledger.end_of_epoch(ledger.shelf.freed_epoch) : kStart;
  expect_recorded(std::max(freed_until, goes_on ? reach(before) : kStart), reach(ledger), logs);
  if (kStart < ledger.checkpoint.at && ledger.checkpoint.at < kNever) {
    check_checkpoint(goes_on && ledger.checkpoint != before.checkpoint);
  }
}

void Audit::expect_recorded(Instant from, Instant until, const std::vector<StoredFile>& logs) const {
  std::string all;
  for (const StoredFile& log : from < until ? logs : std::vector<StoredFile>{}) {
    const Hosts holders = holders_of(log);
    if (holders.empty()) {
      return;  // The count of its copies has its say.
    }
    all += synced_copy(*hosts_[*holders.begin()], log);
  }
  for (int64_t interval = records::interval_of(from); interval < records::interval_of(until); ++interval) {
    std::set<GuestId> recorded;
    for (auto [each, last] = toy_guests().segments.equal_range(interval); each != last; ++each) {
      if (const auto& [guests, bytes] = each->second; memmem(all.data(), all.size(), bytes.data(), bytes.size())) {
        recorded.insert(guests.begin(), guests.end());
      }
    }
    EXPECT_EQ(recorded.size(), toy_guests().count) << "a ledger's logs lack part of interval " << interval;
  }
}

void Audit::check_checkpoint(bool is_new) {
  const auto& [ledger, manifest] = proposal_;
  EXPECT_FALSE(discarded_.contains(manifest.id));
  std::set<engine::PackId> packs;
  for (const StoredFile& piece : manifest.pieces) {
    EXPECT_GE(copies_of(piece), std::min<size_t>(ledger.members().size(), is_new ? 2 : 1)) << piece.name;
    packs.insert(engine::pack_at(piece.name).value_or(0));
  }
  const auto& images = toy_guests().checkpoints[std::filesystem::path(manifest.id.folder()).filename()];
  EXPECT_EQ(images.size(), toy_guests().count);
  for (const auto& [guest, image] : images) {
    EXPECT_TRUE(std::ranges::includes(packs, image.packs)) << "the manifest lacks a pack of guest " << guest;
  }
}

void Audit::check_lineage(const Ledger& ledger) {
  const auto proven = proposed_.find(ledger.last_commit.value_or(Version{}));
  if (may_fork || proven == proposed_.end()) {
    return;
  }
  const auto [older, newer] = std::ranges::minmax(committed_, proven->second, {}, &Ledger::version);
  EXPECT_GE(newer.shown_until, older.shown_until);
  EXPECT_GE(newer.checkpoint, older.checkpoint);
  const std::vector<StoredFile> kept = newer.with_final_files(newer.logs_between(0, UINT32_MAX));
  for (const StoredFile& log : older.with_final_files(older.logs_between(0, UINT32_MAX))) {
    const auto later = std::ranges::find(kept, log.name, &StoredFile::name);
    EXPECT_TRUE(later != kept.end() && later->length >= log.length) << log.name << " was committed and then lost";
  }
  committed_ = Ledger(newer);
}

// Whichever host is then lost, the others must prove it.
void Audit::check_votes(Instant saved_until) {
  std::map<HostId, Vote> votes;
  for (HostId host = 0; host < hosts_.size(); ++host) {
    if (!is_excused(*hosts_[host], kVote)) {
      votes[host] = vote_of(*hosts_[host]);
    }
  }
  for (HostId lost = 0; lost < hosts_.size(); ++lost) {
    auto absent = votes.extract(lost);
    if (votes.size() + 1 == hosts_.size()) {
      EXPECT_GE(saved_part_of(newest_history(votes).value_or(History{}).ledger, votes).saved_until, saved_until)
          << "without " << host_name(lost);
    }
    votes.insert(std::move(absent));
  }
}

void Audit::note_summary_left_on(const Machine& machine) try {
  if (const Disk::File file = machine.disk.find(fmt::format("{}/summary.json", kResults))) {
    left_until_[&machine] = shown_until(from_json_text<Summary>(file->bytes, "the summary"));
  }
} catch (const InputError&) {
  // No command can repeat a damaged one.
}

void Audit::on_shown(const Summary& summary) {
  const Instant saved = at_ns(summary.saved_until_ns);
  const Instant shown = shown_until(summary);
  if (std::exchange(shown_until_[&world().machine()], shown) == shown && saved <= saved_until_) {
    return;
  }
  if (saved > saved_until_ && !may_fork && coordinators_.contains(&world().scheduler.process())) {
    check_votes(saved);
  }
  saved_until_ = std::max(saved_until_, saved);
  // Guests' output is not synced. `attach` repeats the summary that it finds, until it has gathered the output again.
  if (const auto left = left_until_.find(&world().machine()); left != left_until_.end() && left->second == shown) {
    return;
  }
  for (GuestId guest = 0; guest < toy_guests().count; ++guest) {
    std::string output = output_of(world().machine(), guest);
    EXPECT_GE(toy_guests().check_output(guest, output), records::interval_of(shown)) << "guest " << guest;
    // The folder may be ahead of its summary.
    if (std::string& known = saved_output_[guest]; shown == saved && !may_fork) {
      size_t length = 0;
      for (int64_t line = 0; line < records::interval_of(shown); ++line) {
        length = output.find('\n', length) + 1;
      }
      output.resize(length);
      EXPECT_TRUE(output.starts_with(known) || known.starts_with(output)) << "what was saved is taken back";
      known = std::max(known, output);
    }
  }
}

void Audit::check_results(Machine& machine, const Summary& summary) {
  EXPECT_EQ(shown_until(summary), toy_guests().end());
  EXPECT_TRUE(at_ns(summary.saved_until_ns) == toy_guests().end() || summary.copies == 1);
  EXPECT_EQ(summary.packets.delivered, toy_guests().packets());
  for (GuestId guest = 0; guest < toy_guests().count; ++guest) {
    const Disk::File file = machine.disk.find(fmt::format("{}/guests/toy{}/files/link", kResults, guest));
    EXPECT_TRUE(file && output_of(machine, guest).ends_with(" " + file->bytes + "\n")) << "the file of guest " << guest;
  }
  world().visit(machine, [] {
    records::SavedRun run(kResults);
    const records::Audit found = records::audit(run);
    EXPECT_TRUE(found.passed()) << found.text();
  });
}

}  // namespace simclock::schedules
