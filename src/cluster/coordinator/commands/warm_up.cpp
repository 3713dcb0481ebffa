#include "cluster/coordinator/commands/warm_up.h"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>

#include "base/anchored.h"
#include "base/error.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "base/serialize.h"
#include "cluster/agent/agent.h"
#include "cluster/agent/data_folder.h"
#include "cluster/agent/file_answer.h"
#include "cluster/agent/loans.h"
#include "cluster/coordinator/commands/existing_run.h"
#include "cluster/coordinator/commands/leftovers.h"
#include "cluster/coordinator/driving/site.h"
#include "cluster/coordinator/gathering/record_gatherer.h"
#include "cluster/coordinator/resuming/changed_files.h"
#include "cluster/coordinator/resuming/outline.h"
#include "cluster/protocol/lineage.h"
#include "cluster/store/file_store.h"
#include "cluster/store/log_format.h"
#include "cluster/store/parity.h"
#include "cluster/store/vote_file.h"
#include "cluster/transport/wire.h"
#include "events/timeline.h"
#include "records/store/folder_tree.h"
#include "scenario/units.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

fs::path host_folder(const fs::path& results, HostId host, const std::string& run) {
  return run_folder(LocalAgents::data_folder(results, host), run);
}

// For what makes the state another experiment's.
void insist(bool holds, const std::string& complaint) {
  if (!holds) {
    throw InputError(complaint);
  }
}

// For what only keeps it from saving any time.
void expect(bool holds, const char* complaint) {
  if (!holds) {
    throw std::runtime_error(complaint);
  }
}

// A cue that still lacks a sign falls no sooner than news of one could come.
std::vector<Instant> earliest_cues(const scenario::Scenario& scenario, const CheckpointManifest& manifest) {
  std::map<events::Topic, events::Sighting> news;
  for (const auto& [piece, label] : manifest.labels) {
    for (const auto& [topic, sighting] : label.sightings) {
      news[topic] = std::max(news[topic], sighting);
    }
  }
  events::Decisions decisions(scenario, [&](events::Topic topic) { return news[topic]; });
  decisions.refresh();
  std::vector<Instant> cues = instants_of_cues(scenario, decisions);
  std::ranges::replace(cues, kNever, manifest.id.at + scenario::kNewsDelay);
  return cues;
}

// An `exec` may bring further programs.
void compare_files(const Setup& saved, const Setup& run) {
  for (const auto& [file, fingerprint] : saved.fingerprints) {
    insist(!run.fingerprints.contains(file) || run.fingerprints.at(file) == fingerprint,
           file + " has changed since it was saved");
  }
  std::map<std::string_view, const BundleEntry*> by_name;
  for (const BundleEntry& entry : saved.bundle) {
    by_name[entry.name] = &entry;
  }
  for (const BundleEntry& entry : run.bundle) {
    const auto found = by_name.extract(entry.name);
    insist(!found || encode(*found.mapped()) == encode(entry), entry.name + " has changed since it was saved");
  }
  expect(by_name.empty() && saved.bundle.size() == run.bundle.size(),
         "its guests have not seen the same files in /scenario");
}

bool starts_programs_from(Instant at, const scenario::Scenario& scenario) {
  return std::ranges::any_of(scenario.guests, [at](const scenario::Guest& guest) {
    return std::ranges::any_of(guest.events, [at](const scenario::GuestEvent& event) {
      return !event.cued && event.at >= at && events::starts_programs(event);
    });
  });
}

