#include "cluster/agent/traits.h"

#include <gmock/gmock.h>

#include "cluster/coordinator/hosts/contact.h"

namespace simclock::cluster {
namespace {

TEST(Traits, AreTheSameEachTime) { EXPECT_EQ(measure_traits(), measure_traits()); }

TEST(Traits, TheOddHostOutIsKnownByAnyOfThem) {
  const Traits real = measure_traits();
  ASSERT_GE(real.size(), 7U);
  for (const auto& [name, sum] : real) {
    std::vector<Contact> contacts(4);
    for (Contact& contact : std::span(contacts).first(3)) {
      contact.facts = {.capacity = {.disk_bytes = 1 << 30, .descriptors = 4096}, .traits = real};
    }
    contacts[0].facts.traits[name] = sum + 1;
    const cluster::Setup setup{.traits = usual_traits(contacts, 0)};
    EXPECT_THAT(compare_traits(contacts[0].facts.traits, setup.traits).value_or(""),
                testing::EndsWith("differs in " + name));
    EXPECT_EQ(setup.traits, real);
    EXPECT_EQ(objection(contacts[0].facts, setup), std::nullopt);
    EXPECT_EQ(usual_traits(contacts, 3), contacts[0].facts.traits) << "spares have no say";
  }
}

}  // namespace
}  // namespace simclock::cluster
