#include "cluster/agent/traits.h"

#include <gmock/gmock.h>

#include "cluster/coordinator/contact.h"

namespace simclock::cluster {
namespace {

TEST(Traits, AreTheSameEachTime) { EXPECT_EQ(measure_traits(), measure_traits()); }

TEST(Traits, TheOddHostOutIsRefusedForAnyOfThem) {
  const Traits real = measure_traits();
  ASSERT_GE(real.size(), 7U);
  for (const auto& [name, sum] : real) {
    std::vector<Contact> contacts(4);
    for (Contact& contact : std::span(contacts).first(3)) {
      contact.facts = {.capacity = {.disk_bytes = 1 << 30, .descriptors = 4096}, .traits = real};
    }
    contacts[0].facts.traits[name] = sum + 1;
    const cluster::Setup setup{.traits = usual_traits(contacts)};
    EXPECT_THAT(objection(contacts[0].facts, setup).value_or(""), testing::EndsWith("differs in " + name));
    EXPECT_EQ(objection(contacts[1].facts, setup), std::nullopt);
  }
}

}  // namespace
}  // namespace simclock::cluster