void require_fit(const Setup& saved, const CheckpointManifest& manifest, const Setup& run) {
  const Instant at = manifest.id.at;
  const std::string when = scenario::format_exactly(at - kStart);
  const ScenarioOutline its(saved.scenario);
  const ScenarioOutline own(run.scenario);
  const std::vector<Instant> cues = earliest_cues(saved.scenario, manifest);
  insist(saved.build == run.build, "another build of simclock saved it");
  insist(kStart + run.scenario.duration > at, "it is of " + when + ", when this run is over");
  insist(run.settings.stop_at > at, "it is of " + when + ", so --until must be later than that");
  insist(
      its.has_past_of(own, at, cues),
      fmt::format("this scenario differs from its own in more than the duration, metrics, checks and events from {} on",
                  when));
  compare_files(saved, run);
  expect(std::ranges::equal(saved.scenario.guests, run.scenario.guests, {}, &scenario::Guest::reports_assertions,
                            &scenario::Guest::reports_assertions),
         "an `antithesis` check changes its guests' environment, and the state was not saved with the same");
  expect(saved.traits == run.traits, "it was saved on hosts of another kind");
  expect(saved.settings.traced_guests == run.settings.traced_guests, "it was saved with another --strace");
  Instant foreseen_until = at;
  bool is_at_rest = true;
  bool has_settled = true;
  for (const auto& [piece, label] : manifest.labels) {
    foreseen_until = std::max(foreseen_until, label.foreseen_until);
    is_at_rest &= label.is_at_rest;
    has_settled &= label.settled != kNever;
  }
  if (its != own) {
    expect(its.agrees_until(own, kStart - kForever),
           "it was not prepared for an event of this run, such as one with a `when`");
    expect(its.agrees_until(own, foreseen_until, cues),
           "an event comes so soon that it bears on what was already under way");
    expect(!events::ends_when_settled(run.scenario) || !is_at_rest ||
               (!has_settled && starts_programs_from(at, run.scenario)),
           "all awaited processes had ended by then");
  }
}

using Way = std::pair<HostId, HostId>;  // From a host of the new run, to a lender.
constexpr const char* kOutOfReach = "this run's hosts cannot reach those that have it";

bool reaches(const AddressBook& hosts, HostId host, const HostAddress& other) try {
  return hear<Facts>(*hosts.call(host, Inquiry{.neighbour = other}, {}), {hosts.host_timeout, {}})
      .round_trip.has_value();
} catch (const NetworkError&) {
  return false;
}

// Damage to it is no mistake of the user's, and only keeps the state from saving any time.
std::optional<Summary> summary_of_state(const fs::path& folder) try {
  return ResultsFolder(folder).summary();
} catch (const InputError& damage) {
  throw std::runtime_error(damage.what());
}

class SavedState {
 public:
  explicit SavedState(const Invocation& invocation) : folder_(invocation.warm_up) {
    const std::optional<Summary> summary = summary_of_state(folder_);
    insist(summary && !summary->ended, "it holds no saved state");
    summary_ = summary.value_or(Summary{});
    std::map<HostId, Vote> votes;
    if (summary_.cluster_file.empty()) {
      for (HostId host = 0; host < summary_.hosts; ++host) {
        votes[host] = VoteFile(folder_of(host)).vote();
        setup_ = setup_ ? std::move(setup_) : decode_setup(read_if_there(folder_of(host) / kSetupFile));
      }
    } else {
      contacts_ = site_.emplace(find_cluster_file(invocation.cluster_file), folder_, 0, summary_.run).survey_run();
      votes = votes_of(contacts_);
      setup_ = site_->fetch_setup(contacts_);
    }
    const std::optional<History> newest = newest_history(votes);
    expect(setup_ && newest, "it is damaged");
    history_ = newest.value_or(History{});
    insist(history_.ledger.checkpoint.at == setup_->settings.stop_at, "it holds no saved state");
  }

