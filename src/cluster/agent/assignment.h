#pragma once

#include <memory>
#include <stop_token>

#include "cluster/agent/program_ways.h"
#include "cluster/protocol/messages.h"
#include "cluster/store/setup.h"
#include "cluster/transport/address_book.h"
#include "cluster/transport/duplex.h"
#include "cluster/transport/wire.h"

namespace simclock::cluster {

// One coordinator's connection to this agent, and what it said when it joined the agent to its run.
struct Session {
  std::shared_ptr<Duplex> link;
  HostId host = 0;
  AddressBook address_book;
  std::shared_ptr<const Setup> setup;
  ProgramWays ways;     // As they were when it joined.
  uint64_t caller = 0;  // Its number among the run's Callers.
  std::stop_token hung_up;

  void tell(Epoch epoch, decltype(Notice::body) body) const {
    link->send(as_view(to_wire(Notice{epoch, std::move(body)})));
  }
};

// What this agent has promised to work for.
struct Assignment {
  std::shared_ptr<const Session> session;
  Epoch epoch;

  void tell(decltype(Notice::body) body) const { session->tell(epoch, std::move(body)); }
};

// What to tell the coordinator of a call to `peer` that failed. `what` names whom or what it was for.
inline Trouble cannot_reach(HostId peer, const std::string& what, const NetworkError& error) {
  const bool is_wrong_host = dynamic_cast<const WrongHost*>(&error) != nullptr;
  return {is_wrong_host ? Trouble::Kind::kWrongAddress : Trouble::Kind::kPeer,
          "cannot reach " + what + ": " + error.what(), peer};
}

}  // namespace simclock::cluster
