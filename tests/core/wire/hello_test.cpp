#include "core/wire/hello.h"

#include <gtest/gtest.h>

#include "core/transport/sync/fake_node.h"
#include "core/wire/frame_head.h"

namespace emberline {
namespace {

Schedule random_schedule(Random& random) {
    Schedule schedule{.forwarder = random.chance(0.5)};
    schedule.lane = schedule.forwarder ? static_cast<int>(random.below(lane_count)) : 0;
    for (auto left = random.below(2 * cycle_slots); left > 0; --left) {
        schedule.slots |= SlotSet{1} << random.below(cycle_slots);
    }
    return schedule;
}

Hello random_hello(Random& random) {
    Hello hello{.schedule = random_schedule(random),
                .mobile = random.chance(0.5),
                .crowded = random.chance(0.5),
                .hunger = static_cast<int>(random.below(hunger_max + 1))};
    hello.restless = random.chance(0.5);
    hello.hearing = static_cast<Hearing>(random.below(3));
    hello.claims_heard = static_cast<int>(random.below(4));
    hello.claims_served = static_cast<int>(random.below(4));
    std::uint64_t id = random.below(65535);
    hello.links.resize(random.below(neighbours_max + 1));
    for (Link& link : hello.links) {
        link = {.from = static_cast<NodeId>(1 + (id += 1 + random.below(1300)) % 65535),
                .schedule = random_schedule(random),
                .signal_db = 30 * static_cast<float>(random.fraction()),
                .quality = static_cast<float>(random.fraction()),
                .mutual = random.chance(0.5),
                .common = static_cast<int>(random.below(8)),
                .silent = hello.hunger > 3 && random.chance(0.5)};
    }
    return hello;
}

void expect_alike(const Link& read, const Link& written) {
    EXPECT_EQ(std::tie(read.from, read.schedule, read.mutual, read.common, read.silent),
              std::tie(written.from, written.schedule, written.mutual, written.common, written.silent));
    EXPECT_NEAR(read.signal_db, written.signal_db, 1.01);
    EXPECT_NEAR(read.quality, written.quality, 0.034);
}

TEST(Hello, CarriesALifelineAndItsHush) {
    const Hello written{.hush = hush_max, .lifeline = NodeId{65535}};
    BitWriter out;
    write_hello(out, written, 1000);
    BitReader in{out.bytes()};
    const Hello read = read_hello(in);
    EXPECT_TRUE(in.ok());
    EXPECT_EQ(std::tie(read.hush, read.lifeline), std::tie(written.hush, written.lifeline));
}

TEST(Hello, KeepsToItsRoomAndSaysWhenLinksWereLeftOut) {
    Random random{Seed{1}};
    for (int round = 0; round < 1000; ++round) {
        const Hello hello = random_hello(random);
        const std::size_t room_bits = 100 + random.below(3000);
        BitWriter out;
        write_hello(out, hello, room_bits);
        ASSERT_LE(out.bit_count(), room_bits);

        BitReader in{out.bytes()};
        const Hello read = read_hello(in);
        ASSERT_TRUE(in.ok());
        EXPECT_EQ(std::tie(read.schedule, read.mobile, read.crowded, read.hunger, read.restless, read.hearing,
                           read.claims_heard, read.claims_served),
                  std::tie(hello.schedule, hello.mobile, hello.crowded, hello.hunger, hello.restless,
                           hello.hearing, hello.claims_heard, hello.claims_served));
        EXPECT_EQ(read.cut_short, read.links.size() < hello.links.size());
        for (std::size_t index = 0; index < read.links.size(); ++index) {
            const Link& written = hello.links.at(index);
            ASSERT_NE(read.link_from(written.from), nullptr);
            expect_alike(*read.link_from(written.from), written);
        }
    }
}

TEST(Hello, NoBytesReadAsMoreLinksThanATableHolds) {
    for (std::uint64_t seed = 0; seed < 2000; ++seed) {
        const Bytes bytes = seed == 0 ? Bytes(1000, 0xFF) : testing::random_bytes(seed, seed % 255);
        BitReader in{bytes};
        EXPECT_LE(read_hello(in).links.size(), neighbours_max);
    }
}

TEST(FrameHead, ACountOfAnySizeComesBackWhole) {
    Random random{Seed{2}};
    for (unsigned bits = 0; bits <= 40; ++bits) {
        const FrameHead head{static_cast<FrameKind>(bits % 5), bits % (delay_steps_max + 1),
                             bits % counter_span, (std::uint64_t{1} << bits) - 1,
                             static_cast<std::uint8_t>(random.next())};
        BitWriter out;
        write_head(out, head);
        BitReader in{out.bytes()};
        EXPECT_EQ(read_head(in), head);
        EXPECT_TRUE(in.ok());
    }
}

}  // namespace
}  // namespace emberline
