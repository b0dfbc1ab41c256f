#include "core/wire/errand.h"

#include <gtest/gtest.h>

#include <set>

#include "core/wire/ways.h"

namespace emberline {
namespace {

constexpr Origin origin{.slot = 5'000'000};

Lineup lineup_of(std::size_t lanes, std::size_t seats) {
    return {.lanes = std::vector<NodeId>(lanes), .seats = std::vector<NodeId>(seats)};
}

Bytes written(const ErrandFrame& frame) {
    BitWriter out;
    write_errand(out, origin, frame);
    return std::move(out).take();
}

std::optional<ErrandFrame> carried(const ErrandFrame& frame,
                                   const Lineup& lineup = lineup_of(consoles_max, voters_max)) {
    const Bytes bytes = written(frame);
    BitReader in{bytes};
    const ErrandFrame read = read_errand(in, origin, lineup);
    return in.ok() ? std::optional{read} : std::nullopt;
}

template <class Load>
Load carried_load(const Load& load) {
    return std::get<Load>(carried({.errand = load}).value().errand.value());
}

TEST(Errand, ItKeepsItsNameLevelAndTakers) {
    const ErrandFrame frame{{65535, 8}, level_max, {NodeId{65535}, NodeId{2}, no_node}, HeldErrand{}};
    const ErrandFrame read = carried(frame).value();
    EXPECT_EQ(std::tie(read.id, read.level, read.takers), std::tie(frame.id, frame.level, frame.takers));
    EXPECT_FALSE(carried({.id = frame.id}).value().errand);
}

TEST(Errand, EachLoadComesBackExactlyHoweverOldOrEarly) {
    for (const Stamp stamp : {Stamp{0}, origin.slot - 40, origin.slot + 100'000}) {
        const ClockErrand clock = carried_load(ClockErrand{31, {stamp, 3'000'000'000}});
        EXPECT_EQ(std::tuple(clock.lane, clock.mark), std::tuple(31, Mark{stamp, 3'000'000'000}));

        const VoteErrand vote = carried_load(VoteErrand{{stamp, 77}, 0b100010011, stamp / 2});
        EXPECT_EQ(std::tuple(vote.tally, vote.holders, vote.all_hold),
                  std::tuple(Tally{stamp, 77}, 0b100010011, stamp / 2));

        const HeldErrand held = carried_load(HeldErrand{8, stamp});
        EXPECT_EQ(std::tuple(held.seat, held.held), std::tuple(8, stamp));
    }
}

TEST(Errand, ALaneOrSeatThatTheViewLacksIsMalformed) {
    const Lineup small = lineup_of(2, 3);
    EXPECT_TRUE(carried({.id = {0, 2}, .errand = ClockErrand{.lane = 1}}, small));
    EXPECT_FALSE(carried({.id = {0, 3}, .errand = ClockErrand{.lane = 1}}, small));
    EXPECT_FALSE(carried({.errand = ClockErrand{.lane = 2}}, small));
    EXPECT_FALSE(carried({.errand = VoteErrand{.holders = 0b1000}}, small));
    EXPECT_FALSE(carried({.errand = HeldErrand{.seat = 3}}, small));
}

TEST(Errand, ItsAcknowledgementHasItsLengthAndOtherShapesDoNot) {
    std::set<std::pair<unsigned, std::size_t>> shapes;
    for (std::uint16_t serial = 0; serial < errand_shapes; ++serial) {
        const std::size_t length = written({.id = {serial}}).size();
        EXPECT_EQ(written({.id = {serial}, .errand = VoteErrand{{origin.slot, 9}, 1, origin.slot}}).size(),
                  length);
        shapes.emplace(serial % errand_parts, length);
    }
    EXPECT_EQ(shapes.size(), errand_shapes);
}

TEST(Ways, DistancesComeBackRoundedAndTheFarthestAsUnknown) {
    BitWriter out;
    write_ways(out, {{0, 7.3F}, {1000, 12}, {}});
    BitReader in{out.bytes()};
    const Ways read = read_ways(in);
    ASSERT_EQ(read.size(), 3U);
    EXPECT_EQ(read[0].distance, 0);
    EXPECT_NEAR(read[0].remoteness, 7.3F, 0.2F);
    EXPECT_EQ(read[0].remoteness, rounded_distance(7.3F));
    EXPECT_EQ(read[1].distance, distance_unknown);
    EXPECT_EQ(read[2].remoteness, distance_unknown);
}

TEST(Ways, MoreWaysThanSeatsAreMalformed) {
    BitWriter out;
    out.number(voters_max + 1);
    out.raw(Bytes(100));
    BitReader in{out.bytes()};
    EXPECT_TRUE(read_ways(in).empty());
    EXPECT_FALSE(in.ok());
}

}  // namespace
}  // namespace emberline
