#pragma once

// The first words with an agent: what it is like, whether it will do, and making it a host of the run.

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "cluster/coordinator/hosts/sent_sources.h"
#include "cluster/protocol/host_table.h"
#include "cluster/store/setup.h"
#include "cluster/transport/address_book.h"

namespace simclock::cluster {

struct Contact {
  std::unique_ptr<Channel> channel;  // Null if the host could not be reached, or will not do.
  std::string problem;
  Facts facts;
  Joined joined;
  HostAddress address;  // That was called.

  void reject(std::string why) {
    channel.reset();
    problem = std::move(why);
  }
};

// What a user has said of one agent, until it has joined. An empty disk has no lasting id before it votes, so the
// agent's process stands for it. No other agent at the same address gets that rack.
struct RackOfAgent {
  uint64_t instance = 0;
  NamedRack rack;

  bool operator==(const RackOfAgent&) const = default;
};

// A run's setup, and the same as hosts store it.
struct SetupFile {
  SetupFile(Setup contents, const AddressBook& address_book);

  Setup setup;
  std::string bytes;
  uint64_t checksum = 0;
  SentSources sent;
  std::shared_ptr<SharedLine> line = std::make_shared<SharedLine>();  // Of all the hosts that are being sent it.

  [[nodiscard]] std::vector<std::string> fingerprinted_files() const;
};

Contact inquire(const AddressBook& address_book, HostId host, const std::vector<std::string>& files,
                const std::stop_token& stop = {});
// Of all hosts at once.
std::vector<Contact> survey(const AddressBook& address_book, const std::vector<std::string>& files);

// Tells the hosts that missed the run's end, and can now be reached, that they may remove their checkpoints.
void release_checkpoints(const AddressBook& address_book, const std::vector<Contact>& contacts);
// Tells those that can be reached that a study has put another run in this one's place.
void release_replaced_run(const AddressBook& address_book);

// Has them remove a run of which no ledger was ever proposed. Returns whether all have.
bool abandon_run(const AddressBook& address_book, const Hosts& hosts);

// Those of the largest group of hosts that behave alike; of equals, the one with more cores. The last `spares` do not
// count.
Traits usual_traits(const std::vector<Contact>& contacts, size_t spares);
// What most of the hosts with those traits have, so that it is the odd one out that gets named.
Fingerprints usual_fingerprints(const std::vector<Contact>& contacts, const Traits& traits);

std::string describe_unlike(HostId host, const std::string& difference);

// Why a host with these facts must not join a run of this setup, if so.
std::optional<std::string> objection(const Facts& facts, const Setup& setup);

// Checks a host that has answered an inquiry, and sends it the setup and the files that it lacks. Rejects the contact
// on failure. `gives_up` is told for how long the host's disk has stood still, whenever it has.
void enlist(Contact& contact, Join join, const SetupFile& setup, const std::function<bool(Duration)>& gives_up,
            const std::stop_token& stop = {});

// Hosts will not do for a new run.
class HostsRefused : public InputError {
 public:
  HostsRefused(const AddressBook& address_book, const std::vector<Contact>& contacts);

  std::map<std::string, std::string> problems;  // By address.
};

// "host1 (rack1-b:7400): ..." for each host with a problem, one a line.
std::string list_problems(const AddressBook& address_book, const std::vector<Contact>& contacts);

}  // namespace simclock::cluster
