#include "core/service/event/event.h"

#include <gtest/gtest.h>

#include "core/port/crypto.h"

namespace emberline {
namespace {

UnitEvent fire() {
    return {NodeId{7}, EventId{99}, "FIRE 91C", std::chrono::seconds{3}, 5};
}

TEST(Event, OnlyItsUnitsKeyOpensItAndNoWordCanChange) {
    const PairKey key{1};
    const TargetReceipt sealed = seal_event(key, fire());
    const UnitEvent opened = open_event(key, sealed).value();
    EXPECT_TRUE(opened.is(fire()));
    EXPECT_EQ(opened.text, fire().text);
    EXPECT_EQ(opened.raised_before, 5U);
    EXPECT_LE(opened.age, fire().age);
    EXPECT_FALSE(open_event(PairKey{2}, sealed));

    std::array changed{sealed, sealed, sealed, sealed};
    changed[0].state.rest = "all clear";
    changed[1].event = EventId{100};
    changed[2].place = 8;
    changed[3].index = 6;
    for (const TargetReceipt& forged : changed) {
        EXPECT_FALSE(open_event(key, forged));
    }
}

TEST(Event, ABulletinIsItsConsolesToTheLastBit) {
    const SigningKey key{1};
    const Bytes bulletin = sign_bulletin(key, std::array{fire(), fire()});
    EXPECT_EQ(events_in(bulletin).size(), 2);
    EXPECT_TRUE(is_bulletin_of(public_key_of(key), bulletin));
    EXPECT_FALSE(is_bulletin_of(public_key_of(SigningKey{2}), bulletin));
    for (std::size_t at = 0; at < bulletin.size(); ++at) {
        Bytes changed = bulletin;
        changed[at] ^= 1U;
        EXPECT_FALSE(is_bulletin_of(public_key_of(key), changed));
        EXPECT_TRUE(events_in(ByteView{bulletin}.first(at)).empty());
    }
}

TEST(Event, ABulletinThatAnEarlierReleaseSavedIsStillRead) {
    BitWriter out;
    out.number(1);
    write_event(out, fire());
    out.raw(Bytes(signature_bytes));
    const UnitEvent read = events_in(out.bytes()).at(0);
    EXPECT_EQ(read.text, fire().text);
    EXPECT_FALSE(read.raised_before);
}

}  // namespace
}  // namespace emberline