  WarmStart lend(const fs::path& results, const AddressBook& hosts, const Setup& setup) {
    require_fit(*setup_, history_.manifest, setup);
    expect(hosts.is_local || (site_ && std::ranges::equal(site_->address_book().key.bytes(), hosts.key.bytes())),
           "it was not saved on this cluster");
    expect(history_.ledger.shelf.freed_epoch == 0, "`simclock free` has taken its first records off the hosts");
    require_same_files_on(hosts, setup);
    WarmStart start{history_, site_ ? loans_in_reach_of(hosts, setup.hosts - setup.settings.spares.size())
                                    : std::map<HostId, Loan>{}};
    if (hosts.is_local) {
      give_to_local_hosts(std::exchange(start.loans, {}), results, hosts);
    }
    Ledger& ledger = start.history.ledger;
    ledger.electorates.clear();
    ledger.recoveries.clear();
    // They are folders of the other run, which nobody has promised to keep for this one.
    ledger.shelf.archives.clear();
    if (setup.hosts == 1) {
      ledger.saved_until = ledger.committed.saved_until = ledger.announceable_until = kStart;
    }
    return start;
  }

 private:
  [[nodiscard]] fs::path folder_of(HostId host) const { return host_folder(folder_, host, summary_.run); }

  // The state's own may have been moved, along with the state or not.
  [[nodiscard]] fs::path find_cluster_file(const fs::path& of_new_run) const {
    const fs::path own = cluster_file_for({.results = folder_}, summary_);
    std::error_code gone;
    return of_new_run.empty() || fs::exists(own, gone) ? own : of_new_run;
  }

  // From the first copy that is whole.
  Fingerprints answers_in(const StoredFile& log, const std::string& home) {
    for (HostId host = 0; host < (site_ ? contacts_.size() : summary_.hosts); ++host) {
      Fingerprints answers;
      LogParser parser(log.name, FrameAge::kAny);
      const auto on_frame = [&](const LogFrame& frame, ByteView contents) {
        if (frame.has_sightings()) {
          const auto logged = decode_sightings(frame.worker, contents);
          for (const auto& [kind, path, answer] : logged.sightings) {
            answers[guest::question_about(kind, path)] = hash64(as_view(answer));
          }
        }
      };
      const auto feed = [&](ByteView chunk) { parser.feed(chunk, on_frame); };
      try {
        if (!site_) {
          for (FileAnswer own(folder_of(host), {log.name, 0, log.length}); !own.is_complete();) {
            own.go_on(feed);
          }
        } else if (contacts_[host].facts.inventory.contains(home)) {
          RemoteFiles(site_->address_book()).read(host, {log.name, 0, log.length, log.checksum}, feed, {});
        }
      } catch (const std::runtime_error&) {
        continue;
      }
      if (parser.rewind() == log.length) {
        return answers;
      }
    }
    throw std::runtime_error(site_ ? "the hosts that answer do not have all of it" : "it is damaged");
  }

  // What guests have read is part of the state, even if they never look again.
  void require_same_files_on(const AddressBook& hosts, const Setup& setup) {
    Fingerprints answers;
    for (const EpochLogs& epoch : history_.ledger.logs_by_epoch) {
      for (const StoredFile& log : epoch.logs) {
        answers.merge(answers_in(log, history_.ledger.home_of(epoch.epoch, log).name));
      }
    }
    if (const auto changed = find_changed_file(answers, setup.scenario.epoch_seconds, hosts,
                                               setup.hosts - setup.settings.spares.size())) {
      // The state itself may be the new name in a folder, so such a run begins at time 0.
      insist(!changed->is_everywhere || changed->is_listing, changed->path + " has changed since it was saved");
      throw std::runtime_error(changed->path + " is not on every host as its guests found it");
    }
  }

