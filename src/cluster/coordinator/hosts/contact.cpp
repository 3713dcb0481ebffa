#include "cluster/coordinator/hosts/contact.h"

#include <fmt/format.h>

#include <algorithm>

#include <atomic>
#include "base/disk_reserve.h"
#include "base/folders.h"
#include "base/parallel.h"
#include "cluster/agent/traits.h"
#include "cluster/store/disk.h"
#include "cluster/transport/file_stream.h"
#include "cluster/transport/wire.h"
#include "scenario/units.h"

namespace simclock::cluster {
namespace {

// A host that is writing large files gives a sign only after each piece, and some wait for several MiB to be flushed.
constexpr int kTimeoutsToWriteFiles = 3;
// Even for a host that the run cannot begin without.
constexpr Duration kLongestStall = 60s;
constexpr uint64_t kLeastFreeDisk = 16 << 20;
static_assert(kLeastFreeDisk < kDiskReserve, "what a checkpoint leaves behind must not keep a host out");
// For the agent itself; and for each other host, its link and the copying of files both ways.
constexpr uint64_t kOwnDescriptors = 192;
constexpr uint64_t kDescriptorsToCallAHost = 4;

std::optional<std::string> differing_file(const Facts& facts, const Setup& setup) {
  for (const auto& [file, expected] : setup.fingerprints) {
    const auto found = facts.fingerprints.find(file);
    if (found == facts.fingerprints.end() || found->second == expected) {
      continue;
    }
    return found->second == 0 ? fmt::format("it has no {}", file)
                              : fmt::format("its {} differs from the one that the run uses", file);
  }
  for (const scenario::Guest& guest : setup.scenario.guests) {
    for (const scenario::Process& process : guest.processes) {
      if (const auto found = facts.fingerprints.find(process.program);
          found != facts.fingerprints.end() && found->second == 0) {
        return fmt::format("it has no {}, which {} runs", process.program, guest.name);
      }
    }
  }
  return std::nullopt;
}

void send_lacking(Contact& contact, const SentSources& sent, size_t source, const Patience& patience) {
  Channel& channel = *contact.channel;
  channel.compress_with(std::make_shared<Compressor>());
  for (const ContentId& id : contact.joined.lacking) {
    send_file(
        channel, [&](const OnData& on_data) { sent.read(source, id, on_data, patience.stop); }, patience);
  }
  channel.compress_with(nullptr);
}

Joined await_joined(Channel& channel, const std::function<bool(Duration)>& gives_up, const Patience& patience) {
  while (true) {
    auto joined = hear<Joined>(channel, patience);
    if (!joined.stalled_for) {
      return joined;
    }
    if (gives_up(*joined.stalled_for) || *joined.stalled_for > kLongestStall) {
      return {.refusal = "its disk does not answer"};
    }
  }
}

}  // namespace

SetupFile::SetupFile(Setup contents, const AddressBook& address_book)
    : setup(std::move(contents)),
      bytes(encode_setup(setup)),
      checksum(setup_checksum(bytes).value_or(0)),
      sent(setup, address_book) {}

std::vector<std::string> SetupFile::fingerprinted_files() const {
  std::vector<std::string> files;
  for (const auto& [file, fingerprint] : setup.fingerprints) {
    files.push_back(file);
  }
  return files;
}

Contact inquire(const AddressBook& address_book, HostId host, const std::vector<std::string>& files,
                const std::stop_token& stop) {
  Inquiry inquiry{files};
  if (const HostId next = (host + 1) % address_book.addresses.size();
      next != host && !address_book.addresses[next].host.empty()) {
    inquiry.neighbour = address_book.addresses[next];
    inquiry.time_cores = std::ranges::any_of(address_book.addresses, [&](const HostAddress& other) {
      return other.host != address_book.address_of(host).host;
    });
  }
  Contact contact{.address = address_book.address_of(host)};
  try {
    contact.channel = address_book.call(host, inquiry, stop);
    contact.facts = hear<Facts>(*contact.channel, {address_book.host_timeout, stop});
    if (const auto failure = contact.facts.failure) {
      contact.reject(*failure);
    } else if (contact.address != address_book.address_of(host)) {
      contact.reject("its address changed during the call");
    }
  } catch (const NetworkError& error) {
    contact.reject(error.what());
  }
  return contact;
}

std::vector<Contact> survey(const AddressBook& address_book, const std::vector<std::string>& files) {
  std::vector<Contact> contacts(address_book.addresses.size());
  in_parallel(contacts.size(), contacts.size(),
              [&](size_t host, size_t) { contacts[host] = inquire(address_book, host, files); });
  std::map<uint64_t, HostId> first_with;
  for (HostId host = 0; host < contacts.size(); ++host) {
    const HostId first = first_with.emplace(contacts[host].facts.instance, host).first->second;
    if (first != host && contacts[host].facts.instance != 0) {
      contacts[host] = {.problem = "it is the same agent as " + address_book.addresses[first].text()};
    }
  }
  return contacts;
}

void release_checkpoints(const AddressBook& address_book, const std::vector<Contact>& contacts) {
  in_parallel(contacts.size(), contacts.size(), [&](size_t host, size_t) {
    if (const auto& accepted = contacts[host].facts.vote.accepted; accepted && !accepted->ledger.outcome) {
      try {
        hear<Facts>(*address_book.call(host, Inquiry{.run_has_ended = true}, {}), {address_book.host_timeout});
      } catch (const NetworkError&) {
        // The checkpoint only takes room.
      }
    }
  });
}

void release_replaced_run(const AddressBook& address_book) {
  in_parallel(address_book.addresses.size(), address_book.addresses.size(), [&](size_t host, size_t) {
    try {
      hear<Facts>(*address_book.call(host, Inquiry{.run_is_replaced = true}, {}), {address_book.host_timeout});
    } catch (const NetworkError&) {
      // Its agent will name the run when it is drained.
    }
  });
}

bool abandon_run(const AddressBook& address_book, const Hosts& hosts) {
  std::atomic<bool> is_gone = true;
  in_parallel(hosts.size(), hosts.size(), [&](size_t item, size_t) {
    try {
      const auto channel = address_book.call(*std::next(hosts.begin(), item), Inquiry{.run_is_abandoned = true}, {});
      if (const auto facts = hear<Facts>(*channel, {address_book.host_timeout});
          facts.failure || !facts.inventory.empty()) {
        is_gone = false;
      }
    } catch (const NetworkError&) {
      is_gone = false;
    }
  });
  return is_gone;
}

Fingerprints usual_fingerprints(const std::vector<Contact>& contacts, const Traits& traits) {
  std::map<std::pair<std::string, uint64_t>, size_t> hosts_with;
  Fingerprints usual;
  for (const Contact& contact : contacts) {
    if (contact.facts.traits != traits) {
      continue;
    }
    for (const auto& [file, fingerprint] : contact.facts.fingerprints) {
      const size_t count = ++hosts_with[{file, fingerprint}];
      if (uint64_t& leader = usual[file]; leader == 0 || (fingerprint != 0 && count > hosts_with[{file, leader}])) {
        leader = fingerprint;
      }
    }
  }
  return usual;
}

Traits usual_traits(const std::vector<Contact>& contacts, size_t spares) {
  std::map<Traits, std::pair<size_t, uint64_t>> hosts_and_cores;
  Traits usual;
  for (const Contact& contact : std::span(contacts).first(contacts.size() - spares)) {
    if (const Traits& its = contact.facts.traits; !its.empty()) {
      auto& group = hosts_and_cores[its];
      group = {group.first + 1, group.second + contact.facts.capacity.cores};
      usual = group > hosts_and_cores[usual] ? its : usual;
    }
  }
  return usual;
}

std::string describe_unlike(HostId host, const std::string& difference) {
  return fmt::format("{} votes and keeps copies, but gets no guests: {}", host_name(host), difference);
}

std::optional<std::string> objection(const Facts& facts, const Setup& setup) {
  if (facts.defect) {
    return facts.defect;
  }
  if (facts.build != setup.build) {
    return "it runs a different build of simclock";
  }
  if (const uint64_t needed = kOwnDescriptors + kDescriptorsToCallAHost * setup.hosts;
      facts.capacity.descriptors < needed) {
    return fmt::format("it may open only {} file descriptors, and needs {}; raise `ulimit -Hn`",
                       facts.capacity.descriptors, needed);
  }
  const std::filesystem::path data_folder = std::filesystem::path("/") / facts.data_folder;
  const auto longest = std::ranges::max_element(setup.bundle, {}, [](const auto& entry) { return entry.name.size(); });
  if (!leaves_room_for_a_run(data_folder)) {
    return "the path of its data folder is too long for a run's files";
  }
  if (longest != setup.bundle.end() && !leaves_room_for_a_run(data_folder, longest->name.size())) {
    return fmt::format("the path of its data folder is too long for the scenario's {}", longest->name);
  }
  // If it is the run that has filled the disk, only as a member can the host be told what to remove.
  uint64_t stored = 0;
  for (const auto& [name, length] : facts.inventory) {
    stored += length;
  }
  uint64_t needed = stored < kLeastFreeDisk ? kLeastFreeDisk : kLeastDiskToVote;
  for (const BundleEntry& entry : setup.bundle) {
    // Once in the setup, and once unpacked. A host that has the setup may still have both.
    needed += facts.setup_checksum == 0 ? 2 * entry.contents.size() : 0;
  }
  if (facts.capacity.disk_bytes < needed) {
    return fmt::format("its disk has {} of free space in {}, and it needs at least {}",
                       scenario::format_bytes(facts.capacity.disk_bytes), facts.data_folder,
                       scenario::format_bytes(needed));
  }
  // One that gets no guests needs nothing for them.
  if (compare_traits(facts.traits, setup.traits)) {
    return std::nullopt;
  }
  const bool has_vms = std::ranges::count(setup.scenario.guests, scenario::GuestKind::kVm, &scenario::Guest::kind) > 0;
  return has_vms && facts.defect_for_vms ? facts.defect_for_vms : differing_file(facts, setup);
}

void enlist(Contact& contact, Join join, const SetupFile& setup, const std::function<bool(Duration)>& gives_up,
            const std::stop_token& stop) {
  if (!contact.channel) {
    return;
  }
  if (const auto why = objection(contact.facts, setup.setup)) {
    return contact.reject(*why);
  }
  const Patience patience{join.host_timeout, stop, setup.line.get()};
  join.setup_bytes = contact.facts.setup_checksum == setup.checksum ? 0 : setup.bytes.size();
  join.ballast.resize(kBallastBytes);
  try {
    say(*contact.channel, join, patience);
    for (size_t sent = 0; sent < join.setup_bytes; sent += kChunkBytes) {
      contact.channel->send_and_wait(as_view(std::string_view(setup.bytes).substr(sent, kChunkBytes)), patience);
    }
    contact.joined = await_joined(*contact.channel, gives_up, patience);
    for (size_t source = 0; !contact.joined.lacking.empty(); ++source) {
      if (source == setup.sent.count()) {
        return contact.reject(setup.sent.describe_lost(contact.joined.lacking.front()));
      }
      const Patience for_files{kTimeoutsToWriteFiles * join.host_timeout, stop, patience.line};
      send_lacking(contact, setup.sent, source, for_files);
      contact.joined = await_joined(*contact.channel, gives_up, for_files);
    }
  } catch (const NetworkError& error) {
    return contact.reject(error.what());
  }
  if (contact.joined.refusal) {
    contact.reject(*contact.joined.refusal);
  }
}

HostsRefused::HostsRefused(const AddressBook& address_book, const std::vector<Contact>& contacts)
    : InputError(list_problems(address_book, contacts)) {
  for (HostId host = 0; host < contacts.size(); ++host) {
    if (!contacts[host].channel) {
      problems[address_book.addresses[host].text()] = contacts[host].problem;
    }
  }
}

std::string list_problems(const AddressBook& address_book, const std::vector<Contact>& contacts) {
  std::vector<std::string> lines;
  for (HostId host = 0; host < contacts.size(); ++host) {
    if (!contacts[host].channel) {
      lines.push_back(
          fmt::format("{} ({}): {}", host_name(host), address_book.addresses[host].text(), contacts[host].problem));
    }
  }
  return fmt::format("{}", fmt::join(lines, "\n"));
}

}  // namespace simclock::cluster
