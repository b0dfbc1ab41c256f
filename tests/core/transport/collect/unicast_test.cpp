#include "core/wire/unicast.h"

#include <gtest/gtest.h>

#include <set>

#include "core/wire/ways.h"

namespace emberline {
namespace {

constexpr Origin origin{.slot = 5'000'000};

Membership membership_of(std::size_t source_indexes, std::size_t voter_indexes) {
    return {.source_indexes = std::vector<NodeId>(source_indexes),
            .voter_indexes = std::vector<NodeId>(voter_indexes)};
}

Bytes written(const UnicastFrame& frame) {
    BitWriter out;
    write_unicast(out, origin, frame);
    return std::move(out).take();
}

std::optional<UnicastFrame> carried(const UnicastFrame& frame,
                                    const Membership& membership = membership_of(consoles_max, voters_max)) {
    const Bytes bytes = written(frame);
    BitReader in{bytes};
    const UnicastFrame read = read_unicast(in, origin, membership);
    return in.ok() ? std::optional{read} : std::nullopt;
}

template <class Load>
Load carried_load(const Load& load) {
    return std::get<Load>(carried({.unicast = load}).value().unicast.value());
}

TEST(Unicast, ItKeepsItsNameLevelAndNextHops) {
    const UnicastFrame frame{{65535, 8}, level_max, {NodeId{65535}, NodeId{2}, no_node}, HeldUnicast{}};
    const UnicastFrame read = carried(frame).value();
    EXPECT_EQ(std::tie(read.id, read.level, read.next_hops),
              std::tie(frame.id, frame.level, frame.next_hops));
    EXPECT_FALSE(carried({.id = frame.id}).value().unicast);
}

TEST(Unicast, EachLoadComesBackExactlyHoweverOldOrEarly) {
    for (const Stamp stamp : {Stamp{0}, origin.slot - 40, origin.slot + 100'000}) {
        const ClockUnicast clock = carried_load(ClockUnicast{31, {stamp, 3'000'000'000}});
        EXPECT_EQ(std::tuple(clock.source_index, clock.watermark),
                  std::tuple(31, Watermark{stamp, 3'000'000'000}));

        const VoteUnicast vote = carried_load(VoteUnicast{{stamp, 77}, 0b100010011, stamp / 2});
        EXPECT_EQ(std::tuple(vote.tally, vote.holders, vote.all_hold),
                  std::tuple(Tally{stamp, 77}, 0b100010011, stamp / 2));

        const HeldUnicast held = carried_load(HeldUnicast{8, stamp});
        EXPECT_EQ(std::tuple(held.voter_index, held.held), std::tuple(8, stamp));
    }
}

TEST(Unicast, ASourceIndexOrVoterIndexThatTheViewLacksIsMalformed) {
    const Membership small = membership_of(2, 3);
    EXPECT_TRUE(carried({.id = {0, 2}, .unicast = ClockUnicast{.source_index = 1}}, small));
    EXPECT_FALSE(carried({.id = {0, 3}, .unicast = ClockUnicast{.source_index = 1}}, small));
    EXPECT_FALSE(carried({.unicast = ClockUnicast{.source_index = 2}}, small));
    EXPECT_FALSE(carried({.unicast = VoteUnicast{.holders = 0b1000}}, small));
    EXPECT_FALSE(carried({.unicast = HeldUnicast{.voter_index = 3}}, small));
}

TEST(Unicast, ItsAcknowledgementHasItsLengthAndOtherShapesDoNot) {
    std::set<std::pair<unsigned, std::size_t>> shapes;
    for (std::uint16_t serial = 0; serial < unicast_shapes; ++serial) {
        const std::size_t length = written({.id = {serial}}).size();
        EXPECT_EQ(written({.id = {serial}, .unicast = VoteUnicast{{origin.slot, 9}, 1, origin.slot}}).size(),
                  length);
        shapes.emplace(serial % unicast_parts, length);
    }
    EXPECT_EQ(shapes.size(), unicast_shapes);
}

TEST(Ways, DistancesComeBackRoundedAndTheFarthestAsUnknown) {
    BitWriter out;
    write_ways(out, {{{0, 7.4F}, {1000, 12}, {}}, {3, 1000}});
    BitReader in{out.bytes()};
    const auto [read, consoles] = read_ways(in);
    EXPECT_EQ(std::vector(consoles.begin(), consoles.end()), (std::vector{3.F, distance_unknown}));
    ASSERT_EQ(read.size(), 3U);
    EXPECT_EQ(read[0].distance, 0);
    EXPECT_NEAR(read[0].remoteness, 7.4F, 0.2F);
    EXPECT_EQ(read[0].remoteness, rounded_distance(7.4F));
    EXPECT_EQ(read[1].distance, distance_unknown);
    EXPECT_EQ(read[2].remoteness, distance_unknown);
}

TEST(Ways, MoreWaysThanVoterIndexesAreMalformed) {
    BitWriter out;
    out.number(voters_max + 1);
    out.raw(Bytes(100));
    BitReader in{out.bytes()};
    EXPECT_TRUE(read_ways(in).voters.empty());
    EXPECT_FALSE(in.ok());
}

}  // namespace
}  // namespace emberline
