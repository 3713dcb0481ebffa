#include "cluster/coordinator/copy_count.h"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>

#include "base/parallel.h"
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

std::optional<std::string> describe_shortage(const std::map<HostId, SoundCopies>& answers, const std::string& name,
                                             const std::string& shown_as) {
  std::vector<HostId> holders;
  for (const auto& [host, sound] : answers) {
    if (sound.names.contains(name)) {
      holders.push_back(host);
    }
  }
  if (holders.size() > 1) {
    return std::nullopt;
  }
  return holders.empty() ? fmt::format("no host still has a copy of {} that is whole", shown_as)
                         : fmt::format("only {} still has a copy of {}", host_name(holders.front()), shown_as);
}

}  // namespace

std::optional<std::string> find_single_copy(const Ledger& ledger, const Setup& setup, const AddressBook& address_book,
                                            const Hosts& hosts) {
  const Hosts members = ledger.members();
  if (members.size() < 2 || !std::ranges::includes(hosts, members)) {
    return std::nullopt;
  }
  const CopyCheck request{ledger.logs(), sent_apart(setup.bundle)};
  const std::map<HostId, SoundCopies> answers = ask(address_book, {hosts.begin(), hosts.end()}, request);
  if (!std::ranges::all_of(members, [&](HostId host) { return answers.contains(host); })) {
    return std::nullopt;
  }
  std::optional<std::string> shortage;
  for (const StoredFile& log : request.logs) {
    shortage = shortage ? shortage : describe_shortage(answers, log.name, log.name);
  }
  for (const auto& [id, source] : sources_of_sent_files(setup)) {
    shortage = shortage ? shortage : describe_shortage(answers, sent_file_name(id), source);
  }
  return shortage ? shortage : describe_shortage(answers, kSetupFile, "the run's setup");
}

}  // namespace simclock::cluster