  // That we reach a lender does not show that a host does. Only the ways that are to be used are tried.
  std::map<HostId, Loan> loans_in_reach_of(const AddressBook& hosts, size_t runners) {
    constexpr int kMostPlans = 8;
    constexpr size_t kMostTriedAtOnce = 64;
    const uint64_t turn = random_id() / 2;
    std::set<Way> tried;
    std::set<Way> cut;
    for (int plan = 0; plan < kMostPlans; ++plan) {
      std::map<HostId, Loan> loans = loans_for(hosts, runners, turn, cut);
      std::vector<Way> ways;
      for (const auto& [host, loan] : loans) {
        for (const Loan::File& file : loan.files) {
          for (const HostId holder : file.holders) {
            if (!hosts.is_local && tried.emplace(host, holder).second) {
              ways.emplace_back(host, holder);
            }
          }
        }
      }
      if (ways.empty()) {
        return loans;
      }
      std::mutex mutex;
      in_parallel(ways.size(), kMostTriedAtOnce, [&](size_t way, size_t) {
        if (!reaches(hosts, ways[way].first, site_->address_book().addresses[ways[way].second])) {
          const std::scoped_lock lock(mutex);
          cut.insert(ways[way]);
        }
      });
    }
    throw std::runtime_error(kOutOfReach);
  }

  // Two of the new run's hosts have each file before it begins, so it can lose one at any time.
  std::map<HostId, Loan> loans_for(const AddressBook& hosts, size_t runners, uint64_t turn, const std::set<Way>& cut) {
    const std::vector<HostAddress>& lenders = site_->address_book().addresses;
    const size_t count = hosts.addresses.size();
    std::map<HostId, Loan> loans;
    std::map<HostId, HostId> own_numbers;  // Of the lenders that are hosts of the new run too.
    for (HostId host = 0; host < count; ++host) {
      loans[host] = {summary_.run, lenders};
      own_numbers[std::ranges::find(lenders, hosts.addresses[host]) - lenders.begin()] = host;
    }
    for (const StoredFile& file : history_.files()) {
      Loan::File lent{file};
      Hosts supplied;
      for (HostId lender = 0; lender < contacts_.size(); ++lender) {
        const Inventory& inventory = contacts_[lender].facts.inventory;
        if (const auto found = inventory.find(file.name); found != inventory.end() && found->second >= file.length) {
          lent.holders.push_back(lender);
          if (own_numbers.contains(lender)) {
            supplied.insert(own_numbers[lender]);
          }
        }
      }
      expect(!lent.holders.empty(), "the hosts that answer do not have all of it");
      std::swap(lent.holders.front(), lent.holders[++turn % lent.holders.size()]);
      const size_t copies = std::min<size_t>(count, 2);
      for (size_t tried = 0; tried < count && supplied.size() < copies; ++tried) {
        const HostId host = (turn % runners + tried) % count;
        Loan::File own = lent;
        std::erase_if(own.holders, [&](HostId holder) { return cut.contains({host, holder}); });
        if (!own.holders.empty() && supplied.insert(host).second) {
          loans[host].files.push_back(std::move(own));
        }
      }
      expect(supplied.size() >= copies, kOutOfReach);
    }
    return loans;
  }

  // A run that finds a piece damaged goes back to time 0 by itself, but it cannot do without a log.
  void give_to_local_hosts(const std::map<HostId, Loan>& loans, const fs::path& results, const AddressBook& hosts) {
    std::vector<fs::path> folders;
    for (HostId host = 0; host < hosts.addresses.size(); ++host) {
      anchored::create_directories(folders.emplace_back(host_folder(results, host, hosts.run)));
      // Or the logs would pass for those of a host that has lost its vote.
      mark_founder(folders.back(), {host});
    }
    for (const auto& [host, loan] : loans) {
      take_loan(loan, site_->address_book(), folders[host]);
    }
    for (HostId host = 0; !site_ && host < summary_.hosts; ++host) {
      FileStore(folders[host % folders.size()]).adopt(folder_of(host));
    }
    // Second names for the first host's files would be damaged together with them.
    if (!site_ && summary_.hosts == 1 && folders.size() > 1) {
      FileStore second(folders[1]);
      for (const StoredFile& file : history_.files()) {
        second.fetch(file, [&](uint64_t offset, const auto& on_chunk) {
          return read_mended(folder_of(0), file.name, offset, file.length - offset, on_chunk);
        });
      }
    }
    for (const StoredFile& file : history_.files()) {
      const auto has_it = [&](const fs::path& folder) {
        return file.name.starts_with(kLogsFolder)
                   ? FileStore(folder).holds(file)
                   : stamp_of(folder / file.name).value_or(FileStamp{}).size == file.length;
      };
      expect(std::ranges::any_of(folders, has_it), "it is damaged");
    }
  }

