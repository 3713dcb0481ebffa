// The Storm's part that goes on once the run has completed. It judges each command by what the disks really hold.

#include <fmt/format.h>

#include "cluster/coordinator/commands/leftovers.h"
#include "schedules/storm/storm.h"

namespace simclock::schedules {

void Storm::outlive_the_run() {
  for (uint64_t left = 1 + random_.below(2); left > 0; --left) {
    if (has_failed() || !make_copies_again()) {
      return;
    }
    archive_.empty() || random_.chance(0.3) ? lose_copies() : damage_archive();
  }
  if (!has_failed() && make_copies_again()) {
    random_.chance(0.5) ? discard() : lose_majority();
  }
}

size_t Storm::count_copies_of_results(const Hosts& among) const {
  size_t least = among.size();
  for (const StoredFile& file : schedule_.ledger().results()) {
    // The removal of a surplus copy need not be synced.
    const auto holds_it = [&](HostId host) {
      return Audit::holds(*hosts_[host], file) && hosts_[host]->disk.find(Audit::run_folder() + '/' + file.name);
    };
    least = std::min<size_t>(least, std::ranges::count_if(among, holds_it));
  }
  return least;
}

// Returns whether the run is then whole, and so is promised to outlast another loss.
bool Storm::make_copies_again() {
  await_errands();
  mend();
  Summary summary = resume_to_the_end(nullptr);
  // The hosts may be making the copies by themselves.
  for (int tries = 0; tries < 3 && summary.remedy == Remedy::kSuccessor; ++tries) {
    schedule_.run_for(1s);
    summary = resume_to_the_end(nullptr);
  }
  if (summary.status != "completed") {
    judge_failure(summary);
    has_failed() ? void() : go_on_as_new_run();
    return false;
  }
  // An `attach` in a folder that is complete does not wait for the hosts.
  EXPECT_TRUE(schedule_.run_until([this] { return !chronicle_.ledger_on_disks().custody.is_with_hosts(); }, 3min))
      << "the hosts keep a run that has ended";
  const size_t due = std::min<size_t>(chronicle_.members().size(), schedule_.ledger().wanted_copies);
  EXPECT_GE(count_copies_of_results(chronicle_.voters()), due) << "`resume` has not made the missing copies";
  // A host that has left since the end still counts in a majority.
  if (const Ledger& ledger = schedule_.ledger();
      due < 2 || undrained_hosts(ledger.charter) != ledger.electorates.back()) {
    return false;
  }
  note_whole();
  return true;
}

// One host loses its data or stays away, and perhaps a command is cut short as it makes up for that.
void Storm::lose_copies() {
  const HostId host = any_of(chronicle_.voters());
  may_harm(host);
  schedule_.inflict(any_of(std::array{Fault::kWipe, Fault::kRot, Fault::kCrash}), host);
  schedule_.run_up_to(3s);
  if (random_.chance(0.5)) {
    Command& command = random_.chance(0.5) ? resume_at(nullptr) : collect_at(nullptr, false);
    struck_desks_.insert(&command.machine);
    await_any_instant();
    schedule_.crash(command);
  }
  const Summary& collected = schedule_.finish(collect_at(nullptr, true));
  EXPECT_EQ(collected.status, "completed") << "`collect` lacks a host: " << collected.reason;
  Hosts answering = hosts_that_are_not({});
  std::erase_if(answering, [this](HostId each) { return !schedule_.agents[each]->is_alive; });
  EXPECT_LE(collected.copies, std::max<size_t>(count_copies_of_results(answering), 1))
      << "`collect` counts a copy that is gone";
}

// Whatever is typed in it meanwhile, it serves again once its files are put back.
void Storm::damage_archive() {
  Machine& desk = *desk_with_archive();
  std::map<std::string, std::string> sound;
  for (const auto& [path, bytes] : archive_) {
    const auto tape = records::TapeId::from_file_name(std::filesystem::path(path).filename());
    if (tape && schedule_.ledger().shelf.has_freed(tape->epoch) && random_.chance(0.7)) {
      narrate([&, &path = path] { return fmt::format("{} is cut short on {}", path, desk.name); });
      sound[path] = bytes;
      desk.disk.put(path, bytes.substr(0, random_.below(bytes.size() + 1)));
    }
  }
  const auto collect_there = [&]() -> const Summary& {
    const auto body = [](const Invocation& invocation) { return collect_run(invocation, kRun); };
    return schedule_.finish(give(Verb::kCollect, &desk, body, [](const Summary&) {}));
  };
  const std::string manifest = fmt::format("{}/records/manifest.json", kResults);
  const Summary meanwhile = random_.chance(0.5) ? collect_there() : resume_to_the_end(&desk);
  if (meanwhile.status == "completed") {
    return;  // Its results have been checked.
  }
  // A copy of a coordinator's folder may have been taken as its files grew, so its manifest is fitted to them.
  const auto archived = from_json_text<Summary>(archive_.at(fmt::format("{}/summary.json", kResults)), "the archive");
  EXPECT_TRUE(archived.status == "running" || desk.disk.find(manifest)->bytes == archive_.at(manifest))
      << "records are written off: " << meanwhile.reason;
  for (const auto& [path, bytes] : sound) {
    desk.disk.put(path, bytes);
  }
  const Summary& mended = collect_there();
  EXPECT_EQ(mended.status, "completed") << "the archive is of no more use: " << mended.reason;
}

// A new run repeats nothing if the hosts that are left have all the results. Else only one that repeats can go on.
void Storm::lose_majority() {
  Hosts left = hosts_that_are_not({});
  for (size_t losses = (left.size() + 1) / 2; losses > 0; --losses) {
    Hosts fewer = left;
    const HostId host = fewer.extract(any_of(left)).value();
    const bool has_a_voter = std::ranges::find_first_of(fewer, whole_) != fewer.end();
    if (has_a_voter && (guests_.repeat || count_copies_of_results(voters_among(fewer)) > 0)) {
      left = std::move(fewer);
      schedule_.crash(host);
    }
  }
  const bool is_whole = count_copies_of_results(voters_among(left)) > 0;
  const uint64_t intervals_run = guests_.intervals_run;
  go_on_as_new_run();
  EXPECT_TRUE(!is_whole || guests_.intervals_run == intervals_run) << "a new run repeats what its hosts have";
}

Hosts Storm::voters_among(Hosts hosts) const {
  std::erase_if(hosts, [voters = chronicle_.voters()](HostId host) { return !voters.contains(host); });
  return hosts;
}

// It succeeds only once no voter has anything left, and spares the results folder.
void Storm::discard() {
  Command& collected = collect_at(nullptr, true);
  ASSERT_EQ(schedule_.finish(collected).status, "completed") << collected.summary.reason;
  const Hosts voters = chronicle_.voters();
  const auto discard_there = [&]() -> Command& {
    const auto body = [](const Invocation& invocation) {
      return Summary{.status = "done", .reason = discard_run(invocation.results, {}, invocation.cluster_file)};
    };
    return give(Verb::kDiscard, &collected.machine, body, [this, voters](const Summary& summary) {
      for (const HostId host : summary.status == "done" ? voters : Hosts{}) {
        EXPECT_TRUE(hosts_[host]->disk.files_under(Audit::run_folder()).empty() ||
                    summary.reason.find(hosts_[host]->name + ':') != std::string::npos)
            << "`discard` is silent about " << hosts_[host]->name;
      }
    });
  };
  audit_.follows_hosts = false;
  if (random_.chance(0.7)) {
    Command& first = discard_there();
    schedule_.run_up_to(20ms);
    random_.chance(0.3) ? schedule_.crash(first) : schedule_.crash(any_of(voters));
    schedule_.run_until([&] { return !first.is_alive(); });
    mend();
  }
  const Summary& summary = schedule_.finish(discard_there());
  for (const HostId host : voters) {
    EXPECT_TRUE(hosts_[host]->disk.files_under(Audit::run_folder()).empty())
        << "`discard` cannot be finished on " << hosts_[host]->name << ": " << summary.reason;
  }
  Audit::check_results(collected.machine, collected.summary);
}

}  // namespace simclock::schedules
