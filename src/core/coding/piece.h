// Parcels as the source symbols of the code.
#pragma once

#include "core/coding/decoder.h"
#include "core/order/parcel.h"

namespace emberline {

using Batch = std::int64_t;

inline constexpr std::size_t piece_head_bytes = 2;
inline constexpr std::size_t piece_symbol_bytes = piece_head_bytes + piece_bytes;
inline constexpr std::uint64_t places_max = batch_stamps * piece_count(command_bytes_max);

// A piece's name. As a column, older batches sort first.
struct PieceName {
    Batch batch = 0;
    Lane lane = 0;
    std::uint16_t place = 0;

    static constexpr unsigned lane_shift = 16;
    static constexpr unsigned batch_shift = generation_shift;

    [[nodiscard]] constexpr Column column() const {
        return static_cast<Column>(batch) << batch_shift | Column{lane} << lane_shift | place;
    }
    static constexpr PieceName of(Column column) {
        return {static_cast<Batch>(column >> batch_shift), static_cast<Lane>(column >> lane_shift),
                static_cast<std::uint16_t>(column)};
    }
};

struct Piece {
    Column column = 0;
    Bytes symbol;  // short if the body is: the zeros that would follow need no air
};

[[nodiscard]] std::vector<Piece> split_parcel(const Parcel& parcel);
// The parcel that this solved column is part of, once all its pieces are solved.
[[nodiscard]] std::optional<Parcel> join_parcel(const Decoder& decoder, Column column);

}  // namespace emberline
