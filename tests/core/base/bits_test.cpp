#include "core/base/bits.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace emberline {
namespace {

TEST(Bits, FieldsOfEveryWidthComeBack) {
    Random random{Seed{1}};
    for (int round = 0; round < 2000; ++round) {
        const auto width = static_cast<unsigned>(1 + random.below(64));
        const auto order = static_cast<unsigned>(random.below(12));
        const std::uint64_t field = random.next() >> (64 - width);
        const std::uint64_t number = random.next() >> (1 + random.below(63));
        const std::int64_t offset = static_cast<std::int64_t>(random.below(2001)) - 1000;
        const Bytes blob(random.below(40), 0xA5);

        BitWriter out;
        out.bits(field, width);
        out.number(number, order);
        ASSERT_EQ(out.bit_count(), width + number_bits(number, order));
        out.signed_number(offset, order);
        out.blob(blob);

        BitReader in{out.bytes()};
        ASSERT_EQ(in.bits(width), field);
        ASSERT_EQ(in.number(order), number);
        ASSERT_EQ(in.signed_number(order), offset);
        ASSERT_TRUE(std::ranges::equal(in.blob(), blob));
        ASSERT_TRUE(in.ok());
    }
}

TEST(Bits, ARecordMayBeFarLongerThanAFrame) {
    constexpr std::uint64_t count = 3000;
    BitWriter out;
    for (std::uint64_t value = 0; value < count; ++value) {
        out.number(value);
        out.blob(Bytes(value % 3, 0xFF));
    }
    const Bytes record = std::move(out).take();

    BitReader in{record};
    for (std::uint64_t value = 0; value < count; ++value) {
        ASSERT_EQ(in.number(), value);
        ASSERT_TRUE(std::ranges::equal(in.blob(), Bytes(value % 3, 0xFF)));
    }
    EXPECT_EQ(in.bits_left(), 0U);
}

TEST(Bits, ReadingPastTheEndFails) {
    const Bytes zeros(20, 0);
    BitReader endless_number{zeros};
    EXPECT_EQ(endless_number.number(), 0U);
    EXPECT_FALSE(endless_number.ok());

    BitReader long_field{zeros};
    EXPECT_TRUE(long_field.raw(21).empty());
    EXPECT_FALSE(long_field.ok());
}

}  // namespace
}  // namespace emberline
