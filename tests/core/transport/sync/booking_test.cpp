#include "core/transport/sync/booking.h"

#include <gtest/gtest.h>

#include "core/wire/hello.h"

namespace emberline {
namespace {

using namespace std::chrono_literals;

constexpr NodeId client{1};
constexpr NodeId host{2};
constexpr NodeId bystander{3};
constexpr Instant start{100s};

int slots_for(SlotUse use, const Booking& booking, Instant now) {
    int count = 0;
    for (Stamp slot = 0; slot < 25; ++slot) {
        count += booking.use_of(now, slot) == use ? 1 : 0;
    }
    return count;
}

TEST(Booking, OneNodeSpeaksInEachBookedSlot) {
    std::array nodes{Booking{client}, Booking{host}, Booking{bystander}};
    nodes[0].hear_server(start, host);
    ASSERT_EQ(nodes[0].renew(start, true), host);
    nodes[1].hear(start, client, host);
    nodes[2].hear(start, client, host);

    EXPECT_EQ(slots_for(SlotUse::repair, nodes[0], start), 2);
    EXPECT_EQ(slots_for(SlotUse::repair, nodes[1], start), 16);
    EXPECT_EQ(slots_for(SlotUse::quiet, nodes[2], start), 18);
    for (Stamp slot = 0; slot < 18; ++slot) {
        EXPECT_NE(nodes[0].use_of(start, slot), nodes[1].use_of(start, slot));
    }
}

TEST(Booking, LeavesEveryOwnerItsSlotAtLeastOnceInFourCycles) {
    Booking booking{bystander};
    booking.hear(start, client, host);
    for (Stamp first = 0; first < Stamp{100} * cycle_slots; ++first) {
        bool is_left = false;
        for (Stamp cycle = 0; cycle < 4; ++cycle) {
            is_left = is_left || booking.use_of(start, first + cycle * cycle_slots) == SlotUse::unbooked;
        }
        ASSERT_TRUE(is_left) << "slot " << first;
    }
}

TEST(Booking, EndsWhenItsClientSaysSoOrFallsSilent) {
    Booking booking{bystander};
    booking.hear(start, client, host);
    booking.hear(start, host, no_node);
    EXPECT_TRUE(booking.stands(start + 1s));
    EXPECT_EQ(slots_for(SlotUse::as_usual, booking, start + 2s), 25);
    booking.hear(start, client, no_node);
    EXPECT_FALSE(booking.stands(start));
}

TEST(Booking, ASilentHostGivesWayToAnother) {
    Booking booking{client};
    booking.hear_server(start, host);
    booking.hear_server(start + 100ms, bystander);
    EXPECT_EQ(booking.renew(start + 100ms, true), host);
    booking.hear_server(start + 1s, bystander);
    EXPECT_EQ(booking.renew(start + 1s, true), bystander);
    EXPECT_EQ(booking.renew(start + 5s, true), no_node);
}

}  // namespace
}  // namespace emberline
