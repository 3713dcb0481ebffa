#include "cluster/coordinator/driving/copy_survey.h"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>

#include "base/parallel.h"
#include "cluster/coordinator/driving/copy_repair.h"
#include "cluster/coordinator/driving/site.h"
#include "cluster/protocol/lineage.h"
#include "cluster/transport/wire.h"

namespace simclock::cluster {
namespace {

std::map<HostId, SoundCopies> ask(const AddressBook& address_book, const std::vector<HostId>& hosts,
                                  const CopyCheck& request) {
  std::mutex mutex;
  std::map<HostId, SoundCopies> answers;
  in_parallel(hosts.size(), hosts.size(), [&](size_t item, size_t) {
    try {
      auto answer = hear<SoundCopies>(*address_book.call(hosts[item], request, {}), {address_book.host_timeout});
      const std::scoped_lock lock(mutex);
      answers.emplace(hosts[item], std::move(answer));
    } catch (const NetworkError&) {
      // Like a host that never answered.
    }
  });
  return answers;
}

std::string describe_shortage(const std::string& file, const Hosts& holders, const Hosts& unknown) {
  const std::string found = holders.empty() ? fmt::format("no host still has a copy of {} that is whole", file)
                                            : fmt::format("only {} still {} a copy of {}", host_names(holders),
                                                          holders.size() > 1 ? "have" : "has", file);
  return unknown.empty()
             ? found
             : fmt::format("{}, unless there is one on {}, which could not be asked", found, host_names(unknown));
}

// Adds the new copies to `answers`.
std::optional<std::string> repair_copies(const Ledger& ledger, const Setup& setup, const AddressBook& address_book,
                                         const std::vector<Contact>& contacts, std::map<HostId, SoundCopies>& answers) {
  Hosts answering;
  Holders holders;
  for (const auto& [host, sound] : answers) {
    answering.insert(host);
    std::ranges::for_each(sound.names, [&, host = host](const std::string& name) { holders[name].insert(host); });
  }
  CopyRepair repair(ledger, address_book, contacts, answering);
  // A silent host's copies may be sound. If it stays away, the other hosts replace them by themselves.
  if (!std::ranges::includes(answering, ledger.members())) {
    repair.place_no_copies();
  }
  const Holders made = repair.repair(sent_apart(setup.bundle), holders);
  for (const auto& [name, hosts] : made) {
    const auto volume =
        std::ranges::find(ledger.shelf.volumes, name, [](const Volume& each) { return each.file.name; });
    for (const HostId host : hosts) {
      answers[host].names.insert(name);
      for (const StoredFile& log :
           volume == ledger.shelf.volumes.end() ? std::vector<StoredFile>{} : ledger.logs_in(*volume)) {
        answers[host].names.insert(log.name);
      }
    }
  }
  if (made.empty()) {
    return std::nullopt;
  }
  return fmt::format("a copy of {} was lost or damaged, and has been made again on {}{}", made.begin()->first,
                     host_names(made.begin()->second),
                     made.size() > 1 ? fmt::format("; the same goes for {} more", made.size() - 1) : "");
}

}  // namespace

Hosts answering_hosts(const std::vector<Contact>& contacts) {
  Hosts hosts;
  for (HostId host = 0; host < contacts.size(); ++host) {
    if (contacts[host].channel || contacts[host].facts.failure) {
      hosts.insert(host);
    }
  }
  return hosts;
}

std::optional<CopySurvey> survey_copies(const Ledger& ledger, const Setup& setup, const AddressBook& address_book,
                                        const std::vector<Contact>& contacts, bool repairs) {
  const Hosts members = ledger.members();
  const Hosts hosts = answering_hosts(contacts);
  // A run that goes on replaces a silent host's copies itself, and keeps up its own parity.
  const bool goes_on =
      !ledger.outcome && (ledger.custody.is_with_hosts() ||
                          std::ranges::any_of(contacts, [](const Contact& each) { return each.facts.is_at_work; }));
  if (members.size() < (ledger.outcome ? 1 : 2) || (goes_on && !std::ranges::includes(hosts, members))) {
    return std::nullopt;
  }
  // By the logs themselves, which a run that goes on may merge again meanwhile.
  CopyCheck request{ledger.with_final_files(ledger.logs_on_hosts()), sent_apart(setup.bundle),
                    ledger.outcome.has_value()};
  std::ranges::transform(ledger.shelf.volumes, std::back_inserter(request.volumes), &Volume::file);
  request.syncs = !goes_on;
  std::map<HostId, SoundCopies> answers = ask(address_book, {hosts.begin(), hosts.end()}, request);
  Hosts unknown = members;
  std::erase_if(unknown, [&](HostId host) { return answers.contains(host); });
  if (goes_on && !unknown.empty()) {
    return std::nullopt;
  }
  CopySurvey survey;
  if (repairs && ledger.outcome) {
    survey.repairs = repair_copies(ledger, setup, address_book, contacts, answers);
  }
  const auto count = [&](const std::string& name, const std::string& shown_as) {
    Hosts holders;
    for (const auto& [host, sound] : answers) {
      if (sound.names.contains(name)) {
        holders.insert(host);
      }
    }
    survey.count.add_file(holders, [&](HostId host) { return contacts[host].facts.capacity.machine; });
    if (holders.size() < std::min<size_t>(members.size(), ledger.wanted_copies) && !survey.shortage) {
      survey.shortage = describe_shortage(shown_as, holders, unknown);
    }
  };
  for (const StoredFile& log : request.logs) {
    count(log.name, log.name);
  }
  for (const auto& [id, source] : sources_of_sent_files(setup)) {
    count(sent_file_name(id), source);
  }
  count(kSetupFile, "the run's setup");
  return survey;
}

bool spread_proof(const Ledger& saved, const AddressBook& address_book, const std::vector<Contact>& contacts) {
  const std::optional<Proof> proof = proof_in(saved);
  if (!proof) {
    return true;
  }
  std::map<HostId, Vote> votes = testimonies_of(contacts);
  const auto give_proof = [&](const auto& needs_it) {
    std::vector<HostId> hosts;
    for (const auto& [host, vote] : votes) {
      if (needs_it(vote, saved)) {
        hosts.push_back(host);
      }
    }
    in_parallel(hosts.size(), hosts.size(), [&](size_t item, size_t) {
      Vote& vote = votes.at(hosts[item]);
      try {
        const auto channel = address_book.call(hosts[item], Inquiry{.proof = proof}, {});
        const Facts facts = hear<Facts>(*channel, {address_book.host_timeout});
        vote = facts.lost_ledger ? vote : facts.vote;
      } catch (const NetworkError&) {
        vote = {};  // The others may do.
      }
    });
    return std::ranges::count_if(votes, [&](const auto& each) { return has_proof(each.second, saved); }) > 1;
  };
  return (give_proof(lacks_proof) && give_proof(may_forget_proof)) || saved.saved_until <= saved.announceable_until;
}

bool any_host_gives(const StoredFile& log, const AddressBook& address_book, const std::vector<Contact>& contacts,
                    UnreadCopy unread) {
  return std::ranges::any_of(answering_hosts(contacts), [&](HostId host) {
    try {
      // It checks all of the log before it sends the last byte.
      return contacts[host].facts.inventory.contains(log.name) &&
             RemoteFiles(address_book).read(host, {log.name, log.length - 1, 1, log.checksum}, [](ByteView) {}, {});
    } catch (const NetworkError&) {
      return unread == UnreadCopy::kMayBeWhole;
    }
  });
}

}  // namespace simclock::cluster
