#include "core/coding/piece.h"

#include <gtest/gtest.h>

#include "core/repair/fake_node.h"

namespace emberline {
namespace {

void solve(Decoder& decoder, const Piece& piece) {
    std::vector<Column> solved;
    decoder.add(std::array{Term{piece.column, 1}}, piece.symbol, solved);
}

Parcel random_parcel(Random& random, std::size_t length) {
    return {.lane = static_cast<Lane>(random.below(consoles_max)),
            .stamp = static_cast<Stamp>(random.below(std::uint64_t{1} << 40U)),
            .place = static_cast<std::uint16_t>(random.below(places_max - piece_count(length))),
            .kind = static_cast<ParcelKind>(random.below(3)),
            .body = testing::random_bytes(random.next(), length)};
}

TEST(Piece, AParcelOfAnyLengthComesBackFromAnyOfItsPieces) {
    Random random{Seed{1}};
    for (std::size_t length = 1; length <= command_bytes_max; ++length) {
        const Parcel parcel = random_parcel(random, length);
        const std::vector<Piece> pieces = split_parcel(parcel);
        ASSERT_EQ(pieces.size(), piece_count(length));

        Decoder decoder{piece_symbol_bytes};
        for (const Piece& piece : pieces) {
            ASSERT_LE(piece.symbol.size(), piece_symbol_bytes) << length;
            solve(decoder, piece);
        }
        for (const Piece& piece : pieces) {
            ASSERT_EQ(join_parcel(decoder, piece.column), parcel) << length;
        }
    }
}

TEST(Piece, ZerosAtTheEndOfABodyAreNotTakenForPadding) {
    const Parcel parcel{.body = Bytes(7, 0)};
    Decoder decoder{piece_symbol_bytes};
    solve(decoder, split_parcel(parcel).front());
    EXPECT_EQ(join_parcel(decoder, 0), parcel);
}

TEST(Piece, AParcelWaitsForWhicheverPieceIsMissing) {
    Random random{Seed{2}};
    const Parcel parcel = random_parcel(random, command_bytes_max);
    const std::vector<Piece> pieces = split_parcel(parcel);
    for (const Piece& late : pieces) {
        Decoder decoder{piece_symbol_bytes};
        for (const Piece& piece : pieces) {
            if (piece.column != late.column) {
                solve(decoder, piece);
                EXPECT_FALSE(join_parcel(decoder, piece.column));
            }
        }
        solve(decoder, late);
        EXPECT_EQ(join_parcel(decoder, late.column), parcel);
    }
}

TEST(Piece, AnOlderBatchIsSolvedFirstWhateverItsLaneAndPlace) {
    EXPECT_LT((PieceName{4, consoles_max - 1, places_max}.column()), (PieceName{5, 0, 0}.column()));
}

}  // namespace
}  // namespace emberline
