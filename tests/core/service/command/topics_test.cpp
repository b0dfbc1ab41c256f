#include "core/service/command/topics.h"

#include <gmock/gmock.h>

namespace emberline {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(Topics, AKindHasATopicForEachOfItsWords) {
    EXPECT_THAT(topics_of_kind("Barrier"), ElementsAre("gate"));
    EXPECT_THAT(topics_of_kind("gate + horn, pump"), ElementsAre("gate", "siren", "pump"));
    EXPECT_THAT(topics_of_kind("console"), ElementsAre("message"));
    EXPECT_THAT(topics_of_kind("relay"), IsEmpty());
    EXPECT_TRUE(has_topic("gate flood light", "flood-light"));
    EXPECT_FALSE(has_topic("gate flood light", "light-flood"));
}

TEST(Topics, ABlankOrUnknownKindMayBeAGateOrASirenAndAlwaysOwesAReport) {
    for (const char* const kind : {"", "pump", "relay box"}) {
        EXPECT_TRUE(has_topic(kind, "gate") && has_topic(kind, "siren")) << kind;
        EXPECT_FALSE(has_topic(kind, "valve")) << kind;
        EXPECT_TRUE(member_owes_report(kind, "valve")) << kind;
    }
}

TEST(Topics, OnlyAZonesMemberWhoseKindRulesTheTopicOutOwesNoReport) {
    constexpr NodeId member{7};
    constexpr NodeId named{8};
    const Entry to_zone{.zone = ZoneAddress{"north"}, .topic = "siren"};
    EXPECT_TRUE(owes_report(to_zone, member, "gate horn"));
    for (const char* const kind : {"gate", "gate light", "sensor", "console"}) {
        EXPECT_FALSE(owes_report(to_zone, member, kind)) << kind;
    }
    EXPECT_TRUE(owes_report({.zone = ZoneAddress{"north"}}, member, "gate"));
    const Entry to_both{
        .targets = {member, named}, .wording = Wording{{"north"}, {member}}, .topic = "siren"};
    EXPECT_FALSE(owes_report(to_both, member, "gate"));
    EXPECT_TRUE(owes_report(to_both, named, "gate"));
}

}  // namespace
}  // namespace emberline
