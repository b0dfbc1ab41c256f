#include "core/wire/unicast.h"

#include <gtest/gtest.h>

#include <set>

#include "core/wire/ways.h"

namespace emberline {
namespace {

constexpr FrameContext origin{5'000'000, 70};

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

TEST(Unicast, KeepsItsNameLevelAndNextHops) {
    const UnicastFrame frame{
        {16383, {31, true}}, level_max, {NodeId{65535}, NodeId{2}, no_node}, HeldUnicast{}, 7.5F};
    const UnicastFrame read = carried(frame).value();
    EXPECT_EQ(std::tie(read.id, read.level, read.next_hops, read.distance),
              std::tie(frame.id, frame.level, frame.next_hops, frame.distance));
    EXPECT_FALSE(carried({.id = frame.id}).value().unicast);
}

TEST(Unicast, EachLoadComesBackExactlyHoweverOldOrEarly) {
    for (const Stamp stamp : {Stamp{0}, origin.slot - 40, origin.slot + 100'000}) {
        const ClockUnicast clocks{
            {{31, {stamp, 3'000'000'000}}, {0, {origin.slot - 8, 3}, {{origin.slot - 72, 1}}}}};
        EXPECT_EQ(carried_load(clocks), clocks);
        const VoteUnicast vote{{{stamp, 77}, 0b100010011, stamp / 2, true}, wait_steps_max};
        EXPECT_EQ(carried_load(vote), vote);
        EXPECT_EQ(carried_load(HeldUnicast{8, stamp}), (HeldUnicast{8, stamp}));
        EXPECT_EQ(carried_load(CallUnicast{8, stamp}), (CallUnicast{8, stamp}));
    }
}

TEST(Unicast, ASourceIndexOrVoterIndexThatTheViewLacksIsMalformed) {
    const Membership small = membership_of(2, 3);
    EXPECT_TRUE(carried({.id = {0, {2}}, .unicast = ClockUnicast{{{1}}}}, small));
    EXPECT_FALSE(carried({.id = {0, {3}}, .unicast = ClockUnicast{{{1}}}}, small));
    EXPECT_FALSE(carried({.unicast = ClockUnicast{{{2}}}}, small));
    EXPECT_FALSE(carried({.unicast = VoteUnicast{{.holders = 0b1000}}}, small));
    EXPECT_FALSE(carried({.unicast = HeldUnicast{.voter_index = 3}}, small));
}

TEST(Unicast, TheAcknowledgementHasItsLengthAndOtherShapesDoNot) {
    std::set<std::pair<unsigned, std::size_t>> shapes;
    for (std::uint16_t serial = 0; serial < unicast_shapes; ++serial) {
        const std::size_t length = written({.id = {serial}}).size();
        EXPECT_EQ(
            written({.id = {serial}, .unicast = VoteUnicast{{{origin.slot, 9}, 1, origin.slot}}}).size(),
            length);
        shapes.emplace(serial % unicast_parts, length);
    }
    EXPECT_EQ(shapes.size(), unicast_shapes);
}

TEST(Ways, DistancesComeBackRoundedAndTheFarthestAsUnknown) {
    BitWriter out;
    write_ways(out, {{{0, 7.4F}, {2000, 12}, {}}, {{.distance = 3, .is_by_link = true}, {}}});
    BitReader in{out.bytes()};
    const auto [read, consoles] = read_ways(in);
    EXPECT_EQ(std::tuple(consoles.at(0).distance, consoles.at(0).is_by_link), std::tuple(3, true));
    EXPECT_FALSE(consoles.at(1).is_by_link);
    ASSERT_EQ(read.size(), 3U);
    EXPECT_EQ(read[0].distance, 0);
    EXPECT_NEAR(read[0].remoteness, 7.4F, 0.2F);
    EXPECT_EQ(read[0].remoteness, rounded_distance(7.4F));
    EXPECT_EQ(read[1].distance, distance_unknown);
    EXPECT_EQ(read[2].remoteness, distance_unknown);
}

TEST(Ways, EveryDistanceComesBackExactly) {
    for (int steps = 0; steps <= static_cast<int>(2 * distance_unknown); ++steps) {
        BitWriter out;
        write_distance(out, static_cast<float>(steps) / 2);
        BitReader in{out.bytes()};
        ASSERT_EQ(2 * read_distance(in), static_cast<float>(steps));
    }
}

TEST(Ways, MoreWaysThanVoterIndexesAreMalformed) {
    BitWriter out;
    out.number(voters_max + 1, 3);
    out.raw(Bytes(100));
    BitReader in{out.bytes()};
    EXPECT_TRUE(read_ways(in).voters.empty());
    EXPECT_FALSE(in.ok());
}

}  // namespace
}  // namespace emberline
