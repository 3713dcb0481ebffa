// Sends a real agent damaged and senseless messages, as a coordinator with a bug might. It must go on serving.

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "base/random.h"
#include "cluster/agent/agent.h"
#include "cluster/protocol/messages.h"
#include "cluster/store/setup.h"
#include "cluster/transport/wire.h"
#include "support/scratch_folder.h"

namespace simclock::cluster {
namespace {

const Patience kPatience{60s};
const Key kKey("a key for the fuzz test");

std::string mutate(std::string bytes, Random& random) {
  for (uint64_t changes = 1 + random.below(3); changes > 0 && !bytes.empty(); --changes) {
    const size_t at = random.below(bytes.size());
    switch (random.below(4)) {
      case 0:
        bytes.resize(at);
        break;
      case 1:
        bytes.replace(at, 8, 8, random.chance(0.5) ? '\xff' : '\0');
        break;
      default:
        bytes[at] = static_cast<char>(random.chance(0.5) ? random.next() : bytes[at] + 1);
    }
  }
  return bytes;
}

// No message names a host's address, so whatever becomes of one, the agent calls nobody.
std::vector<std::string> orders_for(Epoch epoch) {
  const CheckpointId checkpoint{epoch, kStart + 1s};
  const StoredFile file{"records/a.log", 10, 20};
  const Ledger ledger{{epoch, 1}, {{{0, 1}, {1, 2}}},    {},           {},
                      checkpoint, {{1, kStart, {file}}}, {{"a", "b"}}, Outcome{}};
  const std::vector<decltype(Order::body)> bodies{Prepare{},
                                                  Commit{ledger, CheckpointManifest{checkpoint, {{1, 2}}, {file}}},
                                                  Obtain{1, Obtain::Purpose::kKeep, {{file, {1, 2}}}},
                                                  Start{{.workers = {{0, {0, 1}}, {1, {2}}}}, checkpoint, {{0, {}}}},
                                                  Hold{1},
                                                  EndHold{1, kStart + 2s},
                                                  CallRoll{kStart + 2s},
                                                  Permit{kStart + 2s},
                                                  FilePart{1, "bytes"},
                                                  ExpectBeats{},
                                                  Prune{checkpoint}};
  std::vector<std::string> orders;
  orders.reserve(bodies.size());
  for (const auto& body : bodies) {
    orders.push_back(to_wire(Order{epoch, body}));
  }
  return orders;
}

class AgentFuzzTest : public testing::Test {
 protected:
  AgentFuzzTest() : agent_(fork()) {
    if (agent_ == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      Agent(folder_.path, kKey).serve(listener_);
    }
  }
  ~AgentFuzzTest() override {
    kill(agent_, SIGKILL);
    waitpid(agent_, nullptr, 0);
  }

  std::unique_ptr<Channel> dial() { return Channel::dial({"127.0.0.1", local_port(listener_)}, kKey, kPatience); }

  std::unique_ptr<Channel> join(const std::string& run, Join terms = {.host_timeout = 5s}) {
    const std::string setup = encode_setup({});
    auto channel = dial();
    say(*channel, Greeting{.run = run, .purpose = Inquiry{}}, kPatience);
    hear<Facts>(*channel, kPatience);
    terms.setup_bytes = setup.size();
    say(*channel, terms, kPatience);
    channel->send(as_view(setup));
    EXPECT_EQ(hear<Joined>(*channel, kPatience).refusal, std::nullopt);
    return channel;
  }

  // Returns once the agent has read all that was sent, and hung up.
  static void finish(Channel& channel) {
    channel.send({});
    try {
      while (true) {
        channel.await_message(kPatience);
      }
    } catch (const NetworkError& error) {
      EXPECT_FALSE(std::string(error.what()).starts_with("no answer"));
    }
  }

  void expect_still_serving() {
    const auto channel = join("afterwards");
    say(*channel, Order{{1, 1}, Prepare{}}, kPatience);
    while (!std::holds_alternative<Promised>(hear<Notice>(*channel, kPatience).body)) {
    }
    EXPECT_EQ(waitpid(agent_, nullptr, WNOHANG), 0);
  }

  static uint64_t rounds() {
    const char* asked = std::getenv("FUZZ_ROUNDS");
    return asked == nullptr ? 100 : std::stoull(asked);
  }

 private:
  ScratchFolder folder_;
  FileDescriptor listener_ = listen_on({"127.0.0.1", 0});
  pid_t agent_;
};

TEST_F(AgentFuzzTest, IgnoresAnOldConnectionsPrepareAndGoesOnForTheNewOne) {
  const auto old = join("run");
  const auto current = join("run");
  const auto ask = [&](decltype(Order::body) body) {
    say(*current, Order{{2, 1}, std::move(body)}, kPatience);
    Notice notice;
    do {
      notice = hear<Notice>(*current, kPatience);
    } while (notice.epoch == Epoch{} || std::holds_alternative<Stock>(notice.body));
    return notice.body;
  };
  ASSERT_TRUE(std::holds_alternative<Promised>(ask(Prepare{})));
  say(*old, Order{{2, 2}, Prepare{}}, kPatience);
  // The agent hangs up of its own accord, once it has come to that order.
  const auto listen = [&] {
    while (!std::holds_alternative<Promised>(hear<Notice>(*old, kPatience).body)) {
    }
  };
  EXPECT_THROW(listen(), NetworkError);
  EXPECT_TRUE(std::holds_alternative<Listed>(ask(List{})));
}

// A member whose peers take calls and never answer, so that each call costs a timeout.
class CutOffAgentTest : public AgentFuzzTest {
 protected:
  CutOffAgentTest() {
    Join terms{.addresses = {{}}, .host_timeout = 500ms};
    for (HostId host = 1; host <= 4; ++host) {
      terms.addresses.push_back({"127.0.0.1", local_port(peers_[host] = listen_on({"127.0.0.1", 0}))});
    }
    channel_ = join("run", terms);
    say(*channel_, Order{{1, 1}, Prepare{}}, kPatience);
  }

