#include "guest/kernel/net/inet/name_server.h"

#include <arpa/nameser.h>
#include <gtest/gtest.h>
#include <resolv.h>

#include <array>
#include <string>

namespace simclock::kernel {
namespace {

// The C library writes the questions and reads the answers.
class NameServerTest : public ::testing::Test {
 protected:
  static Bytes query(const char* name, int type) {
    Bytes message(NS_PACKETSZ);
    message.resize(res_mkquery(ns_o_query, name, ns_c_in, type, nullptr, 0, nullptr, message.data(), NS_PACKETSZ));
    return message;
  }

  std::string ask(const char* name, int type) {
    const Bytes reply = server_.answer(book_, is_listed_, {0, query(name, type)}, 1).value_or(Bytes{});
    ns_msg message;
    ns_rr record;
    if (ns_initparse(reply.data(), static_cast<int>(reply.size()), &message) != 0) {
      return "malformed";
    }
    if (ns_parserr(&message, ns_s_an, 0, &record) != 0) {
      return ns_msg_getflag(message, ns_f_rcode) == ns_r_nxdomain ? "no such name" : "no such record";
    }
    if (record.type == ns_t_a) {
      return Ipv4Address{ntohl(load<uint32_t>(record.rdata))}.text();
    }
    std::array<char, NS_MAXDNAME> text{};
    dn_expand(ns_msg_base(message), ns_msg_end(message), record.rdata, text.data(), text.size());
    return text.data();
  }

  guest::NameBook book_{{{{"db0"}, {{0x0a000001}, {0x0a000007}}}, {{"Web"}, {{0x0a000102}}}}};
  guest::NameBook::IsListed is_listed_ = [](GuestId) { return true; };
  NameServer server_{{}, {}};
};

TEST_F(NameServerTest, KnowsEachGuestInAnyCase) {
  EXPECT_EQ(ask("db0", ns_t_a), "10.0.0.1");
  EXPECT_EQ(ask("DB0.", ns_t_a), "10.0.0.1");
  EXPECT_EQ(ask("web", ns_t_a), "10.0.1.2");
  EXPECT_EQ(ask("localhost", ns_t_a), "127.0.0.1");
}

TEST_F(NameServerTest, KnowsAddressesBackwards) {
  EXPECT_EQ(ask("2.1.0.10.in-addr.arpa", ns_t_ptr), "Web");
  EXPECT_EQ(ask("9.1.0.10.in-addr.arpa", ns_t_ptr), "no such name");
}

TEST_F(NameServerTest, TellsAMissingRecordFromAMissingName) {
  EXPECT_EQ(ask("db0", ns_t_aaaa), "no such record");
  EXPECT_EQ(ask("db1", ns_t_aaaa), "no such name");
  EXPECT_EQ(ask("db0.example.org", ns_t_a), "no such name");
}

TEST_F(NameServerTest, FollowsAGuestToItsNewAddress) {
  EXPECT_EQ(ask("7.0.0.10.in-addr.arpa", ns_t_ptr), "no such name");
  server_.state.note_move(book_, {0x0a000007});
  EXPECT_EQ(ask("db0", ns_t_a), "10.0.0.7");
  EXPECT_EQ(ask("7.0.0.10.in-addr.arpa", ns_t_ptr), "db0");
  EXPECT_EQ(ask("1.0.0.10.in-addr.arpa", ns_t_ptr), "no such name");
}

TEST_F(NameServerTest, GivesAsManyOfASharedNamesAddressesAsFit) {
  std::vector<guest::NameBook::Entry> guests;
  for (uint32_t guest = 0; guest < 600; ++guest) {
    guests.push_back({{"db" + std::to_string(guest), "db"}, {{0x0a000001 + guest}}});
  }
  const Bytes plain = query("db", ns_t_a);
  const auto extended = [&](uint16_t size) {
    Bytes message = plain;
    message[sizeof(HEADER) - 1] = 1;
    append(message,
           Bytes{0, 0, ns_t_opt, static_cast<uint8_t>(size >> 8), static_cast<uint8_t>(size), 0, 0, 0, 0, 0, 0});
    return message;
  };
  const auto check = [&](const Bytes& asked, bool is_by_tcp, size_t most_bytes, int addresses) {
    const Bytes reply = server_.answer(guest::NameBook(guests), is_listed_, {0, asked, is_by_tcp}, 1).value_or(Bytes{});
    ns_msg message;
    ASSERT_EQ(ns_initparse(reply.data(), static_cast<int>(reply.size()), &message), 0);
    EXPECT_LE(reply.size(), most_bytes);
    EXPECT_EQ(ns_msg_count(message, ns_s_an), addresses);
    EXPECT_EQ(ns_msg_count(message, ns_s_ar), asked == plain ? 0 : 1);
    EXPECT_EQ(ns_msg_getflag(message, ns_f_tc) != 0, addresses < 600);
  };
  check(plain, false, NS_PACKETSZ, 30);
  check(extended(100), false, NS_PACKETSZ, 30);
  check(extended(1232), false, 1232, 75);
  check(extended(16384), false, 16384, 600);
  check(plain, true, NS_MAXMSG, 600);
}

TEST_F(NameServerTest, ForgetsAGuestThatIsNotListedUnlessThatOneAsks) {
  is_listed_ = [](GuestId) { return false; };
  EXPECT_EQ(ask("web", ns_t_a), "no such name");
  EXPECT_EQ(ask("2.1.0.10.in-addr.arpa", ns_t_ptr), "no such name");
  EXPECT_EQ(ask("db0", ns_t_a), "10.0.0.1");
}

TEST_F(NameServerTest, ACutQuestionGetsAFormatError) {
  const Bytes whole = query("db0", ns_t_a);
  for (size_t size = 0; size < whole.size(); ++size) {
    const std::optional<Bytes> reply = server_.answer(book_, is_listed_, {0, ByteView(whole).first(size)}, 1);
    ASSERT_EQ(reply.has_value(), size >= sizeof(HEADER));
    EXPECT_TRUE(!reply || load<HEADER>(reply->data()).rcode == ns_r_formerr);
  }
}

}  // namespace
}  // namespace simclock::kernel
