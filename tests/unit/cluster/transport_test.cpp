#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "base/random.h"
#include "cluster/transport/reassurer.h"
#include "cluster/transport/wire.h"

namespace simclock::cluster {
namespace {

const Patience kPatience{60s};

std::unique_ptr<Channel> answer(FileDescriptor socket, const Key& key, const Patience& patience) {
  auto channel = Channel::begin_answering(std::move(socket), key);
  while (const short event = channel->go_on_shaking_hands()) {
    await_socket(channel->descriptor(), event, patience);
  }
  return channel;
}

class ChannelTest : public testing::Test {
 protected:
  std::unique_ptr<Channel> dial(const char* key) { return Channel::dial(address, Key(key), kPatience); }

  FileDescriptor listener = listen_on({"127.0.0.1", 0});
  HostAddress address{"127.0.0.1", local_port(listener)};
  std::future<std::unique_ptr<Channel>> answered = std::async(
      std::launch::async, [this] { return answer(accept_from(listener), Key("the right key\n"), kPatience); });
};

TEST_F(ChannelTest, CarriesMessagesOfAnySizeWithoutBlocking) {
  const auto caller = dial("the right key\r\n");
  const auto callee = answered.get();
  Random random(1, "messages");
  std::vector<Bytes> sent;
  for (int count = 0; count < 300; ++count) {
    random.fill(sent.emplace_back(random.below(uint64_t{1} << random.below(22))));
    caller->send(sent.back());
  }
  std::vector<Bytes> received;
  while (received.size() < sent.size()) {
    caller->flush();
    callee->receive([&](ByteView message) { received.emplace_back(message.begin(), message.end()); });
  }
  EXPECT_TRUE(received == sent);
}

TEST_F(ChannelTest, RenewsItsKeysWhileBothEndsSendMoreThanTheSocketsHold) {
  const std::array ends{dial("the right key"), answered.get()};
  const uint64_t messages = 3 * Channel::kRecordsForAKey;
  std::array<uint64_t, 2> sent{};
  std::array<uint64_t, 2> received{};
  Bytes message(200);
  while (received != std::array{messages, messages}) {
    for (size_t end = 0; end < 2; ++end) {
      // A message that finds the socket clear is a record of its own.
      for (; ends[end]->flush() && sent[end] < messages; ++sent[end]) {
        std::memcpy(message.data(), &sent[end], sizeof(uint64_t));
        ends[end]->send(message);
      }
    }
    for (size_t end = 0; end < 2; ++end) {
      ends[end]->receive([&](ByteView got) { ASSERT_EQ(load<uint64_t>(got.data()), received[end]++); });
    }
  }
  EXPECT_GE(ends[0]->keys_renewed(), 2U);
  EXPECT_GE(ends[1]->keys_renewed(), 2U);
}

TEST_F(ChannelTest, CarriesCompressedMessagesAmongPlainOnes) {
  const auto caller = dial("the right key");
  const auto callee = answered.get();
  caller->compress_with(std::make_shared<Compressor>());
  Bytes noise(10'000);
  Random(1, "noise").fill(noise);
  for (const Bytes& message : {Bytes(10'000, 'a'), Bytes(10, 'b'), noise, Bytes(20'000, 'c'), Bytes()}) {
    caller->send_and_wait(message, kPatience);
    EXPECT_EQ(as_text(callee->await_message(kPatience)), as_text(message));
  }
}

TEST_F(ChannelTest, IsNotFailedByAnotherChannelOfItsThread) {
  const auto broken = dial("the right key");
  answered.get().reset();
  answered =
      std::async(std::launch::async, [this] { return answer(accept_from(listener), Key("the right key"), kPatience); });
  const auto healthy = dial("the right key");
  const auto callee = answered.get();
  const auto write_for_ever = [&] {
    while (true) {
      broken->send_and_wait(Bytes(100), kPatience);
    }
  };
  EXPECT_THROW(write_for_ever(), NetworkError);
  EXPECT_THROW(broken->receive([](ByteView) {}), NetworkError);
  EXPECT_NO_THROW(healthy->receive([](ByteView) {}));
  callee->send_and_wait(as_view("still here"), kPatience);
  EXPECT_EQ(as_text(healthy->await_message(kPatience)), "still here");
}

TEST_F(ChannelTest, ACallerOutwaitsItsPatienceOnlyWhileItIsReassured) {
  const auto caller = dial("the right key");
  const auto callee = answered.get();
  std::jthread slow([&] {
    {
      const Reassurer well(*callee, 1s);
      std::this_thread::sleep_for(1500ms);
    }
    callee->send_and_wait(as_view("at last"), kPatience);
  });
  EXPECT_EQ(as_text(caller->await_message({1s})), "at last");
  slow.join();
  const Reassurer unwell(*callee, 1s, [] { return false; });
  EXPECT_THROW(caller->await_message({300ms}), NetworkError);
}

TEST(Compressor, ShrinksOnlyLongMessagesThatItCan) {
  Bytes noise(10'000);
  Random(1, "noise").fill(noise);
  EXPECT_LT(Compressor().shrink(Bytes(10'000, 'a')).value_or(std::string(100, ' ')).size(), 100);
  EXPECT_FALSE(Compressor().shrink(Bytes(100, 'a')));
  EXPECT_FALSE(Compressor().shrink(noise));
}

TEST(Compressor, RestsWhenItIsNeverIdle) {
  Compressor compressor;
  const Bytes message(1 << 20, 'a');
  int shrunk = 0;
  while (shrunk < 100'000 && compressor.shrink(message)) {
    ++shrunk;
  }
  EXPECT_GT(shrunk, 0);
  EXPECT_LT(shrunk, 100'000);
}

TEST_F(ChannelTest, AwaitingOneMessageLeavesTheNextInTheSocket) {
  const auto caller = dial("the right key");
  const auto callee = answered.get();
  caller->send(as_view("greeting"));
  caller->send(as_view("first packet"));
  EXPECT_EQ(as_text(callee->await_message(kPatience)), "greeting");
  EXPECT_NO_THROW(await_socket(callee->descriptor(), POLLIN, kPatience));
}

TEST_F(ChannelTest, NeitherEndAcceptsAnotherKey) {
  EXPECT_THAT([&] { dial("another key"); }, testing::ThrowsMessage<NetworkError>(testing::HasSubstr("different key")));
  EXPECT_THROW(answered.get(), NetworkError);
}

TEST_F(ChannelTest, RefusesPlainText) {
  connect_to(address, kPatience).write_all(as_view("GET / HTTP/1.0\r\n\r\n"));
  EXPECT_THROW(answered.get(), NetworkError);
}

TEST_F(ChannelTest, AWaitEndsWhenStoppedOrWhenTheOtherEndGoes) {
  const auto caller = dial("the right key");
  const auto callee = answered.get();
  std::jthread waiter([&](const std::stop_token& stop) {
    EXPECT_THROW(caller->await_message({kForever, stop}), NetworkError);
  });
  waiter.request_stop();
  waiter.join();
  EXPECT_THROW(callee->await_message({}), NetworkError);
}

}  // namespace
}  // namespace simclock::cluster