  fs::path folder_;
  Summary summary_;
  std::optional<Site> site_;  // Only on a cluster.
  std::vector<Contact> contacts_;
  std::optional<Setup> setup_;
  History history_;
};

}  // namespace

std::optional<WarmStart> adopt_warm_up(const Invocation& invocation, const fs::path& results, const AddressBook& hosts,
                                       const Setup& setup) try {
  if (invocation.warm_up.empty()) {
    return std::nullopt;
  }
  WarmStart start = SavedState(invocation).lend(results, hosts, setup);
  invocation.observer.on_news(fmt::format("this run goes on from {}, at {}",
                                          invocation.insists_on_warm_up ? "the saved state" : "the study's warm-up",
                                          scenario::format_duration(start.history.ledger.checkpoint.at - kStart)));
  return start;
} catch (const std::runtime_error& error) {
  if (invocation.insists_on_warm_up && dynamic_cast<const InputError*>(&error) != nullptr) {
    throw InputError(fmt::format("cannot go on from {}: {}", invocation.warm_up.string(), error.what()));
  }
  for (HostId host = 0; hosts.is_local && host < setup.hosts; ++host) {
    for (const char* part : {kLogsFolder, kParityFolder, kCheckpointsFolder}) {
      fs::remove_all(host_folder(results, host, hosts.run) / part);
    }
  }
  invocation.observer.on_news(fmt::format("this run begins at time 0, and not from the state: {}", error.what()));
  return std::nullopt;
}

void link_warm_up(const fs::path& state, const fs::path& folder) {
  ResultsFolder copy(folder);
  copy.lock_again();
  Summary summary = ResultsFolder(state).summary().value();
  summary.state_folder.clear();
  if (const auto other = copy.summary(); other && other->run != summary.run) {
    throw std::runtime_error(fmt::format("{} now holds another run", folder.string()));
  }
  for (HostId host = 0; summary.cluster_file.empty() && host < summary.hosts; ++host) {
    const fs::path from = host_folder(state, host, summary.run);
    const fs::path to = host_folder(copy.path(), host, summary.run);
    claim_data_folder(fs::absolute(LocalAgents::data_folder(copy.path(), host)), FolderUse::kInResults);
    anchored::create_directories(to);
    FileStore(to).adopt(from);
    for (const fs::directory_entry& entry : fs::directory_iterator(from)) {
      if (entry.is_regular_file()) {
        fs::copy_file(entry, to / entry.path().filename(), fs::copy_options::overwrite_existing);
      }
    }
  }
  records::sync_trees({copy.path()});
  copy.write(summary);
}

bool release_warm_up(const fs::path& state) try {
  const ResultsFolder folder(state);
  std::optional<Summary> summary = folder.summary();
  if (!summary || summary->cluster_file.empty()) {
    return true;
  }
  Site site(cluster_file_for({.results = state}, *summary), state, 0, summary->run);
  std::vector<Contact> contacts = site.survey_run();
  release_checkpoints(site.address_book(), contacts);
  discard_on_hosts(site.address_book(), contacts);
  if (std::ranges::all_of(contacts,
                          [](const Contact& each) { return each.problem.empty() || each.address.host.empty(); })) {
    return true;
  }
  summary->discarded = true;
  summary->holds_state = false;
  folder.write(*summary);
  return false;
} catch (const std::runtime_error&) {
  return true;  // Nothing tells where it is.
}

}  // namespace simclock::cluster
