#include "core/transport/live/data_frame.h"

#include <gtest/gtest.h>

#include "core/port/radio.h"
#include "core/transport/live/filled_buffer.h"

namespace emberline {
namespace {

constexpr Generation short_one = 50;
constexpr Generation long_one = 51;
constexpr Origin origin{NodeId{1}, BootId{5}, first_stamp_of(short_one) + 400, 1};

struct FullRider final : Piggyback {
    void write(Slot /*slot*/, std::size_t items_max, BitWriter& out) const override {
        for (; items_max > 0; --items_max) {
            out.bits(0, 44);
        }
    }
    void on_ridden(Slot /*slot*/, std::size_t /*items_max*/) override {}
    void hear(Incoming& /*frame*/) override {}
};

// An epoch of a peak, with short and long commands from twelve consoles.
struct DataFrameTest : testing::Test {
    DataFrameTest() {
        for (SourceIndex source_index = 0; source_index < 12; ++source_index) {
            fill_up(buffer, {}, short_one, source_index, 2);
            fill_up(buffer, {}, long_one, source_index, 1);
        }
    }

    [[nodiscard]] Combination mix_of(Generation generation) const {
        return buffer.mix(origin, GenerationRange::of(generation));
    }

    Report ranks_told_beside(const Combination& mixed) const {
        BitWriter out;
        frame.write(out, mixed);
        EXPECT_LE(out.bytes().size() + mixed.symbol.size(), body_bytes_max(origin, LabelForm::tiny));
        BitReader in{out.bytes()};
        EXPECT_TRUE(read_head(in, true).is_bare);
        Report told = read_bare_report(in, origin);
        EXPECT_EQ(read_coding_vector(in, origin, told.hints(12)).size(), mixed.terms.size());
        EXPECT_TRUE(in.ok());
        return told;
    }

    CodingBuffer buffer;
    FullRider rider;
    DataFrame frame{.origin = origin,
                    .head = {.is_data = true},
                    .rider = rider,
                    .report = {.commit_point = {first_stamp_of(short_one) - 100, 900},
                               .holding = {first_stamp_of(short_one), 930},
                               .ranks = {{short_one, 24}, {long_one, 12}, {52, 30}, {53, 9}, {54, 26}}},
                    .source_indexes = 12,
                    .rider_items_max = 1};
};

TEST_F(DataFrameTest, LongCommandsTakeNoRoomFromTheFramesOfShortOnes) {
    EXPECT_GT(frame.room(mix_of(short_one)), 100);
    EXPECT_LT(frame.room(mix_of(long_one)), 0);
}

TEST_F(DataFrameTest, RidersGetOnlyTheRoomThatIsLeft) {
    Combination mixed = mix_of(short_one);
    std::vector<std::size_t> seated;
    for (frame.rider_items_max = 0; frame.room(mixed) >= 24; mixed.symbol.push_back(1)) {
        DataFrame full = frame;
        full.seat_riders(mixed, 24);
        EXPECT_GE(full.room(mixed), 24);
        seated.push_back(full.rider_items_max);
    }
    seated.erase(std::unique(seated.begin(), seated.end()), seated.end());
    EXPECT_EQ(seated, (std::vector<std::size_t>{2, 1, 0}));
}

TEST_F(DataFrameTest, ABareFrameKeepsTheRanks) {
    const Report told = ranks_told_beside(mix_of(long_one));
    EXPECT_EQ(told.first_listed(), short_one);
    EXPECT_EQ(told.ranks, frame.report.ranks);
}

TEST_F(DataFrameTest, ABareFrameThatStartsLateSaysSoAndEndsInItsSlot) {
    frame.head.delay_steps = 3;
    frame.report = {.is_bare = true};
    Combination alone = buffer.alone(origin, FragmentName{short_one}.column());
    for (alone.symbol.resize(symbol_bytes_max); !frame.fits_bare(alone);) {
        alone.symbol.pop_back();
    }
    BitWriter out;
    frame.write(out, alone);
    const std::size_t spare =
        body_bytes_max(origin, LabelForm::tiny) - out.bytes().size() - alone.symbol.size();
    EXPECT_GE(static_cast<int>(spare) * byte_air_time, 3 * delay_step);
    BitReader in{out.bytes()};
    EXPECT_EQ(read_head(in, true).delay_steps, 3);
}

TEST_F(DataFrameTest, LessRoomLeavesOnlyTheOldestRanksAndTheRestUnknown) {
    Combination mixed = mix_of(long_one);
    while (frame.fits_bare(mixed)) {
        const Report told = ranks_told_beside(mixed);
        EXPECT_TRUE(told.is_full());
        EXPECT_TRUE(std::equal(told.ranks.begin(), told.ranks.end(), frame.report.ranks.begin()));
        mixed.symbol.push_back(1);
    }
    mixed.symbol.resize(mixed.symbol.size() - 2);
    EXPECT_LT(ranks_told_beside(mixed).ranks.size(), frame.report.ranks.size());
}

}  // namespace
}  // namespace emberline