  // Those that it calls before it reports a cut.
  Hosts called_for(Obtain::Purpose purpose, const std::vector<HostId>& sources) {
    say(*channel_, Order{{1, 1}, Obtain{1, purpose, {{{"records/a.log", 10, 20}, sources}}}}, kPatience);
    Notice notice;
    while (!std::holds_alternative<Trouble>(notice.body)) {
      notice = hear<Notice>(*channel_, kPatience);
    }
    Hosts called;
    for (const auto& [host, listener] : peers_) {
      if (pollfd call{.fd = listener.get(), .events = POLLIN}; poll(&call, 1, 0) > 0) {
        accept_from(listener);
        called.insert(host);
      }
    }
    EXPECT_EQ(std::get<Trouble>(notice.body).kind, Trouble::Kind::kPeer);
    EXPECT_TRUE(called.contains(std::get<Trouble>(notice.body).peer));
    return called;
  }

 private:
  std::map<HostId, FileDescriptor> peers_;
  std::unique_ptr<Channel> channel_;
};

TEST_F(CutOffAgentTest, ReportsTheFirstCutThatARestoreMeets) {
  EXPECT_EQ(called_for(Obtain::Purpose::kRestore, {1, 2, 3, 4}), Hosts{1});
}

TEST_F(CutOffAgentTest, TriesTwoHostsForACopyAndThenAsksThoseLast) {
  EXPECT_EQ(called_for(Obtain::Purpose::kKeep, {1, 2, 3, 4}), (Hosts{1, 2}));
  EXPECT_EQ(called_for(Obtain::Purpose::kKeep, {1, 2, 3, 4}), (Hosts{3, 4}));
}

TEST_F(AgentFuzzTest, SurvivesBadOrders) {
  for (uint64_t seed = 0; seed < rounds(); ++seed) {
    Random random(seed, "orders");
    const auto channel = join("run" + std::to_string(seed));
    const std::vector<std::string> orders = orders_for({1, 1});
    channel->send(as_view(orders.front()));
    for (int count = 0; count < 12; ++count) {
      const std::string& order = orders[random.below(orders.size())];
      channel->send(as_view(random.chance(0.3) ? mutate(order, random) : order));
    }
    finish(*channel);
  }
  expect_still_serving();
}

TEST_F(AgentFuzzTest, SurvivesBadFileRequestsAndPeerCalls) {
  join("run");
  for (uint64_t seed = 0; seed < rounds(); ++seed) {
    Random random(seed, "files");
    const auto channel = dial();
    const bool as_peer = random.chance(0.2);
    const std::string greeting = to_wire(as_peer ? Greeting{.run = "run", .purpose = PeerCall{}}
                                                 : Greeting{.run = "run", .purpose = FileCall{}});
    channel->send(as_view(greeting.substr(0, random.chance(0.2) ? random.below(greeting.size()) : greeting.size())));
    channel->send(as_view(mutate(to_wire(ReadRequest{kSetupFile, 1, 30}), random)));
    finish(*channel);
  }
  expect_still_serving();
}

template <class Message>
size_t count_refused(const std::string& sound, Random& random) {
  size_t refused = 0;
  for (int round = 0; round < 20'000; ++round) {
    try {
      from_wire<Message>(as_view(mutate(sound, random)));
    } catch (const NetworkError&) {
      ++refused;
    }
  }
  return refused;
}

TEST(WireFuzz, DamagedMessagesDecodeOrAreRefused) {
  Random random(1, "wire");
  for (const std::string& order : orders_for({1, 1})) {
    EXPECT_GT(count_refused<Order>(order, random), 0U);
  }
  Promised promised{.inventory = {{"a", 1}}};
  promised.vote.accept({}, CheckpointManifest{});
  EXPECT_GT(count_refused<Notice>(to_wire(Notice{{}, promised}), random), 0U);
  EXPECT_GT(
      count_refused<Greeting>(to_wire(Greeting{.run = "r", .purpose = Inquiry{{"a"}, HostAddress{"h", 1}}}), random),
      0U);
  EXPECT_GT(count_refused<Facts>(to_wire(Facts{.defect = "d", .fingerprints = {{"a", 1}}}), random), 0U);
  EXPECT_GT(count_refused<Join>(to_wire(Join{.addresses = {{"h", 1}}}), random), 0U);
}

}  // namespace
}  // namespace simclock::cluster
