#include "field/look_alikes.h"

#include <gtest/gtest.h>

#include "core/base/require.h"
#include "core/base/short_text.h"

namespace emberline {
namespace {

Directory with_zones(const std::vector<std::string>& zones) {
    Directory directory;
    for (const std::string& zone : zones) {
        directory.add({.id = static_cast<NodeId>(directory.units.size() + 1), .zones = {plain_name(zone)}});
    }
    return directory;
}

TEST(LookAlikes, TwoSpellingsOfOneZoneOrNameAreRefused) {
    const std::vector<std::vector<std::string>> pairs{{"Batı", "BATI"},
                                                      {"İzmir", "izmir"},
                                                      {"Οδός", "ΟΔΟΣ"},
                                                      {"north\u20111", "north 1"},
                                                      {"north \u2013 1", "north-1"},
                                                      {"O\u2019Neil", "O'Neil"},
                                                      {"ÇİĞLİ-İKİNCİ-İSTASYONU", "çiğli-ikinci-istasyonu"},
                                                      {"É½½½½½½½", "é½½½½½½½"}};  // too long once folded
    for (const std::vector<std::string>& pair : pairs) {
        EXPECT_THROW(refuse_look_alikes(with_zones(pair), {}), InputError) << pair[0];
        Directory named;
        named.add({NodeId{1}, pair[0]});
        named.add({NodeId{2}, pair[1]});
        EXPECT_THROW(refuse_look_alikes(named, {}), InputError) << pair[0];
    }
}

TEST(LookAlikes, OtherLettersAndOneSpellingAreNot) {
    EXPECT_NO_THROW(
        refuse_look_alikes(with_zones({"a", "å", "ä", "и", "й", "Batı", "batı", "West", "WEST"}), {}));
}

TEST(LookAlikes, AMeshThatHasBothKeepsThemApartButGainsNoMore) {
    const Directory both = with_zones({"Batı", "BATI"});
    EXPECT_EQ(both.members_of("batı"), std::vector{NodeId{1}});
    EXPECT_EQ(both.members_of("bati"), std::vector{NodeId{2}});
    EXPECT_NO_THROW(refuse_look_alikes(with_zones({"Batı", "BATI", "Batı"}), both));
    EXPECT_THROW(refuse_look_alikes(with_zones({"Batı", "BATI", "BATİ"}), both), InputError);
    EXPECT_THROW(refuse_look_alikes(both, with_zones({"Batı"})), InputError);
}

}  // namespace
}  // namespace emberline
