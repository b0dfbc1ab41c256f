#include "core/coding/fragment.h"

#include <gtest/gtest.h>

#include "core/transport/sync/fake_node.h"

namespace emberline {
namespace {

void solve(Decoder& decoder, const Fragment& fragment) {
    std::vector<Column> solved;
    decoder.add(std::array{Term{fragment.column, 1}}, fragment.symbol, solved);
}

Message random_message(Random& random, std::size_t length) {
    return {.source_index = static_cast<SourceIndex>(random.below(consoles_max)),
            .stamp = static_cast<Stamp>(random.below(std::uint64_t{1} << 40U)),
            .place = static_cast<std::uint16_t>(random.below(places_max - fragment_count(length))),
            .kind = static_cast<MessageKind>(random.below(4)),
            .body = testing::random_bytes(random.next(), length)};
}

TEST(Fragment, AMessageOfAnyLengthComesBackFromAnyOfItsFragments) {
    Random random{Seed{1}};
    for (std::size_t length = 1; length <= message_bytes_max; ++length) {
        const Message message = random_message(random, length);
        const std::vector<Fragment> fragments = split_message(message);
        ASSERT_EQ(fragments.size(), fragment_count(length));

        Decoder decoder{symbol_bytes_max};
        for (const Fragment& fragment : fragments) {
            ASSERT_LE(fragment.symbol.size(), symbol_bytes_max) << length;
            solve(decoder, fragment);
        }
        for (const Fragment& fragment : fragments) {
            ASSERT_EQ(join_message(decoder, fragment.column), message) << length;
        }
    }
}

TEST(Fragment, ABodyOf228BytesIsOneFragmentAndALongerOneIsCutEvenly) {
    const auto keyed = [](std::size_t length) {
        return split_message({.kind = MessageKind::extended, .body = Bytes(length, 1)});
    };
    ASSERT_EQ(keyed(228).size(), 1);
    EXPECT_EQ(keyed(228).front().symbol.size(), 229);
    ASSERT_EQ(keyed(229).size(), 2);
    EXPECT_EQ(keyed(230).front().symbol.size(), keyed(230).back().symbol.size());
}

TEST(Fragment, ZerosAtTheEndOfABodyAreNotTakenForPadding) {
    const Message message{.body = Bytes(7, 0)};
    Decoder decoder{symbol_bytes_max};
    solve(decoder, split_message(message).front());
    EXPECT_EQ(join_message(decoder, 0), message);
}

TEST(Fragment, AMessageWaitsForWhicheverFragmentIsMissing) {
    Random random{Seed{2}};
    const Message message = random_message(random, message_bytes_max);
    const std::vector<Fragment> fragments = split_message(message);
    for (const Fragment& late : fragments) {
        Decoder decoder{symbol_bytes_max};
        for (const Fragment& fragment : fragments) {
            if (fragment.column != late.column) {
                solve(decoder, fragment);
                EXPECT_FALSE(join_message(decoder, fragment.column));
            }
        }
        solve(decoder, late);
        EXPECT_EQ(join_message(decoder, late.column), message);
    }
}

TEST(Fragment, AnOlderGenerationIsSolvedFirstWhateverItsSourceIndexAndPlace) {
    EXPECT_LT((FragmentName{4, consoles_max - 1, places_max}.column()), (FragmentName{5, 0, 0}.column()));
}

}  // namespace
}  // namespace emberline
